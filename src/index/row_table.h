// The IDs of an index, their versions, and the stored rows that they refer to.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "index/label_postings.h"
#include "index/row_change_tracker.h"
#include "index/row_checksum.h"
#include "index/tag.h"
#include "row_store/id_table.h"
#include "row_store/paged_vector.h"
#include "row_store/row_store.h"

namespace snapknn::index {

using row_store::kNoRow;
using row_store::RowId;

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

struct NewEntry {
  uint64_t id;
  const std::byte* row_bytes;
  ViewSet views;  // None of these views may have the ID already.
  TagView tag = {};
  bool is_indexed = true;  // If not, a new row gets no codes. An entry that shares a row adopts its choice.
};

// The position of a pass over a table, which takes several calls of EraseIdsIf.
struct ErasePass {
  uint32_t next_entry = 0;
  bool is_finished = false;
  uint32_t index = 0;  // A pass over several indexes is in this one.
  size_t cost = 0;     // The last call took as long as this many erasures.
};

// Continues a pass over `index_count` indexes. erase(pass, max_count) continues that of pass.index.
ErasePass ContinueErasePass(ErasePass pass, size_t index_count, size_t max_count,
                            absl::FunctionRef<ErasePass(ErasePass, size_t)> erase);

// Receives each change of an entry's views. Calls may run concurrently.
using EntryObserver = std::function<void(uint64_t id, ViewSet old_views, ViewSet new_views, RowChecksum)>;

// An entry is one version of an ID. Entries with identical bytes and tags usually share one row, so that a
// join scores it once. Const methods may run concurrently.
class RowTable {
 public:
  // A row is an item's vector, and its tag has the labels. With `has_bounds`, the bound of a ball follows the
  // vector, and the tag is a filter.
  RowTable(row_store::RowCache& cache, size_t row_bytes, row_store::RowStoreOptions options,
           bool has_bounds = false)
      : store_(cache, row_bytes, options), has_bounds_(has_bounds) {}

  const row_store::RowStore& GetStore() const { return store_; }
  // The table must be empty.
  void SetObserver(EntryObserver observer) { observer_ = std::move(observer); }
  // `tracker` may be null.
  void SetChangeTracker(RowChangeTracker* tracker) { tracker_ = tracker; }

  // These two methods refer to the current view.
  size_t GetIdCount() const { return id_count_; }
  std::optional<RowId> FindRow(uint64_t id) const;

  bool ContainsId(uint64_t id, ViewSet views) const { return FindEntry(id, views).has_value(); }
  void PrefetchId(uint64_t id) const { id_table_.PrefetchId(id); }
  bool IsLive(RowId row) const { return row_entries_[row].views != 0; }
  bool NeedsCodes(RowId row) const { return IsLive(row) && !IsUnindexed(row); }
  // Visits the live rows that need no codes, in ascending order.
  void VisitUnindexedRows(absl::FunctionRef<void(RowId)> visit) const;
  const TagArray& GetTags() const { return tags_; }
  TagView GetTag(RowId row) const { return tags_.GetTag(row); }
  // Covers the live rows of all views, unless they are balls.
  const LabelPostings& GetLabelPostings() const { return label_postings_; }
  // Returns the sum of TagView::GetMaxIndexedBytes over those rows.
  uint64_t GetMaxLabelBytes() const { return max_label_bytes_; }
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

  // Calls `visit` for each entry, in no particular order.
  using EntryVisitor = absl::FunctionRef<void(uint64_t id, ViewSet views, RowChecksum checksum)>;
  void VisitEntries(EntryVisitor visit) const;
  bool HasStagedEntries() const { return !staged_entries_.empty(); }
  // A shared row does not know the entries that the open round has removed.
  bool CanVisitRowEntries(RowId row) const {
    return !HasStagedEntries() || row_entries_[row].views != kSharedRow;
  }
  void VisitRowEntries(RowId row, absl::FunctionRef<void(uint64_t id, ViewSet views)> visit) const;
  // Calls `visit` once, with the entries of the first live rows from `first_row` on, and returns the row
  // after those. No entry may be staged. Throws Error(kStorage).
  RowId ReadEntries(RowId first_row, size_t max_row_count,
                    absl::FunctionRef<void(std::span<const NewEntry>)> visit) const;

  // Calls visit(first_row, end_row, min_id) for ranges that cover all rows, until it returns false. No ID in
  // a searchable view of a range is below its `min_id`, and the ranges ascend by that value.
  void VisitRowsByMinId(absl::FunctionRef<bool(RowId, RowId, uint64_t)> visit) const;

  // AddEntries works in batches of this size, which occupy the threads and bound the pinned rows.
  size_t GetBatchSize(const ParallelRunner& runner) const {
    return runner.GetThreadCount() * ((2 << 20) / store_.GetRowBytes());
  }
  // Throws Error(kStorage).
  void AddEntries(std::span<const NewEntry> entries, ParallelRunner& runner);
  // These three methods restore a table whose shared rows are known. AddRows gives each entry its own row.
  void ReserveIds(size_t count);
  std::vector<RowId> AddRows(std::span<const NewEntry> entries, ParallelRunner& runner);
  void AddEntryToRow(const NewEntry& entry, RowId row);
  // Erases the entries that have these IDs and views.
  void EraseEntries(std::span<const NewEntry> entries);
  // Removes the current entries of the IDs from `views`. Ignores IDs that are not in the current view.
  void RemoveIds(std::span<const uint64_t> ids, ViewSet views);
  // Continues `pass` for about the time that `max_count` erasures take, and returns its new position. A whole
  // pass removes the matching IDs from all views, provided that none is added meanwhile.
  ErasePass EraseIdsIf(absl::FunctionRef<bool(uint64_t id)> predicate, ErasePass pass = {},
                       size_t max_count = SIZE_MAX);
  // These three methods make one view equal to another.
  void CommitRound();
  void AbortRound();
  // After a bulk load, this method changes every row. The rows that only join or leave the published view
  // therefore go to concurrent calls of `visit_changed_rows`, instead of TakeChangedRows. A shared row may
  // repeat, but never in concurrent calls.
  void PublishCommittedView(ParallelRunner& runner,
                            absl::FunctionRef<void(std::span<const RowId>)> visit_changed_rows);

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
  static constexpr size_t kStripeCount = 256;
  static constexpr size_t kRangeRowCount = 1024;
  // A removal searches the list of each label of its row.
  static constexpr size_t kMaxLabelListSize = 4096;

  struct [[gnu::packed]] Entry {
    uint64_t id;
    ViewSet views;
    RowChecksum checksum;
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
  // The key is the hash of the row's bytes and tag.
  using SharedRows = absl::flat_hash_map<uint64_t, SharedRow>;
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
  const SharedRows& GetSharedRows(uint64_t hash) const { return shared_rows_[hash >> 58]; }
  SharedRows& GetSharedRows(uint64_t hash) { return shared_rows_[hash >> 58]; }
  const SharedRow& GetSharedRow(RowId row) const {
    const uint64_t hash = row_entries_[row].id;
    return GetSharedRows(hash).at(hash);
  }
  SharedRow& GetSharedRow(RowId row) {
    return const_cast<SharedRow&>(std::as_const(*this).GetSharedRow(row));
  }
  auto GetIdGetter() const {
    return [this](EntryIndex index) -> uint64_t { return GetEntry(index).id; };
  }
  RecentRow& GetRecentRow(uint64_t hash) { return recent_rows_[hash >> 32 & (recent_rows_.size() - 1)]; }
  std::optional<EntryIndex> FindEntry(uint64_t id, ViewSet views) const;

  uint64_t HashContents(const NewEntry& entry) const;
  RowChecksum ComputeChecksum(const NewEntry& entry) const;
  bool IsUnindexed(RowId row) const {
    return row / 64 < unindexed_rows_.size() && (unindexed_rows_[row / 64] >> row % 64 & 1) != 0;
  }
  // Sets the state of a new row apart from its entry, or clears that of a freed one.
  void SetRowTag(RowId row, TagView tag, bool is_indexed);
  void AddEntryBatch(std::span<const NewEntry> entries, ParallelRunner& runner);
  // Gives each entry at `indices` its own row, and returns these rows.
  std::vector<RowId> AddUnsharedEntries(std::span<const NewEntry> entries, std::span<const uint32_t> indices,
                                        ParallelRunner& runner);
  // Adds `entry` to the shared row with `hash`, or else to `candidate`. Returns false if the contents differ.
  bool AddSharedEntry(const NewEntry& entry, uint64_t hash, RowId candidate);
  void CreateSharedEntry(SharedRow& shared_row, Entry entry);
  // This method may run concurrently for different stripes.
  void InsertIntoIdTable(EntryIndex index);
  // Erases an entry that is in no view, and frees its row unless another entry shares it.
  void EraseEntry(EntryIndex index);
  // Changes only the state of the entry's range of rows, so calls for different ranges may run concurrently.
  void StoreViews(EntryIndex index, ViewSet views);
  // Erases the entry if `views` is empty.
  void SetViews(EntryIndex index, ViewSet views);
  void CopyView(View source, View target, std::span<const EntryIndex> indices);
  void RecomputeMinIds();

  row_store::RowStore store_;
  bool has_bounds_;
  EntryObserver observer_;
  RowChangeTracker* tracker_ = nullptr;
  row_store::StripedIdTable<kStripeCount> id_table_;
  size_t id_count_ = 0;
  row_store::PagedVector<Entry> row_entries_;  // The index is the RowId.
  TagArray tags_;
  LabelPostings label_postings_{kMaxLabelListSize};
  uint64_t max_label_bytes_ = 0;
  std::vector<uint64_t> unindexed_rows_;  // This is a bitmap.
  row_store::PagedVector<SharedEntry> shared_entries_;
  std::vector<EntryIndex> free_shared_entries_;
  std::array<SharedRows, 64> shared_rows_;  // The index is the top 6 bits of the hash, which bounds a rehash.
  // This direct-mapped cache finds the second copy of a row. A table of all hashes would cost 12 bytes per
  // row, and bytes that recur too rarely to be found here have too few copies to slow a join.
  std::vector<RecentRow> recent_rows_;
  // These lists include every entry whose current and committed views differ, and whose committed and
  // published views differ.
  std::vector<EntryIndex> staged_entries_;
  row_store::PagedVector<EntryIndex> unpublished_entries_;
  std::vector<RowId> changed_rows_;
  // These are lower bounds of the IDs in each range of kRangeRowCount rows, and the ranges whose smallest ID
  // has been erased since their bound was computed.
  std::vector<uint64_t> min_ids_;
  std::vector<uint32_t> stale_ranges_;
};

}  // namespace snapknn::index
