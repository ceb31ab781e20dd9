// The first stage of a join in either direction. It finds, from codes alone, the pairs that may be hits.
#pragma once

#include <deque>
#include <optional>
#include <stop_token>

#include "index/block_prefetcher.h"
#include "index/cascade_planner.h"
#include "index/code_generation.h"
#include "index/cone_chunk.h"
#include "index/query_chunk.h"
#include "index/subtree_scan.h"
#include "index/tag_tester.h"

namespace snapknn::index {

struct CandidatePair {
  uint32_t query;  // This is the index in the batch.
  uint32_t column;
  ToleranceEstimate tolerance;
};

// The next stage of a join.
class CandidateSink {
 public:
  virtual ~CandidateSink() = default;

  // Returns the test that a pair must pass to become a candidate, unless all pairs pass.
  virtual std::optional<TagTester> CreateTagTester() const { return std::nullopt; }
  // Returns the tolerances of the block's rows, which the sink may have lowered. AddCandidates invalidates
  // them.
  virtual const float* GetRowTolerances(const CodeBlock& block) { return block.tolerances.data(); }
  // The sink may lower the tolerances of the pairs' queries in the batch.
  virtual void AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) = 0;
};

// Passes chunks of queries down a cell's trees, and through the filters of each block that they reach.
class CellScanner {
 public:
  // Only the rows of `view` become candidates.
  CellScanner(const CodeGeneration& codes, const QueryPoints& batch, View view, CandidateSink& sink,
              std::stop_token stop);

  uint64_t TakeScannedPairCount() { return std::exchange(scanned_pair_count_, 0); }

  // Scans subtrees of the cell's trees for those of `queries` that reach its sphere.
  void ScanSubtrees(const Cell& cell, std::span<const uint32_t> queries, std::span<const Subtree> subtrees);

 private:
  // The queries that reach a node, in the layout of kernel::BoxTest.
  struct BoxColumns {
    AlignedVector<uint32_t> indices;
    AlignedVector<float> tolerances;
    std::array<AlignedVector<uint32_t>, kernel::kBoxWordCount> codes;
    std::array<AlignedVector<float>, kernel::kConeWidth> cone_coordinates;
  };

  struct PlannedList {
    kernel::QueryList queries;
    CascadePlanner* planner;
  };

  void SortQueriesByScale(const Cell& cell, std::span<const uint32_t> queries);
  void ScanChunk(std::span<const Subtree> subtrees);
  // Copies the first `count` queries of block_list_ to columns_[depth].
  kernel::BoxTest GatherColumns(size_t count, size_t depth);
  // Scans a subtree, one cone at a time if its tree has cones. `test` has all queries of the chunk, in their
  // order.
  void ScanCones(const TreeNode& node, kernel::BoxTest test);
  // `test` uses the columns below `depth`.
  void ScanNode(const TreeNode& node, kernel::BoxTest test, size_t depth);
  void ScanLeaf(const TreeNode& leaf, const kernel::BoxTest& test);
  // Returns the queries that reach the block, in lists that need ever longer prefixes.
  std::span<const PlannedList> SelectBlockQueries(const CodeBlock& block, const kernel::BoxTest& test);
  // Appends the queries that reach a block of a cone to planned_lists_, divided by their slack.
  void ClassifyBlockQueries(const CodeBlock& block, const kernel::BoxTest& test);
  // Returns the number of words of the block's codes that were read.
  size_t ScanBlock(const CodeBlock& block, std::span<const PlannedList> lists);
  // Appends the queries that pass the first filter of their cascade to `strip_lists`.
  BlockFilter FilterBlock(const CodeBlock& block, PlannedList list, float extra_reach,
                          std::span<kernel::QueryList, kernel::kStripCount> strip_lists);
  // Returns for each level the fraction of some pairs of a query and a strip that pass.
  kernel::LevelValues SamplePassRates(const CodeBlock& block, kernel::QueryList list, float extra_reach,
                                      bool has_tail_bound);
  void SendCandidates(const CodeBlock& block, size_t strip, kernel::QueryList list);

  const kernel::FilterKernel& kernel_;
  const IndexTuning& tuning_;
  const kernel::PointShape shape_;
  const QueryPoints& batch_;
  const View view_;
  CandidateSink& sink_;
  const std::stop_token stop_;
  // Sample trees are scanned with much larger tolerances, and cones with a tail bound, so each have their own
  // planner.
  CascadePlanner main_planner_;
  CascadePlanner sample_planner_;
  CascadePlanner cone_planner_;
  std::vector<CascadePlanner> slack_planners_;
  CascadePlanner* planner_ = &main_planner_;
  QueryChunk chunk_;
  std::optional<ConeChunk> cone_chunk_;  // The first cone that the chunk reaches creates it.
  const Cell* cell_ = nullptr;
  const CodeTree* tree_ = nullptr;
  bool is_in_cone_ = false;
  std::optional<TagTester> tag_tester_;
  uint64_t scanned_pair_count_ = 0;
  BlockPrefetcher prefetcher_;
  // This many more blocks of the leaf get all of its queries, which block_list_ still holds.
  size_t skipped_box_count_ = 0;

  struct ScaledQuery {
    float scale;
    uint32_t query;
  };
  std::vector<ScaledQuery> unsorted_queries_;
  std::vector<uint32_t> sorted_queries_;
  std::vector<float> sorted_scales_;
  std::deque<BoxColumns> columns_;
  AlignedVector<uint32_t> block_list_;
  AlignedVector<uint32_t> slack_lists_;
  std::vector<PlannedList> planned_lists_;
  AlignedVector<uint32_t> strip_lists_;
  AlignedVector<CandidatePair> candidates_;
};

}  // namespace snapknn::index
