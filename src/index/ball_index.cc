#include "index/ball_index.h"

#include <atomic>

#include "index/cell_scanner.h"
#include "index/hit_collector.h"

namespace snapknn {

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

  std::vector<AlignedVector<float>> tolerances(cells.size());
  std::vector<float> max_tolerances(cells.size());
  options.runner.RunTasks(cells.size(), [&](size_t index) {
    const Cell& cell = cells[index];
    tolerances[index].assign(cell.GetSlots().size(), -std::numeric_limits<float>::infinity());
    float max_tolerance = -std::numeric_limits<float>::infinity();
    for (size_t row = 0; row < cell.GetSlots().size(); ++row) {
      if (cell.GetSlots()[row] == Cell::kHole) continue;
      const Cell::Ball& ball = cell.GetBalls()[row];
      tolerances[index][row] = frame.ComputeTolerance(ball.terms, ball.bound.distance, item_length);
      max_tolerance = std::max(max_tolerance, tolerances[index][row]);
    }
    max_tolerances[index] = cell.GetSize() == 0 ? 0 : max_tolerance;
  });

  const CellSelection selection(store_, probes, max_tolerances, options.runner);
  std::vector<JoinResult> parts(cells.size());
  std::atomic<size_t> next_cell = 0;
  options.runner.RunTasks(std::min(cells.size(), options.runner.GetThreadCount()), [&](size_t) {
    CellScanner scanner(store_, probes, options.stop);
    std::vector<uint32_t> cell_probes;
    for (size_t index = 0; (index = next_cell++) < cells.size();) {
      const Cell& cell = cells[index];
      selection.ListProbes(index, cell_probes);
      absl::flat_hash_map<uint32_t, HitCollector> collectors;
      const auto add_hit = [&](uint32_t probe, uint32_t row, double distance) {
        const Cell::Ball& ball = cell.GetBalls()[row];
        if (Neighbor{distance, items.ids[probe]} > ball.bound) return;
        HitCollector& collector = collectors.try_emplace(row, ball.bound, options.limit).first->second;
        if (collector.AddHit({distance, items.ids[probe]}))
          tolerances[index][row] =
              frame.ComputeTolerance(ball.terms, collector.GetBound().distance, item_length);
      };
      parts[index].scanned_pair_count = scanner.ScanCell(cell, tolerances[index], cell_probes, add_hit);
      std::vector<uint32_t> rows;
      for (const auto& [row, collector] : collectors) rows.push_back(row);
      std::ranges::sort(rows);
      for (const uint32_t row : rows) {
        collectors.at(row).MoveHits(store_.GetArena().GetRecord(cell.GetSlots()[row]).id, parts[index].hits);
      }
    }
  });
  return CombineResults(std::move(parts));
}

}  // namespace snapknn
