// A set of items that answers exact, batched nearest-neighbor searches, both in its current state and as of
// the last published snapshot.
#pragma once

#include "index/code_index.h"
#include "index/item_search.h"

namespace snapknn::index {

// The states to which an appended item belongs.
enum class ItemVersion : ViewSet {
  kStaged = GetViewBit(kCurrentView),  // The open round inserts the item.
  kUnpublished = kStaged | GetViewBit(kCommittedView),
  kPublished = kUnpublished | GetViewBit(kPublishedView),
  // The same ID may also have a version that is kUnpublished or kStaged.
  kRemovedButPublished = GetViewBit(kPublishedView),
};

inline NewEntry CreateItemEntry(uint64_t id, const float* vector, ItemVersion version, TagView labels = {}) {
  return {id, reinterpret_cast<const std::byte*>(vector), static_cast<ViewSet>(version), labels};
}

// The codes are resident, and the vectors are rows of the cache. Insertions, searches, ReadVectors and
// SampleVectors throw Error(kStorage) if the cache's file fails; the index must then be destroyed. The other
// methods never use the file. Const methods may run concurrently.
class VersionedItemIndex {
 public:
  explicit VersionedItemIndex(Space space, row_store::RowCache& cache = row_store::GetUnlimitedRowCache(),
                              const kernel::FilterKernel& kernel = kernel::GetDefaultFilterKernel(),
                              const IndexTuning& tuning = {})
      : table_(cache, GetStoredRowBytes(space, RowKind::kItem), {.erases_freed_rows = false}),
        codes_(space, RowKind::kItem, kernel, tuning) {}

  // The index must be empty.
  void SetObserver(EntryObserver observer) { table_.SetObserver(std::move(observer)); }
  // Also counts the versions that only the published snapshot has.
  bool HasRows() const { return table_.GetStore().GetRowCount() > 0; }

  // These three methods refer to the current state, which includes the open round's changes.
  size_t GetSize() const { return table_.GetIdCount(); }
  bool ContainsItem(uint64_t id) const { return table_.FindRow(id).has_value(); }
  // Returns the row-major vectors of `ids`, which must all be present.
  std::vector<float> ReadVectors(std::span<const uint64_t> ids) const;
  // Starts to load what ContainsItem needs into the CPU's cache.
  void PrefetchItem(uint64_t id) const { table_.PrefetchId(id); }
  const LabelPostings& GetLabelPostings() const { return table_.GetLabelPostings(); }
  uint64_t GetMaxLabelBytes() const { return table_.GetMaxLabelBytes(); }
  // See CodeIndex::SampleVectors.
  std::vector<float> SampleVectors() const { return codes_.SampleVectors(table_); }
  // SearchPublished is not recorded, so that clients' queries cannot make a fit that slows the rounds.
  JoinHistory& GetJoinHistory() const { return codes_.GetJoinHistory(); }

  // Stages the removal of the IDs that are present.
  void RemoveItems(std::span<const uint64_t> ids);
  // Also erases those IDs from `ids`.
  void TakeItems(std::vector<uint64_t>& ids);
  // Stages an insertion. No ID may be present.
  void InsertItems(ItemSpan items, ParallelRunner& runner);
  void CommitRound();
  void AbortRound();
  // Makes the committed state the published snapshot.
  void PublishItems(ParallelRunner& runner);

  // These are the two halves of an insertion. Indexing several batches at once is faster, but no search may
  // come in between.
  void AppendItems(std::span<const NewEntry> items, ParallelRunner& runner);
  void IndexItems(ParallelRunner& runner) { codes_.IndexNewRows(table_, runner); }
  // Replaces IndexItems after a page that `upcoming_count` items will follow. See CodeIndex::IndexPage.
  void IndexPage(size_t upcoming_count, ParallelRunner& runner) {
    codes_.IndexPage(table_, upcoming_count, runner);
  }
  // Returns whether the ID is present in one of the states of `version`.
  bool ContainsVersion(uint64_t id, ItemVersion version) const {
    return table_.ContainsId(id, static_cast<ViewSet>(version));
  }
  // Calls `visit` for each version of each item.
  void VisitEntries(RowTable::EntryVisitor visit) const { table_.VisitEntries(visit); }
  // Removes all versions of the matching IDs at once. See RowTable::EraseIdsIf.
  ErasePass RemoveItemsIf(absl::FunctionRef<bool(uint64_t id)> predicate, ParallelRunner& runner,
                          ErasePass pass = {}, size_t max_count = SIZE_MAX);
  // Passes the versions of up to `max_row_count` rows to `visit`, and removes them. No item may be
  // staged.
  void ExtractItems(size_t max_row_count, absl::FunctionRef<void(std::span<const NewEntry>)> visit,
                    ParallelRunner& runner);

  // Searches the current state. After a stop, the hits are incomplete.
  SearchResult SearchCurrent(std::span<const ItemQuery> queries, ParallelRunner& runner,
                             const std::stop_token& stop) const;
  // Searches the current state for the items inside each ball. `excluded_ids` is empty, or has an ascending
  // list for each ball. Excluded items count toward no limit.
  JoinResult SearchBalls(BallSpan balls, const JoinOptions& options,
                         std::span<const std::span<const uint64_t>> excluded_ids = {}) const;
  // Returns each query's hits in the published snapshot, in ascending order. After a stop, the hits are
  // incomplete.
  std::vector<std::vector<Neighbor>> SearchPublished(std::span<const ItemQuery> queries,
                                                     ParallelRunner& runner,
                                                     const std::stop_token& stop = {}) const;

 private:
  friend class IndexImageLoader;
  friend class IndexImageWriter;

  RowTable table_;
  CodeIndex codes_;
  RowId next_extracted_row_ = 0;
};

}  // namespace snapknn::index
