// Gathers the hits of a join.
#pragma once

#include <algorithm>

#include "index/join.h"

namespace snapknn {

// Keeps a user's best hits, and lowers its bound once there are `limit`.
class HitCollector {
 public:
  explicit HitCollector(Neighbor bound) : bound_(bound) {}

  Neighbor GetBound() const { return bound_; }

  // Ignores a hit beyond the bound. Returns whether the bound has moved.
  bool AddHit(Neighbor hit, uint32_t limit) {
    if (hit > bound_) return false;
    if (hits_.size() == limit) {
      std::ranges::pop_heap(hits_);
      hits_.back() = hit;
      std::ranges::push_heap(hits_);
    } else if (hits_.push_back(hit); hits_.size() == limit) {
      std::ranges::make_heap(hits_);
    } else {
      return false;
    }
    bound_ = hits_.front();
    return true;
  }

  void MoveHits(uint64_t user_id, uint32_t /*limit*/, std::vector<Hit>& output) {
    std::ranges::sort(hits_);
    for (const Neighbor& hit : hits_) output.push_back({user_id, hit});
    hits_.clear();
  }

 private:
  Neighbor bound_;
  std::vector<Neighbor> hits_;
};

// Concatenates the results of parallel tasks.
JoinResult CombineResults(std::vector<JoinResult> parts);

}  // namespace snapknn
