// Checks the size of the rounds of a join whose queries go to several regions.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::search_quota_test {
namespace {

// Item i has the coordinate i.
class SearchQuotaTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kItemCount = 2000;
  static constexpr uint64_t kQuota = 50;
  static constexpr uint64_t kUserCount = 20 * kNodeCount * kQuota;
  static constexpr uint64_t kWorstCaseRoundCount = kUserCount / (kNodeCount * kQuota);

  SearchQuotaTest() {
    constexpr uint64_t kQueryBytes = sizeof(uint64_t) + sizeof(float) + sizeof(Neighbor);
    scenario_.tuning.max_round_load_bytes = kQuota * kNodeCount * kQueryBytes / 2;
    scenario_.tuning.min_replan_count = 100;
  }

  void SetUp() override {
    ClusterFixture::SetUp();
    pb::WriteRequest request;
    while (last_id_ < kItemCount) {
      AppendValue(*request.mutable_item_ids(), ++last_id_);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, request))), "OK");
    WriteUsers(GetSpreadItem, 0.125F);
    AdvanceTime(10s);
    ASSERT_EQ(TakeSnapshot(coordinator_).GetValue().region_count(), 2);
  }

  static uint64_t GetSpreadItem(uint64_t user_id) { return 2 + user_id * 37 % (kItemCount - 1); }

  // Moves each user to `offset` below its item, publishes that, and checks the lists.
  pb::SnapshotRecord WriteUsers(const std::function<uint64_t(uint64_t)>& get_item, float offset) {
    LookupRequest lookup{.user_ids = std::vector<uint64_t>(kUserCount)};
    std::iota(lookup.user_ids.begin(), lookup.user_ids.end(), 1);
    pb::WriteRequest request;
    for (const uint64_t id : lookup.user_ids) {
      AppendValue(*request.mutable_user_ids(), id);
      AppendValue(*request.mutable_user_vectors(), static_cast<float>(get_item(id)) - offset);
    }
    EXPECT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, request))), "OK");
    const pb::SnapshotRecord record = TakeSnapshot(coordinator_).GetValue();
    Result<LookupReply> reply = RunCall(cluster_->CallWithCallback<LookupReply>(
        coordinator_, [lookup](Node& node, Callback<LookupReply> callback) {
          node.StartLookup(lookup, std::move(callback));
        }));
    const auto is_wrong = [&](uint64_t id) {
      return CopyArray<uint64_t>(reply.GetValue().entries.at(id - 1).ids) !=
             std::vector{get_item(id), get_item(id) - 1};
    };
    EXPECT_EQ(std::ranges::count_if(lookup.user_ids, is_wrong), 0);
    EXPECT_EQ(record.search_count(), kUserCount);
    return record;
  }
};

TEST_P(SearchQuotaTest, QueriesThatSpreadOverTheRegionsTakeFewerRounds) {
  const uint64_t spread_count = WriteUsers(GetSpreadItem, 0.25F).round_count();
  // These users share one query per node, but their balls all go to one group.
  const uint64_t concentrated_count = WriteUsers([](uint64_t) { return 7; }, 0.375F).round_count();
  EXPECT_GE(concentrated_count, kWorstCaseRoundCount);
  EXPECT_LE(spread_count, concentrated_count - kWorstCaseRoundCount / 10);
}

TEST_P(SearchQuotaTest, UsersBeyondTheQuotaOfARegionAreDeferred) {
  const uint64_t deferral_count = GetProbeCounts()["searches_deferred"];
  // A shard searches its users in the order of their arrival.
  WriteUsers([](uint64_t id) { return id / 1000 % 2 == 0 ? GetSpreadItem(id) : 7; }, 0.25F);
  EXPECT_GT(GetProbeCounts()["searches_deferred"], deferral_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SearchQuotaTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::search_quota_test
