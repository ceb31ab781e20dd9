#include "index/tag_tester.h"

#include <algorithm>

namespace snapknn::index {

void TagTester::SelectQueries(std::span<const uint32_t> batch_indices) {
  query_tags_.resize(batch_indices.size());
  std::ranges::transform(batch_indices, query_tags_.begin(), std::ref(get_query_tag_));
}

size_t TagTester::FilterPairs(const CodeBlock& block, kernel::PairEstimates estimates, size_t count) const {
  size_t kept_count = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint32_t pair = estimates.pairs[index];
    const std::optional<TagView> query_tag = query_tags_[pair / kernel::kBlockRowCount];
    const TagView row_tag = row_tags_->GetTag(block.rows[pair % kernel::kBlockRowCount]);
    if (query_tag && !(row_kind_ == RowKind::kUser ? row_tag.AcceptsLabels(*query_tag)
                                                   : query_tag->AcceptsLabels(row_tag)))
      continue;
    estimates.pairs[kept_count] = pair;
    estimates.values[kept_count++] = estimates.values[index];
  }
  return kept_count;
}

}  // namespace snapknn::index
