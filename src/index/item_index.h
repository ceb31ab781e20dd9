// A VersionedItemIndex whose changes take effect at once and whose vectors stay in memory.
#pragma once

#include "index/versioned_item_index.h"

namespace snapknn::index {

class ItemIndex : public VersionedItemIndex {
 public:
  explicit ItemIndex(Space space) : VersionedItemIndex(space) {}

  // Returns null for an absent ID. A modification invalidates the pointer.
  const float* FindVector(uint64_t id) const {
    const std::optional<RowId> row = table_.FindRow(id);
    return row ? table_.GetStore().ReadRow(*row).GetData<float>() : nullptr;
  }
  void InsertItems(ItemSpan items, ParallelRunner& runner) {
    AppendItems(items);
    IndexItems(runner);
  }
  void AppendItems(ItemSpan items) { VersionedItemIndex::AppendItems(items, ItemVersion::kPublished); }
  void RemoveItems(std::span<const uint64_t> ids) {
    VersionedItemIndex::RemoveItems(ids);
    CommitRound();
    PublishItems();
  }
};

}  // namespace snapknn::index
