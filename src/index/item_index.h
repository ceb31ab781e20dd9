// A resident set of items that answers exact, batched nearest-neighbor searches.
#pragma once

#include "index/cell_store.h"

namespace snapknn {

// Const methods may run concurrently.
class ItemIndex {
 public:
  explicit ItemIndex(Space space, const FilterKernel& kernel = GetDefaultFilterKernel())
      : store_(space, RowKind::kItem, kernel) {}

  size_t GetSize() const { return store_.GetSize(); }
  // Returns null for an absent ID. A modification invalidates the pointer.
  const float* FindVector(uint64_t id) const { return store_.FindVector(id); }

  // No ID may be present already.
  void InsertItems(ItemSpan items, ParallelRunner& runner) {
    store_.InsertRows({items.ids, items.vectors}, runner);
  }
  // Ignores absent IDs.
  void RemoveItems(std::span<const uint64_t> ids) { store_.RemoveRows(ids); }
  void RemoveItemsIf(absl::FunctionRef<bool(uint64_t id)> predicate) { store_.RemoveRowsIf(predicate); }

  JoinResult SearchBalls(BallSpan balls, const JoinOptions& options) const;

 private:
  JoinResult SearchPart(BallSpan balls, const JoinOptions& options) const;

  CellStore store_;
};

}  // namespace snapknn
