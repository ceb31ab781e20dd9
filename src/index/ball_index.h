// A set of users' balls that finds the users whom a batch of new items affects.
#pragma once

#include <functional>

#include "index/ball_counter.h"

namespace snapknn::index {

// Receives all hits of some users, in the order of JoinResult::hits. Several threads call it at once.
using HitHandler = std::function<void(std::span<const Hit>)>;

// The codes are resident, and the vectors and bounds are rows of the cache. Insertions and matches throw
// Error(kStorage) if the cache's file fails; the index must then be destroyed. Const methods may run
// concurrently.
class BallIndex {
 public:
  explicit BallIndex(Space space, row_store::RowCache& cache = row_store::GetUnlimitedRowCache(),
                     const kernel::FilterKernel& kernel = kernel::GetDefaultFilterKernel(),
                     const IndexTuning& tuning = {})
      : table_(cache, GetStoredRowBytes(space, RowKind::kUser), {.erases_freed_rows = true},
               /*has_bounds=*/true),
        codes_(space, RowKind::kUser, kernel, tuning),
        min_queries_per_sphere_(tuning.min_queries_per_sphere) {}

  // The index must be empty.
  void SetObserver(EntryObserver observer) { table_.SetObserver(std::move(observer)); }

  size_t GetSize() const { return table_.GetIdCount(); }
  bool ContainsBall(uint64_t id) const { return table_.FindRow(id).has_value(); }
  void VisitEntries(RowTable::EntryVisitor visit) const { table_.VisitEntries(visit); }
  // See RowTable::ReadEntries. A row has the vector, followed by the bound.
  RowId ReadEntries(RowId first_row, size_t max_row_count,
                    absl::FunctionRef<void(std::span<const NewEntry>)> visit) const {
    return table_.ReadEntries(first_row, max_row_count, visit);
  }
  JoinHistory& GetJoinHistory() const { return codes_.GetJoinHistory(); }

  // No ID may be present already.
  void InsertBalls(BallSpan balls, ParallelRunner& runner) {
    AppendBalls({&balls, 1}, runner);
    IndexBalls(runner);
  }
  // These are the two halves of InsertBalls. Indexing several batches at once is faster, but no match may
  // come in between.
  // A ball with a filter gets no codes if it is unbounded or its filter `is_selective` (label_matcher.h).
  void AppendBalls(std::span<const BallSpan> batches, ParallelRunner& runner,
                   const std::function<bool(TagView filter)>& is_selective = {});
  void IndexBalls(ParallelRunner& runner) { codes_.IndexNewRows(table_, runner); }
  // Replaces IndexBalls after a page that `upcoming_count` balls will follow. See CodeIndex::IndexPage.
  void IndexPage(size_t upcoming_count, ParallelRunner& runner) {
    codes_.IndexPage(table_, upcoming_count, runner);
  }
  // Ignores absent IDs.
  void RemoveBalls(std::span<const uint64_t> ids);
  // See RowTable::EraseIdsIf.
  ErasePass RemoveBallsIf(absl::FunctionRef<bool(uint64_t id)> predicate, ParallelRunner& runner,
                          ErasePass pass = {}, size_t max_count = SIZE_MAX);

  // Each thread holds about `thread_bytes` of hits at most. The hits that do not fit go to `handle_hits`
  // during the match, and are missing from the result.
  JoinResult MatchItems(ItemSpan items, const JoinOptions& options, size_t thread_bytes = SIZE_MAX,
                        const HitHandler& handle_hits = {}) const;
  // See CountContainingBalls. Users with the same ball usually count once.
  std::vector<uint32_t> CountBalls(ItemSpan items, uint32_t max_count) const {
    GetJoinHistory().RecordQueries(items.vectors);
    GetJoinHistory().RecordCost(items.ids.size() * GetSize(), 0);
    return CountContainingBalls(table_, codes_, items, max_count);
  }

 private:
  friend class IndexImageLoader;
  friend class IndexImageWriter;

  RowTable table_;
  CodeIndex codes_;
  size_t min_queries_per_sphere_;
};

}  // namespace snapknn::index
