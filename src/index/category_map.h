// Numbers the frequent labels that have a certain prefix, so that each can have its own indexes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "base/index_tuning.h"
#include "index/tag.h"

namespace snapknn::index {

// Returns how many copies beyond the first a ball with `filter` has once all labels with `prefix` are
// categories. It is 0 if the ball's clause or filter is too large for copies.
size_t CountCategoryCopies(TagView filter, std::string_view prefix);

// Category 0 stands for no category. A label keeps its category for the life of the map. Const methods may
// run concurrently.
class CategoryMap {
 public:
  struct Category {
    uint32_t number;
    std::string_view label;
  };
  using Categories = absl::InlinedVector<Category, 4>;

  explicit CategoryMap(const IndexTuning& tuning)
      : prefix_(tuning.category_prefix), min_item_count_(tuning.min_category_item_count) {}

  bool IsEnabled() const { return !prefix_.empty(); }
  // Includes category 0.
  size_t GetSize() const { return numbers_.size() + 1; }
  // Counts a new item, which may make its label a category.
  void CountItem(TagView labels);
  void AddCategory(std::string_view label) { numbers_.emplace(label, GetSize()); }
  // Returns the labels of the categories from 1 on.
  std::vector<std::string> ListLabels() const;

  // Returns the category of an item that has exactly one label with the prefix, or else 0.
  uint32_t FindItemCategory(TagView labels) const;
  // Returns the categories among an item's labels.
  Categories ListCategories(TagView labels) const;

  struct Clause {
    Categories categories;
    bool has_other_labels = false;
  };
  // Returns the shortest clause of `filter` in which every label has the prefix. An item of any other
  // category than the clause's and 0 fails the filter. The views point into `filter`.
  std::optional<Clause> FindClause(TagView filter) const;

 private:
  // Returns the only label with the prefix, or an empty view.
  std::string_view FindPrefixedLabel(TagView labels) const;
  uint32_t FindNumber(std::string_view label) const;

  std::string prefix_;
  size_t min_item_count_;
  absl::flat_hash_map<std::string, uint32_t> numbers_;
  absl::flat_hash_map<uint64_t, uint32_t> item_counts_;  // By the hash of a label that is no category.
};

}  // namespace snapknn::index
