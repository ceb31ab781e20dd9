#include "index/ball_index.h"

#include <atomic>

#include "index/cell_scanner.h"
#include "index/hit_collector.h"

namespace snapknn::index {
namespace {

AlignedVector<float> ComputeTolerances(const Frame& frame, const Cell& cell, double item_length) {
  AlignedVector<float> tolerances(cell.GetSlots().size(), -std::numeric_limits<float>::infinity());
  for (size_t row = 0; row < tolerances.size(); ++row) {
    if (cell.GetSlots()[row] == Cell::kHole) continue;
    const Cell::Ball& ball = cell.GetBalls()[row];
    tolerances[row] = frame.ComputeTolerance(ball.terms, ball.bound.distance, item_length);
  }
  return tolerances;
}

}  // namespace

JoinResult BallIndex::MatchItems(ItemSpan items, const JoinOptions& options) const {
  constexpr size_t kTaskItemCount = 1024;
  const size_t item_count = items.ids.size();
  if (item_count == 0 || GetSize() == 0) return {};
  const Space space = store_.GetSpace();
  const Frame& frame = store_.GetFrame();
  const std::vector<Cell>& cells = store_.GetCells();
  const size_t width = frame.GetPointWidth();
  const double item_length =
      space.metric == Metric::kInnerProduct ? EstimateLength(space.dimension, items.vectors) : 1;

  Probes probes{items.vectors, AlignedVector<float>(item_count * width), std::vector<float>(item_count)};
  options.runner.RunTasks((item_count + kTaskItemCount - 1) / kTaskItemCount, [&](size_t task) {
    const size_t first = task * kTaskItemCount;
    std::vector<ToleranceTerms> terms(std::min(kTaskItemCount, item_count - first));
    const auto get_vector = [&](size_t row) { return &items.vectors[(first + row) * space.dimension]; };
    frame.MapRows(RowKind::kItem, terms.size(), get_vector, item_length, &probes.points[first * width],
                  terms.data());
    for (size_t row = 0; row < terms.size(); ++row)
      probes.tolerances[first + row] = frame.ComputeTolerance(terms[row]);
  });

  // Only the balls of inner products depend on the items' length.
  std::vector<AlignedVector<float>> scaled_tolerances(item_length == 1 ? 0 : cells.size());
  std::vector<float> max_tolerances;
  for (const Cell& cell : cells) max_tolerances.push_back(cell.GetMaxTolerance());
  options.runner.RunTasks(scaled_tolerances.size(), [&](size_t index) {
    scaled_tolerances[index] = ComputeTolerances(frame, cells[index], item_length);
    if (cells[index].GetSize() > 0) max_tolerances[index] = std::ranges::max(scaled_tolerances[index]);
  });

  const CellSelection selection(store_, probes, max_tolerances, options.runner);
  std::vector<JoinResult> parts(cells.size());
  std::atomic<size_t> next_cell = 0;
  options.runner.RunTasks(std::min(cells.size(), options.runner.GetThreadCount()), [&](size_t) {
    CellScanner scanner(store_, probes, options.stop);
    std::vector<uint32_t> cell_probes;
    AlignedVector<float> tolerances;
    std::vector<std::pair<uint32_t, HitCollector>> collectors;  // Of the rows with hits.
    std::vector<uint32_t> collector_numbers;                    // For each row, 0 or its index + 1.
    for (size_t index = 0; (index = next_cell++) < cells.size();) {
      const Cell& cell = cells[index];
      selection.ListProbes(index, cell_probes);
      if (cell_probes.empty()) continue;
      const auto initial_tolerances = item_length == 1 ? cell.GetTolerances() : scaled_tolerances[index];
      tolerances.assign(initial_tolerances.begin(), initial_tolerances.end());
      collector_numbers.resize(std::max(collector_numbers.size(), tolerances.size()));
      const auto add_hit = [&](uint32_t probe, uint32_t row, double distance) {
        const Cell::Ball& ball = cell.GetBalls()[row];
        if (Neighbor{distance, items.ids[probe]} > ball.bound) return;
        if (collector_numbers[row] == 0) {
          collectors.emplace_back(row, HitCollector(ball.bound, options.limit));
          collector_numbers[row] = collectors.size();
        }
        HitCollector& collector = collectors[collector_numbers[row] - 1].second;
        if (collector.AddHit({distance, items.ids[probe]}))
          tolerances[row] = frame.ComputeTolerance(ball.terms, collector.GetBound().distance, item_length);
      };
      parts[index].scanned_pair_count = scanner.ScanCell(cell, tolerances, cell_probes, add_hit);
      for (auto& [row, collector] : collectors) {
        collector.MoveHits(store_.GetArena().GetRecord(cell.GetSlots()[row]).id, parts[index].hits);
        collector_numbers[row] = 0;
      }
      collectors.clear();
    }
  });
  return CombineResults(std::move(parts));
}

}  // namespace snapknn::index
