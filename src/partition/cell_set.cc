#include "partition/cell_set.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "base/error.h"

namespace snapknn::partition {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// A larger ball crosses every cell. The limit keeps the products in TestBisectors finite.
constexpr double kMaxRadius = PointTransform::kMaxCoordinate;
constexpr size_t kBlockRowCount = 24;
constexpr size_t kTaskRowCount = 16 * kBlockRowCount;

double ComputeSquaredNorm(uint32_t dimension, const float* point) {
  return -ComputeDistance({dimension, Metric::kInnerProduct}, point, point);
}

// Returns the first index of the minimum. `count` is a multiple of the panel width.
__attribute__((target_clones("avx512f", "avx2", "default"))) uint32_t FindMinimum(const float* values,
                                                                                  size_t count) {
  constexpr size_t kWidth = kernel::LinearMap::kPanelWidth;
  using Floats [[gnu::vector_size(kWidth * sizeof(float)), gnu::aligned(4)]] = float;
  using Indices [[gnu::vector_size(kWidth * sizeof(int32_t))]] = int32_t;
  Floats minima = Floats{} + kInfinity;
  Indices indices{};
  Indices current = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  for (size_t first = 0; first < count; first += kWidth, current += int32_t{kWidth}) {
    const Floats panel = *reinterpret_cast<const Floats*>(values + first);
    indices = panel < minima ? current : indices;
    minima = panel < minima ? panel : minima;
  }
  const Floats minimum = Floats{} + __builtin_reduce_min(minima);
  return __builtin_reduce_min(minima == minimum ? indices : Indices{} + INT32_MAX);
}

// The terms of the bisector test that do not depend on the tested cell.
struct BisectorTest {
  float error_factor;
  float squared_radius;
  float score_limit;   // The ball's score for the pivot, plus the margin.
  float squared_norm;  // Of the pivot, plus the margin.
};

// Sets the flag of each cell to 0 if its bisector with the pivot lies beyond the ball, and otherwise to 1.
__attribute__((target_clones("avx512f", "avx2", "default"))) void TestBisectors(
    BisectorTest test, const float* ball_scores, const float* pivot_scores, const float* half_norms,
    size_t cell_count, uint8_t* __restrict is_crossed) {
  for (size_t cell = 0; cell < cell_count; ++cell) {
    const float margin = test.error_factor * half_norms[cell];
    const float gap = std::max(ball_scores[cell] - test.score_limit - margin, 0.0F);
    const float squared_separation = 2 * pivot_scores[cell] + test.squared_norm + margin;
    is_crossed[cell] = gap * gap <= test.squared_radius * squared_separation ? 1 : 0;
  }
}

}  // namespace

// The points and the scores of a few rows, which stay in the cache.
class CellSet::Block {
 public:
  explicit Block(const CellSet& cells)
      : cells_(cells),
        dimension_(cells.transform_.space.dimension),
        stride_(cells.scores_.GetOutputStride()) {}

  // Calls visitor(block, first_row) for consecutive blocks that cover `vectors`.
  static void VisitBlocks(const CellSet& cells, std::span<const float> vectors, ParallelRunner& runner,
                          absl::FunctionRef<void(Block&, size_t)> visitor) {
    const size_t dimension = cells.transform_.space.dimension;
    const size_t row_count = vectors.size() / dimension;
    runner.RunTasks((row_count + kTaskRowCount - 1) / kTaskRowCount, [&](size_t task) {
      Block block(cells);
      const size_t end = std::min(row_count, (task + 1) * kTaskRowCount);
      for (size_t first = task * kTaskRowCount; first < end; first += kBlockRowCount) {
        block.ScoreRows(
            vectors.subspan(first * dimension, std::min(kBlockRowCount, end - first) * dimension));
        visitor(block, first);
      }
    });
  }

  size_t GetRowCount() const { return points_.size() / dimension_; }

  uint32_t FindNearestCell(size_t row) const { return FindMinimum(&scores_[row * stride_], stride_); }

  // Tests each ball against the bisectors of its nearest centroid, the pivot. The visitor gets row indices
  // that start at `first_row`.
  void VisitCrossedCells(std::span<const Neighbor> bounds, size_t first_row, CrossingVisitor visitor) {
    std::array<BisectorTest, kBlockRowCount> tests{};
    pivots_.resize(points_.size());
    for (size_t row = 0; row < GetRowCount(); ++row) {
      const uint32_t pivot = FindNearestCell(row);
      tests[row] = CreateTest(row, pivot, bounds[first_row + row].distance);
      std::copy_n(&cells_.centroids_[pivot * dimension_], dimension_, &pivots_[row * dimension_]);
    }
    // The pivots' scores give their distances to all centroids; a table of these would take megabytes.
    pivot_scores_.resize(scores_.size());
    cells_.scores_.MapRows(pivots_.data(), GetRowCount(), pivot_scores_.data());
    is_crossed_.resize(cells_.GetCellCount());
    for (size_t row = 0; row < GetRowCount(); ++row) {
      TestBisectors(tests[row], &scores_[row * stride_], &pivot_scores_[row * stride_],
                    cells_.half_norms_.data(), is_crossed_.size(), is_crossed_.data());
      visitor(first_row + row, is_crossed_);
    }
  }

 private:
  void ScoreRows(std::span<const float> vectors) {
    points_.resize(vectors.size());
    scores_.resize(GetRowCount() * stride_);
    cells_.transform_.TransformRows(vectors, points_.data());
    cells_.scores_.MapRows(points_.data(), GetRowCount(), scores_.data());
  }

  BisectorTest CreateTest(size_t row, uint32_t pivot, double distance) const {
    const double error_factor = (dimension_ + 16) * 0x1p-21;
    const double radius = cells_.transform_.GetRadius(distance);
    if (!(radius <= kMaxRadius)) return {.score_limit = kInfinity};
    const double extent = std::sqrt(ComputeSquaredNorm(dimension_, &points_[row * dimension_])) + radius;
    const double half_norm = cells_.half_norms_[pivot];
    const double margin = error_factor * (half_norm + 1e-6);
    return {
        .error_factor = static_cast<float>(error_factor),
        .squared_radius = static_cast<float>(radius * radius),
        .score_limit =
            static_cast<float>(scores_[row * stride_ + pivot] + margin + error_factor * extent * extent),
        .squared_norm = static_cast<float>(2 * half_norm + margin),
    };
  }

  const CellSet& cells_;
  size_t dimension_;
  size_t stride_;
  std::vector<float> points_;
  std::vector<float> scores_;
  std::vector<float> pivots_;
  std::vector<float> pivot_scores_;
  std::vector<uint8_t> is_crossed_;
};

CellSet::CellSet(PointTransform transform, std::vector<float> centroids)
    : transform_(std::move(transform)), centroids_(std::move(centroids)) {
  SNAPKNN_CHECK(!centroids_.empty());
  const uint32_t dimension = transform_.space.dimension;
  for (size_t offset = 0; offset < centroids_.size(); offset += dimension) {
    half_norms_.push_back(static_cast<float>(ComputeSquaredNorm(dimension, &centroids_[offset]) / 2));
  }
  std::vector<float> weights(centroids_.size());
  std::ranges::transform(centroids_, weights.begin(), std::negate());
  scores_ = kernel::LinearMap(dimension, weights, half_norms_, kInfinity);
}

std::vector<uint32_t> CellSet::LocateRows(std::span<const float> vectors, ParallelRunner& runner) const {
  std::vector<uint32_t> cells(vectors.size() / transform_.space.dimension);
  Block::VisitBlocks(*this, vectors, runner, [&](Block& block, size_t first_row) {
    for (size_t row = 0; row < block.GetRowCount(); ++row)
      cells[first_row + row] = block.FindNearestCell(row);
  });
  return cells;
}

void CellSet::VisitCrossedCells(index::BallSpan balls, ParallelRunner& runner,
                                CrossingVisitor visitor) const {
  Block::VisitBlocks(*this, balls.vectors, runner, [&](Block& block, size_t first_row) {
    block.VisitCrossedCells(balls.bounds, first_row, visitor);
  });
}

}  // namespace snapknn::partition
