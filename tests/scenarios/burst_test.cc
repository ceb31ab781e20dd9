// Checks that the backups and the stored deltas hold a burst's lists.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::burst_test {
namespace {

constexpr uint64_t kFirstFanId = 10'000;
constexpr uint64_t kFanCount = 300;
constexpr uint64_t kFirstBurstId = 20'000;
constexpr uint64_t kBurstSize = 100;

float GetFanVector(uint64_t fan) { return 1000.25F + static_cast<float>(fan) / 1024; }
float GetBurstVector(uint64_t index) { return 1000.25F + static_cast<float>(index) / 256 + 1.0F / 2048; }

class BurstTest : public ClusterFixture {
 protected:
  // A shard's deltas then take several segments.
  BurstTest() {
    shard_count_ = 10;
    scenario_.tuning.delta_bytes = 2000;
  }

  // Returns how many pages of stored deltas the backups have read for the burst.
  uint64_t PublishBurst() {
    pb::WriteRequest base;
    for (uint64_t id = 100; id < 2000; ++id) {
      AppendValue(*base.mutable_item_ids(), id);
      AppendValue(*base.mutable_item_vectors(), static_cast<float>(id));
    }
    for (uint64_t fan = 0; fan < kFanCount; ++fan) {
      AppendValue(*base.mutable_user_ids(), kFirstFanId + fan);
      AppendValue(*base.mutable_user_vectors(), GetFanVector(fan));
    }
    pb::WriteRequest burst;
    for (uint64_t index = 0; index < kBurstSize; ++index) {
      AppendValue(*burst.mutable_item_ids(), kFirstBurstId + index);
      AppendValue(*burst.mutable_item_vectors(), GetBurstVector(index));
    }
    const uint64_t old_page_count = GetProbeCounts()["backup_read_stored_delta"];
    const uint64_t old_burst_count = GetProbeCounts()["hot_burst"];
    for (const pb::WriteRequest& request : {base, burst}) {
      EXPECT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, request))), "OK");
      EXPECT_LT(MeasureTimeUntil([&] { return TakeSnapshot(coordinator_).IsOk(); }), 1min);
    }
    EXPECT_GT(GetProbeCounts()["hot_burst"], old_burst_count);
    return GetProbeCounts()["backup_read_stored_delta"] - old_page_count;
  }

  void ExpectExactFans(size_t machine) {
    LookupRequest lookup{.user_ids = std::vector<uint64_t>(kFanCount)};
    std::iota(lookup.user_ids.begin(), lookup.user_ids.end(), kFirstFanId);
    Result<LookupReply> reply = RunCall(cluster_->CallWithCallback<LookupReply>(
        machine,
        [&](Node& node, Callback<LookupReply> callback) { node.StartLookup(lookup, std::move(callback)); }));
    ASSERT_EQ(DescribeResult(reply), "OK");
    for (uint64_t fan = 0; fan < kFanCount; ++fan) {
      std::vector<Neighbor> expected;
      for (uint64_t index = 0; index < kBurstSize; ++index)
        expected.push_back({std::abs(GetFanVector(fan) - GetBurstVector(index)), kFirstBurstId + index});
      std::ranges::sort(expected);
      EXPECT_THAT(CopyArray<uint64_t>(reply.GetValue().entries.at(fan).ids),
                  testing::ElementsAre(expected[0].item_id, expected[1].item_id));
    }
  }

  void ExpectExactFansAfterLossAndRestart() {
    for (size_t machine = 0; machine < kNodeCount; ++machine) ExpectExactFans(machine);
    cluster_->KillProcess(GetPeer(0));
    EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 30);
    ExpectExactFans(coordinator_);
    cluster_->StartProcess(GetPeer(0));
    KillAllNodes();
    StartAllNodes();
    EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 60);
    ExpectExactFans(coordinator_);
  }
};

TEST_P(BurstTest, BackupsReadTheDeltasFromTheirSegments) {
  EXPECT_GT(PublishBurst(), 0);
  ExpectExactFansAfterLossAndRestart();
}

INSTANTIATE_TEST_SUITE_P(Seeds, BurstTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::burst_test
