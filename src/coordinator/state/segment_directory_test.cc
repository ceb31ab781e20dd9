#include "coordinator/state/segment_directory.h"

#include <gtest/gtest.h>

#include <random>

namespace snapknn::coordinator::segment_directory_test {
namespace {

TEST(SegmentDirectoryTest, CountsEqualThoseOfAScan) {
  constexpr rpc::NodeId kNodeCount = 6;
  std::mt19937_64 generator(1);
  SegmentDirectory directory;
  for (int step = 0; step < 5000; ++step) {
    const segments::SegmentId id{0, generator() % 40};
    const rpc::NodeId node = generator() % kNodeCount;
    pb::Segment segment;
    *segment.mutable_id() = id.ToMessage();
    if (const uint64_t action = generator() % 16; action == 0) {
      directory.AddReference(segment);
    } else if (action <= 2) {
      if (directory.GetEntries().contains(id)) directory.RemoveReference(segment);
    } else if (action <= 5) {
      directory.RemoveCopy(id, node);
    } else {
      directory.AddCopy(id, node);
    }
    std::vector<bool> is_counted(kNodeCount, true);
    is_counted[node] = false;
    const size_t copy_count = 1 + generator() % 3;
    const uint64_t expected_count = std::ranges::count_if(directory.GetEntries(), [&](const auto& entry) {
      return entry.second.nodes.size() - std::ranges::count(entry.second.nodes, node) < copy_count;
    });
    ASSERT_EQ(directory.CountSegmentsBelow(copy_count, is_counted), expected_count);
  }
}

TEST(SegmentDirectoryTest, MuchGarbageIsDividedAmongHeartbeats) {
  SegmentDirectory directory;
  for (uint64_t nonce = 0; nonce < 5000; ++nonce) directory.AddGarbage({0, nonce}, 1);
  EXPECT_EQ(directory.TakeGarbage(1).size(), 4096);
  EXPECT_EQ(directory.TakeGarbage(1).size(), 904);
  EXPECT_TRUE(directory.TakeGarbage(1).empty());
}

}  // namespace
}  // namespace snapknn::coordinator::segment_directory_test
