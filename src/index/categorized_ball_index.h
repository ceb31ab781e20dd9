// The balls of a region, with one index per category. A new item skips the balls that accept only others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "index/ball_index.h"
#include "index/categorized_item_index.h"

namespace snapknn::index {

// The methods are those of BallIndex. A ball with a short clause of categories has a copy in each of their
// indexes, and any other ball is in index 0, which every item meets. A later copy's filter also rejects the
// categories of the earlier ones, so an item of several categories hits only one copy.
class CategorizedBallIndex {
 public:
  // Describes a ball that has several copies. Any other ball has the default value.
  struct Copies {
    uint16_t first_category = 0;
    uint16_t extra_count = 0;
  };

  // `items` decides the categories, and must not change during a call. `observer` sees only the first copy of
  // a ball.
  CategorizedBallIndex(Space space, row_store::RowCache& cache, const IndexTuning& tuning,
                       const CategorizedItemIndex& items, EntryObserver observer = {});
  // The observers of the indexes refer to this object.
  CategorizedBallIndex(const CategorizedBallIndex&) = delete;
  CategorizedBallIndex& operator=(const CategorizedBallIndex&) = delete;

  // These three methods see only the first copy of a ball.
  size_t GetSize() const;
  bool ContainsBall(uint64_t id) const;
  void VisitEntries(RowTable::EntryVisitor visit) const;
  size_t GetExtraCopyCount() const { return extra_copy_count_; }
  // See JoinHistory.
  bool NeedsQueries() const { return indexes_.front().GetJoinHistory().NeedsQueries(); }
  void RecordQueries(std::span<const float> vectors) const;

  // Uses `items` only if a batch has filters.
  void AppendBalls(std::span<const BallSpan> batches, ParallelRunner& runner);
  void IndexBalls(ParallelRunner& runner);
  void IndexPage(size_t upcoming_count, ParallelRunner& runner);
  void RemoveBalls(std::span<const uint64_t> ids);
  ErasePass RemoveBallsIf(absl::FunctionRef<bool(uint64_t id)> predicate, ParallelRunner& runner,
                          ErasePass pass = {}, size_t max_count = SIZE_MAX);
  // Passes the balls of up to `max_row_count` rows to `visit`, and removes them.
  void ExtractBalls(size_t max_row_count, absl::FunctionRef<void(const BallSpan&)> visit);

  // options.limit applies to each copy, and the hits of the categories' indexes go to `handle_hits`.
  JoinResult MatchItems(ItemSpan items, const JoinOptions& options, size_t thread_bytes = SIZE_MAX,
                        const HitHandler& handle_hits = {}) const;

 private:
  friend class IndexImageLoader;
  friend class IndexImageWriter;

  // Owns the columns of a BallSpan or an ItemSpan.
  struct RowCopies {
    void AddRow(uint64_t id, std::span<const float> vector, Tag tag);

    std::vector<uint64_t> ids;
    std::vector<float> vectors;
    std::vector<Neighbor> bounds;
    std::vector<Tag> tags;
  };

  // Adds indexes until there are `count`.
  void AddIndexes(size_t count);
  Copies GetCopies(uint64_t id) const;
  // Must precede the insertion of the ball's copies.
  void RestoreCopies(uint64_t id, Copies copies);
  bool IsFirstCopy(uint64_t id, uint32_t category) const;
  void AddCopies(const BallSpan& batch, size_t row, std::span<RowCopies> parts);

  Space space_;
  row_store::RowCache& cache_;
  IndexTuning tuning_;
  const CategorizedItemIndex& items_;
  EntryObserver observer_;
  std::deque<BallIndex> indexes_;                 // By category.
  absl::flat_hash_map<uint64_t, Copies> copies_;  // Of the balls that have several.
  size_t extra_copy_count_ = 0;
  // ExtractBalls continues at this position.
  uint32_t extracted_category_ = 0;
  RowId next_extracted_row_ = 0;
};

}  // namespace snapknn::index
