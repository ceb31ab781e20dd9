#include "index/ball_counter.h"

#include "base/probe.h"
#include "base/scheduling.h"
#include "index/cell_scanner.h"
#include "index/stored_rows.h"

namespace snapknn::index {
namespace {

// What the stages of one count share.
struct BallCount {
  bool IsItemInBall(uint32_t item, RowId ball) const {
    if (!table.GetTags().GetTag(ball).AcceptsLabels(GetRowTag(items.labels, item))) return false;
    const row_store::RowReference row = table.GetStore().ReadRow(ball);
    const double distance = ComputeDistance(space, GetStoredVector(row.GetData()), GetItemVector(item));
    return Neighbor{distance, items.ids[item]} <= GetStoredBound(space, row.GetData());
  }
  const float* GetItemVector(uint32_t item) const { return &items.vectors[size_t{item} * space.dimension]; }

  const RowTable& table;
  Space space;
  ItemSpan items;
  uint32_t max_count;
  std::vector<uint32_t> counts;
};

// Query i is the item at item_indices[i]. If `balls` is not empty, balls[i] receives its counted balls.
class BallCounter : public CandidateSink {
 public:
  BallCounter(BallCount& count, std::span<const uint32_t> item_indices, QueryPoints& queries,
              std::span<std::vector<RowId>> balls)
      : count_(count), item_indices_(item_indices), queries_(queries), balls_(balls) {}

  std::optional<TagTester> CreateTagTester() const override {
    if (count_.table.GetTags().IsUnused()) return std::nullopt;
    return TagTester(count_.table.GetTags(), RowKind::kUser,
                     [this](uint32_t query) { return GetRowTag(count_.items.labels, item_indices_[query]); });
  }

  void AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) override {
    for (const CandidatePair& pair : pairs) {
      const uint32_t item = item_indices_[pair.query];
      uint32_t& count = count_.counts[item];
      if (count < count_.max_count && count_.IsItemInBall(item, block.rows[pair.column])) {
        ++count;
        if (!balls_.empty()) balls_[pair.query].push_back(block.rows[pair.column]);
      }
      if (count == count_.max_count)
        queries_.LowerTolerance(pair.query, CoordinateTransform::kEmptyTolerance);
    }
  }

 private:
  BallCount& count_;
  const std::span<const uint32_t> item_indices_;
  QueryPoints& queries_;
  const std::span<std::vector<RowId>> balls_;
};

void CountByScan(BallCount& count, const CodeIndex& codes, std::span<const uint32_t> item_indices,
                 std::span<std::vector<RowId>> balls = {}) {
  if (item_indices.empty()) return;
  std::vector<const float*> vectors;
  for (const uint32_t item : item_indices) vectors.push_back(count.GetItemVector(item));
  ParallelRunner serial_runner;
  for (const CodeGeneration* generation : codes.ListGenerations()) {
    QueryPoints queries = generation->GetTransform().MapItemQueries(vectors, serial_runner);
    const CellSelection selection = generation->GetCellSet().SelectQueries(queries, serial_runner);
    const std::span<const Cell> cells = generation->GetCellSet().GetCells();
    BallCounter counter(count, item_indices, queries, balls);
    CellScanner scanner(*generation, queries, kCurrentView, counter, {});
    for (const auto& [cell, subtrees] : PlanScan(cells, selection, TreeSelection::kAllTrees, 1).tasks)
      scanner.ScanSubtrees(cells[cell], selection.ListQueries(cell), subtrees);
  }
}

// Returns true only if all balls of one of `ball_sets` contain the item. It gives up after about as many
// scores as a scan would need.
bool IsItemInBallSet(const BallCount& count, uint32_t item, std::span<const std::vector<RowId>> ball_sets) {
  size_t passed_count = 0;
  for (const std::vector<RowId>& balls : ball_sets) {
    const auto end =
        std::ranges::find_if_not(balls, [&](RowId ball) { return count.IsItemInBall(item, ball); });
    if (end == balls.end()) return true;
    passed_count += end - balls.begin();
    if (passed_count > count.max_count) break;
  }
  return false;
}

}  // namespace

// A scan encodes an item for every cell that it may reach. The items of a burst are inside the same balls, so
// a few probes find those balls, and the other items try them first.
std::vector<uint32_t> CountContainingBalls(const RowTable& table, const CodeIndex& codes, ItemSpan items,
                                           uint32_t max_count) {
  constexpr uint32_t kMaxProbeCount = 32;
  constexpr uint32_t kMinProbeStride = 16;
  // Fewer items do not pay for the fixed cost of a second scan.
  constexpr uint32_t kMinItemCount = 64;
  const uint32_t item_count = items.ids.size();
  BallCount count{table, codes.GetSpace(), items, max_count, std::vector<uint32_t>(item_count)};
  const uint32_t stride =
      item_count < kMinItemCount ? 1 : std::max(kMinProbeStride, item_count / kMaxProbeCount);
  std::vector<uint32_t> probes;
  for (uint32_t item = 0; item < item_count; item += stride) probes.push_back(item);
  std::vector<std::vector<RowId>> ball_sets(stride == 1 ? 0 : probes.size());
  CountByScan(count, codes, probes, ball_sets);
  std::erase_if(ball_sets, [&](const std::vector<RowId>& balls) { return balls.size() < max_count; });
  std::ranges::sort(ball_sets);
  ball_sets.erase(std::ranges::unique(ball_sets).begin(), ball_sets.end());

  std::vector<uint32_t> other_items;
  for (uint32_t item = 0; item < item_count; ++item) {
    CountIterationAndYield();
    if (item % stride == 0) continue;
    if (IsItemInBallSet(count, item, ball_sets)) {
      count.counts[item] = max_count;
    } else {
      other_items.push_back(item);
    }
  }
  if (probes.size() + other_items.size() < item_count) CountProbe("balls_counted_without_scan");
  CountByScan(count, codes, other_items);
  return std::move(count.counts);
}

}  // namespace snapknn::index
