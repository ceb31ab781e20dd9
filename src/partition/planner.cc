#include "partition/planner.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/error.h"
#include "index/axis_conditioning.h"
#include "index/centroid_training.h"
#include "index/kmeans.h"
#include "partition/cell_packing.h"

namespace snapknn::partition {
namespace {

constexpr uint32_t kMinGroupSize = 2;
// The limit of a group's size, as a multiple of sqrt(node_count).
constexpr double kMaxGroupFactor = 1.25;
// Searches per new item: 15,000 and 100,000 per snapshot at the target load.
constexpr double kSearchesPerItem = 0.15;
// The multiply-adds that cost as much as one delivery of a vector to a node, about 2 microseconds.
constexpr double kMultiplyAddsPerDelivery = 200'000;
// The deliveries per new item that it is worth to lower the busiest node's load by one mean load.
constexpr double kSkewCost = 2;
// Uneven work costs only time, but uneven memory lowers the capacity, so it counts more in a group's size.
constexpr double kMemoryWeight = 1.25;
// The ratio between consecutive candidates for the region count.
constexpr double kRegionCountStep = 1.25;
// Enough cells to balance the regions within a few percent.
constexpr uint32_t kCoarseCellsPerRegion = 16;
// The centroids that one item can be compared with in about 1 microsecond, in 64 dimensions.
constexpr uint32_t kCellBudget = 1280;

// A pair costs about this many multiply-adds per coordinate on data whose blocks prune.
constexpr double kScannedCoordinateFraction = 0.1;
// Beyond this multiple of the square grid's copies, each further copy of a ball saves little time.
constexpr double kMaxCopyFactor = 2;

// A packing of one set of cells, with the expected copies of one item, one ball and one search.
struct Candidate {
  const CellSet* cells;
  std::vector<PackedRegion> regions;
  std::vector<uint32_t> group_sizes;
  double item_copies = 0;
  double ball_copies = 0;
  double search_copies = 0;
  double cost = 0;
  bool exceeds_limits = false;  // The plan would exceed a limit of the PlannerInput.
};

// Returns the explicit region count, or else that of the square grid, which bounds the copies of both items
// and balls on any data.
uint32_t GetInitialRegionCount(const PlannerInput& input) {
  if (input.region_count > 0) return std::min(input.region_count, input.node_count);
  return std::clamp<uint32_t>(std::lround(std::sqrt(input.node_count)), 1,
                              std::max(input.node_count / kMinGroupSize, 1U));
}

double GetPairsPerItem(const PlannerInput& input) {
  return input.user_count + kSearchesPerItem * input.item_count;
}

double CountRows(const PlannerInput& input, const PackedRegion& region) {
  return (input.item_count + 1.0) * region.item_share + input.user_count * region.ball_share;
}

// Returns for each region the largest of its shares of the work, of the users, and of the weighted memory.
// The users count by themselves, because the home searches of a join and the match of a burst wait for their
// group.
Eigen::ArrayXd ComputeLoads(const PlannerInput& input, std::span<const PackedRegion> regions,
                            double memory_weight) {
  Eigen::ArrayXd vector_counts(regions.size());
  Eigen::ArrayXd work_shares(regions.size());
  for (size_t index = 0; index < regions.size(); ++index) {
    vector_counts[index] = CountRows(input, regions[index]);
    work_shares[index] = std::max(regions[index].work_share, regions[index].user_share);
  }
  return work_shares.max(memory_weight / vector_counts.sum() * vector_counts);
}

uint32_t ComputeMinGroupSize(uint32_t node_count, uint32_t region_count) {
  return std::min(kMinGroupSize, node_count / region_count);
}

uint32_t ComputeMaxGroupSize(uint32_t node_count, uint32_t region_count) {
  return std::max(static_cast<uint32_t>(kMaxGroupFactor * std::sqrt(node_count)),
                  (node_count + region_count - 1) / region_count);
}

// Returns the nodes that remain for groups of equal size. A cell cannot be split, so one with more than a
// region's share of the users needs a larger group.
uint32_t CountPackableNodes(const CellProfile& profile, uint32_t node_count, uint32_t region_count) {
  const Eigen::ArrayXd group_sizes =
      (node_count * profile.user_shares).min(ComputeMaxGroupSize(node_count, region_count));
  const auto extra_count =
      static_cast<uint32_t>((group_sizes - 1.0 * node_count / region_count).max(0).floor().sum());
  return std::max(node_count - extra_count, region_count * ComputeMinGroupSize(node_count, region_count));
}

// Minimizes the largest load per node, within the limits on a group's size.
std::vector<uint32_t> ComputeGroupSizes(const Eigen::ArrayXd& loads, uint32_t node_count) {
  const uint32_t region_count = loads.size();
  const uint32_t min_size = ComputeMinGroupSize(node_count, region_count);
  const uint32_t max_size = ComputeMaxGroupSize(node_count, region_count);
  std::vector<uint32_t> sizes(region_count, min_size);
  Eigen::ArrayXd node_loads = loads / min_size;
  for (uint32_t assigned_count = region_count * min_size; assigned_count < node_count; ++assigned_count) {
    Eigen::Index region = 0;
    node_loads.maxCoeff(&region);
    ++sizes[region];
    node_loads[region] = sizes[region] < max_size ? loads[region] / sizes[region] : -1;
  }
  return sizes;
}

// Returns the deliveries per new item that are worth the scan time which `region_count` regions save over the
// square grid. More regions put more balls on each node and narrow its items, so that blocks get smaller
// boxes. That helps as far as space can be divided at all. journal/design/partitioning.md has the
// measurements.
double EstimateScanSaving(const PlannerInput& input, const CellProfile& profile, uint32_t region_count) {
  constexpr double kExponentPerVarianceFraction = 0.2;
  const double scan_cost = GetPairsPerItem(input) * profile.crossed_pair_share * kScannedCoordinateFraction *
                           input.space.dimension / kMultiplyAddsPerDelivery;
  const double region_ratio = static_cast<double>(GetInitialRegionCount(input)) / region_count;
  return scan_cost *
         (1 - std::pow(region_ratio, kExponentPerVarianceFraction * profile.explained_variance_share));
}

// Returns the limit of the mean copies of a ball. It is the square grid's, unless spare memory saves scan
// time.
double GetMaxBallCopies(const PlannerInput& input, const CellProfile& profile) {
  // Uniform data has a share below this one, and gains nothing from smaller blocks.
  constexpr double kMinExplainedVarianceFraction = 0.25;
  const uint32_t grid_copies = GetInitialRegionCount(input);
  if (input.ball_sample.ids.empty() || profile.explained_variance_share < kMinExplainedVarianceFraction ||
      EstimateScanSaving(input, profile, 2 * grid_copies) < grid_copies)
    return grid_copies;
  const double max_copy_count =
      static_cast<double>(input.spare_memory_bytes) / GetBallCopyBytes(input.space) / (input.user_count + 1);
  return std::min(grid_copies + max_copy_count, kMaxCopyFactor * grid_copies);
}

Candidate CreateCandidate(const PlannerInput& input, const CellSet& cells, const CellProfile& profile,
                          uint32_t region_count) {
  Candidate candidate{.cells = &cells,
                      .regions = PackCells(cells, profile, region_count,
                                           CountPackableNodes(profile, input.node_count, region_count))};
  const Eigen::ArrayXd loads = ComputeLoads(input, candidate.regions, 1);
  candidate.group_sizes =
      ComputeGroupSizes(ComputeLoads(input, candidate.regions, kMemoryWeight), input.node_count);
  double skew = 0;
  for (uint32_t region = 0; region < region_count; ++region) {
    const double group_size = candidate.group_sizes[region];
    candidate.item_copies += candidate.regions[region].item_share * group_size;
    candidate.ball_copies += candidate.regions[region].ball_share;
    candidate.search_copies += candidate.regions[region].ball_share * group_size;
    skew = std::max(skew, loads[region] / group_size * input.node_count);
    candidate.exceeds_limits |=
        CountRows(input, candidate.regions[region]) / group_size > input.max_node_row_count;
  }
  candidate.exceeds_limits |=
      candidate.ball_copies > input.max_ball_copies || region_count > input.max_region_count;
  const double routing_cost = cells.GetCentroids().size() / kMultiplyAddsPerDelivery;
  candidate.cost = candidate.item_copies +
                   kSearchesPerItem * (candidate.ball_copies + candidate.search_copies) + routing_cost +
                   kSkewCost * skew;
  if (candidate.ball_copies > GetInitialRegionCount(input))
    candidate.cost -= EstimateScanSaving(input, profile, region_count);
  return candidate;
}

// Raises the region count from the square grid's for as long as the copies of a ball stay within their limit.
// Lowers it if the copies of that grid do not fit into the cluster, or a region does not fit into its group.
Candidate FindBestCandidate(const PlannerInput& input, const CellSet& cells, const CellProfile& profile) {
  const uint32_t initial_count = GetInitialRegionCount(input);
  const uint32_t max_count = std::min<size_t>(
      cells.GetCellCount(), input.region_count > 0 ? initial_count : input.node_count / kMinGroupSize);
  uint32_t region_count = std::min(initial_count, max_count);
  Candidate best = CreateCandidate(input, cells, profile, region_count);
  if (best.exceeds_limits) {
    while (best.exceeds_limits && region_count > 1) {
      region_count = static_cast<uint32_t>(region_count / kRegionCountStep);
      best = CreateCandidate(input, cells, profile, region_count);
    }
    return best;
  }
  while (region_count < max_count) {
    region_count = std::min<uint32_t>(std::ceil(region_count * kRegionCountStep), max_count);
    Candidate candidate = CreateCandidate(input, cells, profile, region_count);
    if (candidate.ball_copies > std::min(GetMaxBallCopies(input, profile), input.max_ball_copies)) break;
    if (!candidate.exceeds_limits && candidate.cost < best.cost) best = std::move(candidate);
  }
  return best;
}

// Returns a few k-means cells, which suffice where nothing prunes, and many cells that cover every cluster.
// `points` starts with the training vectors, which are transformed in place.
std::vector<CellSet> TrainCellSets(const PlannerInput& input, std::vector<float> points,
                                   ParallelRunner& runner) {
  const uint32_t dimension = input.space.dimension;
  // Cells that divide an axis of creation times would send all new items to one region. Centroids that are 0
  // on an axis ignore it.
  const index::AxisConditioning conditioning({input.space, input.ball_sample.vectors, points});
  for (const index::AxisConditioning::Axis& axis : conditioning.GetAxes()) {
    for (size_t offset = axis.index; offset < points.size(); offset += dimension) points[offset] = 0;
  }
  const PointTransform transform = FitPointTransform(input.space, points);
  transform.TransformRows(points, points.data());
  const uint32_t point_count = points.size() / dimension;

  const uint32_t region_count = GetInitialRegionCount(input);
  const uint32_t coarse_count = std::max(
      region_count, std::min({kCoarseCellsPerRegion * region_count, point_count / 8, 2 * kCellBudget}));
  std::vector<CellSet> cell_sets;
  cell_sets.emplace_back(
      transform,
      index::TrainCentroids(dimension, points, {.centroid_count = coarse_count, .seed = input.seed}, runner));

  const uint32_t cluster_count = std::min(kCellBudget * 64 / std::max(dimension, 64U), point_count / 4);
  if (!input.ball_sample.bounds.empty() && input.space.metric != Metric::kInnerProduct && cluster_count > 0) {
    const index::CoverOptions options{
        .cluster_count = cluster_count,
        .points_per_cell = std::max(point_count / std::max(2 * input.node_count, coarse_count), 4U),
        .seed = input.seed,
        .stops_at_radius_drop = true};
    cell_sets.emplace_back(transform, index::TrainCoveringCentroids(dimension, points, options, runner));
  }
  return cell_sets;
}

std::vector<float> CopyEveryOtherItem(const PlannerInput& input, size_t first_row) {
  const size_t dimension = input.space.dimension;
  std::vector<float> vectors;
  vectors.reserve(input.item_sample.size() / 2 + dimension);
  for (size_t row = first_row; row < input.item_sample.size() / dimension; row += 2)
    std::ranges::copy(input.item_sample.subspan(row * dimension, dimension), std::back_inserter(vectors));
  return vectors;
}

PlannerOutput CreateOutput(const Candidate& candidate) {
  const PointTransform& transform = candidate.cells->GetTransform();
  const size_t dimension = transform.space.dimension;
  std::vector<float> centroids;
  std::vector<uint32_t> cell_counts;
  for (const PackedRegion& region : candidate.regions) {
    cell_counts.push_back(region.cells.size());
    for (const uint32_t cell : region.cells) {
      const auto centroid = candidate.cells->GetCentroids().subspan(cell * dimension, dimension);
      centroids.insert(centroids.end(), centroid.begin(), centroid.end());
    }
  }
  return {RegionMap(CellSet(transform, std::move(centroids)), cell_counts), candidate.group_sizes,
          candidate.ball_copies};
}

}  // namespace

SampleSizes GetSampleSizes(Space space, uint32_t node_count, uint64_t max_bytes) {
  if (node_count == 1) return {0, 0};
  const size_t divisor = std::clamp(space.dimension / 64, 1U, 8U);
  SampleSizes sizes{(node_count <= 64 ? 32'768 : 65'536) / divisor, 8192 / divisor};
  // Below this node count, only an explicit region_count gives more than one region.
  if (node_count < 2 * kMinGroupSize) sizes = {1024, 256};
  const size_t row_count = sizes.item_count + sizes.ball_count;
  const size_t row_bytes = sizeof(uint64_t) + sizeof(float) * space.dimension + sizeof(Neighbor);
  const size_t max_row_count = std::min(row_count, max_bytes / row_bytes);
  return {sizes.item_count * max_row_count / row_count, sizes.ball_count * max_row_count / row_count};
}

PlannerOutput CreatePlan(const PlannerInput& input, ParallelRunner& runner) {
  SNAPKNN_CHECK(input.node_count > 0);
  const uint32_t region_count = GetInitialRegionCount(input);
  if (region_count == 1 || input.item_sample.empty()) return {RegionMap(input.space), {input.node_count}};

  // Cell sizes measured on the training rows would be too even, so every other row is held out.
  const std::vector<CellSet> cell_sets = TrainCellSets(input, CopyEveryOtherItem(input, 0), runner);
  const std::vector<float> held_out = CopyEveryOtherItem(input, 1);
  std::optional<Candidate> best;
  for (const CellSet& cells : cell_sets) {
    if (best && cells.GetCellCount() < region_count) continue;
    Candidate candidate = FindBestCandidate(
        input, cells,
        MeasureCells(cells, held_out, input.ball_sample, GetPairsPerItem(input), input.scan_share, runner));
    if (!best || candidate.cost < best->cost) best = std::move(candidate);
  }
  return CreateOutput(*best);
}

}  // namespace snapknn::partition
