#include "segments/copy_ring.h"

#include <gmock/gmock.h>

#include <set>

namespace snapknn::segments::copy_ring_test {
namespace {

using rpc::NodeId;

// Each rack has consecutive nodes.
pb::Placement CreateRacks(uint32_t node_count, uint32_t rack_size) {
  pb::Placement placement;
  for (uint32_t node = 0; node < node_count; ++node) {
    placement.add_members()->set_incarnation(1);
    placement.mutable_members()->rbegin()->set_failure_domain(std::to_string(node / rack_size));
  }
  return placement;
}

TEST(CopyRingTest, GivesEachNodeAnEqualShareOfCopiesInOtherRacks) {
  const rpc::Topology topology(CreateRacks(120, 40));
  std::vector<int> copy_counts(120);
  for (NodeId writer = 0; writer < 120; ++writer) {
    const std::vector<NodeId> nodes = OrderCopyCandidates(BuildCopyRing(topology, writer), {}, 0);
    EXPECT_EQ(nodes[0], writer);
    EXPECT_THAT((std::set{nodes[0] / 40, nodes[1] / 40, nodes[2] / 40}), testing::SizeIs(3));
    for (size_t copy = 0; copy < 3; ++copy) ++copy_counts[nodes[copy]];
  }
  EXPECT_THAT(copy_counts, testing::Each(3));
}

TEST(CopyRingTest, SkipsFullNodesWithinSixteenSuccessors) {
  const std::vector<NodeId> ring = BuildCopyRing(rpc::Topology(CreateRacks(1000, 1)), 500);
  const auto list_holders = [&](size_t full_count) {
    std::vector<NodeId> full_nodes(ring.begin(), ring.begin() + full_count);
    std::ranges::sort(full_nodes);
    std::set<size_t> ring_indices;
    for (uint64_t random = 0; random < 16; ++random) {
      const std::vector<NodeId> nodes = OrderCopyCandidates(ring, full_nodes, random);
      for (size_t copy = 0; copy < 3; ++copy)
        ring_indices.insert(std::ranges::find(ring, nodes[copy]) - ring.begin());
    }
    return std::pair(*ring_indices.begin(), *ring_indices.rbegin());
  };
  EXPECT_THAT(list_holders(0), testing::Pair(0, 8));
  EXPECT_THAT(list_holders(4), testing::Pair(4, 11));
  EXPECT_THAT(list_holders(12), testing::Pair(12, 16));
  EXPECT_THAT(list_holders(100), testing::Pair(0, 2));
}

}  // namespace
}  // namespace snapknn::segments::copy_ring_test
