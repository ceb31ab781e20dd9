// A set of user slots, as a bitmap.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace snapknn::engine {

class SlotSet {
 public:
  void AddSlot(uint32_t slot) {
    if (slot / 64 >= words_.size()) words_.resize(slot / 64 + 1);
    words_[slot / 64] |= uint64_t{1} << slot % 64;
  }

  bool ContainsSlot(uint32_t slot) const {
    return slot / 64 < words_.size() && (words_[slot / 64] >> slot % 64 & 1) != 0;
  }

  // The slot must be a member.
  void RemoveSlot(uint32_t slot) { words_[slot / 64] &= ~(uint64_t{1} << slot % 64); }

  // Returns the first `limit` members from `first_slot` on, in ascending order.
  std::vector<uint32_t> ListSlots(size_t limit = SIZE_MAX, uint32_t first_slot = 0) const {
    std::vector<uint32_t> slots;
    uint64_t mask = UINT64_MAX << first_slot % 64;
    for (uint32_t word = first_slot / 64; word < words_.size() && slots.size() < limit;
         ++word, mask = UINT64_MAX) {
      for (uint64_t bits = words_[word] & mask; bits != 0 && slots.size() < limit; bits &= bits - 1) {
        slots.push_back(64 * word + std::countr_zero(bits));
      }
    }
    return slots;
  }

 private:
  std::vector<uint64_t> words_;
};

}  // namespace snapknn::engine
