#include "index/cell_store.h"

#include <array>
#include <cstring>

#include "base/error.h"
#include "kernel/quantize.h"

namespace snapknn {
namespace {

constexpr size_t kBatchRowCount = 1 << 16;
constexpr size_t kTaskRowCount = 1024;
constexpr size_t kSampleRowsPerCell = 32;

// Larger cells spread the cost of encoding a probe for a cell; smaller ones prune more.
size_t ChooseCellCount(size_t row_count) {
  constexpr size_t kMinMeanCellSize = 512;
  return std::max<size_t>(1, std::min<size_t>(row_count / kMinMeanCellSize, 0.8 * std::sqrt(row_count)));
}

// The rows dominate a node's memory, so capacities grow by an eighth instead of doubling.
template <typename Vector>
void ReserveSlowly(Vector& values, size_t size) {
  if (size > values.capacity()) values.reserve(size + size / 8);
}

std::vector<float> MapRows(const Frame& frame, RowKind kind, size_t dimension, std::span<const float> vectors,
                           std::vector<ToleranceTerms>& terms, ParallelRunner& runner) {
  terms.resize(vectors.size() / dimension);
  std::vector<float> points(terms.size() * frame.GetPointWidth());
  runner.RunTasks((terms.size() + kTaskRowCount - 1) / kTaskRowCount, [&](size_t task) {
    for (size_t row = task * kTaskRowCount; row < std::min(terms.size(), (task + 1) * kTaskRowCount); ++row) {
      terms[row] = frame.MapRow(kind, &vectors[row * dimension], frame.GetItemLength(),
                                &points[row * frame.GetPointWidth()]);
    }
  });
  return points;
}

void UpdateExtents(Cell& cell) {
  float radius = 0;
  float max_tolerance = 0;
  for (size_t row = 0; row < cell.GetSize(); ++row) radius = std::max(radius, cell.scales[row]);
  for (const float tolerance : cell.tolerances) max_tolerance = std::max(max_tolerance, tolerance);
  cell.radius = radius;
  cell.max_tolerance = max_tolerance;
}

}  // namespace

const float* CellStore::FindVector(uint64_t id) const {
  const auto found = locations_.find(id);
  return found == locations_.end()
             ? nullptr
             : &cells_[found->second.cell].vectors[size_t{found->second.row} * space_.dimension];
}

size_t CellStore::GetCodeOffset(size_t row, size_t column) const {
  return (row / kBlockRowCount * GetFrame().GetPointWidth() + column) * kBlockRowCount +
         row % kBlockRowCount * kGroupWidth;
}

void CellStore::InsertRows(BallSpan rows, ParallelRunner& runner) {
  if (rows.ids.empty()) return;
  inserted_row_count_ += rows.ids.size();
  if (inserted_row_count_ >= std::min(fitted_row_count_, 2 * GetSize())) FitModel(rows, runner);
  const size_t old_size = GetSize();
  AddRows(rows, runner);
  SNAPKNN_CHECK(GetSize() == old_size + rows.ids.size());
}

void CellStore::FitModel(BallSpan new_rows, ParallelRunner& runner) {
  const size_t dimension = space_.dimension;
  fitted_row_count_ = GetSize() + new_rows.ids.size();
  inserted_row_count_ = 0;
  const size_t cell_count = ChooseCellCount(fitted_row_count_);
  const size_t stride = std::max<size_t>(
      1, fitted_row_count_ / std::max<size_t>(kSampleRowsPerCell * cell_count, cell_count > 16 ? 2048 : 64));
  std::vector<float> sample;
  size_t offset = 0;
  const auto add_to_sample = [&](std::span<const float> vectors) {
    for (; offset < vectors.size(); offset += stride * dimension)
      sample.insert(sample.end(), &vectors[offset], &vectors[offset] + dimension);
    offset -= vectors.size();
  };
  for (const Cell& cell : cells_) add_to_sample(cell.vectors);
  add_to_sample(new_rows.vectors);

  Frame frame(space_, kind_, sample);
  const size_t width = frame.GetPointWidth();
  std::vector<ToleranceTerms> terms;
  const std::vector<float> centers =
      TrainCentroids(width, MapRows(frame, kind_, dimension, sample, terms, runner),
                     {static_cast<uint32_t>(cell_count), 4}, runner);
  model_.emplace(Model{std::move(frame), CentroidSet(width, centers)});
  std::vector<Cell> old_cells = std::exchange(cells_, std::vector<Cell>(centers.size() / width));
  std::vector<float> weights;
  std::vector<float> squared_lengths;
  for (size_t index = 0; index < cells_.size(); ++index) {
    Cell& cell = cells_[index];
    cell.center.assign(&centers[index * width], &centers[index * width] + width);
    cell.squared_lengths.resize(GetFrame().GetLevelCount());
    double squared_length = 0;
    for (const float value : cell.center) {
      weights.push_back(-2 * value);
      squared_length += double{value} * value;
    }
    squared_lengths.push_back(static_cast<float>(squared_length * (1 - GetCenterDistanceError())));
  }
  model_->center_distances = LinearMap(width, weights, squared_lengths);

  // The old cells are freed as their rows move, so memory does not double.
  Cell batch;
  std::vector<Neighbor> bounds;
  for (Cell& old_cell : old_cells) {
    const Cell cell = std::exchange(old_cell, {});
    batch.ids.insert(batch.ids.end(), cell.ids.begin(), cell.ids.end());
    batch.vectors.insert(batch.vectors.end(), cell.vectors.begin(), cell.vectors.end());
    for (const Cell::Ball& ball : cell.balls) bounds.push_back(ball.bound);
    if (batch.GetSize() < kBatchRowCount && &old_cell != &old_cells.back()) continue;
    AddRows({batch.ids, batch.vectors, bounds}, runner);
    batch.ids.clear();
    batch.vectors.clear();
    bounds.clear();
  }
}

void CellStore::AddRows(BallSpan rows, ParallelRunner& runner) {
  const size_t dimension = space_.dimension;
  const size_t width = GetFrame().GetPointWidth();
  for (size_t first = 0; first < rows.ids.size(); first += kBatchRowCount) {
    const size_t count = std::min(kBatchRowCount, rows.ids.size() - first);
    std::vector<ToleranceTerms> terms;
    const std::vector<float> points =
        MapRows(GetFrame(), kind_, dimension, rows.vectors.subspan(first * dimension, count * dimension),
                terms, runner);
    std::vector<std::vector<uint32_t>> members(cells_.size());
    for (uint32_t index = 0; const uint32_t cell : AssignPoints(points, runner)) {
      locations_[rows.ids[first + index]] = {
          cell, static_cast<uint32_t>(cells_[cell].GetSize() + members[cell].size())};
      members[cell].push_back(index++);
    }
    const size_t task_count = (count + kTaskRowCount - 1) / kTaskRowCount;
    runner.RunTasks(task_count, [&](size_t task) {
      for (size_t cell = task; cell < cells_.size(); cell += task_count) {
        ReserveSlowly(cells_[cell].vectors, (cells_[cell].GetSize() + members[cell].size()) * dimension);
        for (const uint32_t index : members[cell])
          AppendRow(cells_[cell], rows, first + index, &points[index * width], terms[index]);
      }
    });
  }
}

void CellStore::AppendRow(Cell& cell, BallSpan rows, size_t index, const float* point,
                          ToleranceTerms terms) const {
  const Frame& frame = GetFrame();
  const size_t width = frame.GetPointWidth();
  const size_t row = cell.GetSize();
  cell.ids.push_back(rows.ids[index]);
  const std::span<const float> vector = rows.vectors.subspan(index * space_.dimension, space_.dimension);
  cell.vectors.insert(cell.vectors.end(), vector.begin(), vector.end());
  if (kind_ == RowKind::kUser) {
    cell.balls.push_back({rows.bounds[index], terms});
  } else {
    cell.max_tolerance =
        std::max(cell.max_tolerance, cell.tolerances.emplace_back(frame.ComputeTolerance(terms)));
  }
  if (row == cell.scales.size()) {
    cell.scales.resize(row + kBlockRowCount);
    ReserveSlowly(cell.codes, cell.scales.size() * width);
    cell.codes.resize(cell.scales.size() * width);
  }

  std::array<int8_t, 1024> codes;
  cell.scales[row] =
      QuantizeResidual(point, cell.center.data(), width, kernel_->max_code, codes.data()).scale;
  cell.radius = std::max(cell.radius, cell.scales[row]);
  uint8_t* output = &cell.codes[GetCodeOffset(row, 0)];
  for (size_t column = 0; column < width; ++column)
    codes[column] = static_cast<int8_t>(codes[column] + kernel_->max_code + 1);
  for (size_t column = 0; column < width; column += kGroupWidth)
    std::memcpy(output + column * kBlockRowCount, &codes[column], kGroupWidth);
  double squared_length = 0;
  for (size_t level = 0, column = 0; level < frame.GetLevelCount(); ++level) {
    for (; column < (level + 1) * frame.GetLevelWidth(); ++column) {
      const double difference = point[column] - cell.center[column];
      squared_length += difference * difference;
    }
    cell.squared_lengths[level].push_back(
        static_cast<float>(squared_length * (1 - frame.GetRoundingBound())));
  }
}

void CellStore::MoveLastRow(Cell& cell, size_t row) const {
  const size_t last_row = cell.GetSize() - 1;
  const auto move_last = [&](auto& values) {
    if (values.empty()) return;
    values[row] = values.back();
    values.pop_back();
  };
  move_last(cell.ids);
  move_last(cell.balls);
  move_last(cell.tolerances);
  for (std::vector<float>& squared_lengths : cell.squared_lengths) move_last(squared_lengths);
  const size_t dimension = space_.dimension;
  std::memmove(&cell.vectors[row * dimension], &cell.vectors[last_row * dimension],
               dimension * sizeof(float));
  cell.vectors.resize(last_row * dimension);
  cell.scales[row] = cell.scales[last_row];
  for (size_t column = 0; column < GetFrame().GetPointWidth(); column += kGroupWidth) {
    std::memmove(&cell.codes[GetCodeOffset(row, column)], &cell.codes[GetCodeOffset(last_row, column)],
                 kGroupWidth);
  }
}

void CellStore::RemoveRows(std::span<const uint64_t> ids) {
  std::vector<bool> has_lost_extent(cells_.size());
  for (const uint64_t id : ids) {
    const auto found = locations_.find(id);
    if (found == locations_.end()) continue;
    const Location location = found->second;
    Cell& cell = cells_[location.cell];
    if (cell.scales[location.row] == cell.radius ||
        (kind_ == RowKind::kItem && cell.tolerances[location.row] == cell.max_tolerance)) {
      has_lost_extent[location.cell] = true;
    }
    locations_.at(cell.ids.back()) = location;
    locations_.erase(found);
    MoveLastRow(cell, location.row);
  }
  for (size_t index = 0; index < cells_.size(); ++index) {
    if (has_lost_extent[index]) UpdateExtents(cells_[index]);
  }
  if (GetSize() == 0) *this = CellStore(space_, kind_, *kernel_);
}

void CellStore::RemoveRowsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  std::vector<uint64_t> ids;
  for (const Cell& cell : cells_) std::ranges::copy_if(cell.ids, std::back_inserter(ids), predicate);
  RemoveRows(ids);
  for (Cell& cell : cells_) {
    if (2 * cell.vectors.size() < cell.vectors.capacity()) cell.vectors.shrink_to_fit();
  }
}

}  // namespace snapknn
