// Measures how much the textbook bounds prune on a data set. It uses none of the bounds of the engine, so
// that a better engine cannot change the calibration.
#include <fmt/core.h>

#include <Eigen/Dense>
#include <numeric>

#include "data_set.h"
#include "index/kmeans.h"

namespace snapknn {
namespace {

using Columns = Eigen::Map<const Eigen::MatrixXf>;

Columns MapColumns(Space space, std::span<const float> vectors) {
  return {vectors.data(), space.dimension, static_cast<Eigen::Index>(vectors.size() / space.dimension)};
}

struct CellResult {
  double cell_count = 0;  // Per ball, by the best of 8 bisectors.
  double pair_share = 0;  // Left by those bisectors and by each cell's bounding sphere.
};

CellResult MeasureCellBounds(const DataSet& data, uint32_t cell_count, ParallelRunner& runner) {
  const std::vector<float> values = index::TrainCentroids(
      data.space.dimension, data.SampleItems(64 * cell_count), {.centroid_count = cell_count}, runner);
  const Columns centroids = MapColumns(data.space, values);
  const Columns items = MapColumns(data.space, data.items);
  const Columns users = MapColumns(data.space, data.balls.vectors);
  const std::vector<uint32_t> labels =
      index::CentroidSet(data.space.dimension, values).AssignRows(data.items, runner);
  Eigen::ArrayXf sizes = Eigen::ArrayXf::Zero(centroids.cols());
  Eigen::ArrayXf radii = sizes;
  for (size_t row = 0; row < labels.size(); ++row) {
    ++sizes[labels[row]];
    radii[labels[row]] = std::max(radii[labels[row]], (items.col(row) - centroids.col(labels[row])).norm());
  }

  CellResult result;
  std::vector<Eigen::Index> pivots(centroids.cols());
  std::iota(pivots.begin(), pivots.end(), 0);
  for (Eigen::Index user = 0; user < users.cols(); ++user) {
    const auto radius = static_cast<float>(std::sqrt(data.balls.bounds[user].distance));
    const Eigen::ArrayXf distances = (centroids.colwise() - users.col(user)).colwise().norm();
    std::ranges::sort(pivots, {}, [&](Eigen::Index cell) { return distances[cell]; });
    Eigen::ArrayXf is_crossed = Eigen::ArrayXf::Ones(centroids.cols());
    for (const Eigen::Index pivot : std::span(pivots).first(std::min<size_t>(8, pivots.size()))) {
      const Eigen::ArrayXf separations = (centroids.colwise() - centroids.col(pivot)).colwise().norm();
      is_crossed *= (distances.square() - distances[pivot] * distances[pivot] <= 2 * radius * separations)
                        .cast<float>();
    }
    result.cell_count += is_crossed.sum() / users.cols();
    result.pair_share += (is_crossed * sizes * (distances <= radii + radius).cast<float>()).sum() /
                         items.cols() / users.cols();
  }
  return result;
}

// Returns the share of the pairs left by the leading half of the principal components and the tail's norm.
double MeasureComponentBound(const DataSet& data) {
  const std::vector<float> sample = data.SampleItems(50'000);
  const Columns items = MapColumns(data.space, sample);
  const Eigen::VectorXf mean = items.rowwise().mean();
  const Eigen::MatrixXf centered = items.colwise() - mean;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(centered * centered.transpose());
  const auto project = [&](const Columns& vectors) -> Eigen::MatrixXf {
    // The eigenvalues ascend, so the tail comes first. Its norm replaces its last component.
    Eigen::MatrixXf rotated = solver.eigenvectors().transpose() * (vectors.colwise() - mean);
    const Eigen::Index last = std::max<Eigen::Index>(rotated.rows() / 2 - 1, 0);
    rotated.row(last) = rotated.topRows(last + 1).colwise().norm().eval();
    return rotated.bottomRows(rotated.rows() - last);
  };
  const Eigen::MatrixXf short_items = project(items);
  const Eigen::MatrixXf short_users = project(MapColumns(data.space, data.balls.vectors));
  double pair_count = 0;
  for (Eigen::Index user = 0; user < short_users.cols(); ++user) {
    const Eigen::ArrayXf distances = (short_items.colwise() - short_users.col(user)).colwise().squaredNorm();
    pair_count += (distances <= data.balls.bounds[user].distance).count();
  }
  return pair_count / short_users.cols() / short_items.cols();
}

void PrintCalibration(const DataSet& data, ParallelRunner& runner) {
  fmt::print("cells crossed of 500: {:.1f}\n", MeasureCellBounds(data, 500, runner).cell_count);
  fmt::print("pairs left by 4096 cells: {:.3f}%\n", 100 * MeasureCellBounds(data, 4096, runner).pair_share);
  fmt::print("pairs left by half of the principal components: {:.3f}%\n", 100 * MeasureComponentBound(data));
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  CLI::App app("Measures how much the textbook bounds prune on a data set");
  return snapknn::RunTool(app, argc, argv, {.ball_count = 4000, .neighbor_count = 80},
                          snapknn::PrintCalibration);
}
