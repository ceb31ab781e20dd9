// The stage of a scan that drops the pairs whose item fails the user's filter. It precedes everything that
// counts a candidate, lowers a tolerance or reads a vector.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "index/coordinate_transform.h"
#include "index/tag.h"
#include "index/tree_node.h"

namespace snapknn::index {

// A query's index is its position in the current chunk.
class TagTester {
 public:
  // Returns the tag of the query with this index in the batch, or nothing if all of its pairs pass.
  using QueryTagGetter = std::function<std::optional<TagView>(uint32_t batch_index)>;

  // The rows have filters if `row_kind` is kUser, and otherwise the queries do.
  TagTester(const TagArray& row_tags, RowKind row_kind, QueryTagGetter get_query_tag)
      : row_tags_(&row_tags),
        rows_have_filters_(row_kind == RowKind::kUser),
        get_query_tag_(std::move(get_query_tag)) {}

  void SelectQueries(std::span<const uint32_t> batch_indices);
  // Must precede the next two methods for each block.
  void SelectBlock(const CodeBlock& block);
  // Removes some of the queries that no row of the strip passes.
  void FilterQueries(size_t strip, kernel::QueryList& list);
  // Keeps the passing ones of the first `count` pairs, and returns their number.
  size_t FilterPairs(kernel::PairEstimates estimates, size_t count);

 private:
  // A pair can pass only if both of its sides' masks intersect. Labels have their signature twice, and a
  // filter has those of two clauses.
  struct Masks {
    bool Intersects(Masks other) const {
      return static_cast<bool>(static_cast<int>((first & other.first) != 0) &
                               static_cast<int>((second & other.second) != 0));
    }

    uint64_t first;
    uint64_t second;
  };
  struct KnownResult {
    TagView filter;
    TagView labels;
    bool passes = true;
  };

  static Masks GetMasks(TagView tag, bool is_filter);
  // Reads the tags of the rows at the bits of `columns`, so that their cache misses overlap.
  void LoadRows(uint64_t columns);
  bool TestTags(TagView filter, TagView labels);

  const TagArray* row_tags_;
  bool rows_have_filters_;
  QueryTagGetter get_query_tag_;
  std::vector<std::optional<TagView>> query_tags_;
  std::vector<Masks> query_masks_;

  const CodeBlock* block_ = nullptr;
  uint64_t loaded_columns_ = 0;
  std::array<TagView, kernel::kBlockRowCount> column_tags_;
  std::array<Masks, kernel::kBlockRowCount> column_masks_ = {};
  // This direct-mapped cache saves the comparisons of frequent tags. No tag is freed during a scan.
  std::array<KnownResult, 256> known_results_;
};

}  // namespace snapknn::index
