// A resident set of items that answers exact, batched nearest-neighbor searches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/join.h"

namespace snapknn {

// Const methods may run concurrently.
class ItemIndex {
 public:
  explicit ItemIndex(Space space) : space_(space) {}

  size_t GetSize() const { return ids_.size(); }
  // Returns null for an absent ID. A modification invalidates the pointer.
  const float* FindVector(uint64_t id) const;

  // No ID may be present already.
  void InsertItems(ItemSpan items, ParallelRunner& runner);
  // Ignores absent IDs.
  void RemoveItems(std::span<const uint64_t> ids);
  void RemoveItemsIf(absl::FunctionRef<bool(uint64_t id)> predicate);

  JoinResult SearchBalls(BallSpan balls, const JoinOptions& options) const;

 private:
  Space space_;
  absl::flat_hash_map<uint64_t, size_t> rows_;
  std::vector<uint64_t> ids_;
  std::vector<float> vectors_;
};

}  // namespace snapknn
