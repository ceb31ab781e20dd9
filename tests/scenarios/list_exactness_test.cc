// Checks that the lists are exact after faulty transfers, and after an upgrade from wrong lists.
#include <numeric>

#include "engine/rows/exchange.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::list_exactness_test {
namespace {

// User i and item i have the coordinate i, so the list of user i is item i and its lower neighbor.
class ListExactnessTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kUserCount = 600;

  ListExactnessTest() {
    scenario_.tuning.partition_page_bytes = scenario_.tuning.bulk_page_bytes = 2000;
    scenario_.tuning.searches_per_round = 8;
  }

  void WriteRemainingRows() {
    pb::WriteRequest request;
    while (last_id_ < kUserCount) {
      AppendValue(*request.mutable_item_ids(), ++last_id_);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    request.set_user_ids(request.item_ids());
    request.set_user_vectors(request.item_vectors());
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, request))), "OK");
    PublishSnapshot();
  }

  pb::SnapshotRecord PublishSnapshot() {
    Result<pb::SnapshotRecord> record = pb::SnapshotRecord();
    MeasureTimeUntil([&] { return (record = TakeSnapshot(coordinator_)).IsOk(); });
    return record.GetValue();
  }

  // Moves each user by less than changes its list, so that it is searched in the current partitions.
  void SearchAllUsers() {
    pb::WriteRequest request;
    for (uint64_t id = 1; id <= kUserCount; ++id) {
      AppendValue(*request.mutable_user_ids(), id);
      AppendValue(*request.mutable_user_vectors(), id - 0.25F);
    }
    ASSERT_LT(MeasureTimeUntil([&] { return RunCall(SendWrite(coordinator_, request)).IsOk(); }), 1min);
    PublishSnapshot();
  }

  size_t CountWrongLists() {
    LookupRequest request{.user_ids = std::vector<uint64_t>(kUserCount)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 1);
    Result<LookupReply> reply = LookupReply();
    MeasureTimeUntil([&] {
      reply = RunCall(cluster_->CallWithCallback<LookupReply>(
          coordinator_, [request](Node& node, Callback<LookupReply> callback) {
            node.StartLookup(request, std::move(callback));
          }));
      return reply.IsOk();
    });
    return std::ranges::count_if(request.user_ids, [&](uint64_t id) {
      return CopyArray<uint64_t>(reply.GetValue().entries.at(id - 1).ids) != GetExpectedList(id);
    });
  }

  std::vector<uint64_t> GetExpectedList(uint64_t user_id) const {
    if (scenario_.config.space.metric == Metric::kInnerProduct) return {kUserCount, kUserCount - 1};
    return {user_id, user_id == 1 ? 2 : user_id - 1};
  }

  // Discards the next `count` messages that have rows of `Type`.
  template <typename Type>
  void DiscardMessages(size_t count) {
    cluster_->GetNetwork().DiscardRequestsIf([count](size_t, uint8_t method, std::string_view bytes) mutable {
      const bool is_discarded =
          count > 0 && method == static_cast<uint8_t>(rpc::Method::kDeliverRows) &&
          (engine::Message::StoreBytes(std::string(bytes), {}).kinds >> Type::kKind & 1) != 0;
      count -= is_discarded ? 1 : 0;
      return is_discarded;
    });
  }

  void ExpectMismatch() {
    EXPECT_GT(GetProbeCounts()["transfer_mismatch"], expected_mismatch_count_);
    expected_mismatch_count_ = GetProbeCounts()["transfer_mismatch"];
  }

  // Restarts all nodes on the head that an earlier release would have stored.
  void UpgradeCluster() {
    KillAllNodes();
    AdvanceTime(1s);
    simulation::SimulatedMetadataStore store(cluster_->GetMetadata(), kNodeCount, cluster_->GetClient());
    const auto rewrite_head = [&]() -> Task<simulation::Reply<bool>> {
      const std::string old_head = co_await store.ReadHead();
      auto head = ParseMessage<pb::Head>(old_head);
      head.clear_list_verification();
      co_return simulation::Reply<bool>{
          (co_await store.TryCommit({old_head, head.SerializeAsString()})).has_value()};
    };
    ASSERT_TRUE(RunCall(rewrite_head()).GetValue());
    StartAllNodes();
  }
};

TEST_P(ListExactnessTest, MoveThatLosesRowsIsRepeated) {
  WriteRemainingRows();
  DiscardMessages<engine::ResidentItems>(3);
  cluster_->AddMachine();
  ASSERT_LT(MeasureTimeUntil([&] {
              Result<pb::ClusterStatus> status = GetStatus(coordinator_);
              return status.IsOk() && std::ranges::count(status.GetValue().nodes(), "live",
                                                         &pb::NodeStatus::state) == kNodeCount + 1;
            }),
            1min);
  AdvanceTime(5s);
  ExpectMismatch();
  SearchAllUsers();
  EXPECT_EQ(CountWrongLists(), 0);
}

TEST_P(ListExactnessTest, RebuildThatLosesRowsIsRepeated) {
  WriteRemainingRows();
  DiscardMessages<engine::ResidentItems>(3);
  cluster_->KillProcess(GetPeer(0));
  for (const size_t machine : cluster_->GetMachines()) {
    for (const std::string& name : cluster_->GetDisk(machine).ListFiles()) {
      if (name.starts_with("image-")) cluster_->GetDisk(machine).RemoveFile(name);
    }
  }
  SearchAllUsers();
  ExpectMismatch();
  EXPECT_EQ(CountWrongLists(), 0);
}

TEST_P(ListExactnessTest, StandbyImageThatLacksRowsIsNotPromoted) {
  WriteRemainingRows();
  AdvanceTime(10s);
  // These items change no list, so the discarded messages have no user deltas.
  pb::WriteRequest request;
  for (uint64_t id = 10'000; id < 10'050; ++id) {
    AppendValue(*request.mutable_item_ids(), id);
    AppendValue(*request.mutable_item_vectors(), static_cast<float>(id));
  }
  DiscardMessages<engine::StandbyItems>(SIZE_MAX);
  ASSERT_TRUE(RunCall(SendWrite(coordinator_, request)).IsOk());
  PublishSnapshot();
  DiscardMessages<engine::StandbyItems>(0);
  PublishSnapshot();
  cluster_->KillProcess(GetPeer(0));
  SearchAllUsers();
  ExpectMismatch();
  EXPECT_EQ(CountWrongLists(), 0);
}

TEST_P(ListExactnessTest, FirstSnapshotAfterAnUpgradeRepairsWrongListsDespiteARestart) {
  DiscardMessages<engine::Hits>(200);
  WriteRemainingRows();
  DiscardMessages<engine::Hits>(0);
  ASSERT_GT(CountWrongLists(), kUserCount / 10);

  UpgradeCluster();
  ASSERT_GT(CountWrongLists(), kUserCount / 10);
  const uint64_t old_snapshot = LookUpUsers(coordinator_).GetValue().snapshot;
  const uint64_t split_count = GetProbeCounts()["list_verification_split"];
  ASSERT_LT(MeasureTimeUntil([&] {
              pb::SnapshotRequest request;
              request.set_timeout_ms(1);
              RunCall(cluster_->CallNode<pb::SnapshotRecord>(
                  coordinator_, [request](Node& node) { return node.TakeSnapshot(request, {}); }));
              return GetProbeCounts()["list_verification_split"] > split_count + 4 * kNodeCount;
            }),
            1min);
  ASSERT_EQ(LookUpUsers(coordinator_).GetValue().snapshot, old_snapshot);
  EXPECT_GT(GetStatus(coordinator_).GetValue().pending_search_count(), 0);
  KillAllNodes();
  StartAllNodes();

  pb::SnapshotRecord record;
  MeasureTimeUntil([&] {
    if (Result<pb::ClusterStatus> status = GetStatus(coordinator_); status.IsOk())
      record = status.GetValue().snapshot();
    return record.snapshot() > old_snapshot;
  });
  ASSERT_GT(record.snapshot(), old_snapshot);
  EXPECT_EQ(CountWrongLists(), 0);
}

TEST_P(ListExactnessTest, UsersAreSearchedOnceAfterAnUpgradeAndNotAfterARestart) {
  WriteRemainingRows();
  for (const bool is_upgrade : {false, true, false}) {
    KillAllNodes();
    is_upgrade ? UpgradeCluster() : StartAllNodes();
    ASSERT_EQ(CountWrongLists(), 0);
    // A node repeats the users beyond the progress of the slowest one.
    EXPECT_EQ(PublishSnapshot().search_count() >= kUserCount, is_upgrade);
    EXPECT_EQ(PublishSnapshot().search_count(), 0);
  }
}

TEST_P(ListExactnessTest, SearchesAfterAnUpgradeStoreNoUserIdInTheMetadata) {
  std::set<uint64_t> user_ids;
  pb::WriteRequest request;
  for (uint64_t index = 1; index <= 200; ++index) {
    AppendValue(*request.mutable_user_ids(), *user_ids.insert(MixBits(index)).first);
    AppendValue(*request.mutable_user_vectors(), static_cast<float>(index));
  }
  ASSERT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, request))), "OK");
  PublishSnapshot();
  UpgradeCluster();
  // Each merge step gets the bound that the head stores.
  const auto bounds = std::make_shared<std::set<uint64_t>>();
  cluster_->GetNetwork().DiscardRequestsIf([bounds](size_t, uint8_t method, std::string_view bytes) {
    if (method == static_cast<uint8_t>(rpc::Method::kRunStep))
      bounds->insert(ParseMessage<pb::StepRequest>(bytes).merge().first_unverified_user_id());
    return false;
  });
  EXPECT_GE(PublishSnapshot().search_count(), user_ids.size());
  EXPECT_GT(bounds->size(), 2);
  for (const uint64_t bound : *bounds) EXPECT_FALSE(user_ids.contains(bound));
}

// The cluster starts at version 8, which release 0.7.0 also supports.
class InnerProductUpgradeTest : public ListExactnessTest {
 protected:
  void SetUp() override {}

  void CreateCluster(Metric metric, bool starts_with_previous_release = true) {
    scenario_.starts_with_previous_release = starts_with_previous_release;
    StartCluster();
    KillAllNodes();
    scenario_.config.space.metric = metric;
    StartAllNodes();
    AdvanceTime(10s);
  }

  void CreateWrongLists() {
    CreateCluster(Metric::kInnerProduct);
    DiscardMessages<engine::Hits>(200);
    WriteRemainingRows();
    DiscardMessages<engine::Hits>(0);
    ASSERT_GT(CountWrongLists(), kUserCount / 10);
  }

  void RestartNodes(size_t node_count, uint32_t cluster_version) {
    for (size_t machine = 0; machine < node_count; ++machine) {
      cluster_->KillProcess(machine);
      cluster_->GetReleases().InstallRelease(machine, simulation::CreateRelease(cluster_version));
      cluster_->StartProcess(machine);
      AdvanceTime(15s);
    }
  }

  void FinalizeUpgrade() {
    const auto finalize_upgrade = [](Node& node) -> Task<bool> {
      pb::AdminRequest request;
      request.set_finalize_upgrade(true);
      co_await node.RunAdminAction(request);
      co_return true;
    };
    ASSERT_EQ(DescribeResult(RunCall(cluster_->CallNode<bool>(0, finalize_upgrade))), "OK");
  }

  uint64_t CountPendingSearches() { return GetStatus(0).GetValue().pending_search_count(); }
};

TEST_P(InnerProductUpgradeTest, FirstSnapshotAfterTheFinalizationIsExact) {
  CreateWrongLists();
  RestartNodes(kNodeCount, kClusterVersion9);
  FinalizeUpgrade();
  PublishSnapshot();
  EXPECT_EQ(CountWrongLists(), 0);
  RestartNodes(kNodeCount, kClusterVersion9);
  EXPECT_EQ(PublishSnapshot().search_count(), 0);
}

TEST_P(InnerProductUpgradeTest, SnapshotsContinueDuringARepairBeforeTheFinalization) {
  CreateWrongLists();
  RestartNodes(kNodeCount, kClusterVersion9);
  ASSERT_EQ(CountPendingSearches(), kUserCount);
  for (size_t snapshot_count = 0; CountPendingSearches() > 0; ++snapshot_count) {
    ASSERT_LT(snapshot_count, kUserCount);
    EXPECT_EQ(PublishSnapshot().round_count(), 1);
  }
  EXPECT_EQ(CountWrongLists(), 0);
  FinalizeUpgrade();
  EXPECT_EQ(PublishSnapshot().search_count(), 0);
}

TEST_P(InnerProductUpgradeTest, RepairWaitsForTheLastOldNodeAndRestartsAfterARollback) {
  CreateWrongLists();
  RestartNodes(kNodeCount - 1, kClusterVersion9);
  EXPECT_EQ(PublishSnapshot().search_count(), 0);
  RestartNodes(kNodeCount, kClusterVersion9);
  for (int index = 0; index < 3; ++index) EXPECT_GT(PublishSnapshot().search_count(), 0);
  ASSERT_LT(CountPendingSearches(), kUserCount);

  RestartNodes(1, kClusterVersion9 - 1);
  EXPECT_EQ(PublishSnapshot().search_count(), 0);
  RestartNodes(1, kClusterVersion9);
  EXPECT_EQ(CountPendingSearches(), kUserCount);
}

TEST_P(InnerProductUpgradeTest, AnotherMetricNeedsNoSearch) {
  CreateCluster(GetParam() % 2 == 0 ? Metric::kL2 : Metric::kCosine);
  WriteRemainingRows();
  RestartNodes(kNodeCount, kClusterVersion9);
  FinalizeUpgrade();
  EXPECT_EQ(PublishSnapshot().search_count(), 0);
}

TEST_P(InnerProductUpgradeTest, NewClusterSearchesEachUserOnce) {
  CreateCluster(Metric::kInnerProduct, /*starts_with_previous_release=*/false);
  WriteRemainingRows();
  EXPECT_EQ(GetStatus(0).GetValue().snapshot().search_count(), kUserCount);
  EXPECT_EQ(PublishSnapshot().search_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ListExactnessTest, testing::Range(0, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, InnerProductUpgradeTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::list_exactness_test
