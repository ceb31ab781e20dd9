#include "coordinator/witness_client.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator {
namespace {

TEST(WitnessSetTest, QuorumsOverlapAndEveryMajorityOfTheNodesCanCommit) {
  for (size_t member_count = 1; member_count <= 40; ++member_count) {
    const size_t majority_size = member_count / 2 + 1;
    for (size_t live_count = majority_size; live_count <= member_count; ++live_count) {
      SCOPED_TRACE(fmt::format("{} of {} nodes are live", live_count, member_count));
      pb::Placement placement;
      for (size_t node = 0; node < member_count; ++node) {
        placement.add_members()->set_incarnation(node < live_count ? node + 1 : 0);
      }
      const metadata::WitnessSet set = CreateWitnessSet(placement);
      EXPECT_GT(2 * set.quorum_size(), live_count);
      EXPECT_GT(GetRecordCount(set) + set.quorum_size(), live_count);
      EXPECT_LE(GetRecordCount(set), std::min<size_t>(3, live_count + majority_size - member_count));
    }
  }
}

}  // namespace
}  // namespace snapknn::coordinator
