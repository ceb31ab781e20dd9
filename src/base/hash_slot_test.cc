#include "base/hash_slot.h"

#include <gtest/gtest.h>

#include <string>

#include "base/hash.h"

namespace snapknn::hash_slot_test {
namespace {

TEST(HashSlotTest, KeySlotsFollowTheRedisClusterSpecification) {
  EXPECT_EQ(GetKeySlot("123456789"), 0x31c3);
  EXPECT_EQ(GetKeySlot("somekey"), 11058);
  EXPECT_EQ(GetKeySlot("foo{hash_tag}"), 2515);
  EXPECT_EQ(GetKeySlot(""), 0);
  EXPECT_EQ(GetKeySlot("foo{bar}{zap}"), GetKeySlot("bar"));
  EXPECT_EQ(GetKeySlot("foo{{bar}}zap"), GetKeySlot("{bar"));
  EXPECT_NE(GetKeySlot("foo{}{bar}"), GetKeySlot("bar"));
  EXPECT_NE(GetKeySlot("foo{}{bar}"), GetKeySlot(""));
  EXPECT_NE(GetKeySlot("}{bar"), GetKeySlot("bar"));
}

TEST(HashSlotTest, IdSlotIsTheSlotOfTheDecimalForm) {
  const auto check_id = [](uint64_t id) { ASSERT_EQ(GetIdSlot(id), GetKeySlot(std::to_string(id))) << id; };
  for (uint64_t index = 0; index < 200'000; ++index) {
    check_id(index);
    check_id(MixBits(index) >> index % 64);
  }
  for (const uint64_t offset : {UINT64_MAX, uint64_t{0}, uint64_t{1}}) {
    for (uint64_t power = 1, exponent = 0; exponent < 20; ++exponent, power *= 10) check_id(power + offset);
    for (int bit = 0; bit < 64; ++bit) check_id((uint64_t{1} << bit) + offset);
    check_id(offset);
  }
}

}  // namespace
}  // namespace snapknn::hash_slot_test
