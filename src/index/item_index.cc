#include "index/item_index.h"

#include "index/cell_scanner.h"
#include "index/hit_collector.h"

namespace snapknn {

JoinResult ItemIndex::SearchBalls(BallSpan balls, const JoinOptions& options) const {
  // Each part streams the cells that it selects once, so parts are as large as the threads allow.
  constexpr size_t kMaxPartSize = 8192;
  constexpr size_t kMinPartSize = 48;
  const size_t ball_count = balls.ids.size();
  if (ball_count == 0 || GetSize() == 0) return {};
  const size_t thread_count = options.runner.GetThreadCount();
  const size_t parts_per_thread =
      (ball_count + thread_count * kMaxPartSize - 1) / (thread_count * kMaxPartSize);
  std::vector<JoinResult> parts(
      std::clamp<size_t>(ball_count / kMinPartSize, 1, thread_count * parts_per_thread));
  const size_t dimension = store_.GetSpace().dimension;
  options.runner.RunTasks(parts.size(), [&](size_t part) {
    const size_t first = part * ball_count / parts.size();
    const size_t count = (part + 1) * ball_count / parts.size() - first;
    parts[part] = SearchPart(
        {balls.ids.subspan(first, count), balls.vectors.subspan(first * dimension, count * dimension),
         balls.bounds.subspan(first, count)},
        options);
  });
  return CombineResults(std::move(parts));
}

JoinResult ItemIndex::SearchPart(BallSpan balls, const JoinOptions& options) const {
  constexpr uint32_t kNoCell = UINT32_MAX;
  const Space space = store_.GetSpace();
  const Frame& frame = store_.GetFrame();
  const std::vector<Cell>& cells = store_.GetCells();
  const size_t ball_count = balls.ids.size();
  const size_t width = frame.GetPointWidth();
  ParallelRunner serial_runner;

  Probes probes{balls.vectors, AlignedVector<float>(ball_count * width), std::vector<float>(ball_count)};
  std::vector<ToleranceTerms> terms(ball_count);
  std::vector<HitCollector> collectors(balls.bounds.begin(), balls.bounds.end());
  const auto update_tolerance = [&](size_t probe) {
    probes.tolerances[probe] =
        frame.ComputeTolerance(terms[probe], collectors[probe].GetBound().distance, frame.GetItemLength());
  };
  for (size_t probe = 0; probe < ball_count; ++probe) {
    terms[probe] = frame.MapRow(RowKind::kUser, &balls.vectors[probe * space.dimension], 1,
                                &probes.points[probe * width]);
    update_tolerance(probe);
  }

  JoinResult result;
  const auto scan_cell = [&](CellScanner& scanner, const Cell& cell, std::span<const uint32_t> cell_probes) {
    result.scanned_pair_count += scanner.ScanCell(
        cell, cell.GetTolerances(), cell_probes, [&](uint32_t probe, uint32_t row, double distance) {
          if (distance > collectors[probe].GetBound().distance) return;
          const uint64_t item_id = store_.GetArena().GetRecord(cell.GetSlots()[row]).id;
          if (collectors[probe].AddHit({distance, item_id}, options.limit)) update_tolerance(probe);
        });
  };

  // An unbounded ball gets a bound from its nearest cell before the others are selected.
  std::vector<uint32_t> first_cells(ball_count, kNoCell);
  if (cells.size() > 2 && std::ranges::count(balls.bounds, kUnbounded) > 0) {
    first_cells = store_.AssignPoints(probes.points, serial_runner);
    std::vector<std::vector<uint32_t>> members(cells.size());
    for (uint32_t probe = 0; probe < ball_count; ++probe) members[first_cells[probe]].push_back(probe);
    CellScanner scanner(store_, probes, options.stop);
    for (size_t cell = 0; cell < cells.size(); ++cell) scan_cell(scanner, cells[cell], members[cell]);
  }

  std::vector<float> max_tolerances;
  for (const Cell& cell : cells) max_tolerances.push_back(cell.GetMaxTolerance());
  const CellSelection selection(store_, probes, max_tolerances, serial_runner);
  CellScanner scanner(store_, probes, options.stop);
  std::vector<uint32_t> cell_probes;
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    selection.ListProbes(cell, cell_probes);
    std::erase_if(cell_probes, [&](uint32_t probe) { return first_cells[probe] == cell; });
    scan_cell(scanner, cells[cell], cell_probes);
  }

  for (size_t probe = 0; probe < ball_count; ++probe)
    collectors[probe].MoveHits(balls.ids[probe], options.limit, result.hits);
  return result;
}

}  // namespace snapknn
