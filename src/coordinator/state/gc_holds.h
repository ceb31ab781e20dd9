// Keeps the segments that the coordinator's jobs have written, but not yet committed, from garbage
// collection.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

namespace snapknn::coordinator {

// Its value is a GC generation that stays open until the last copy of the pointer is destroyed.
using GcHold = std::shared_ptr<const uint64_t>;

// A hold only prevents wasted work. Transaction::AdoptSegment refuses a segment of a closed generation
// anyway.
class GcHolds {
 public:
  [[nodiscard]] GcHold HoldGeneration(uint64_t generation) {
    std::erase_if(holds_, [](const auto& hold) { return hold.expired(); });
    GcHold hold = std::make_shared<const uint64_t>(generation);
    holds_.emplace_back(hold);
    return hold;
  }

  // Advancing beyond `current_generation` closes all generations before it.
  bool CanAdvanceGeneration(uint64_t current_generation) const {
    return std::ranges::none_of(holds_, [&](const auto& weak_hold) {
      const GcHold hold = weak_hold.lock();
      return hold && *hold < current_generation;
    });
  }

 private:
  std::vector<std::weak_ptr<const uint64_t>> holds_;
};

}  // namespace snapknn::coordinator
