#include "segments/segment_format.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include "base/error.h"

namespace snapknn::segments::segment_format_test {
namespace {

constexpr SegmentId kId{7, 0xfedcba9876543210};

std::string CreateSegment() {
  return EncodeSegment(kId, std::vector<Section>{{4, "users"}, {5, ""}, {9, "items"}});
}

TEST(SegmentFormatTest, LocatesEachSection) {
  const std::string bytes = CreateSegment();
  const SegmentHeader header = VerifySegment(bytes);
  EXPECT_EQ(header.id, kId);
  ASSERT_EQ(header.extents.size(), 3);
  EXPECT_EQ(header.extents[2].key, 9);
  EXPECT_EQ(bytes.substr(header.extents[2].offset, header.extents[2].size), "items");
}

TEST(SegmentFormatTest, HashesALargeSectionAsOneString) {
  std::string contents;
  for (int number = 0; number < 200'000; ++number) contents += std::to_string(number);
  const std::string bytes = EncodeSegment(kId, std::vector<Section>{{1, contents}});
  EXPECT_EQ(VerifySegment(bytes).extents.at(0).checksum, XXH3_64bits(contents.data(), contents.size()));
  EXPECT_EQ(DecodeSegment(bytes).at(0).contents, contents);
}

TEST(SegmentFormatTest, DetectsEveryFlippedByteAndEveryTruncation) {
  const std::string bytes = CreateSegment();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string corrupt = bytes;
    corrupt[offset] ^= 0x10;
    EXPECT_THROW(VerifySegment(corrupt), Error) << offset;
    EXPECT_THROW(VerifySegment(bytes.substr(0, offset)), Error) << offset;
  }
}

TEST(SegmentFormatTest, NamesAnUnknownVersion) {
  std::string bytes = CreateSegment();
  bytes[8] = 3;
  EXPECT_THAT([&] { VerifySegment(bytes); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("format version 3")));
}

TEST(SegmentFormatTest, ParsesOnlyItsOwnFileNames) {
  EXPECT_EQ(SegmentId::FromFileName(kId.GetFileName()), kId);
  EXPECT_EQ(SegmentId::FromFileName(kId.GetFileName() + ".tmp"), std::nullopt);
  EXPECT_EQ(SegmentId::FromFileName("revision"), std::nullopt);
}

TEST(SegmentFormatTest, VerifierChecksPartsOfAnySize) {
  const auto read_contents = [](std::string_view bytes, size_t part_bytes) {
    SegmentVerifier verifier(kId);
    std::string contents;
    for (size_t offset = 0; offset < bytes.size(); offset += part_bytes)
      contents += verifier.AddPart(bytes.substr(offset, part_bytes));
    verifier.RequireCompleteFile();
    return contents;
  };
  const std::string bytes = MoveIntoSegment(kId, {{4, "users"}, {5, ""}, {9, "items"}, {10, ""}});
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_EQ(read_contents(bytes, offset + 1), "usersitems");
    std::string corrupt = bytes;
    corrupt[offset] ^= 1;
    EXPECT_THROW(read_contents(corrupt, 7), Error) << offset;
    EXPECT_THROW(read_contents(bytes.substr(0, offset), 7), Error) << offset;
  }
}

}  // namespace
}  // namespace snapknn::segments::segment_format_test
