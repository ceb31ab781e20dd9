// A resident set of items that answers exact, batched nearest-neighbor searches.
#pragma once

#include "index/cell_store.h"

namespace snapknn::index {

// Const methods may run concurrently.
class ItemIndex {
 public:
  explicit ItemIndex(Space space, const kernel::FilterKernel& kernel = kernel::GetDefaultFilterKernel())
      : store_(space, RowKind::kItem, kernel), sample_(space, RowKind::kItem, kernel) {}

  size_t GetSize() const { return store_.GetSize(); }
  // Returns null for an absent ID. A modification invalidates the pointer.
  const float* FindVector(uint64_t id) const { return store_.FindVector(id); }

  // No ID may be present already.
  void InsertItems(ItemSpan items, ParallelRunner& runner) {
    AppendItems(items);
    IndexItems(runner);
  }
  // The two halves of InsertItems. Indexing several batches at once saves refits, but no search or removal
  // may come in between.
  void AppendItems(ItemSpan items);
  void IndexItems(ParallelRunner& runner);
  // Ignores absent IDs.
  void RemoveItems(std::span<const uint64_t> ids);
  void RemoveItemsIf(absl::FunctionRef<bool(uint64_t id)> predicate);

  JoinResult SearchBalls(BallSpan balls, const JoinOptions& options) const;

 private:
  JoinResult SearchPart(BallSpan balls, const JoinOptions& options) const;
  // Returns for each ball its own bound, or a smaller one that very likely holds options.limit items.
  std::vector<Neighbor> GuessBounds(BallSpan balls, const JoinOptions& options,
                                    uint64_t& scanned_pair_count) const;

  CellStore store_;
  CellStore sample_;  // A pseudorandom share of the items.
};

}  // namespace snapknn::index
