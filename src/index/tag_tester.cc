#include "index/tag_tester.h"

#include <algorithm>
#include <bit>

namespace snapknn::index {

// No label has the top bit of a signature. It lets an item without labels pass a filter without clauses.
TagTester::Masks TagTester::GetMasks(TagView tag, bool is_filter) {
  constexpr uint64_t kAnyLabels = uint64_t{1} << TagView::kSignatureBitCount;
  if (!is_filter) return {tag.GetSignature() | kAnyLabels, tag.GetSignature() | kAnyLabels};
  const std::span<const uint64_t> clauses = tag.GetClauseSignatures();
  return clauses.empty() ? Masks{kAnyLabels, kAnyLabels} : Masks{clauses.front(), clauses.back()};
}

void TagTester::SelectQueries(std::span<const uint32_t> batch_indices) {
  query_tags_.resize(batch_indices.size());
  query_masks_.resize(batch_indices.size());
  for (size_t query = 0; query < batch_indices.size(); ++query) {
    const std::optional<TagView> tag = query_tags_[query] = get_query_tag_(batch_indices[query]);
    query_masks_[query] = tag ? GetMasks(*tag, !rows_have_filters_) : Masks{UINT64_MAX, UINT64_MAX};
  }
}

void TagTester::SelectBlock(const CodeBlock& block) {
  block_ = &block;
  loaded_columns_ = 0;
}

void TagTester::LoadRows(uint64_t columns) {
  columns &= ~loaded_columns_;
  loaded_columns_ |= columns;
  for (uint64_t bits = columns; bits != 0; bits &= bits - 1) {
    const size_t column = std::countr_zero(bits);
    column_tags_[column] = row_tags_->GetTag(block_->rows[column]);
    column_tags_[column].Prefetch();
  }
  for (uint64_t bits = columns; bits != 0; bits &= bits - 1) {
    const size_t column = std::countr_zero(bits);
    column_masks_[column] = GetMasks(column_tags_[column], rows_have_filters_);
  }
}

void TagTester::FilterQueries(size_t strip, kernel::QueryList& list) {
  // Fewer queries cost less than the tags of the whole strip.
  constexpr size_t kMinQueryCount = 32;
  if (list.size < kMinQueryCount) return;
  const size_t first_column = strip * kernel::kStripRowCount;
  LoadRows(((uint64_t{1} << kernel::kStripRowCount) - 1) << first_column);
  Masks strip_masks{};
  for (const Masks masks : std::span(column_masks_).subspan(first_column, kernel::kStripRowCount))
    strip_masks = {strip_masks.first | masks.first, strip_masks.second | masks.second};
  size_t kept_count = 0;
  for (const uint32_t query : std::span(list.indices, list.size)) {
    list.indices[kept_count] = query;
    kept_count += query_masks_[query].Intersects(strip_masks) ? 1 : 0;
  }
  list.size = kept_count;
}

bool TagTester::TestTags(TagView filter, TagView labels) {
  if (filter.IsEmpty()) return true;
  KnownResult& known = known_results_[(filter.GetHash() ^ labels.GetHash() >> 8) % known_results_.size()];
  if (known.filter != filter || known.labels != labels)
    known = {filter, labels, filter.AcceptsLabels(labels)};
  return known.passes;
}

size_t TagTester::FilterPairs(kernel::PairEstimates estimates, size_t count) {
  uint64_t columns = 0;
  for (const uint32_t pair : std::span(estimates.pairs, count))
    columns |= uint64_t{1} << pair % kernel::kBlockRowCount;
  LoadRows(columns);
  const auto keep_pairs = [&](auto is_kept) {
    size_t kept_count = 0;
    for (size_t index = 0; index < count; ++index) {
      const uint32_t pair = estimates.pairs[kept_count] = estimates.pairs[index];
      estimates.values[kept_count] = estimates.values[index];
      kept_count += is_kept(pair / kernel::kBlockRowCount, pair % kernel::kBlockRowCount) ? 1 : 0;
    }
    count = kept_count;
  };
  keep_pairs(
      [&](size_t query, size_t column) { return query_masks_[query].Intersects(column_masks_[column]); });
  keep_pairs([&](size_t query, size_t column) {
    const std::optional<TagView> tag = query_tags_[query];
    return !tag ||
           (rows_have_filters_ ? TestTags(column_tags_[column], *tag) : TestTags(*tag, column_tags_[column]));
  });
  return count;
}

}  // namespace snapknn::index
