// A resident set of users' balls that finds the users whom a batch of new items affects.
#pragma once

#include "index/cell_store.h"

namespace snapknn::index {

// Const methods may run concurrently.
class BallIndex {
 public:
  explicit BallIndex(Space space, const kernel::FilterKernel& kernel = kernel::GetDefaultFilterKernel())
      : store_(space, RowKind::kUser, kernel) {}

  size_t GetSize() const { return store_.GetSize(); }
  bool ContainsBall(uint64_t id) const { return store_.FindVector(id) != nullptr; }

  // No ID may be present already.
  void InsertBalls(BallSpan balls, ParallelRunner& runner) {
    AppendBalls(balls);
    IndexBalls(runner);
  }
  // The two halves of InsertBalls, as in ItemIndex.
  void AppendBalls(BallSpan balls) { store_.AppendRows(balls); }
  void IndexBalls(ParallelRunner& runner) { store_.IndexRows(runner); }
  // Ignores absent IDs.
  void RemoveBalls(std::span<const uint64_t> ids) { store_.RemoveRows(ids); }
  void RemoveBallsIf(absl::FunctionRef<bool(uint64_t id)> predicate) { store_.RemoveRowsIf(predicate); }

  JoinResult MatchItems(ItemSpan items, const JoinOptions& options) const;

 private:
  CellStore store_;
};

}  // namespace snapknn::index
