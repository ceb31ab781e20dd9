// The hash slots of Redis Cluster. An ID's slot determines its shard, so it is part of the stored format.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

namespace snapknn {

constexpr uint32_t kHashSlotCount = 16'384;

// Returns the CRC16 (XMODEM) of `key` modulo kHashSlotCount. If the first `{` of the key and the next `}`
// enclose any bytes, only those count.
uint32_t GetKeySlot(std::string_view key);

// The CRC is linear and starts from 0. So that of a decimal number is the XOR of the CRC of as many '0'
// characters, and of the CRC of each group of digit values followed by one zero byte per later digit.
struct DecimalSlotTables {
  static constexpr uint32_t kGroupBase = 10'000;

  std::array<std::array<uint16_t, kGroupBase>, 5> slots_by_group;  // The least significant group is first.
  std::array<uint16_t, 21> zero_slots_by_length;
  std::array<uint64_t, 20> powers_of_ten;
};
extern const DecimalSlotTables kDecimalSlotTables;

// Returns GetKeySlot of the decimal form of `id`, without a branch.
inline uint32_t GetIdSlot(uint64_t id) {
  constexpr uint32_t kBase = DecimalSlotTables::kGroupBase;
  constexpr uint64_t kPairBase = uint64_t{kBase} * kBase;
  const auto& [slots, zero_slots, powers] = kDecimalSlotTables;
  const uint32_t min_length = std::bit_width(id | 1) * 1233 >> 12;  // 1233 / 4096 is about log10(2).
  const auto low_digits = static_cast<uint32_t>(id % kPairBase);
  const auto high_digits = static_cast<uint32_t>(id / kPairBase % kPairBase);
  return zero_slots[min_length + ((id | 1) >= powers[min_length])] ^ slots[0][low_digits % kBase] ^
         slots[1][low_digits / kBase] ^ slots[2][high_digits % kBase] ^ slots[3][high_digits / kBase] ^
         slots[4][id / kPairBase / kPairBase];
}

}  // namespace snapknn
