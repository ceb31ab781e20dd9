// The items of one shard: the authority on which items are live, and the source of the item indexes.
#pragma once

#include "engine/rows/slot_set.h"
#include "engine/shard/item_changes.h"
#include "index/versioned_item_index.h"
#include "row_store/id_table.h"
#include "row_store/paged_vector.h"
#include "row_store/row_store.h"

namespace snapknn::engine {

// A round only reads the shard, and its changes are applied after the commit. The join never reads these
// vectors, so they are the first rows that the cache spills. The class is not thread-safe.
class ItemShard {
 public:
  struct [[gnu::packed]] Item {
    ItemState GetState() const {
      return {expire_time_ms, is_hot, version != index::ItemVersion::kUnpublished};
    }

    bool IsLiveOrPublished() const { return is_live || version == index::ItemVersion::kRemovedButPublished; }

    uint64_t id = 0;
    int64_t expire_time_ms = 0;
    index::ItemVersion version = index::ItemVersion::kUnpublished;
    bool is_hot = false;
    bool is_live = false;
    index::RowChecksum checksum = 0;  // Of the vector and the labels.
  };

  ItemShard(row_store::RowCache& cache, uint32_t dimension)
      : vectors_(cache, dimension * sizeof(float),
                 {.priority = row_store::Priority::kLow,
                  .erases_freed_rows = false,
                  .loss_flag = &has_lost_rows_}) {}

  bool HasLostRows() const { return has_lost_rows_; }
  size_t GetDimension() const { return vectors_.GetRowBytes() / sizeof(float); }
  size_t GetItemCount() const { return item_count_; }
  // Returns a number above every row.
  size_t GetRowLimit() const { return items_.GetSize(); }
  // Returns the size of the encoded labels of the live items.
  uint64_t GetLabelBytes() const { return label_bytes_; }
  // Returns the size of the largest encoded label set that an item has had.
  uint64_t GetMaxLabelBytes() const { return max_label_bytes_; }
  // Includes the removed items that still have rows.
  uint64_t GetHeldLabelBytes() const { return labels_.GetEncodedBytes(); }
  size_t GetHotCount() const { return hot_count_; }
  bool HasUnpublishedItems() const { return !unpublished_rows_.ListSlots(1).empty(); }

  std::optional<row_store::RowId> FindLiveRow(uint64_t id) const {
    return live_rows_.GetStripe(id).FindValue(id, [&](row_store::RowId row) { return items_[row].id; });
  }
  // Returns the row of the item in the newest snapshot.
  std::optional<row_store::RowId> FindPublishedRow(uint64_t id) const;
  // Returns the selected rows among those that are live or in the newest snapshot.
  std::vector<row_store::RowId> FindRows(absl::FunctionRef<bool(const Item&)> is_selected) const;
  // Returns at most `limit` rows of live hot items. Successive calls cycle through all of them.
  std::vector<row_store::RowId> TakeNextHotRows(size_t limit);
  // Returns at most `limit` IDs, in ascending order.
  std::vector<uint64_t> FindExpiredItems(int64_t cutoff_time_ms, size_t limit = SIZE_MAX);

  const Item& GetItem(row_store::RowId row) const { return items_[row]; }
  index::TagView GetLabels(row_store::RowId row) const { return labels_.GetTag(row); }
  // Returns row-major vectors. The row of a removed item stays readable until ReclaimVersions.
  std::vector<float> ReadVectors(std::span<const row_store::RowId> rows) const;

  // Returns the rows of the inserted items.
  std::vector<row_store::RowId> ApplyChanges(const ItemChanges& changes, ParallelRunner& runner);
  std::vector<row_store::RowId> ApplyChanges(const ItemChanges& changes) {
    ParallelRunner serial_runner;
    return ApplyChanges(changes, serial_runner);
  }
  // Notes that the newest snapshot contains all applied removals.
  void MarkPublished();
  void ReclaimVersions();

 private:
  void RemoveItem(uint64_t id);
  // Adds the new `rows`, whose items have `ids`, to live_rows_.
  void IndexRows(std::span<const uint64_t> ids, std::span<const row_store::RowId> rows,
                 ParallelRunner& runner);
  void LowerBlockTime(row_store::RowId row);

  std::atomic<bool> has_lost_rows_ = false;
  row_store::RowStore vectors_;
  row_store::PagedVector<Item> items_;  // The index is the row of the item's vector.
  index::TagArray labels_;
  static constexpr size_t kStripeCount = 16;
  row_store::StripedIdTable<kStripeCount> live_rows_;
  SlotSet unpublished_rows_;
  SlotSet hot_rows_;
  row_store::RowId next_hot_row_ = 0;
  row_store::IdTable removed_published_rows_;
  std::vector<row_store::RowId> removed_rows_;
  // No live item of a block of rows expires before that block's time.
  std::vector<uint64_t> block_times_;
  size_t item_count_ = 0;
  size_t hot_count_ = 0;
  uint64_t label_bytes_ = 0;
  uint64_t max_label_bytes_ = 0;
};

}  // namespace snapknn::engine
