// The hash slots of Redis Cluster. An ID's slot determines its shard, so it is part of the stored format.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace snapknn {

constexpr uint32_t kHashSlotCount = 16'384;

// Returns the CRC16 (XMODEM) of `key` modulo kHashSlotCount. If the first `{` of the key and the next `}`
// enclose any bytes, only those count.
uint32_t GetKeySlot(std::string_view key);

// The CRC is linear and starts from 0. So that of a decimal number is the XOR of the CRCs of its groups of
// four digits, each followed by one zero byte per later digit.
constexpr uint32_t kDigitGroupBase = 10'000;
// The indices are the group, from the least significant one; whether it keeps its leading zeros; its value.
using DigitGroupSlots = std::array<std::array<std::array<uint16_t, kDigitGroupBase>, 2>, 5>;
extern const DigitGroupSlots kDigitGroupSlots;

// Returns GetKeySlot of the decimal form of `id`, without a branch.
inline uint32_t GetIdSlot(uint64_t id) {
  constexpr uint32_t kBase = kDigitGroupBase;
  constexpr uint64_t kPairBase = uint64_t{kBase} * kBase;
  const uint64_t upper_digits = id / kPairBase;
  const uint64_t top_digits = upper_digits / kPairBase;
  const auto low_digits = static_cast<uint32_t>(id - upper_digits * kPairBase);
  const auto middle_digits = static_cast<uint32_t>(upper_digits - top_digits * kPairBase);
  return kDigitGroupSlots[0][id >= kBase][low_digits % kBase] ^
         kDigitGroupSlots[1][upper_digits > 0][low_digits / kBase] ^
         kDigitGroupSlots[2][upper_digits >= kBase][middle_digits % kBase] ^
         kDigitGroupSlots[3][top_digits > 0][middle_digits / kBase] ^ kDigitGroupSlots[4][0][top_digits];
}

}  // namespace snapknn
