#include "index/cell_training.h"

#include <numeric>

#include "base/scheduling.h"
#include "index/centroid_training.h"
#include "index/kmeans.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

// The center of a smaller group lies too near the sampled rows to reveal the group's extent.
constexpr size_t kMinMeasuredGroupSize = 8;
// A sphere's radius plus a typical query's radius is about this multiple of the median residual.
constexpr float kReachPerRadius = 2.5F;
constexpr size_t kSampleRowsPerCell = 16;

size_t GetMaxCellCount(size_t row_count) {
  constexpr size_t kMinMeanCellSize = 96;
  constexpr size_t kMaxCellCount = 2048;  // The time of a fit grows with the square of this count.
  const auto count = static_cast<size_t>(3 * std::sqrt(row_count));
  return std::clamp<size_t>(std::min(count, row_count / kMinMeanCellSize), 1, kMaxCellCount);
}

// The residuals of some rows of a sample relative to a center.
struct ResidualSample {
  void AddRow(const RowPoints& sample, size_t row, const CellOptions& options) {
    const kernel::ResidualExtent extent = kernel::MeasureResidual(
        {options.shape, &sample.points[row * center.size()], center.data()}, options.limits);
    lengths.push_back(extent.length);
    scales.push_back(extent.min_scale);
    if (sample.tolerances[row] < kInfinity) finite_tolerances.push_back(sample.tolerances[row]);
  }

  std::vector<float> center;
  std::vector<float> lengths;
  std::vector<float> scales;
  std::vector<float> finite_tolerances;
};

ResidualSample MeasureAllRows(const RowPoints& sample, std::vector<float> center,
                              const CellOptions& options) {
  ResidualSample residuals{std::move(center)};
  for (size_t row = 0; row < sample.tolerances.size(); ++row) residuals.AddRow(sample, row, options);
  return residuals;
}

// The widest coordinates decide the scale, so their ranges are centered. Outliers may not move the center
// far.
std::vector<float> ChooseBackgroundCenter(const RowPoints& sample, size_t width) {
  constexpr float kMaxOffset = 0.5F;
  std::vector<float> center(width);
  std::vector<float> values(sample.tolerances.size());
  for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis) {
    for (size_t row = 0; row < values.size(); ++row) values[row] = sample.points[row * width + axis];
    const float lower = FindQuantile(values, 0.001);
    center[axis] = std::clamp(std::midpoint(lower, FindQuantile(values, 0.999)), -kMaxOffset, kMaxOffset);
  }
  return center;
}

float MeasureLength(std::span<const float> point) {
  return std::sqrt(std::inner_product(point.begin(), point.end(), point.begin(), 0.0F));
}

// Assigns each row of the sample to the nearest of the row-major `centers`.
std::vector<ResidualSample> GroupRows(const RowPoints& sample, std::span<const float> centers,
                                      const CellOptions& options, ParallelRunner& runner) {
  const size_t width = options.shape.GetWidth();
  std::vector<ResidualSample> groups;
  for (auto center = centers.begin(); center != centers.end(); center += width)
    groups.push_back({{center, center + width}});
  for (size_t row = 0; const uint32_t group : CentroidSet(width, centers).AssignRows(sample.points, runner))
    groups[group].AddRow(sample, row++, options);
  return groups;
}

// Returns a quantile of one field over the rows of all groups.
float FindOverallQuantile(std::span<const ResidualSample> groups, std::vector<float> ResidualSample::* field,
                          double quantile) {
  std::vector<float> values;
  for (const ResidualSample& group : groups) std::ranges::copy(group.*field, std::back_inserter(values));
  return FindQuantile(values, quantile);
}

float MeasureCenterDistance(const ResidualSample& left, const ResidualSample& right,
                            const CellOptions& options) {
  return kernel::MeasureResidual({options.shape, left.center.data(), right.center.data()}, options.limits)
      .length;
}

// Farthest-first traversal cuts a large group into fragments, all of which its queries reach. Returns the
// centers after merging each connected set of groups that is not much wider than a typical group. A wider set
// has few dimensions, so that its groups' spheres prune well.
std::vector<float> MergeFragments(std::vector<ResidualSample> groups, const CellOptions& options) {
  const float reach = kReachPerRadius * FindOverallQuantile(groups, &ResidualSample::lengths, 0.5);
  std::erase_if(groups, [](const ResidualSample& group) { return group.lengths.empty(); });
  std::vector<float> centers;
  for (auto first = groups.begin(), end = first; first != groups.end(); first = end) {
    // A breadth-first search moves the connected set to the positions from `first` to `end`.
    ++end;
    ResidualSample merged{std::vector<float>(first->center.size())};
    float row_count = 0;
    for (auto group = first; group != end; ++group) {
      YieldIfDue();
      end = std::partition(end, groups.end(), [&](const ResidualSample& other) {
        return MeasureCenterDistance(*group, other, options) < reach;
      });
      row_count += group->lengths.size();
      const float weight = group->lengths.size() / row_count;
      std::ranges::transform(merged.center, group->center, merged.center.begin(),
                             [&](float mean, float value) { return std::lerp(mean, value, weight); });
    }
    for (const ResidualSample& group : std::span(first, end))
      merged.lengths.insert(merged.lengths.end(), group.lengths.size(),
                            MeasureCenterDistance(group, merged, options));
    const bool is_compact = FindQuantile(merged.lengths, 0.9) < reach * 2 / 3;
    for (const ResidualSample& group : is_compact ? std::span(&merged, 1) : std::span(first, end))
      centers.insert(centers.end(), group.center.begin(), group.center.end());
  }
  return centers;
}

// A query is encoded once for each cell whose sphere it reaches, so a group deserves a cell only if few
// rows of other groups lie near it.
std::vector<ResidualSample> SelectSeparateGroups(std::vector<ResidualSample>& groups, size_t sample_size,
                                                 const CellOptions& options) {
  constexpr size_t kRowsPerNearbyRow = 20;
  std::vector<ResidualSample> separate_groups;
  size_t separate_row_count = 0;
  for (ResidualSample& group : groups) {
    if (group.lengths.empty() || group.lengths.size() == sample_size) continue;
    const float reach = kReachPerRadius * FindQuantile(group.lengths, 0.5);
    size_t nearby_row_count = 0;
    for (const ResidualSample& other : groups) {
      if (&other != &group && MeasureCenterDistance(other, group, options) < reach)
        nearby_row_count += other.lengths.size();
    }
    YieldIfDue();
    if (kRowsPerNearbyRow * nearby_row_count > sample_size - group.lengths.size()) continue;
    separate_groups.push_back(group);
    separate_row_count += group.lengths.size();
  }
  // In data that is not clustered, small groups are merely outliers.
  if (2 * separate_row_count < sample_size)
    std::erase_if(separate_groups,
                  [](const ResidualSample& group) { return group.lengths.size() < kMinMeasuredGroupSize; });
  return separate_groups;
}

Cell CreateCell(ResidualSample residuals, float max_distance, bool has_sample) {
  constexpr float kMaxMedianRatio = 2.5F;
  const float tolerance =
      residuals.finite_tolerances.empty() ? 0 : FindQuantile(residuals.finite_tolerances, 0.5);
  // The fewer rows were sampled, the more the largest of all rows exceeds the largest of them.
  const float headroom = 1 + 2 / std::sqrt(static_cast<float>(residuals.scales.size()));
  const float scale = std::min(headroom * FindQuantile(residuals.scales, 0.998),
                               kMaxMedianRatio * FindQuantile(residuals.scales, 0.5));
  // Finer codes would only resolve the rounding errors of the points and of the tolerances.
  const float min_scale =
      0x1p-24F * MeasureLength(residuals.center) + 0x1p-21F * std::sqrt(std::abs(tolerance));
  return {std::move(residuals.center), max_distance, std::max(scale, min_scale), tolerance, has_sample};
}

}  // namespace

size_t GetTrainingSampleSize(size_t row_count) {
  // The larger minimum lets the coordinate transform fit a rotation.
  const size_t min_size = row_count > 8192 ? 2048 : 64;
  return std::min(row_count, std::max(kSampleRowsPerCell * GetMaxCellCount(row_count), min_size));
}

std::vector<Cell> TrainCells(const RowPoints& sample, size_t row_count, const CellOptions& options,
                             ParallelRunner& runner) {
  constexpr uint32_t kMaxCellWidth = 64;
  const size_t width = options.shape.GetWidth();
  const size_t sample_size = sample.tolerances.size();
  const size_t cell_count =
      std::clamp<size_t>(sample_size / kSampleRowsPerCell, 1, GetMaxCellCount(row_count));
  const std::vector<float> centers =
      TrainCoveringCentroids(width, sample.points,
                             {.cluster_count = static_cast<uint32_t>(cell_count),
                              .points_per_cell = SIZE_MAX,
                              .limits_clusters = true,
                              .max_cluster_width = kMaxCellWidth},
                             runner);
  std::vector<ResidualSample> groups = GroupRows(
      sample, MergeFragments(GroupRows(sample, centers, options, runner), options), options, runner);
  const float typical_scale = FindOverallQuantile(groups, &ResidualSample::scales, 0.9);
  // Outliers go to the background cell, so that they widen no bounding sphere.
  const float max_distance = 1.4F * FindOverallQuantile(groups, &ResidualSample::lengths, 0.995);

  const auto has_sample = [&](size_t sampled_count) {
    return options.needs_sample_trees && sampled_count * row_count >= kMinSampledCellSize * sample_size;
  };
  std::vector<Cell> cells;
  cells.push_back(CreateCell(MeasureAllRows(sample, ChooseBackgroundCenter(sample, width), options),
                             kInfinity, has_sample(sample_size)));
  for (ResidualSample& group : SelectSeparateGroups(groups, sample_size, options)) {
    const size_t size = group.lengths.size();
    if (size < kMinMeasuredGroupSize) group.scales.assign(kMinMeasuredGroupSize, typical_scale);
    cells.push_back(CreateCell(std::move(group), max_distance, has_sample(size)));
  }
  return cells;
}

Cell CreateDenseCell(const RowPoints& sample, const CellOptions& options) {
  constexpr float kMaxMedianRatio = 3;
  ResidualSample residuals =
      MeasureAllRows(sample, EstimateMedian(options.shape.GetWidth(), sample.points), options);
  const float max_distance = kMaxMedianRatio * FindQuantile(residuals.lengths, 0.5);
  Cell cell = CreateCell(std::move(residuals), max_distance, options.needs_sample_trees);
  cell.max_distance = std::max(max_distance, cell.base_scale * options.limits.max_code);
  return cell;
}

std::optional<Cell> CreateRotatedCell(const Cell& cell, RowPoints sample, const CellOptions& options) {
  const size_t width = cell.center.size();
  std::optional<CellRotation> rotation = CellRotation::FitPoints(sample.points, cell.center);
  if (!rotation) return std::nullopt;
  const std::vector<float> points = sample.points;
  for (size_t offset = 0; offset < points.size(); offset += width)
    rotation->RotateResidual(&points[offset], cell.center.data(), &sample.points[offset]);
  ResidualSample residuals = MeasureAllRows(sample, std::vector<float>(width), options);
  residuals.center = cell.center;
  Cell rotated = CreateCell(std::move(residuals), cell.max_distance, cell.has_sample);
  rotated.is_rotation_tested = true;
  rotated.rotation = std::move(rotation);
  return rotated;
}

}  // namespace snapknn::index
