#include "index/ball_index.h"

#include "index/cell_scanner.h"

namespace snapknn {

JoinResult BallIndex::MatchItems(ItemSpan items, const JoinOptions& options) const {
  constexpr size_t kTaskItemCount = 1024;
  constexpr size_t kTaskCellCount = 8;
  const size_t item_count = items.ids.size();
  if (item_count == 0 || GetSize() == 0) return {};
  const Space space = store_.GetSpace();
  const Frame& frame = store_.GetFrame();
  const std::vector<Cell>& cells = store_.GetCells();
  const size_t width = frame.GetPointWidth();
  const double item_length =
      space.metric == Metric::kInnerProduct ? EstimateLength(space.dimension, items.vectors) : 1;

  Probes probes{items.vectors, std::vector<float>(item_count * width), std::vector<float>(item_count)};
  options.runner.RunTasks((item_count + kTaskItemCount - 1) / kTaskItemCount, [&](size_t task) {
    for (size_t probe = task * kTaskItemCount; probe < std::min(item_count, (task + 1) * kTaskItemCount);
         ++probe) {
      probes.tolerances[probe] =
          frame.ComputeTolerance(frame.MapRow(RowKind::kItem, &items.vectors[probe * space.dimension],
                                              item_length, &probes.points[probe * width]));
    }
  });

  std::vector<JoinResult> parts((cells.size() + kTaskCellCount - 1) / kTaskCellCount);
  const auto get_end_cell = [&](size_t part) { return std::min(cells.size(), (part + 1) * kTaskCellCount); };
  std::vector<std::vector<float>> tolerances(cells.size());
  std::vector<float> max_tolerances(cells.size());
  options.runner.RunTasks(parts.size(), [&](size_t part) {
    for (size_t cell = part * kTaskCellCount; cell < get_end_cell(part); ++cell) {
      tolerances[cell].resize(cells[cell].GetSize());
      std::ranges::transform(cells[cell].balls, tolerances[cell].begin(), [&](const Cell::Ball& ball) {
        return frame.ComputeTolerance(ball.terms, ball.bound.distance, item_length);
      });
      if (!tolerances[cell].empty()) max_tolerances[cell] = std::ranges::max(tolerances[cell]);
    }
  });

  const CellSelection selection(store_, probes, max_tolerances, options.runner);
  options.runner.RunTasks(parts.size(), [&](size_t part) {
    CellScanner scanner(store_, probes);
    std::vector<uint32_t> cell_probes;
    std::vector<HitCollector> collectors;
    std::vector<Neighbor> bounds;
    for (size_t index = part * kTaskCellCount; index < get_end_cell(part) && !options.stop.stop_requested();
         ++index) {
      const Cell& cell = cells[index];
      selection.ListProbes(index, cell_probes);
      if (cell_probes.empty()) continue;
      collectors.resize(std::max(collectors.size(), cell.GetSize()));
      bounds.resize(cell.GetSize());
      std::ranges::transform(cell.balls, bounds.begin(), &Cell::Ball::bound);
      scanner.ScanCell(cell, tolerances[index], cell_probes, [&](uint32_t probe, uint32_t row) {
        const Neighbor hit{ComputeDistance(space, &cell.vectors[size_t{row} * space.dimension],
                                           &items.vectors[size_t{probe} * space.dimension]),
                           items.ids[probe]};
        if (hit > bounds[row]) return false;
        collectors[row].AddHit(hit, options.limit, bounds[row]);
        tolerances[index][row] =
            frame.ComputeTolerance(cell.balls[row].terms, bounds[row].distance, item_length);
        return true;
      });
      for (size_t row = 0; row < cell.GetSize(); ++row)
        collectors[row].MoveHits(cell.ids[row], parts[part].hits);
    }
    parts[part].scanned_pair_count = scanner.GetScannedPairCount();
  });
  return CombineResults(std::move(parts));
}

}  // namespace snapknn
