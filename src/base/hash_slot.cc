#include "base/hash_slot.h"

namespace snapknn {
namespace {

constexpr uint16_t ExtendCrc16(uint16_t crc, uint8_t byte) {
  constexpr uint16_t kPolynomial = 0x1021;
  crc ^= byte << 8;
  for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ (crc >> 15) * kPolynomial;
  return crc;
}

constexpr DecimalSlotTables ComputeDecimalSlotTables() {
  DecimalSlotTables tables{};
  std::array<uint16_t, 10> digit_crcs{};  // Of each digit value at the current position.
  for (uint8_t digit = 0; digit < 10; ++digit) digit_crcs[digit] = ExtendCrc16(0, digit);
  for (auto& group_slots : tables.slots_by_group) {
    uint16_t* const slots = group_slots.data();
    for (uint32_t power = 1; power < DecimalSlotTables::kGroupBase; power *= 10) {
      for (uint32_t digit = 1; digit < 10; ++digit) {
        const uint16_t slot = digit_crcs[digit] % kHashSlotCount;
        for (uint32_t rest = 0; rest < power; ++rest) slots[digit * power + rest] = slot ^ slots[rest];
        digit_crcs[digit] = ExtendCrc16(digit_crcs[digit], 0);
      }
    }
  }
  for (uint16_t crc = 0; uint16_t& slot : tables.zero_slots_by_length) {
    slot = crc % kHashSlotCount;
    crc = ExtendCrc16(crc, '0');
  }
  for (uint64_t next = 1; uint64_t& power : tables.powers_of_ten) {
    power = next;
    next *= 10;
  }
  return tables;
}

}  // namespace

constinit const DecimalSlotTables kDecimalSlotTables = ComputeDecimalSlotTables();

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
