// Checks the searches and the rounds of a cluster whose users exclude the best items of their lists.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::consumption_test {
namespace {

// Item i lies at the coordinate i, and all users lie below 0. So a user that has consumed n items has the
// items from n on in its list. The parameter is both the seed and the node count.
class ConsumptionTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kNeighborCount = 50;
  static constexpr uint64_t kUserCount = 400;
  static constexpr uint64_t kItemCount = 3000;

  struct Totals {
    uint64_t search_count = 0;
    uint64_t max_round_count = 0;
  };

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1}, .k = kNeighborCount, .snapshot_interval = 0s};
    scenario_.failure_domain_count = scenario_.config.node_count = GetParam();
    scenario_.config.shard_count = GetParam();
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
  }

  void LoadRows(float user_spacing = 1) {
    cluster_.emplace(scheduler_, scenario_);
    AdvanceTime(2s);
    pb::WriteRequest request;
    for (uint64_t id = 0; id < kItemCount; ++id) {
      AppendValue(*request.mutable_item_ids(), id);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(id));
    }
    for (uint64_t id = 0; id < kUserCount; ++id) {
      AppendValue(*request.mutable_user_ids(), id);
      AppendValue(*request.mutable_user_vectors(), -1 - user_spacing * id);
    }
    PublishWrite(request);
  }

  pb::SnapshotRecord PublishWrite(const pb::WriteRequest& request) {
    EXPECT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    return TakeSnapshot(0).GetValue();
  }

  pb::SnapshotRecord ExcludeItems(uint64_t first_id, uint64_t count) {
    pb::WriteRequest request;
    for (uint64_t index = 0; index < consumer_count_ * count; ++index) {
      AppendValue(*request.mutable_excluded_user_ids(), index / count);
      AppendValue(*request.mutable_excluded_item_ids(), first_id + index % count);
    }
    return PublishWrite(request);
  }

  // Each consumer excludes `step_count` items per snapshot, until it has consumed `end_count`.
  Totals ConsumeItems(uint64_t end_count, uint64_t step_count = 25) {
    Totals totals;
    while (consumed_count_ < end_count && !HasFailure()) {
      const pb::SnapshotRecord record = ExcludeItems(consumed_count_, step_count);
      consumed_count_ += step_count;
      totals.search_count += record.search_count();
      totals.max_round_count = std::max(totals.max_round_count, record.round_count());
      EXPECT_EQ(record.refill_count(), record.search_count());
      ExpectListsExact();
    }
    return totals;
  }

  void ExpectListsExact() {
    LookupRequest request{.user_ids = std::vector<uint64_t>(kUserCount)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 0);
    Result<LookupReply> reply = RunCall(
        cluster_->CallWithCallback<LookupReply>(0, [request](Node& node, Callback<LookupReply> callback) {
          node.StartLookup(request, std::move(callback));
        }));
    for (uint64_t id = 0; id < kUserCount; ++id) {
      std::vector<uint64_t> expected_ids(kNeighborCount);
      std::iota(expected_ids.begin(), expected_ids.end(), id < consumer_count_ ? consumed_count_ : 0);
      ASSERT_EQ(CopyArray<uint64_t>(reply.GetValue().entries[id].ids), expected_ids) << "user " << id;
    }
  }

  uint64_t consumer_count_ = kUserCount / 5;
  uint64_t consumed_count_ = 0;
};

TEST_P(ConsumptionTest, AFifthOfTheUsersNeedOneSearchPer200ExclusionsWithinTheSmallestEntryBudget) {
  scenario_.tuning.max_entry_budget = 166;
  LoadRows();
  ConsumeItems(400);
  EXPECT_LE(ConsumeItems(2000).search_count, consumer_count_ * 1600 / 200);

  // The other users still have their whole reserves.
  pb::WriteRequest request;
  for (uint64_t id = 0; id < 32; ++id) AppendValue(*request.mutable_expired_item_ids(), id);
  EXPECT_EQ(PublishWrite(request).search_count(), 0);
}

// With the fixed reserve, each user would need a search in every second snapshot.
TEST_P(ConsumptionTest, AllUsersShareTheEntryBudget) {
  scenario_.tuning.max_entry_budget = 272;
  consumer_count_ = kUserCount;
  LoadRows();
  ConsumeItems(400);
  EXPECT_LE(ConsumeItems(1400).search_count, consumer_count_ * 1000 / 100);
}

// A round has room for two searches per node that carry 4,096 exclusions.
TEST_P(ConsumptionTest, UsersAtTheExclusionLimitNeedOneRoundPerSnapshot) {
  scenario_.tuning.searches_per_round = 128;
  consumer_count_ = 12 * GetParam();
  LoadRows();
  ExcludeItems(kItemCount, scenario_.config.exclusion_limit);
  EXPECT_EQ(ConsumeItems(1500).max_round_count, 1);
}

TEST_P(ConsumptionTest, ListsOfUsersThatConsumeAllKItemsPerSnapshotNeverRunOut) {
  LoadRows();
  ConsumeItems(400, kNeighborCount);
  const uint64_t refill_count = GetProbeCounts()["refill"];
  EXPECT_LE(ConsumeItems(2000, kNeighborCount).search_count, consumer_count_ * 1600 / 200);
  EXPECT_EQ(GetProbeCounts()["refill"], refill_count);
}

TEST_P(ConsumptionTest, UsersWithOneVectorShareTheSearchForTheirLongerLists) {
  consumer_count_ = kUserCount;
  LoadRows(/*user_spacing=*/0);
  const uint64_t extension_count = GetProbeCounts()["list_extended"];
  ConsumeItems(400);
  const uint64_t search_count = ConsumeItems(1400).search_count;
  EXPECT_LE(search_count, consumer_count_ * 1000 / 200);
  // The few users that the delta quota postpones have their own queries.
  EXPECT_LT(GetProbeCounts()["list_extended"] - extension_count, search_count / 10);
}

TEST_P(ConsumptionTest, ReservesGrowOnlyIntoSpareMemory) {
  consumer_count_ = kUserCount;
  LoadRows();
  const auto set_memory_limits = [&](uint64_t byte_count) {
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetConditions(machine).memory_limit_bytes = byte_count;
      cluster_->GetDisk(machine).GetConditions().limit_bytes = 1'000'000'000;
    }
    AdvanceTime(5s);
  };
  uint64_t limit_bytes = 52'000'000;
  do {
    set_memory_limits(limit_bytes -= 10'000);
  } while (GetStatus(0).GetValue().memory_capacity_used() < 0.9);
  EXPECT_GT(ConsumeItems(400).search_count, consumer_count_ * 400 / 64);
  set_memory_limits(1'000'000'000);
  ConsumeItems(500);
  EXPECT_LE(ConsumeItems(1500).search_count, consumer_count_ * 1000 / 200);
}

TEST_P(ConsumptionTest, DisksThatFillUpTakeTheLongerListsBackWithoutAFailedWrite) {
  scenario_.tuning.min_disk_excess_bytes = 0;
  consumer_count_ = kUserCount;
  LoadRows();
  double limit_bytes = 1e9;
  const auto set_disk_limits = [&](double factor) {
    limit_bytes *= factor;
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetDisk(machine).GetConditions().limit_bytes = static_cast<uint64_t>(limit_bytes);
      cluster_->GetConditions(machine).memory_limit_bytes = 1'000'000'000;
    }
    AdvanceTime(5s);
  };
  set_disk_limits(1);
  set_disk_limits(GetStatus(0).GetValue().disk_capacity_used() / 0.25);
  const uint64_t epoch = GetStatus(0).GetValue().epoch();
  std::map probe_counts = GetProbeCounts();
  // The exclusions themselves fill the disks.
  while (GetStatus(0).GetValue().disk_capacity_used() < 0.85 && !HasFailure()) {
    ASSERT_LT(consumed_count_, kItemCount - 100);
    ConsumeItems(consumed_count_ + 25);
    AdvanceTime(5s);
  }
  EXPECT_GT(GetProbeCounts()["list_extended"], probe_counts["list_extended"]);
  EXPECT_GT(GetProbeCounts()["entry_budget_reached"], probe_counts["entry_budget_reached"]);
  EXPECT_EQ(GetProbeCounts()["round_awaited_disk_space"], probe_counts["round_awaited_disk_space"]);
  EXPECT_EQ(GetStatus(0).GetValue().epoch(), epoch);
  for (const size_t machine : cluster_->GetMachines())
    EXPECT_EQ(cluster_->GetDisk(machine).GetRefusedFileCount(), 0);
}

TEST_P(ConsumptionTest, LongListsSurviveARestartOfAllNodes) {
  LoadRows();
  ConsumeItems(250);
  for (const size_t machine : cluster_->GetMachines()) cluster_->KillProcess(machine);
  for (const size_t machine : cluster_->GetMachines()) cluster_->StartProcess(machine);
  AdvanceTime(20s);
  EXPECT_EQ(ConsumeItems(400).search_count, 0);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ConsumptionTest, testing::Values(1, 4));

}  // namespace
}  // namespace snapknn::node::consumption_test
