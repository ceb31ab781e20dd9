// Gathers the hits of a join.
#pragma once

#include <absl/container/inlined_vector.h>

#include "index/join.h"

namespace snapknn::index {

// Keeps a user's best `limit` hits. Selecting them from a buffer now and then is cheaper than a heap.
class HitCollector {
 public:
  HitCollector(Neighbor bound, uint32_t limit) : bound_(bound), limit_(limit) {}

  Neighbor GetBound() const { return bound_; }
  bool IsFull() const { return hits_.size() >= limit_; }

  // `hit` must not be beyond the bound. Returns whether the bound has moved.
  bool AddHit(Neighbor hit) {
    hits_.push_back(hit);
    if (hits_.size() <= limit_ + limit_ / 2) return false;
    DropWorstHits();
    return true;
  }

  // Lowers the bound to the worst of the best `limit` hits. The collector must be full.
  void DropWorstHits();

  // Returns the best hits in ascending order.
  std::span<const Neighbor> SortHits();

 private:
  Neighbor bound_;
  size_t limit_;
  absl::InlinedVector<Neighbor, 2> hits_;  // A match gives most balls one hit.
};

// Concatenates the results of parallel tasks.
JoinResult CombineResults(std::vector<JoinResult> parts);

}  // namespace snapknn::index
