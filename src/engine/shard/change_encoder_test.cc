#include "engine/shard/change_encoder.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::engine::change_encoder_test {
namespace {

class ChangeEncoderTest : public testing::Test {
 protected:
  static constexpr size_t kUserCount = 6400;

  ChangeEncoderTest() {
    while (user_ids_.size() < kUserCount) user_ids_.insert(random_());
  }

  // Changes `fraction` of the users and replaces `replaced_count`. Returns the bytes per user of the section.
  double EncodeSnapshot(double fraction, size_t replaced_count = 0, uint64_t min_table_snapshot = 0) {
    std::set<uint64_t> changed_ids;
    for (const uint64_t id : user_ids_) {
      if (std::bernoulli_distribution(fraction)(random_)) changed_ids.insert(changed_ids.end(), id);
    }
    for (size_t count = 0; count < replaced_count; ++count) {
      changed_ids.insert(user_ids_.extract(user_ids_.begin()));
      changed_ids.insert(*user_ids_.insert(random_()).first);
    }
    const std::vector expected(changed_ids.begin(), changed_ids.end());
    std::string& section = sections_[++snapshot_];
    section = encoder_.EncodeSection(expected, snapshot_, min_table_snapshot, user_ids_.size(),
                                     [&] { return std::vector(user_ids_.rbegin(), user_ids_.rend()); });
    sections_.erase(sections_.begin(), sections_.lower_bound(std::min(min_table_snapshot, snapshot_)));
    const std::optional<uint64_t> table_snapshot = FindTableSnapshot(section);
    EXPECT_EQ(CopyArray<uint64_t>(table_snapshot ? DecodeBitmapSection(section, sections_.at(*table_snapshot))
                                                 : section),
              expected);
    return static_cast<double>(section.size()) / kUserCount;
  }

  std::mt19937_64 random_{1};
  std::set<uint64_t> user_ids_ = {0, UINT64_MAX};
  ChangeEncoder encoder_;
  uint64_t snapshot_ = 0;
  std::map<uint64_t, std::string> sections_;
};

TEST_F(ChangeEncoderTest, FewChangesStayArrays) {
  for (int count = 0; count < 200; ++count) {
    EncodeSnapshot(0.005, 3);
    ASSERT_EQ(FindTableSnapshot(sections_[snapshot_]), std::nullopt);
  }
}

TEST_F(ChangeEncoderTest, AnyChangesOf256SnapshotsTakeAbout48BytesPerUser) {
  for (const double fraction : {0.02, 0.05, 0.3, 1.0}) {
    encoder_ = {};
    double byte_count = 0;
    for (int count = 0; count < 256; ++count) byte_count += EncodeSnapshot(fraction);
    EXPECT_LE(byte_count, 50.5) << fraction;
  }
}

TEST_F(ChangeEncoderTest, ReplacesATableThatLacksManyUsers) {
  double byte_count = 0;
  for (int count = 0; count < 100; ++count) byte_count += EncodeSnapshot(1, kUserCount / 100);
  EXPECT_GT(FindTableSnapshot(sections_[snapshot_]), 70);
  EXPECT_LT(byte_count, 100 * 8 / 5);
}

TEST_F(ChangeEncoderTest, UsesNoTableBeforeTheMinimumSnapshot) {
  for (int count = 0; count < 3; ++count) EncodeSnapshot(1);
  ASSERT_EQ(FindTableSnapshot(sections_[3]), 2);
  for (int count = 0; count < 3; ++count) {
    EncodeSnapshot(1, 0, snapshot_ + 2);
    EXPECT_EQ(FindTableSnapshot(sections_[snapshot_]), std::nullopt);
  }
  for (int count = 0; count < 3; ++count) EncodeSnapshot(1, 0, 7);
  EXPECT_EQ(FindTableSnapshot(sections_[9]), 8);
}

TEST_F(ChangeEncoderTest, RefusesMalformedSections) {
  for (int count = 0; count < 3; ++count) EncodeSnapshot(1);
  EXPECT_THROW(FindTableSnapshot("123456789"), Error);
  EXPECT_THROW(DecodeBitmapSection(sections_[3].substr(0, 33), sections_[2]), Error);
  EXPECT_THROW(DecodeBitmapSection(sections_[3], sections_[3]), Error);
  EXPECT_THROW(DecodeBitmapSection(sections_[3], sections_[1]), Error);
  EXPECT_THROW(DecodeBitmapSection(sections_[3], ""), Error);
}

}  // namespace
}  // namespace snapknn::engine::change_encoder_test
