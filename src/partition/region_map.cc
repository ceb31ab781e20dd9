#include "partition/region_map.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::partition {
namespace {

constexpr uint32_t kFormatVersion = 1;

// Unless region_count is 1, the header is followed by the transform's scale (float64) and origin (float32),
// the cell count of each region (uint32), and the centroids (float32).
struct Header {
  uint32_t version;
  uint32_t dimension;
  uint32_t metric;
  uint32_t region_count;
};

// Removes `count` values from the front of `bytes`.
template <typename T>
std::vector<T> ConsumeArray(std::string_view& bytes, uint64_t count) {
  if (count > bytes.size() / sizeof(T)) {
    throw Error(ErrorCode::kStorage, "region map is truncated: {} bytes remain for {} values of {} bytes",
                bytes.size(), count, sizeof(T));
  }
  std::vector<T> values = CopyArray<T>(bytes.substr(0, count * sizeof(T)));
  bytes.remove_prefix(count * sizeof(T));
  return values;
}

RegionMap ConsumeRegions(Space space, uint32_t region_count, std::string_view& bytes) {
  if (region_count == 1) return RegionMap(space);
  const double scale = ConsumeArray<double>(bytes, 1).front();
  std::vector<float> origin = ConsumeArray<float>(bytes, space.dimension);
  const std::vector<uint32_t> cell_counts = ConsumeArray<uint32_t>(bytes, region_count);
  const uint64_t cell_count = std::accumulate(cell_counts.begin(), cell_counts.end(), uint64_t{0});
  std::vector<float> centroids = ConsumeArray<float>(bytes, cell_count * space.dimension);
  if (cell_counts.empty() || std::ranges::min(cell_counts) == 0) {
    throw Error(ErrorCode::kStorage, "region map with region_count {} lacks cells", region_count);
  }
  const auto is_finite = [](double value) { return std::isfinite(value); };
  const auto is_coordinate = [](float value) { return std::abs(value) <= PointTransform::kMaxCoordinate; };
  if (!std::isnormal(scale) || scale < 0 || !std::ranges::all_of(origin, is_finite) ||
      !std::ranges::all_of(centroids, is_coordinate)) {
    throw Error(ErrorCode::kStorage, "region map has a scale, an origin or a centroid out of range");
  }
  return {CellSet({space, std::move(origin), scale}, std::move(centroids)), cell_counts};
}

}  // namespace

RegionMap::RegionMap(CellSet cells, std::span<const uint32_t> cell_counts)
    : space_(cells.GetTransform().space) {
  if (cell_counts.size() == 1) return;
  std::partial_sum(cell_counts.begin(), cell_counts.end(), std::back_inserter(cell_ends_));
  SNAPKNN_CHECK(!cell_ends_.empty() && cell_ends_.back() == cells.GetCellCount());
  cells_ = std::make_shared<const CellSet>(std::move(cells));
}

RegionMap RegionMap::Parse(Space space, std::string_view bytes) {
  const Header header = ConsumeArray<Header>(bytes, 1).front();
  if (header.version != kFormatVersion) {
    throw Error(ErrorCode::kStorage, "region map has version {}, expected {}", header.version,
                kFormatVersion);
  }
  if (header.dimension != space.dimension || header.metric != static_cast<uint32_t>(space.metric)) {
    throw Error(ErrorCode::kStorage, "region map has dimension {} and metric {}, expected {} and {}",
                header.dimension, header.metric, space.dimension, static_cast<uint32_t>(space.metric));
  }
  RegionMap regions = ConsumeRegions(space, header.region_count, bytes);
  if (!bytes.empty()) throw Error(ErrorCode::kStorage, "region map has {} trailing bytes", bytes.size());
  return regions;
}

std::string RegionMap::Serialize() const {
  std::string bytes;
  AppendValue(bytes, Header{kFormatVersion, space_.dimension, static_cast<uint32_t>(space_.metric),
                            GetRegionCount()});
  if (!cells_) return bytes;
  std::vector<uint32_t> cell_counts(cell_ends_.size());
  std::adjacent_difference(cell_ends_.begin(), cell_ends_.end(), cell_counts.begin());
  AppendValue(bytes, cells_->GetTransform().scale);
  bytes += ViewBytes(cells_->GetTransform().origin);
  bytes += ViewBytes(cell_counts);
  bytes += ViewBytes(cells_->GetCentroids());
  return bytes;
}

std::vector<uint32_t> RegionMap::LocateItems(std::span<const float> vectors, ParallelRunner& runner) const {
  if (!cells_) return std::vector<uint32_t>(vectors.size() / space_.dimension);
  std::vector<uint32_t> regions = cells_->LocateRows(vectors, runner);
  for (uint32_t& cell : regions) cell = std::ranges::upper_bound(cell_ends_, cell) - cell_ends_.begin();
  return regions;
}

std::vector<uint32_t> RegionMap::FindHomeRegions(std::span<const float> user_vectors,
                                                 ParallelRunner& runner) const {
  return LocateItems(user_vectors, runner);
}

std::vector<std::vector<uint32_t>> RegionMap::FindCrossingBalls(index::BallSpan balls,
                                                                ParallelRunner& runner) const {
  const size_t ball_count = balls.bounds.size();
  const size_t region_count = GetRegionCount();
  if (!cells_ || space_.metric == Metric::kInnerProduct) {
    std::vector<uint32_t> all_rows(ball_count);
    std::iota(all_rows.begin(), all_rows.end(), 0);
    return {region_count, all_rows};
  }

  // One bit per ball and region. No two balls share a word, so the visitor needs no lock.
  const size_t word_count = (region_count + 63) / 64;
  std::vector<uint64_t> bits(ball_count * word_count);
  cells_->VisitCrossedCells(balls, runner, [&](size_t row, std::span<const uint8_t> is_crossed) {
    const std::string_view flags = ViewBytes(is_crossed);
    size_t region = 0;
    for (size_t cell = flags.find(1); cell != std::string_view::npos;
         cell = flags.find(1, cell_ends_[region])) {
      while (cell >= cell_ends_[region]) ++region;
      bits[row * word_count + region / 64] |= uint64_t{1} << (region % 64);
    }
  });
  std::vector<std::vector<uint32_t>> rows(region_count);
  for (size_t index = 0; index < bits.size(); ++index) {
    for (uint64_t word = bits[index]; word != 0; word &= word - 1) {
      rows[index % word_count * 64 + std::countr_zero(word)].push_back(index / word_count);
    }
  }
  return rows;
}

}  // namespace snapknn::partition
