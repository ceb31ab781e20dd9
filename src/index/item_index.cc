#include "index/item_index.h"

#include "base/hash.h"
#include "index/cell_scanner.h"
#include "index/hit_collector.h"

namespace snapknn::index {
namespace {

constexpr size_t kItemsPerSampleItem = 32;

// Hashes twice, because a node's IDs are chosen by their hash.
bool IsSampled(uint64_t id) { return MixBits(MixBits(id) + 1) % kItemsPerSampleItem == 0; }

// Returns a number of sample items that a ball's best `limit` items rarely include: for about 1 ball in 200,
// or 1 in 2,000 in a small batch, where a second pass over the index costs nearly as much as the first.
uint32_t ChooseSampleRank(uint32_t limit, size_t ball_count) {
  const double deviation_count = ball_count < 1000 ? 3.3 : 2.5;
  const double mean = static_cast<double>(limit) / kItemsPerSampleItem;
  return static_cast<uint32_t>(mean + deviation_count * std::sqrt(mean) +
                               deviation_count * deviation_count / 6 + 1);
}

// Copies of the selected rows of a BallSpan.
class BallSubset {
 public:
  BallSubset(BallSpan balls, std::span<const uint32_t> rows, size_t dimension) {
    for (const uint32_t row : rows) {
      ids_.push_back(balls.ids[row]);
      vectors_.insert(vectors_.end(), &balls.vectors[row * dimension],
                      &balls.vectors[row * dimension] + dimension);
      if (!balls.bounds.empty()) bounds_.push_back(balls.bounds[row]);
    }
  }

  BallSpan GetRows() const { return {ids_, vectors_, bounds_}; }

 private:
  std::vector<uint64_t> ids_;
  std::vector<float> vectors_;
  std::vector<Neighbor> bounds_;
};

// Returns each ball's hits in a store that is not empty.
std::vector<HitCollector> SearchStore(const CellStore& store, BallSpan balls, uint32_t limit,
                                      const std::stop_token& stop, uint64_t& scanned_pair_count) {
  constexpr uint32_t kNoCell = UINT32_MAX;
  const Frame& frame = store.GetFrame();
  const std::vector<Cell>& cells = store.GetCells();
  const size_t ball_count = balls.ids.size();
  const size_t width = frame.GetPointWidth();
  if (ball_count == 0) return {};
  ParallelRunner serial_runner;

  Probes probes{balls.vectors, AlignedVector<float>(ball_count * width), std::vector<float>(ball_count)};
  std::vector<ToleranceTerms> terms(ball_count);
  std::vector<HitCollector> collectors;
  collectors.reserve(ball_count);
  const auto update_tolerance = [&](size_t probe) {
    probes.tolerances[probe] =
        frame.ComputeTolerance(terms[probe], collectors[probe].GetBound().distance, frame.GetItemLength());
  };
  const auto get_vector = [&](size_t probe) { return &balls.vectors[probe * store.GetSpace().dimension]; };
  frame.MapRows(RowKind::kUser, ball_count, get_vector, 1, probes.points.data(), terms.data());
  for (size_t probe = 0; probe < ball_count; ++probe) {
    collectors.emplace_back(balls.bounds[probe], limit);
    update_tolerance(probe);
  }
  const auto scan_cell = [&](CellScanner& scanner, const Cell& cell, std::span<const uint32_t> cell_probes) {
    const auto add_hit = [&](uint32_t probe, uint32_t row, double distance) {
      if (distance > collectors[probe].GetBound().distance) return;
      const uint64_t item_id = store.GetArena().GetRecord(cell.GetSlots()[row]).id;
      if (collectors[probe].AddHit({distance, item_id})) update_tolerance(probe);
    };
    scanned_pair_count += scanner.ScanCell(cell, cell.GetTolerances(), cell_probes, add_hit);
  };

  // An unbounded ball gets a bound from its nearest cell before the others are selected.
  std::vector<uint32_t> first_cells(ball_count, kNoCell);
  if (cells.size() > 2 && std::ranges::count(balls.bounds, kUnbounded) > 0) {
    first_cells = store.AssignPoints(probes.points, serial_runner);
    std::vector<std::vector<uint32_t>> members(cells.size());
    for (uint32_t probe = 0; probe < ball_count; ++probe) {
      if (balls.bounds[probe] != kUnbounded) first_cells[probe] = kNoCell;
      if (first_cells[probe] != kNoCell) members[first_cells[probe]].push_back(probe);
    }
    CellScanner scanner(store, probes, stop);
    for (size_t cell = 0; cell < cells.size(); ++cell) scan_cell(scanner, cells[cell], members[cell]);
  }

  std::vector<float> max_tolerances;
  for (const Cell& cell : cells) max_tolerances.push_back(cell.GetMaxTolerance());
  const CellSelection selection(store, probes, max_tolerances, serial_runner);
  CellScanner scanner(store, probes, stop);
  std::vector<uint32_t> cell_probes;
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    selection.ListProbes(cell, cell_probes);
    std::erase_if(cell_probes, [&](uint32_t probe) { return first_cells[probe] == cell; });
    scan_cell(scanner, cells[cell], cell_probes);
  }
  return collectors;
}

}  // namespace

void ItemIndex::AppendItems(ItemSpan items) {
  const BallSpan rows{items.ids, items.vectors};
  store_.AppendRows(rows);
  std::vector<uint32_t> sampled_rows;
  for (uint32_t row = 0; row < items.ids.size(); ++row) {
    if (IsSampled(items.ids[row])) sampled_rows.push_back(row);
  }
  sample_.AppendRows(BallSubset(rows, sampled_rows, store_.GetSpace().dimension).GetRows());
}

void ItemIndex::IndexItems(ParallelRunner& runner) {
  store_.IndexRows(runner);
  sample_.IndexRows(runner);
}

void ItemIndex::RemoveItems(std::span<const uint64_t> ids) {
  store_.RemoveRows(ids);
  std::vector<uint64_t> sampled_ids;
  std::ranges::copy_if(ids, std::back_inserter(sampled_ids), IsSampled);
  sample_.RemoveRows(sampled_ids);
}

void ItemIndex::RemoveItemsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  store_.RemoveRowsIf(predicate);
  sample_.RemoveRowsIf(predicate);
}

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

std::vector<Neighbor> ItemIndex::GuessBounds(BallSpan balls, const JoinOptions& options,
                                             uint64_t& scanned_pair_count) const {
  constexpr size_t kMinSampleItemsPerRank = 8;
  constexpr size_t kTrialBallCount = 64;
  const uint32_t rank = ChooseSampleRank(options.limit, balls.ids.size());
  std::vector<Neighbor> bounds(balls.bounds.begin(), balls.bounds.end());
  if (sample_.GetSize() < kMinSampleItemsPerRank * rank) return bounds;

  const auto guess_bounds = [&](std::span<const uint32_t> rows) {
    const BallSubset subset(balls, rows, store_.GetSpace().dimension);
    size_t guess_count = 0;
    for (size_t index = 0; HitCollector & collector :
                           SearchStore(sample_, subset.GetRows(), rank, options.stop, scanned_pair_count)) {
      if (collector.IsFull()) {
        collector.DropWorstHits();
        bounds[rows[index]] = collector.GetBound();
        ++guess_count;
      }
      ++index;
    }
    return guess_count;
  };
  // Bounded balls are worth a guess only if some hold many times the limit, as inside a burst.
  std::vector<uint32_t> rows;
  const size_t stride = balls.ids.size() / kTrialBallCount + 1;
  for (uint32_t row = 0; row < balls.ids.size(); row += stride) {
    if (bounds[row] != kUnbounded) rows.push_back(row);
  }
  const bool has_large_balls = guess_bounds(rows) > 1;
  rows.clear();
  for (uint32_t row = 0; row < balls.ids.size(); ++row) {
    if (bounds[row] == kUnbounded || (has_large_balls && row % stride != 0)) rows.push_back(row);
  }
  guess_bounds(rows);
  return bounds;
}

JoinResult ItemIndex::SearchPart(BallSpan balls, const JoinOptions& options) const {
  JoinResult result;
  const auto search = [&](BallSpan rows) {
    return SearchStore(store_, rows, options.limit, options.stop, result.scanned_pair_count);
  };
  const std::vector<Neighbor> bounds = GuessBounds(balls, options, result.scanned_pair_count);
  std::vector<HitCollector> collectors = search({balls.ids, balls.vectors, bounds});

  // With `limit` items inside its guessed bound, a ball has its best items. Otherwise it is searched again.
  std::vector<uint32_t> short_rows;
  for (uint32_t row = 0; row < bounds.size(); ++row) {
    if (bounds[row] != balls.bounds[row] && !collectors[row].IsFull()) short_rows.push_back(row);
  }
  const BallSubset short_balls(balls, short_rows, store_.GetSpace().dimension);
  for (size_t index = 0; HitCollector & collector : search(short_balls.GetRows()))
    collectors[short_rows[index++]] = std::move(collector);

  for (size_t row = 0; row < bounds.size(); ++row) collectors[row].MoveHits(balls.ids[row], result.hits);
  return result;
}

}  // namespace snapknn::index
