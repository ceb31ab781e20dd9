#include "partition/cell_packing.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <optional>

#include "index/selection.h"

namespace snapknn::partition {
namespace {

// Everything but the scan costs about 80 microseconds per new item, which equals this many pairs at 0.2 ns.
// Regions get equal shares of the items anyway, so this cost is charged where the users' searches start. That
// also balances an initial join.
constexpr double kFixedPairsPerItem = 400'000;
// The users are assumed to be distributed like the items, with the weight of this many sampled balls.
constexpr double kPriorBallCount = 1024;
// Every member of a group answers all of its region's queries, so a larger group does not make up for more
// users. A region stops growing at this multiple of the mean region's users.
constexpr double kMaxUserSkew = 1.75;

// Greedy hypergraph growing: a region starts at the heaviest free cell, and takes the cells that add the
// fewest new balls. Each region gets its share of both the items and the work, so a popular topic, which has
// much work per item, is packed with many small ones.
class RegionGrower {
 public:
  RegionGrower(const CellSet& cells, const CellProfile& profile, double max_user_share)
      : profile_(profile),
        max_user_share_(max_user_share),
        centroids_(cells.GetCentroids().data(), cells.GetTransform().space.dimension, cells.GetCellCount()),
        free_cells_(cells.GetCellCount()) {
    std::iota(free_cells_.begin(), free_cells_.end(), 0);
    std::ranges::stable_sort(free_cells_, std::greater(),
                             [&](uint32_t cell) { return profile.work_shares[cell]; });
  }

  // Takes `fraction` of the free load, but leaves at least one cell for each of `later_region_count` regions.
  PackedRegion GrowRegion(double fraction, size_t later_region_count) {
    PackedRegion region;
    has_ball_.assign(profile_.is_crossed.cols(), false);
    new_ball_counts_ = profile_.ball_counts;
    distances_ = (centroids_.colwise() - centroids_.col(free_cells_.front())).colwise().squaredNorm();
    distances_ /= distances_.maxCoeff() + std::numeric_limits<float>::min();

    Load capacity{fraction * free_load_.item_share, fraction * free_load_.work_share};
    work_slack_ = kWorkSlack * capacity.work_share;
    light_density_ = MeasureLightDensity();
    double free_user_share = max_user_share_;
    std::optional<uint32_t> cell = free_cells_.front();
    while (cell && free_cells_.size() > later_region_count) {
      AddCell(*cell, region);
      free_user_share -= EstimateUserShare(*cell);
      capacity.item_share -= profile_.item_shares[*cell];
      capacity.work_share -= profile_.work_shares[*cell];
      cell = later_region_count > 0 || free_cells_.empty() ? FindNextCell(capacity, free_user_share)
                                                           : free_cells_.front();
    }
    region.ball_share =
        has_ball_.empty() ? 1 : static_cast<double>(std::ranges::count(has_ball_, true)) / has_ball_.size();
    return region;
  }

 private:
  // A region's work may miss its share by this fraction, so that similar cells are chosen by position alone.
  static constexpr double kWorkSlack = 0.1;

  struct Load {
    double item_share;
    double work_share;
  };

  void AddCell(uint32_t cell, PackedRegion& region) {
    std::erase(free_cells_, cell);
    free_load_.item_share -= profile_.item_shares[cell];
    free_load_.work_share -= profile_.work_shares[cell];
    region.cells.push_back(cell);
    region.item_share += profile_.item_shares[cell];
    region.user_share += profile_.user_shares[cell];
    region.work_share += profile_.work_shares[cell];
    for (size_t ball = 0; new_ball_counts_[cell] > 0; ++ball) {
      if (has_ball_[ball] || profile_.is_crossed(cell, ball) == 0) continue;
      has_ball_[ball] = true;
      new_ball_counts_ -= profile_.is_crossed.col(ball).cast<int>();
    }
  }

  // Returns the work per item that a quarter of the free items' cells do not exceed.
  double MeasureLightDensity() const {
    std::vector<uint32_t> cells = free_cells_;
    std::ranges::stable_sort(cells, {}, [&](uint32_t cell) { return GetDensity(cell); });
    double item_share = 0;
    return GetDensity(*std::ranges::find_if(cells, [&](uint32_t cell) {
      return (item_share += profile_.item_shares[cell]) >= free_load_.item_share / 4;
    }));
  }

  // A region prefers the cells that few sampled balls cross, so their sampled users are too few as well.
  double EstimateUserShare(uint32_t cell) const {
    return std::max(profile_.user_shares[cell], profile_.item_shares[cell]);
  }
  double GetDensity(uint32_t cell) const { return profile_.work_shares[cell] / profile_.item_shares[cell]; }

  // Returns whether the cell brings the remaining capacity closer to 0, and leaves enough capacity for work
  // to fill the rest of the region with light cells.
  bool FitsCapacity(uint32_t cell, Load capacity) const {
    const double item_share = profile_.item_shares[cell];
    const double spare_work = capacity.work_share + work_slack_ - light_density_ * capacity.item_share;
    return item_share < 2 * capacity.item_share &&
           profile_.work_shares[cell] < 2 * (capacity.work_share + work_slack_) &&
           (GetDensity(cell) - light_density_) * item_share <= std::max(2 * spare_work, 0.0);
  }

  std::optional<uint32_t> FindNextCell(Load capacity, double free_user_share) const {
    // Above this cost, most of a cell's balls are new to the region, so any other cell would serve as well.
    constexpr float kUnrelatedCost = 0.5F;
    std::optional<uint32_t> best_cell;
    std::optional<uint32_t> heaviest_cell;
    float best_cost = std::numeric_limits<float>::infinity();
    for (const uint32_t cell : free_cells_) {
      if (EstimateUserShare(cell) > free_user_share || !FitsCapacity(cell, capacity)) continue;
      if (!heaviest_cell) heaviest_cell = cell;
      // The distance counts as a fraction of one more ball, so it decides where the sample does not.
      const float cost = (new_ball_counts_[cell] + distances_[cell]) / (profile_.ball_counts[cell] + 1);
      if (cost >= best_cost) continue;
      best_cost = cost;
      best_cell = cell;
    }
    const bool lacks_work = capacity.work_share - work_slack_ >
                            capacity.item_share * free_load_.work_share / free_load_.item_share;
    return lacks_work && best_cost > kUnrelatedCost ? heaviest_cell : best_cell;
  }

  const CellProfile& profile_;
  const double max_user_share_;
  Eigen::Map<const Eigen::MatrixXf> centroids_;
  Load free_load_{1, 1};
  std::vector<uint32_t> free_cells_;  // The cell with the most work is first.

  // These fields describe the growing region.
  double work_slack_ = 0;
  double light_density_ = 0;
  std::vector<bool> has_ball_;
  Eigen::ArrayXi new_ball_counts_;  // This many balls cross each cell but not yet the region.
  // These are the squared distances from the region's first cell, scaled to at most 1.
  Eigen::ArrayXf distances_;
};

double MeasureExplainedVariance(const CellSet& cells, std::span<const float> items,
                                std::span<const uint32_t> labels) {
  const uint32_t dimension = cells.GetTransform().space.dimension;
  std::vector<float> total_squares;
  std::vector<float> residual_squares;
  Eigen::VectorXf point(dimension);
  for (size_t row = 0; row < labels.size(); ++row) {
    cells.GetTransform().TransformRows(items.subspan(row * dimension, dimension), point.data());
    total_squares.push_back(point.squaredNorm());
    residual_squares.push_back(
        (point - Eigen::VectorXf::Map(&cells.GetCentroids()[labels[row] * dimension], dimension))
            .squaredNorm());
  }
  const float total = labels.empty() ? 0 : index::FindQuantile(total_squares, 0.5);
  return total > 0 ? 1 - index::FindQuantile(residual_squares, 0.5) / total : 0;
}

}  // namespace

CellProfile MeasureCells(const CellSet& cells, std::span<const float> items, index::BallSpan balls,
                         double pairs_per_item, double scan_share, ParallelRunner& runner) {
  CellProfile profile;
  // The prior of half an item keeps the load of an unsampled cell positive.
  profile.item_shares.setConstant(cells.GetCellCount(), 0.5);
  const std::vector<uint32_t> labels = cells.LocateRows(items, runner);
  for (const uint32_t cell : labels) ++profile.item_shares[cell];
  profile.item_shares /= profile.item_shares.sum();

  profile.is_crossed.resize(cells.GetCellCount(), balls.bounds.size());
  cells.VisitCrossedCells(balls, runner, [&](size_t row, std::span<const uint8_t> is_crossed) {
    std::ranges::copy(is_crossed, profile.is_crossed.col(row).data());
  });
  profile.ball_counts.setZero(cells.GetCellCount());
  for (const auto column : profile.is_crossed.colwise()) profile.ball_counts += column.cast<int>();

  const Eigen::ArrayXd ball_shares = (profile.ball_counts + 1).cast<double>() / (balls.bounds.size() + 1.0);
  profile.crossed_pair_share = (profile.item_shares * ball_shares).sum();
  profile.explained_variance_share = MeasureExplainedVariance(cells, items, labels);
  Eigen::ArrayXd user_counts = kPriorBallCount * profile.item_shares;
  for (const uint32_t cell : cells.LocateRows(balls.vectors, runner)) ++user_counts[cell];
  const double scanned_pairs = pairs_per_item * std::min(1.0, scan_share / profile.crossed_pair_share);
  profile.user_shares = user_counts / user_counts.sum();
  profile.work_shares =
      kFixedPairsPerItem * profile.user_shares + scanned_pairs * profile.item_shares * ball_shares;
  profile.work_shares /= profile.work_shares.sum();
  return profile;
}

std::vector<PackedRegion> PackCells(const CellSet& cells, const CellProfile& profile, uint32_t region_count,
                                    uint32_t node_count) {
  RegionGrower grower(cells, profile, kMaxUserSkew / region_count);
  std::vector<PackedRegion> regions;
  for (; region_count > 0; --region_count) {
    const uint32_t group_size = (node_count + region_count - 1) / region_count;
    regions.push_back(grower.GrowRegion(static_cast<double>(group_size) / node_count, region_count - 1));
    node_count -= group_size;
  }
  return regions;
}

}  // namespace snapknn::partition
