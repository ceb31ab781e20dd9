#include "row_store/scratch_file.h"

#include <gtest/gtest.h>

namespace snapknn::row_store::scratch_file_test {
namespace {

using Pairs = std::vector<std::pair<uint64_t, size_t>>;

Pairs ListRequests(const std::vector<FileRange>& ranges) {
  Pairs pairs;
  for (const FileRange request : CoalesceRequests(ranges)) pairs.emplace_back(request.offset, request.size);
  return pairs;
}

TEST(CoalesceRequestsTest, MergesNearbyRangesUpTo64KiB) {
  std::vector<FileRange> ranges;
  for (uint64_t offset = 0; offset < 100'000; offset += 10'000) ranges.push_back({offset, 256});
  EXPECT_EQ(ListRequests(ranges), (Pairs{{0, 60'256}, {70'000, 20'256}}));
}

TEST(CoalesceRequestsTest, KeepsDistantDescendingAndLargeRangesApart) {
  EXPECT_EQ(ListRequests({{0, 100}, {20'000, 100}, {19'000, 100}, {19'100, 1 << 20}}),
            (Pairs{{0, 100}, {20'000, 100}, {19'000, 100}, {19'100, 1 << 20}}));
}

}  // namespace
}  // namespace snapknn::row_store::scratch_file_test
