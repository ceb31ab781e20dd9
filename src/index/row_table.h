// The IDs of an index, their versions, and the stored rows that they refer to.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "store/id_table.h"
#include "store/row_store.h"

namespace snapknn::index {

using store::kNoRow;
using store::RowId;

// A state of the table. An entry belongs to any subset of the views, and is erased when it belongs to none.
enum View : uint8_t {
  kCurrentView,    // This view includes the changes of the open round.
  kPublishedView,  // This view is the last published snapshot.
  kCommittedView,  // This view is the state after the last committed round. It cannot be searched.
};
constexpr size_t kSearchableViewCount = 2;

// A bit for each View.
using ViewSet = uint8_t;
constexpr ViewSet GetViewBit(size_t view) { return 1 << view; }

// An entry is one version of an ID. Entries with identical bytes usually share one row, so that a join scores
// it once. Const methods may run concurrently.
class RowTable {
 public:
  RowTable(store::RowCache& cache, size_t row_bytes, store::RowStoreOptions options)
      : store_(cache, row_bytes, options) {}

  const store::RowStore& GetStore() const { return store_; }

  // These two methods refer to the current view.
  size_t GetIdCount() const { return id_count_; }
  std::optional<RowId> FindRow(uint64_t id) const;

  bool IsLive(RowId row) const { return row_entries_[row].views != 0; }
  // Returns the searchable views in which the row has an ID.
  ViewSet GetViews(RowId row) const;
  void PrefetchIds(RowId row) const { __builtin_prefetch(&row_entries_[row]); }
  // Calls visit(id) for the row's IDs in ascending order, until it returns false. GetViews must include
  // `view`.
  template <typename Visitor>
  void VisitIds(RowId row, View view, Visitor visit) const {
    const Entry entry = row_entries_[row];
    if (entry.views != kSharedRow) {
      visit(entry.id);
      return;
    }
    for (const uint64_t id : GetSharedRow(row).ids[view]) {
      if (!visit(id)) return;
    }
  }

  // Prepares for `count` more entries. Call it before AddEntries.
  void ReserveEntries(size_t count);
  // Adds one entry per ID to `views`, none of which may have that ID already. Throws Error(kStorage).
  void AddEntries(std::span<const uint64_t> ids, std::span<const std::byte> rows, ViewSet views);
  // Removes the current entries of the IDs from `views`. Ignores IDs that are not in the current view.
  void RemoveIds(std::span<const uint64_t> ids, ViewSet views);
  // Removes the matching IDs from all views.
  void EraseIdsIf(absl::FunctionRef<bool(uint64_t id)> predicate);
  // These methods make one view equal to another.
  void CommitRound() { CopyView(kCurrentView, kCommittedView, staged_entries_); }
  void AbortRound() { CopyView(kCommittedView, kCurrentView, staged_entries_); }
  void PublishCommittedView() { CopyView(kCommittedView, kPublishedView, unpublished_entries_); }

  // Returns the rows that were added or freed, or whose views have changed, since the last call. A row may
  // repeat.
  std::vector<RowId> TakeChangedRows() { return std::exchange(changed_rows_, {}); }

 private:
  // The index of the only entry of a row is that RowId. The entries of shared rows start at
  // kFirstSharedEntry.
  using EntryIndex = uint32_t;
  static constexpr EntryIndex kFirstSharedEntry = 1U << 31;
  // This value of `views` in row_entries_ marks a shared row, whose `id` is then its key in shared_rows_.
  static constexpr ViewSet kSharedRow = 0x80;

  struct [[gnu::packed]] Entry {
    uint64_t id;
    ViewSet views;
  };
  struct SharedEntry {
    Entry entry;
    RowId row;
  };
  struct SharedRow {
    RowId row;
    uint32_t entry_count = 0;
    // While one view is copied to another, two versions of an ID can be in the same view for a moment.
    std::array<absl::btree_multiset<uint64_t>, kSearchableViewCount> ids;
  };
  struct RecentRow {
    uint32_t hash_bits = 0;
    RowId row = kNoRow;
  };

  const Entry& GetEntry(EntryIndex index) const {
    return index < kFirstSharedEntry ? row_entries_[index] : shared_entries_[index - kFirstSharedEntry].entry;
  }
  Entry& GetEntry(EntryIndex index) { return const_cast<Entry&>(std::as_const(*this).GetEntry(index)); }
  RowId GetRow(EntryIndex index) const {
    return index < kFirstSharedEntry ? index : shared_entries_[index - kFirstSharedEntry].row;
  }
  const SharedRow& GetSharedRow(RowId row) const { return shared_rows_.at(uint64_t{row_entries_[row].id}); }
  auto GetIdGetter() const {
    return [this](EntryIndex index) -> uint64_t { return GetEntry(index).id; };
  }
  RecentRow& GetRecentRow(uint64_t hash) { return recent_rows_[hash >> 32 & (recent_rows_.size() - 1)]; }
  std::optional<EntryIndex> FindEntry(uint64_t id, ViewSet views) const;

  void AddUnsharedEntries(std::span<const uint64_t> ids, std::span<const uint64_t> hashes,
                          std::span<const std::byte> rows, ViewSet views);
  // Returns a row that has `bytes` and is now shared, or nothing if none is known.
  std::optional<RowId> ShareIdenticalRow(uint64_t hash, std::span<const std::byte> bytes);
  EntryIndex AllocateSharedEntry(RowId row);
  void InitializeEntry(EntryIndex index, uint64_t id, ViewSet views);
  // Erases the entry if `views` is empty.
  void SetViews(EntryIndex index, ViewSet views);
  void CopyView(View source, View target, std::vector<EntryIndex>& differing_entries);

  store::RowStore store_;
  store::IdTable id_table_;
  size_t id_count_ = 0;
  std::vector<Entry> row_entries_;  // The index is the RowId.
  std::vector<SharedEntry> shared_entries_;
  std::vector<EntryIndex> free_shared_entries_;
  absl::flat_hash_map<uint64_t, SharedRow> shared_rows_;  // The key is the hash of the row's bytes.
  // This direct-mapped cache finds the second copy of a row. A table of all hashes would cost 12 bytes per
  // row, and bytes that recur too rarely to be found here have too few copies to slow a join.
  std::vector<RecentRow> recent_rows_;
  // These lists include every entry whose current and committed views differ, and whose committed and
  // published views differ.
  std::vector<EntryIndex> staged_entries_;
  std::vector<EntryIndex> unpublished_entries_;
  std::vector<RowId> changed_rows_;
};

}  // namespace snapknn::index
