#include "node/lookup/redirect.h"

#include <gtest/gtest.h>

namespace snapknn::node::redirect_test {
namespace {

// The only shard is on the nodes a and b.
pb::Placement CreateOneShardPlacement(ShardHash hash) {
  pb::Placement placement;
  placement.mutable_schema()->set_shard_count(1);
  placement.mutable_schema()->set_shard_hash(static_cast<uint32_t>(hash));
  for (const std::string name : {"a", "b", "c", "d"}) {
    pb::Member& member = *placement.add_members();
    member.set_name(name);
    member.set_endpoint(name + ":1");
    member.set_incarnation(1);
  }
  placement.add_primaries(0);
  placement.add_backups(1);
  return placement;
}

TEST(RedirectTest, OnlyNodesWithoutACopyRedirect) {
  const rpc::Topology topology(CreateOneShardPlacement(ShardHash::kCrc16));
  EXPECT_EQ(FindRedirect(topology, "a:1", 7), "");
  EXPECT_EQ(FindRedirect(topology, "b:1", 7), "");
  EXPECT_EQ(FindRedirect(topology, "c:1", 7), "a:1");
  EXPECT_EQ(FindRedirect(topology, "unlisted:1", 7), "a:1");
  EXPECT_EQ(FindRedirect(rpc::Topology(CreateOneShardPlacement(ShardHash::kSplitMix64)), "c:1", 7), "");
}

TEST(RedirectTest, TargetOfAMovingShardDoesNotRedirectBack) {
  pb::Placement placement = CreateOneShardPlacement(ShardHash::kCrc16);
  placement.add_target_primaries(2);
  placement.add_target_backups(1);
  const rpc::Topology topology(placement);
  EXPECT_EQ(FindRedirect(topology, "c:1", 7), "");
  EXPECT_EQ(FindRedirect(topology, "d:1", 7), "a:1");
}

TEST(RedirectTest, OnlyAPrimaryWithABackupHasAFallback) {
  pb::Placement placement = CreateOneShardPlacement(ShardHash::kCrc16);
  EXPECT_EQ(FindFallbackRedirect(rpc::Topology(placement), "a:1", 7), "b:1");
  EXPECT_EQ(FindFallbackRedirect(rpc::Topology(placement), "b:1", 7), "");
  EXPECT_EQ(FindFallbackRedirect(rpc::Topology(placement), "c:1", 7), "");
  placement.set_backups(0, 0);
  EXPECT_EQ(FindFallbackRedirect(rpc::Topology(placement), "a:1", 7), "");
  EXPECT_EQ(FindFallbackRedirect(rpc::Topology(CreateOneShardPlacement(ShardHash::kSplitMix64)), "a:1", 7),
            "");
}

}  // namespace
}  // namespace snapknn::node::redirect_test
