// Compares the engine's single-bisector bound with tighter bounds on the distance from a user to a Voronoi
// cell. The bounds here have no rounding margins. journal/design/partitioning.md has the results.
#include <fmt/core.h>

#include <numeric>

#include "data_set.h"
#include "index/kmeans.h"
#include "partition/cell_packing.h"

namespace snapknn {
namespace {

constexpr uint32_t kNodeCount = 500;
constexpr uint32_t kRegionCount = 22;
constexpr uint32_t kCellCount = 16 * kRegionCount;

// The cell's points are user + offset, with normals.col(i) . offset >= gaps[i] for every i.
struct Bisectors {
  Eigen::MatrixXf normals;
  Eigen::ArrayXf gaps;
};

float BoundByBestBisector(const Bisectors& bisectors) {
  return (bisectors.gaps.max(0).square() / bisectors.normals.colwise().squaredNorm().transpose().array())
      .maxCoeff();
}

// Coordinate ascent on the dual of the projection onto the cell (Hildreth). Every iterate is a lower bound.
float BoundByJointBisectors(const Bisectors& bisectors) {
  constexpr int kSweepCount = 30;
  Eigen::ArrayXf weights = Eigen::ArrayXf::Zero(bisectors.gaps.size());
  Eigen::VectorXf offset = Eigen::VectorXf::Zero(bisectors.normals.rows());
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    for (Eigen::Index index = 0; index < weights.size(); ++index) {
      const auto normal = bisectors.normals.col(index);
      const float step =
          std::max(-weights[index], (bisectors.gaps[index] - normal.dot(offset)) / normal.squaredNorm());
      weights[index] += step;
      offset += step * normal;
    }
  }
  return 2 * (weights * bisectors.gaps).sum() - offset.squaredNorm();
}

struct Bound {
  const char* name;
  size_t pivot_count;
  float (*compute_squared_distance)(const Bisectors&);
};

constexpr Bound kBounds[] = {{"1 bisector", 1, BoundByBestBisector},
                             {"best of 8", 8, BoundByBestBisector},
                             {"8 jointly", 8, BoundByJointBisectors},
                             {"64 jointly", 64, BoundByJointBisectors}};

size_t CountCrossedRegions(const Bound& bound, const Eigen::MatrixXf& centroids,
                           std::span<const partition::PackedRegion> regions, const Eigen::VectorXf& user,
                           double squared_radius) {
  const Eigen::ArrayXf distances = (centroids.colwise() - user).colwise().squaredNorm();
  std::vector<uint32_t> nearest_cells(centroids.cols());
  std::iota(nearest_cells.begin(), nearest_cells.end(), 0);
  std::ranges::sort(nearest_cells, {}, [&](uint32_t cell) { return distances[cell]; });
  nearest_cells.resize(std::min(bound.pivot_count, nearest_cells.size()));
  const auto is_crossed = [&](uint32_t cell) {
    std::vector<uint32_t> pivots = nearest_cells;
    std::erase(pivots, cell);
    return cell == nearest_cells.front() ||
           bound.compute_squared_distance({-(centroids(Eigen::all, pivots).colwise() - centroids.col(cell)),
                                           (distances[cell] - distances(pivots)) / 2}) <= squared_radius;
  };
  return std::ranges::count_if(regions, [&](const partition::PackedRegion& region) {
    return std::ranges::any_of(region.cells, is_crossed);
  });
}

void PrintComparison(const DataSet& data, ParallelRunner& runner) {
  const uint32_t dimension = data.space.dimension;
  const std::vector<float> sample = data.SampleItems(32'768);
  const partition::CellSet cells(
      {.space = data.space, .origin = std::vector<float>(dimension)},
      index::TrainCentroids(dimension, sample, {.centroid_count = kCellCount}, runner));
  const std::vector<partition::PackedRegion> regions =
      partition::PackCells(cells, partition::MeasureCells(cells, sample, data.balls.GetRows(), 0, 1, runner),
                           std::min<size_t>(kRegionCount, cells.GetCellCount()), kNodeCount);
  const Eigen::MatrixXf centroids =
      Eigen::MatrixXf::Map(cells.GetCentroids().data(), dimension, cells.GetCellCount());
  for (const Bound& bound : kBounds) {
    Eigen::ArrayXd counts(data.balls.ids.size());
    runner.RunTasks(counts.size(), [&](size_t row) {
      counts[row] = CountCrossedRegions(bound, centroids, regions,
                                        Eigen::VectorXf::Map(&data.balls.vectors[row * dimension], dimension),
                                        data.balls.bounds[row].distance);
    });
    fmt::print("{}: {:.1f} of {} regions\n", bound.name, counts.mean(), regions.size());
  }
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  CLI::App app("Compares bounds on the regions that a ball crosses");
  return snapknn::RunTool(app, argc, argv, {.ball_count = 2000}, snapknn::PrintComparison);
}
