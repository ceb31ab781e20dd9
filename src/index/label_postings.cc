#include "index/label_postings.h"

#include <algorithm>
#include <array>

namespace snapknn::index {

void LabelPostings::AddRow(uint32_t row, TagView labels) {
  for (const TagView::Label label : labels.GetLabels()) {
    stripes_.resize(kStripeCount);
    auto& [row_count, value] = stripes_[GetStripeIndex(label.hash)][label.hash];
    if (++row_count == 1) value = row;
    if (row_count == 1 || value == kUnlisted) continue;
    if (row_count == 2) {
      if (free_lists_.empty()) {
        free_lists_.push_back(lists_.GetSize());
        lists_.AppendValue({});
      }
      lists_[free_lists_.back()] = {value};
      value = free_lists_.back();
      free_lists_.pop_back();
    }
    lists_[value].push_back(row);
    if (row_count > max_list_size_) FreeList(std::exchange(value, kUnlisted));
  }
}

void LabelPostings::RemoveRow(uint32_t row, TagView labels) {
  for (const TagView::Label label : labels.GetLabels()) {
    auto& stripe = stripes_[GetStripeIndex(label.hash)];
    const auto entry = stripe.find(label.hash);
    auto& [row_count, value] = entry->second;
    if (--row_count == 0) {
      stripe.erase(entry);
    } else if (value != kUnlisted) {
      std::vector<uint32_t>& rows = lists_[value];
      *std::ranges::find(rows, row) = rows.back();
      rows.pop_back();
      if (row_count == 1) FreeList(std::exchange(value, rows.front()));
    }
  }
}

void LabelPostings::FreeList(uint32_t index) {
  lists_[index] = std::vector<uint32_t>();
  free_lists_.push_back(index);
}

LabelPostings::Posting LabelPostings::GetPosting(uint32_t hash) const {
  if (stripes_.empty()) return {};
  const auto& stripe = stripes_[GetStripeIndex(hash)];
  const auto entry = stripe.find(hash);
  return entry == stripe.end() ? Posting() : entry->second;
}

uint32_t LabelPostings::FindClause(TagView filter, size_t max_count) const {
  if (filter.GetClauseCount() == 0) return 0;
  std::array<size_t, TagView::kMaxClauseCount + 1> row_counts{max_count + 1};
  for (const TagView::Label label : filter.GetLabels()) {
    size_t& row_count = row_counts[label.group];
    if (row_count > max_count) continue;
    const Posting posting = GetPosting(label.hash);
    row_count += posting.value == kUnlisted ? max_count + 1 : posting.row_count;
  }
  return std::min_element(row_counts.begin(), row_counts.begin() + filter.GetClauseCount() + 1) -
         row_counts.begin();
}

std::optional<std::vector<uint32_t>> LabelPostings::FindRows(TagView filter, size_t max_count) const {
  const uint32_t group = FindClause(filter, max_count);
  if (group == 0) return std::nullopt;
  std::vector<uint32_t> rows;
  for (const TagView::Label label : filter.GetLabels()) {
    const auto [row_count, value] = label.group == group ? GetPosting(label.hash) : Posting();
    if (row_count == 1) rows.push_back(value);
    if (row_count > 1) rows.insert(rows.end(), lists_[value].begin(), lists_[value].end());
  }
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

}  // namespace snapknn::index
