// The edits that a list has received since its row was written.
#pragma once

#include <vector>

#include "engine/rows/size_class_store.h"
#include "engine/shard/stored_list.h"
#include "engine/shard/user_edit.h"

namespace snapknn::engine {

// A backup's lists are mostly on the disk. A patch absorbs about ten typical edits, so only every tenth edit
// must read the list. It also holds the entries whose edits name their indices, in its *overlay*. Those can
// leave the patch again, so neither a burst nor its takedown reads or copies the list.
//
// The list is the result of the patch's log of edits on the list row, with the overlay inserted.
class ListPatch {
 public:
  // Returns a patch without edits for a list that has `base_size` entries in its row.
  explicit ListPatch(uint16_t base_size) : header_{.base_size = base_size} {}
  // Views the result of EncodeEdit.
  explicit ListPatch(const std::byte* row);

  // Writes the row of this patch plus `edit` to `row`. The edit must keep the user's state, vector and ball.
  // Returns false if the log has no room.
  bool EncodeEdit(const UserEdit& edit, std::string& row) const;

  // Writes the list that results from `base_row` and all edits to `buffer`.
  ListView ApplyEdits(std::span<const std::byte> base_row, std::vector<std::byte>& buffer) const;

 private:
  // A row has the header and then the four arrays below.
  struct Header {
    uint16_t base_size = 0;
    uint16_t overlay_size = 0;
    uint8_t log_bytes = 0;
    uint8_t hot_bound_bytes = 0;
  };

  Header header_;
  // An edit is a byte with two 4-bit counts, the removed indices, and the added entries.
  std::string_view log_;
  std::string_view hot_bound_;        // If this is empty, the list row has the hot bound.
  std::string_view overlay_indices_;  // These are ascending uint16 indices into the patched list.
  std::string_view overlay_entries_;
};

// Holds the rows of patches. The rules for threads and errors are those of row_store::RowStore.
class PatchStore {
 public:
  PatchStore(row_store::RowCache& cache, std::atomic<bool>* loss_flag);

  // The patches of the smallest size class always have Priority::kHigh.
  void SetLargeRowPriority(row_store::Priority priority) { large_rows_.SetPriority(priority); }

  // Pads `row` and adds it. Returns kNoRow if its size or the number of rows exceeds what an ID can express.
  row_store::RowId AddRow(std::string& row);
  void FreeRow(row_store::RowId id);
  row_store::RowReference ReadRow(row_store::RowId id) const;
  std::optional<row_store::RowReference> ReadRowIfResident(row_store::RowId id) const;
  // Starts to load a resident patch into the CPU's cache.
  void PrefetchRow(row_store::RowId id) const;
  // Starts the disk reads of the spilled ones among `ids`, which may include kNoRow.
  void PrefetchSpilledRows(std::span<const row_store::RowId> ids) const;

 private:
  SizeClassStore& GetClassStore(SizedRow row) { return row.size_class == 1 ? small_rows_ : large_rows_; }
  const row_store::RowStore& GetRowStore(SizedRow row) const {
    return (row.size_class == 1 ? small_rows_ : large_rows_).GetStore(row);
  }

  SizeClassStore small_rows_;
  SizeClassStore large_rows_;
};

}  // namespace snapknn::engine
