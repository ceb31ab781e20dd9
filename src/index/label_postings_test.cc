#include "index/label_postings.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace snapknn::index::label_postings_test {
namespace {

Tag CreateLabels(uint32_t number) { return Tag(fmt::format("\x08{:08}", number)); }

TEST(LabelPostingsTest, MemoryFollowsTheRowsThatRemain) {
  for (const uint32_t rows_per_label : {1, 100}) {
    constexpr uint32_t kRowCount = 40'000;
    LabelPostings shrunk(/*max_list_size=*/1000);
    LabelPostings grown(/*max_list_size=*/1000);
    const auto get_labels = [&](uint32_t row) { return CreateLabels(row / rows_per_label); };
    for (uint32_t row = 0; row < kRowCount; ++row) shrunk.AddRow(row, get_labels(row));
    for (uint32_t row = 0; row < kRowCount; ++row)
      row % 4 == 0 ? grown.AddRow(row, get_labels(row)) : shrunk.RemoveRow(row, get_labels(row));
    EXPECT_LE(shrunk.GetBytes(), 1.5 * grown.GetBytes()) << rows_per_label;
  }
}

TEST(TagMemoryTest, TagIsTemporaryUntilItIsConstructedOutsideOfTheScope) {
  const uint64_t initial_bytes = Tag::GetTotalBytes();
  {
    Tag tag;
    {
      const Tag::TemporaryScope scope;
      tag = CreateLabels(1);
    }
    const uint64_t tag_bytes = Tag::GetTemporaryBytes();
    EXPECT_GT(tag_bytes, 0);
    EXPECT_EQ(Tag::GetTotalBytes(), initial_bytes);
    const Tag equal_tag = CreateLabels(1);
    EXPECT_EQ(Tag::GetTemporaryBytes(), 0);
    EXPECT_EQ(Tag::GetTotalBytes(), initial_bytes + tag_bytes);
  }
  EXPECT_EQ(Tag::GetTotalBytes(), initial_bytes);
}

}  // namespace
}  // namespace snapknn::index::label_postings_test
