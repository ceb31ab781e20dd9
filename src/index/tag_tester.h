// The stage of a scan that drops the pairs whose item fails the user's filter. It precedes everything that
// counts a candidate, lowers a tolerance or reads a vector.
#pragma once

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
      : row_tags_(&row_tags), row_kind_(row_kind), get_query_tag_(std::move(get_query_tag)) {}

  void SelectQueries(std::span<const uint32_t> batch_indices);
  // Keeps the passing ones of the first `count` pairs, which belong to one strip, and returns their number.
  size_t FilterPairs(const CodeBlock& block, kernel::PairEstimates estimates, size_t count) const;

 private:
  const TagArray* row_tags_;
  RowKind row_kind_;
  QueryTagGetter get_query_tag_;
  std::vector<std::optional<TagView>> query_tags_;
};

}  // namespace snapknn::index
