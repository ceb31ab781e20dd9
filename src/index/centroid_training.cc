#include "index/centroid_training.h"

#include <Eigen/Core>
#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "base/scheduling.h"
#include "index/kmeans.h"

namespace snapknn::index {
namespace {

// Doubling the centers multiplies the mean squared distance by less than this while they find new clusters.
constexpr double kSeparateClusterFactor = 0.75;

// Returns the center count after the last sharp drop of the covering radius, which occurs when the last
// separate cluster gets a center, or else all centers. The first quarter is ignored, where any radius drops.
size_t FindLastRadiusDrop(std::span<const float> squared_radii) {
  constexpr size_t kWindowSize = 8;
  constexpr float kDropFactor = 0.8F;
  for (size_t count = squared_radii.size(); count > kWindowSize + squared_radii.size() / 4; --count) {
    if (squared_radii[count - 1] < kDropFactor * squared_radii[count - 1 - kWindowSize]) return count;
  }
  return squared_radii.size();
}

// The order of the additions is fixed, so that every CPU gets the same result.
[[gnu::target_clones("avx512f", "avx2", "default")]] float ComputeSquaredDistance(const float* left,
                                                                                  const float* right,
                                                                                  size_t width) {
  using Floats [[gnu::vector_size(64), gnu::aligned(4)]] = float;
  constexpr size_t kLaneCount = sizeof(Floats) / sizeof(float);
  Floats sums{};
  size_t axis = 0;
  for (; axis + kLaneCount <= width; axis += kLaneCount) {
    const Floats differences =
        *reinterpret_cast<const Floats*>(left + axis) - *reinterpret_cast<const Floats*>(right + axis);
    sums += differences * differences;
  }
  const auto halves = __builtin_shufflevector(sums, sums, 0, 1, 2, 3, 4, 5, 6, 7) +
                      __builtin_shufflevector(sums, sums, 8, 9, 10, 11, 12, 13, 14, 15);
  const auto quarters = __builtin_shufflevector(halves, halves, 0, 1, 2, 3) +
                        __builtin_shufflevector(halves, halves, 4, 5, 6, 7);
  float sum = (quarters[0] + quarters[2]) + (quarters[1] + quarters[3]);
  for (; axis < width; ++axis) sum += (left[axis] - right[axis]) * (left[axis] - right[axis]);
  return sum;
}

// Farthest-first traversal (Gonzalez) of the columns of a matrix.
class FarthestFirstTraversal {
 public:
  FarthestFirstTraversal(Eigen::MatrixXf columns, size_t max_center_count)
      : columns_(std::move(columns)),
        centers_(columns_.rows(), max_center_count),
        distances_(columns_.cols(), std::numeric_limits<float>::infinity()),
        labels_(columns_.cols()) {}

  // Adds centers until there are max_center_count, or every point is one.
  void AddCenters(ParallelRunner& runner) {
    for (size_t first = 0; SelectCenters(); first = steps_.size()) AssignPoints(first, runner);
  }
  size_t GetCenterCount() const { return steps_.size(); }
  // Returns the sum of the squared distances from the points to the nearest of the first `center_count`
  // centers.
  double GetDistanceSum(size_t center_count) const { return steps_[center_count - 1].distance_sum; }
  std::vector<float> ListSquaredRadii() const {
    std::vector<float> squared_radii;
    for (const Step& step : steps_) squared_radii.push_back(step.squared_radius);
    return squared_radii;
  }
  void RemoveLastCenter() {
    for (const Move move : steps_.back().moves) labels_[move.row] = move.old_label;
    steps_.pop_back();
  }
  std::span<const uint32_t> GetLabels() const { return labels_; }

 private:
  struct Move {
    uint32_t row;
    uint32_t old_label;
  };
  // The state after one center was added.
  struct Step {
    double distance_sum = 0;
    float squared_radius = 0;
    std::vector<Move> moves;  // These points moved to the center.
  };

  // Selects the next centers among the farthest points, as long as no other point can be farther, so that one
  // pass over all points serves many centers. Returns whether it has selected any.
  bool SelectCenters() {
    constexpr size_t kMaxCandidateCount = 128;
    // A key orders the points by their distance, and equally distant ones by their row.
    const auto get_key = [&](uint32_t row) { return std::pair(-distances_[row], row); };
    std::vector<uint32_t> rows(distances_.size());
    std::iota(rows.begin(), rows.end(), 0);
    std::vector<uint32_t> farthest_rows(std::min(rows.size(), kMaxCandidateCount));
    std::ranges::partial_sort_copy(rows, farthest_rows, {}, get_key, get_key);
    std::vector<std::pair<float, uint32_t>> keys;
    std::ranges::transform(farthest_rows, std::back_inserter(keys), get_key);
    const size_t old_count = steps_.size();
    while (!keys.empty() && steps_.size() < static_cast<size_t>(centers_.cols())) {
      const auto best = std::ranges::min(keys);
      if (best.first == 0 || best > get_key(farthest_rows.back())) break;
      centers_.col(steps_.size()) = columns_.col(best.second);
      for (auto& [key, row] : keys) key = std::max(key, -MeasureDistance(row, steps_.size()));
      steps_.emplace_back();
    }
    return steps_.size() > old_count;
  }

  // Moves the points to the centers from `first` on, and completes their steps.
  void AssignPoints(size_t first, ParallelRunner& runner) {
    constexpr size_t kTaskRowCount = 512;
    const size_t count = steps_.size() - first;
    Eigen::MatrixXf center_distances(steps_.size(), count);
    runner.RunTasks(count, [&](size_t index) {
      center_distances.col(index) =
          (centers_.leftCols(steps_.size()).colwise() - centers_.col(first + index)).colwise().squaredNorm();
    });
    std::vector<std::vector<Step>> results((labels_.size() + kTaskRowCount - 1) / kTaskRowCount);
    runner.RunTasks(results.size(), [&](size_t task) {
      const auto end = static_cast<uint32_t>(std::min((task + 1) * kTaskRowCount, labels_.size()));
      for (size_t index = 0; index < count; ++index) {
        CountIterationAndYield();
        Step step;
        for (uint32_t row = task * kTaskRowCount; row < end; ++row) {
          // By the triangle inequality, a center at twice the row's distance from its own center is no
          // nearer.
          if (center_distances(labels_[row], index) < 4 * distances_[row]) {
            if (const float distance = MeasureDistance(row, first + index); distance < distances_[row]) {
              distances_[row] = distance;
              step.moves.push_back({row, std::exchange(labels_[row], first + index)});
            }
          }
          step.squared_radius = std::max(step.squared_radius, distances_[row]);
          step.distance_sum += distances_[row];
        }
        results[task].push_back(std::move(step));
      }
    });
    for (const std::vector<Step>& result : results) {
      for (size_t index = 0; index < count; ++index) {
        Step& step = steps_[first + index];
        std::ranges::copy(result[index].moves, std::back_inserter(step.moves));
        step.distance_sum += result[index].distance_sum;
        step.squared_radius = std::max(step.squared_radius, result[index].squared_radius);
      }
    }
    YieldIfDue();
  }

  float MeasureDistance(size_t row, size_t center) const {
    return ComputeSquaredDistance(columns_.col(row).data(), centers_.col(center).data(), columns_.rows());
  }

  const Eigen::MatrixXf columns_;
  Eigen::MatrixXf centers_;
  std::vector<float> distances_;
  std::vector<uint32_t> labels_;
  std::vector<Step> steps_;
};

// Returns the rows of each cluster.
std::vector<std::vector<uint32_t>> FindClusters(uint32_t dimension, std::span<const float> points,
                                                const CoverOptions& options, ParallelRunner& runner) {
  FarthestFirstTraversal traversal(Eigen::MatrixXf::Map(points.data(), dimension, points.size() / dimension)
                                       .topRows(std::min(dimension, options.max_cluster_width)),
                                   options.cluster_count);
  traversal.AddCenters(runner);
  size_t count = traversal.GetCenterCount();
  const size_t max_count =
      options.stops_at_radius_drop ? FindLastRadiusDrop(traversal.ListSquaredRadii()) : count;
  for (; count > max_count ||
         (options.limits_clusters && count > 1 &&
          traversal.GetDistanceSum(count) >= kSeparateClusterFactor * traversal.GetDistanceSum(count / 2));
       --count)
    traversal.RemoveLastCenter();
  const std::span<const uint32_t> labels = traversal.GetLabels();
  std::vector<std::vector<uint32_t>> clusters(count);
  for (uint32_t row = 0; row < labels.size(); ++row) clusters[labels[row]].push_back(row);
  return clusters;
}

}  // namespace

std::vector<float> TrainCoveringCentroids(uint32_t dimension, std::span<const float> points,
                                          const CoverOptions& options, ParallelRunner& runner) {
  std::vector<float> centroids;
  for (const std::vector<uint32_t>& rows : FindClusters(dimension, points, options, runner)) {
    std::vector<float> cluster(rows.size() * dimension);
    for (size_t index = 0; index < rows.size(); ++index)
      std::ranges::copy(points.subspan(size_t{rows[index]} * dimension, dimension),
                        &cluster[index * dimension]);
    const uint32_t cell_count = 1 + rows.size() / options.points_per_cell;
    const std::vector<float> cluster_centroids = TrainCentroids(
        dimension, cluster,
        {.centroid_count = cell_count, .iteration_count = cell_count == 1 ? 1U : 4U, .seed = options.seed},
        runner);
    centroids.insert(centroids.end(), cluster_centroids.begin(), cluster_centroids.end());
  }
  return centroids;
}

}  // namespace snapknn::index
