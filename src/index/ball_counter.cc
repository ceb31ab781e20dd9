#include "index/ball_counter.h"

#include "index/cell_scanner.h"
#include "index/stored_rows.h"

namespace snapknn::index {
namespace {

class BallCounter : public CandidateSink {
 public:
  BallCounter(const RowTable& table, Space space, ItemSpan items, uint32_t max_count, QueryPoints& queries,
              std::span<uint32_t> counts)
      : table_(table),
        space_(space),
        items_(items),
        max_count_(max_count),
        queries_(queries),
        counts_(counts) {}

  std::optional<TagTester> CreateTagTester() const override {
    if (table_.GetTags().IsUnused()) return std::nullopt;
    return TagTester(table_.GetTags(), RowKind::kUser,
                     [this](uint32_t item) { return GetRowTag(items_.labels, item); });
  }

  void AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) override {
    for (const CandidatePair& pair : pairs) {
      uint32_t& count = counts_[pair.query];
      if (count < max_count_) {
        const row_store::RowReference row = table_.GetStore().ReadRow(block.rows[pair.column]);
        const double distance = ComputeDistance(space_, GetStoredVector(row.GetData()),
                                                &items_.vectors[size_t{pair.query} * space_.dimension]);
        count += Neighbor{distance, items_.ids[pair.query]} <= GetStoredBound(space_, row.GetData()) ? 1 : 0;
      }
      if (count == max_count_) queries_.LowerTolerance(pair.query, CoordinateTransform::kEmptyTolerance);
    }
  }

 private:
  const RowTable& table_;
  const Space space_;
  const ItemSpan items_;
  const uint32_t max_count_;
  QueryPoints& queries_;
  const std::span<uint32_t> counts_;
};

}  // namespace

std::vector<uint32_t> CountContainingBalls(const RowTable& table, const CodeIndex& codes, ItemSpan items,
                                           uint32_t max_count) {
  std::vector<uint32_t> counts(items.ids.size());
  if (counts.empty()) return counts;
  std::vector<const float*> vectors;
  for (size_t row = 0; row < counts.size(); ++row)
    vectors.push_back(&items.vectors[row * codes.GetSpace().dimension]);
  ParallelRunner serial_runner;
  for (const CodeGeneration* generation : codes.ListGenerations()) {
    QueryPoints queries = generation->GetTransform().MapItemQueries(vectors, serial_runner);
    const CellSelection selection = generation->GetCellSet().SelectQueries(queries, serial_runner);
    const std::span<const Cell> cells = generation->GetCellSet().GetCells();
    BallCounter counter(table, codes.GetSpace(), items, max_count, queries, counts);
    CellScanner scanner(*generation, queries, kCurrentView, counter, {});
    for (const auto& [cell, subtrees] : PlanScan(cells, selection, TreeSelection::kAllTrees, 1).tasks)
      scanner.ScanSubtrees(cells[cell], selection.ListQueries(cell), subtrees);
  }
  return counts;
}

}  // namespace snapknn::index
