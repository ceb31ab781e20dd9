// Finds the rows that have a rare label, so that a selective filter needs no scan.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "index/tag.h"

namespace snapknn::index {

// A label is known only by its 32-bit hash, so the results include every row that passes, and a few others.
// Const methods may run concurrently.
class LabelPostings {
 public:
  // Once a label has had more than `max_list_size` rows, it has only a count until its last row is removed.
  explicit LabelPostings(size_t max_list_size) : max_list_size_(max_list_size) {}

  void AddRow(uint32_t row, TagView labels);
  void RemoveRow(uint32_t row, TagView labels);

  size_t GetBytes() const;
  // Returns a bound on the size of the result of FindRows, which exceeds `max_count` if there is none.
  size_t CountRows(TagView filter, size_t max_count) const { return FindClause(filter, max_count).second; }
  // Returns the ascending rows of the filter's rarest clause, if its labels list at most `max_count` rows.
  std::optional<std::vector<uint32_t>> FindRows(TagView filter, size_t max_count) const;

 private:
  static constexpr uint32_t kUnlisted = UINT32_MAX;
  static constexpr size_t kStripeCount = 64;

  struct Posting {
    uint32_t row_count = 0;
    uint32_t value = 0;  // This is kUnlisted, the only row, or an index into lists_.
  };

  static size_t GetStripeIndex(uint32_t hash) { return hash % kStripeCount; }
  Posting GetPosting(uint32_t hash) const;
  // Returns the group of that clause, or 0, and the result of CountRows.
  std::pair<uint32_t, size_t> FindClause(TagView filter, size_t max_count) const;
  void AppendToList(uint32_t index, uint32_t row);
  void FreeList(uint32_t index);

  size_t max_list_size_;
  // The stripes bound the time and the memory of a rehash. There are none before the first label.
  std::vector<absl::flat_hash_map<uint32_t, Posting>> stripes_;
  row_store::PagedVector<std::vector<uint32_t>> lists_;
  std::vector<uint32_t> free_lists_;
  size_t list_capacity_ = 0;  // Of all lists.
};

}  // namespace snapknn::index
