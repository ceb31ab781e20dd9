#include "index/cell_training.h"

#include <Eigen/Core>
#include <limits>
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

// Farthest-first traversal (Gonzalez). Returns the row-major points of each cluster.
std::vector<std::vector<float>> FindClusters(uint32_t dimension, std::span<const float> points,
                                             const CoverOptions& options, ParallelRunner& runner) {
  constexpr size_t kTaskRowCount = 2048;
  struct Move {
    uint32_t row;
    uint32_t old_label;
  };
  struct TaskResult {
    uint32_t farthest_row;
    double distance_sum;
    std::vector<Move> moves;
  };
  const Eigen::MatrixXf columns = Eigen::MatrixXf::Map(points.data(), dimension, points.size() / dimension)
                                      .topRows(std::min(dimension, options.max_cluster_width));
  std::vector<float> distances(columns.cols(), std::numeric_limits<float>::infinity());
  std::vector<uint32_t> labels(columns.cols());
  Eigen::MatrixXf centers(columns.rows(), options.cluster_count);
  std::vector<std::vector<Move>> moves;  // Into each cluster.
  std::vector<double> distance_sums;     // After each cluster was added.
  std::vector<float> squared_radii;      // The same.
  for (uint32_t center = 0; moves.size() < options.cluster_count && distances[center] > 0;) {
    const auto label = static_cast<uint32_t>(moves.size());
    centers.col(label) = columns.col(center);
    const Eigen::VectorXf center_distances =
        (centers.leftCols(label + 1).colwise() - centers.col(label)).colwise().squaredNorm();
    std::vector<TaskResult> results((labels.size() + kTaskRowCount - 1) / kTaskRowCount);
    runner.RunTasks(results.size(), [&](size_t task) {
      const auto first_row = static_cast<uint32_t>(task * kTaskRowCount);
      TaskResult result{.farthest_row = first_row};
      for (uint32_t row = first_row; row < std::min(first_row + kTaskRowCount, labels.size()); ++row) {
        // By the triangle inequality, a center at twice the row's distance from its own center is no nearer.
        if (center_distances[labels[row]] < 4 * distances[row]) {
          const float distance = (columns.col(row) - centers.col(label)).squaredNorm();
          if (distance < distances[row]) {
            distances[row] = distance;
            result.moves.push_back({row, std::exchange(labels[row], label)});
          }
        }
        if (distances[row] > distances[result.farthest_row]) result.farthest_row = row;
        result.distance_sum += distances[row];
      }
      results[task] = std::move(result);
    });
    center = 0;
    moves.emplace_back();
    distance_sums.push_back(0);
    for (const TaskResult& result : results) {
      moves.back().insert(moves.back().end(), result.moves.begin(), result.moves.end());
      distance_sums.back() += result.distance_sum;
      if (distances[result.farthest_row] > distances[center]) center = result.farthest_row;
    }
    squared_radii.push_back(distances[center]);
    YieldIfDue();
  }
  const size_t max_count = options.stops_at_radius_drop ? FindLastRadiusDrop(squared_radii) : moves.size();
  while (moves.size() > max_count ||
         (options.limits_clusters && moves.size() > 1 &&
          distance_sums[moves.size() - 1] >= kSeparateClusterFactor * distance_sums[moves.size() / 2 - 1])) {
    for (const Move move : moves.back()) labels[move.row] = move.old_label;
    moves.pop_back();
  }
  std::vector<std::vector<float>> clusters(moves.size());
  for (size_t row = 0; row < labels.size(); ++row) {
    const auto point = points.subspan(row * dimension, dimension);
    clusters[labels[row]].insert(clusters[labels[row]].end(), point.begin(), point.end());
  }
  return clusters;
}

}  // namespace

std::vector<float> TrainCoveringCentroids(uint32_t dimension, std::span<const float> points,
                                          const CoverOptions& options, ParallelRunner& runner) {
  std::vector<float> centroids;
  for (const std::vector<float>& cluster : FindClusters(dimension, points, options, runner)) {
    const uint32_t cell_count = 1 + cluster.size() / dimension / options.points_per_cell;
    const std::vector<float> cluster_centroids = TrainCentroids(
        dimension, cluster,
        {.centroid_count = cell_count, .iteration_count = cell_count == 1 ? 1U : 4U, .seed = options.seed},
        runner);
    centroids.insert(centroids.end(), cluster_centroids.begin(), cluster_centroids.end());
  }
  return centroids;
}

}  // namespace snapknn::index
