#include "base/hash_slot.h"

#include <algorithm>

namespace snapknn {
namespace {

constexpr uint16_t ExtendCrc16(uint16_t crc, uint8_t byte) {
  constexpr uint16_t kPolynomial = 0x1021;
  crc ^= byte << 8;
  for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ (crc >> 15) * kPolynomial;
  return crc;
}

constexpr DigitGroupSlots ComputeDigitGroupSlots() {
  DigitGroupSlots tables{};
  std::array<uint16_t, 10> digit_crcs{};  // Of each digit at the current position.
  for (uint8_t digit = 0; digit < 10; ++digit) digit_crcs[digit] = ExtendCrc16(0, '0' + digit);
  for (auto& group : tables) {
    uint16_t* const trimmed = group[0].data();
    uint16_t* const padded = group[1].data();
    for (uint32_t power = 1; power < kDigitGroupBase; power *= 10) {
      // The digit 0 is last, because it overwrites the entries of the shorter numbers.
      for (uint32_t digit = 10; digit-- > 0;) {
        const uint16_t slot = digit_crcs[digit] % kHashSlotCount;
        for (uint32_t rest = 0; rest < power; ++rest) padded[digit * power + rest] = slot ^ padded[rest];
        digit_crcs[digit] = ExtendCrc16(digit_crcs[digit], 0);
      }
      std::copy(padded + power, padded + 10 * power, trimmed + power);
    }
  }
  tables[0][0][0] = ExtendCrc16(0, '0') % kHashSlotCount;
  return tables;
}

}  // namespace

constinit const DigitGroupSlots kDigitGroupSlots = ComputeDigitGroupSlots();

uint32_t GetKeySlot(std::string_view key) {
  const size_t tag_start = key.find('{');
  const size_t tag_end = key.find('}', tag_start);
  if (tag_end != std::string_view::npos && tag_end > tag_start + 1)
    key = key.substr(tag_start + 1, tag_end - tag_start - 1);
  uint16_t crc = 0;
  for (const char byte : key) crc = ExtendCrc16(crc, byte);
  return crc % kHashSlotCount;
}

}  // namespace snapknn
