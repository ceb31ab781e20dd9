// The exact top k of a set of users, by a scan of every item. It must share no code with src/kernel or
// src/index, whose results it checks.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/space.h"
#include "protocol/label_column.h"
#include "tools/client/client.h"

namespace snapknn::verify {

// A float32 matrix product gives a lower bound on each pair's rank key. A pair gets the reference score
// unless that bound is beyond the user's current k-th key. A weaker bound, from a quarter of the components,
// is tested first.
class BruteForce {
 public:
  // `user_vectors` is row-major. `excluded_item_ids` is empty, or has one list per user, in any order.
  // `filters` is empty, or has one encoded filter per user.
  BruteForce(Space space, uint32_t k, std::vector<float> user_vectors,
             std::vector<std::vector<uint64_t>> excluded_item_ids = {},
             std::vector<std::string> filters = {});
  ~BruteForce();

  // Thread-safe. Each item must be added once. The labels of the first item are row `first_label_row` of
  // `labels`.
  void AddItems(std::span<const uint64_t> item_ids, std::span<const float> item_vectors,
                LabelColumn labels = {}, size_t first_label_row = 0);
  // Equals AddItems on each of `instances`, which have the same space, but prepares each item only once.
  static void AddItemsToAll(std::span<BruteForce* const> instances, std::span<const uint64_t> item_ids,
                            std::span<const float> item_vectors, LabelColumn labels = {},
                            size_t first_label_row = 0);

  // Returns the best of the items added so far.
  client::UserList GetList(size_t user_index) const;

 private:
  struct Panel;
  struct ItemBlock;

  void ScanBlock(size_t panel_index, const ItemBlock& block);

  Space space_;
  uint32_t k_;
  std::vector<float> user_vectors_;
  std::vector<std::vector<uint64_t>> excluded_item_ids_;  // Each list is sorted.
  std::vector<std::string> filters_;
  std::vector<Panel> panels_;
};

}  // namespace snapknn::verify
