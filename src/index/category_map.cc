#include "index/category_map.h"

#include <xxhash.h>

#include <array>

#include "base/probe.h"

namespace snapknn::index {
namespace {

struct PrefixedGroup {
  uint32_t group = 0;  // It is 0 if every clause has a label without the prefix.
  size_t label_count = 0;
};

PrefixedGroup FindShortestPrefixedGroup(TagView filter, std::string_view prefix) {
  if (prefix.empty() || filter.GetClauseCount() == 0) return {};
  constexpr size_t kUnusable = SIZE_MAX / 2;
  std::array<size_t, TagView::kMaxClauseCount + 1> label_counts{kUnusable};
  for (const TagView::Label label : filter.GetLabels()) {
    size_t& count = label_counts[label.group];
    if (count < kUnusable) count = filter.GetText(label).starts_with(prefix) ? count + 1 : kUnusable;
  }
  const uint32_t group =
      std::min_element(label_counts.begin(), label_counts.begin() + filter.GetClauseCount() + 1) -
      label_counts.begin();
  return {group, label_counts[group]};
}

}  // namespace

size_t CountCategoryCopies(TagView filter, std::string_view prefix) {
  // Each copy takes the memory of a ball, and the balls of more categories are small enough for index 0.
  constexpr size_t kMaxCopyCount = 4;
  // Each further copy has a filter of its own.
  constexpr size_t kMaxCopiedFilterBytes = 384;
  const auto [group, label_count] = FindShortestPrefixedGroup(filter, prefix);
  if (group == 0 || label_count == 0 || label_count > kMaxCopyCount) return 0;
  return (label_count - 1) * filter.GetBytes().size() > kMaxCopiedFilterBytes ? 0 : label_count - 1;
}

std::string_view CategoryMap::FindPrefixedLabel(TagView labels) const {
  std::string_view found;
  for (const TagView::Label label : labels.GetLabels()) {
    if (!labels.GetText(label).starts_with(prefix_)) continue;
    if (!found.empty()) return {};
    found = labels.GetText(label);
  }
  return found;
}

uint32_t CategoryMap::FindNumber(std::string_view label) const {
  const auto entry = numbers_.find(absl::string_view(label.data(), label.size()));
  return entry == numbers_.end() ? 0 : entry->second;
}

void CategoryMap::CountItem(TagView labels) {
  // With more indexes, their fixed costs outweigh the gain.
  constexpr size_t kMaxCategoryCount = 256;
  constexpr size_t kMaxCountedLabelCount = 16'384;
  if (!IsEnabled() || numbers_.size() == kMaxCategoryCount) return;
  const std::string_view label = FindPrefixedLabel(labels);
  if (label.empty() || FindNumber(label) != 0) return;
  if (item_counts_.size() == kMaxCountedLabelCount) item_counts_.clear();
  if (++item_counts_[XXH3_64bits(label.data(), label.size())] < min_item_count_) return;
  CountProbe("category_created");
  AddCategory(label);
}

std::vector<std::string> CategoryMap::ListLabels() const {
  std::vector<std::string> labels(numbers_.size());
  for (const auto& [label, number] : numbers_) labels[number - 1] = label;
  return labels;
}

uint32_t CategoryMap::FindItemCategory(TagView labels) const {
  return numbers_.empty() ? 0 : FindNumber(FindPrefixedLabel(labels));
}

CategoryMap::Categories CategoryMap::ListCategories(TagView labels) const {
  Categories categories;
  for (const TagView::Label label : labels.GetLabels()) {
    const std::string_view text = labels.GetText(label);
    if (const uint32_t number = text.starts_with(prefix_) ? FindNumber(text) : 0)
      categories.push_back({number, text});
  }
  return categories;
}

std::optional<CategoryMap::Clause> CategoryMap::FindClause(TagView filter) const {
  const uint32_t group = numbers_.empty() ? 0 : FindShortestPrefixedGroup(filter, prefix_).group;
  if (group == 0) return std::nullopt;
  Clause clause;
  for (const TagView::Label label : filter.GetLabels()) {
    if (label.group != group) continue;
    const uint32_t number = FindNumber(filter.GetText(label));
    if (number != 0) clause.categories.push_back({number, filter.GetText(label)});
    clause.has_other_labels |= number == 0;
  }
  return clause;
}

}  // namespace snapknn::index
