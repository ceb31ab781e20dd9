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
      AppendToList(free_lists_.back(), value);
      value = free_lists_.back();
      free_lists_.pop_back();
    }
    AppendToList(value, row);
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
      // A table that has just doubled is 7/16 full, so a sixteenth of its slots must change between rehashes.
      if (stripe.size() < stripe.capacity() * 3 / 8) stripe.rehash(0);
    } else if (value != kUnlisted) {
      std::vector<uint32_t>& rows = lists_[value];
      *std::ranges::find(rows, row) = rows.back();
      rows.pop_back();
      if (row_count == 1) {
        FreeList(std::exchange(value, rows.front()));
      } else if (rows.size() < rows.capacity() * 3 / 8) {
        list_capacity_ -= rows.capacity();
        rows.shrink_to_fit();
        list_capacity_ += rows.capacity();
      }
    }
  }
}

void LabelPostings::AppendToList(uint32_t index, uint32_t row) {
  list_capacity_ -= lists_[index].capacity();
  lists_[index].push_back(row);
  list_capacity_ += lists_[index].capacity();
}

void LabelPostings::FreeList(uint32_t index) {
  list_capacity_ -= lists_[index].capacity();
  lists_[index] = std::vector<uint32_t>();
  free_lists_.push_back(index);
}

LabelPostings::Posting LabelPostings::GetPosting(uint32_t hash) const {
  if (stripes_.empty()) return {};
  const auto& stripe = stripes_[GetStripeIndex(hash)];
  const auto entry = stripe.find(hash);
  return entry == stripe.end() ? Posting() : entry->second;
}

size_t LabelPostings::GetBytes() const {
  size_t byte_count = lists_.GetSize() * sizeof(std::vector<uint32_t>) + list_capacity_ * sizeof(uint32_t);
  for (const auto& stripe : stripes_)
    byte_count += stripe.capacity() * (1 + sizeof(uint32_t) + sizeof(Posting));
  return byte_count;
}

std::pair<uint32_t, size_t> LabelPostings::FindClause(TagView filter, size_t max_count) const {
  if (filter.GetClauseCount() == 0) return {0, max_count + 1};
  std::array<size_t, TagView::kMaxClauseCount + 1> row_counts{max_count + 1};
  for (const TagView::Label label : filter.GetLabels()) {
    size_t& row_count = row_counts[label.group];
    if (row_count > max_count) continue;
    const Posting posting = GetPosting(label.hash);
    row_count += posting.value == kUnlisted ? max_count + 1 : posting.row_count;
  }
  const auto* const rarest =
      std::min_element(row_counts.begin(), row_counts.begin() + filter.GetClauseCount() + 1);
  return {rarest - row_counts.begin(), *rarest};
}

std::optional<std::vector<uint32_t>> LabelPostings::FindRows(TagView filter, size_t max_count) const {
  const uint32_t group = FindClause(filter, max_count).first;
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
