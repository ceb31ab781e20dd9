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
  // `items` decides the categories, and must not change during a call.
  CategorizedBallIndex(Space space, row_store::RowCache& cache, const IndexTuning& tuning,
                       const CategorizedItemIndex& items);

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

  // options.limit applies to each copy, and the hits of the categories' indexes go to `handle_hits`.
  JoinResult MatchItems(ItemSpan items, const JoinOptions& options, size_t thread_bytes = SIZE_MAX,
                        const HitHandler& handle_hits = {}) const;

 private:
  // Owns the columns of a BallSpan or an ItemSpan.
  struct RowCopies {
    void AddRow(uint64_t id, std::span<const float> vector, Tag tag);

    std::vector<uint64_t> ids;
    std::vector<float> vectors;
    std::vector<Neighbor> bounds;
    std::vector<Tag> tags;
  };
  struct Copies {
    uint16_t first_category;
    uint16_t extra_count;
  };

  bool IsFirstCopy(uint64_t id, uint32_t category) const;
  void AddCopies(const BallSpan& batch, size_t row, std::span<RowCopies> parts);

  Space space_;
  row_store::RowCache& cache_;
  IndexTuning tuning_;
  const CategorizedItemIndex& items_;
  std::deque<BallIndex> indexes_;                 // By category.
  absl::flat_hash_map<uint64_t, Copies> copies_;  // Of the balls that have several.
  size_t extra_copy_count_ = 0;
};

}  // namespace snapknn::index
