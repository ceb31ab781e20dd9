#include "index/cell_store.h"

#include <ranges>

#include "base/scheduling.h"
#include "index/cell_training.h"

namespace snapknn::index {
namespace {

constexpr size_t kTaskRowCount = 1024;
// A probe is encoded once for each cell that it reaches, so a cell is large unless it is a separate cluster.
constexpr size_t kCellRowCount = 16384;
constexpr uint32_t kMaxClusterWidth = 64;
constexpr size_t kSampleRowsPerCluster = 16;
constexpr double kMaxDistanceGrowth = 1.25;

size_t GetMaxClusterCount(size_t row_count) {
  constexpr size_t kMinMeanClusterSize = 96;
  constexpr size_t kMaxClusterCount = 2048;  // The time of a fit grows with the square.
  const auto count = static_cast<size_t>(3 * std::sqrt(row_count));
  return std::clamp<size_t>(std::min(count, row_count / kMinMeanClusterSize), 1, kMaxClusterCount);
}

}  // namespace

const float* CellStore::FindVector(uint64_t id) const {
  const std::optional<uint32_t> slot = arena_.FindSlot(id);
  return slot ? arena_.GetVector(*slot) : nullptr;
}

double CellStore::Model::MeasureDistance(const float* point, uint32_t cell) const {
  const size_t width = frame.GetPointWidth();
  return ComputeDistance({static_cast<uint32_t>(width), Metric::kL2}, point, &centroids[cell * width]);
}

void CellStore::AppendRows(BallSpan rows) {
  for (size_t index = 0; index < rows.ids.size(); ++index) {
    unindexed_rows_.push_back(
        {static_cast<uint32_t>(GetSize() + index), rows.bounds.empty() ? Neighbor{} : rows.bounds[index]});
  }
  inserted_row_count_ += rows.ids.size();
  arena_.AppendRows(rows.ids, rows.vectors);
}

void CellStore::IndexRows(ParallelRunner& runner) {
  if (unindexed_rows_.empty()) return;
  std::vector<Cell::NewRow> new_rows = std::exchange(unindexed_rows_, {});
  if (!NeedsFit()) {
    if (AddRows(new_rows, runner) > kMaxDistanceGrowth * fitted_distance_)
      drifted_row_count_ += new_rows.size();
    return;
  }
  for (const Cell& cell : cells_) cell.ListRows(0, new_rows);
  FitModel(runner);
  fitted_distance_ = AddRows(new_rows, runner);
  fitted_cell_size_ = GetLargestCellSize();
}

size_t CellStore::GetLargestCellSize() const {
  return std::ranges::max(cells_ | std::views::transform(&Cell::GetSize));
}

bool CellStore::NeedsFit() const {
  constexpr size_t kRowsPerOutlier = 16;
  constexpr size_t kMaxTurnoverCount = 8;
  const size_t size = GetSize();
  if (size >= 2 * fitted_row_count_ || inserted_row_count_ >= kMaxTurnoverCount * size) return true;
  if (cells_.back().GetSize() > kCellRowCount + size / kRowsPerOutlier)
    return inserted_row_count_ > size / kRowsPerOutlier;
  return 2 * inserted_row_count_ >= size && (3 * size < fitted_row_count_ || 2 * drifted_row_count_ >= size ||
                                             GetLargestCellSize() > 3 * fitted_cell_size_);
}

void CellStore::FitModel(ParallelRunner& runner) {
  constexpr size_t kSampleRowsPerOutlier = 200;
  const size_t dimension = space_.dimension;
  fitted_row_count_ = GetSize();
  inserted_row_count_ = 0;
  drifted_row_count_ = 0;
  const size_t cluster_count = GetMaxClusterCount(GetSize());
  const size_t sample_size = std::min(
      GetSize(), std::max<size_t>(kSampleRowsPerCluster * cluster_count, GetSize() > 8192 ? 2048 : 64));
  std::vector<float> sample;
  for (size_t index = 0; index < sample_size; ++index) {
    const float* vector = arena_.GetVector(index * GetSize() / sample_size);
    sample.insert(sample.end(), vector, vector + dimension);
  }

  Frame frame(space_, kind_, sample, GetSize());
  const size_t width = frame.GetPointWidth();
  std::vector<float> points(sample_size * width);
  std::vector<ToleranceTerms> terms(sample_size);
  const auto get_vector = [&](size_t row) { return &sample[row * dimension]; };
  frame.MapRows(kind_, sample_size, get_vector, frame.GetItemLength(), points.data(), terms.data());
  const std::vector<float> centroids =
      TrainCoveringCentroids(width, points,
                             {.cluster_count = static_cast<uint32_t>(cluster_count),
                              .points_per_cell = 1 + kCellRowCount * sample_size / GetSize(),
                              .limits_clusters = true,
                              .max_cluster_width = kMaxClusterWidth},
                             runner);
  model_.emplace(Model{std::move(frame), centroids, CentroidSet(width, centroids)});
  std::vector<double> distances;
  for (const uint32_t cell : AssignPoints(points, runner))
    distances.push_back(model_->MeasureDistance(&points[distances.size() * width], cell));
  const auto quantile = distances.end() - 1 - sample_size / kSampleRowsPerOutlier;
  std::ranges::nth_element(distances, quantile);
  model_->outlier_distance = 2 * *quantile;
  cells_.assign(centroids.size() / width + 1, Cell(GetFrame().GetShape()));
}

double CellStore::AddRows(std::span<const Cell::NewRow> rows, ParallelRunner& runner) {
  const Frame& frame = GetFrame();
  const size_t width = frame.GetPointWidth();
  const size_t task_count = (rows.size() + kTaskRowCount - 1) / kTaskRowCount;
  std::vector<uint32_t> labels(rows.size());
  std::vector<double> distances(rows.size());
  runner.RunTasks(task_count, [&](size_t task) {
    const size_t first = task * kTaskRowCount;
    const size_t count = std::min(kTaskRowCount, rows.size() - first);
    std::vector<float> points(count * width);
    std::vector<ToleranceTerms> terms(count);
    const auto get_vector = [&](size_t index) { return arena_.GetVector(rows[first + index].slot); };
    frame.MapRows(kind_, count, get_vector, frame.GetItemLength(), points.data(), terms.data());
    ParallelRunner serial_runner;
    for (size_t index = 0; const uint32_t cell : AssignPoints(points, serial_runner)) {
      distances[first + index] = model_->MeasureDistance(&points[index * width], cell);
      labels[first + index] = distances[first + index] > model_->outlier_distance ? cells_.size() - 1 : cell;
      ++index;
    }
  });

  std::vector<std::vector<Cell::NewRow>> members(cells_.size());
  for (size_t index = 0; index < rows.size(); ++index) members[labels[index]].push_back(rows[index]);
  std::vector<uint32_t> changed_cells;
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    if (!members[cell].empty() || cells_[cell].NeedsSort(cell, 0)) changed_cells.push_back(cell);
  }
  runner.RunTasks(changed_cells.size(), [&](size_t task) {
    const uint32_t cell = changed_cells[task];
    cells_[cell].AddRows(GetContext(cell), std::move(members[cell]));
  });
  UpdateCenterDistances();
  std::ranges::nth_element(distances, distances.begin() + distances.size() / 2);
  return distances[distances.size() / 2];
}

void CellStore::UpdateCenterDistances() {
  std::vector<float> weights;
  std::vector<float> squared_lengths;
  for (const Cell& cell : cells_) {
    double squared_length = 0;
    for (const float value : cell.GetCenter()) {
      weights.push_back(-2 * value);
      squared_length += double{value} * value;
    }
    squared_lengths.push_back(static_cast<float>(squared_length * (1 - GetCenterDistanceError())));
  }
  center_distances_ = kernel::LinearMap(GetFrame().GetPointWidth(), weights, squared_lengths);
}

void CellStore::RemoveRows(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) {
    CountIterationAndYield();
    const std::optional<uint32_t> slot = arena_.FindSlot(id);
    if (!slot) continue;
    const RowArena::Record removed = arena_.GetRecord(*slot);
    const RowArena::Record moved = arena_.GetRecord(GetSize() - 1);
    arena_.RemoveRow(*slot);
    cells_[moved.cell].SetSlot(moved.row, *slot);
    cells_[removed.cell].RemoveRow(removed.row);
  }
  if (GetSize() == 0) *this = CellStore(space_, kind_, *kernel_);

  // Other cells wait for the next insertion, which has threads.
  bool has_moved_center = false;
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    if (cells_[cell].GetSlots().size() < 3 * cells_[cell].GetSize() + kernel::kBlockRowCount) continue;
    cells_[cell].AddRows(GetContext(cell), {});
    has_moved_center = true;
  }
  if (has_moved_center) UpdateCenterDistances();
}

void CellStore::RemoveRowsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  std::vector<uint64_t> ids;
  for (size_t slot = GetSize(); slot-- > 0;) {
    if (predicate(arena_.GetRecord(slot).id)) ids.push_back(arena_.GetRecord(slot).id);
  }
  RemoveRows(ids);
}

}  // namespace snapknn::index
