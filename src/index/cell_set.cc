#include "index/cell_set.h"

#include "base/lane_mask.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

constexpr size_t kPanelWidth = kernel::LinearMap::kPanelWidth;

// Calls visit(index) for each index at which values[index] + offset <= limits[index]. The size of `limits` is
// a multiple of kPanelWidth.
void VisitValuesWithin(const float* values, float offset, std::span<const float> limits, const auto& visit) {
  using Floats [[gnu::vector_size(16)]] = float;
  for (size_t first = 0; first < limits.size(); first += kPanelWidth) {
    uint32_t bits = 0;
#pragma unroll
    for (size_t lane = 0; lane < kPanelWidth; lane += 4) {
      bits |= GetLaneMask(LoadLanes<Floats>(&values[first + lane]) + offset <=
                          LoadLanes<Floats>(&limits[first + lane]))
              << lane;
    }
    for (; bits != 0; bits &= bits - 1) visit(first + std::countr_zero(bits));
  }
}

// Writes the squared distance from each center up to which a query with `tolerance` may have a hit.
[[gnu::target_clones("avx512f", "avx2", "default")]] void ComputeReaches(
    float tolerance, const float* __restrict radii, const float* __restrict max_tolerances, size_t count,
    float* __restrict squared_reaches) {
  for (size_t index = 0; index < count; ++index) {
    const float sum = tolerance + max_tolerances[index];
    const float reach = radii[index] + std::sqrt(std::max(sum, 0.0F));
    squared_reaches[index] = sum >= 0 ? reach * reach * 1.001F : -kInfinity;
  }
}

}  // namespace

CellSet::CellSet(kernel::PointShape shape, std::vector<Cell> cells)
    : shape_(shape), cells_(std::move(cells)), trained_cell_count_(cells_.size()) {
  UpdateCenterDistances();
}

void CellSet::AddCells(std::vector<Cell> cells) {
  cells_.erase(std::remove_if(cells_.begin() + trained_cell_count_, cells_.end(),
                              [](const Cell& cell) { return cell.trees.empty(); }),
               cells_.end());
  std::ranges::move(cells, std::back_inserter(cells_));
  UpdateCenterDistances();
}

void CellSet::UpdateCenterDistances() {
  std::vector<float> weights;
  std::vector<float> squared_lengths;
  for (const Cell& cell : cells_) {
    double squared_length = 0;
    for (const float value : cell.center) {
      weights.push_back(-2 * value);
      squared_length += double{value} * value;
    }
    squared_lengths.push_back(static_cast<float>(squared_length * (1 - GetDistanceError())));
  }
  center_distances_ = kernel::LinearMap(shape_.GetWidth(), weights, squared_lengths);
}

void CellSet::VisitCenterDistances(std::span<const float> points, DistanceVisitor visit) const {
  constexpr size_t kBatchSize = 24;
  const size_t width = shape_.GetWidth();
  const size_t stride = center_distances_.GetOutputStride();
  const auto distances = std::make_unique_for_overwrite<float[]>(kBatchSize * stride);
  for (size_t first = 0; first < points.size() / width; first += kBatchSize) {
    YieldIfDue();
    const size_t count = std::min(kBatchSize, points.size() / width - first);
    center_distances_.MapRows(&points[first * width], count, distances.get());
    for (size_t index = 0; index < count; ++index) {
      const float* point = &points[(first + index) * width];
      const double squared_length =
          -ComputeDistance({static_cast<uint32_t>(width), Metric::kInnerProduct}, point, point);
      visit(first + index, &distances[index * stride],
            static_cast<float>(squared_length * (1 - GetDistanceError())));
    }
  }
}

std::vector<uint32_t> CellSet::AssignRows(std::span<const float> points) const {
  const auto width = static_cast<uint32_t>(shape_.GetWidth());
  std::vector<uint32_t> labels(points.size() / width);
  if (cells_.size() == 1) return labels;
  std::vector<float> limits(center_distances_.GetOutputStride(), -kInfinity);
  for (size_t index = 1; index < cells_.size(); ++index)
    limits[index] = cells_[index].max_distance * cells_[index].max_distance;
  VisitCenterDistances(points, [&](size_t row, const float* distances, float offset) {
    std::pair best(kInfinity, kInfinity);
    VisitValuesWithin(distances, offset, limits, [&](size_t index) {
      const std::pair candidate(limits[index], distances[index]);
      if (candidate >= best) return;
      // The error of the lower bound can exceed the size of a dense cell.
      if (ComputeDistance({width, Metric::kL2}, &points[row * width], cells_[index].center.data()) >
          limits[index])
        return;
      best = candidate;
      labels[row] = index;
    });
  });
  return labels;
}

std::vector<uint32_t> CellSet::FindNearestCells(std::span<const float> points) const {
  std::vector<uint32_t> labels(points.size() / shape_.GetWidth());
  if (cells_.size() == 1) return labels;
  VisitCenterDistances(points, [&](size_t row, const float* distances, float /*offset*/) {
    float best = kInfinity;
    for (size_t index = 0; index < cells_.size(); ++index) {
      if (distances[index] >= best || cells_[index].row_count == 0) continue;
      best = distances[index];
      labels[row] = index;
    }
  });
  return labels;
}

CellSelection CellSet::SelectQueries(const QueryPoints& queries, ParallelRunner& runner) const {
  constexpr size_t kTaskQueryCount = 8 * CellSelection::kQueriesPerWord;
  const size_t query_count = queries.tolerances.size();
  const size_t width = shape_.GetWidth();
  std::vector<float> radii;
  std::vector<float> max_tolerances;
  for (const Cell& cell : cells_) {
    radii.push_back(cell.radius);
    max_tolerances.push_back(queries.row_tolerance_factor * cell.max_tolerance);
  }
  CellSelection selection(query_count, cells_.size());
  runner.RunTasks((query_count + kTaskQueryCount - 1) / kTaskQueryCount, [&](size_t task) {
    const size_t first = task * kTaskQueryCount;
    const size_t count = std::min(kTaskQueryCount, query_count - first);
    std::vector<float> limits(center_distances_.GetOutputStride(), -kInfinity);
    VisitCenterDistances(std::span(queries.points).subspan(first * width, count * width),
                         [&](size_t index, const float* distances, float offset) {
                           ComputeReaches(queries.tolerances[first + index], radii.data(),
                                          max_tolerances.data(), radii.size(), limits.data());
                           VisitValuesWithin(distances, offset, limits,
                                             [&](size_t cell) { selection.AddPair(first + index, cell); });
                         });
  });
  return selection;
}

size_t CellSelection::CountQueries(size_t cell) const {
  size_t count = 0;
  for (const uint64_t word : std::span(words_).subspan(cell * words_per_cell_, words_per_cell_))
    count += word == 0 ? 0 : std::popcount(word);
  return count;
}

std::vector<uint32_t> CellSelection::ListQueries(size_t cell) const {
  std::vector<uint32_t> queries;
  for (size_t word = 0; word < words_per_cell_; ++word) {
    for (uint64_t bits = words_[cell * words_per_cell_ + word]; bits != 0; bits &= bits - 1)
      queries.push_back(word * kQueriesPerWord + std::countr_zero(bits));
  }
  return queries;
}

}  // namespace snapknn::index
