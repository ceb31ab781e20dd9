// Checks that a failure discards a bounded amount of work: rounds shrink, and transfers and drains continue.
#include <numeric>

#include "protocol/records.h"
#include "rpc/method.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::resumed_work_test {
namespace {

class ResumedWorkTest : public ClusterFixture {
 protected:
  ResumedWorkTest() {
    scenario_.tuning.partition_page_bytes = scenario_.tuning.bulk_page_bytes = 1000;
    scenario_.tuning.repair_delay = 10min;
  }

  void SetUp() override {
    ClusterFixture::SetUp();
    cluster_->GetNetwork().DiscardRequestsIf([this](size_t, uint8_t method, std::string_view bytes) {
      if (method != static_cast<uint8_t>(rpc::Method::kRunStep)) return false;
      if (on_step_) on_step_(ParseMessage<pb::StepRequest>(bytes));
      return false;
    });
  }

  // A restart of all nodes can make any of them the coordinator that a test then kills.
  size_t GetEntryNode() { return cluster_->IsRunning(GetPeer(2)) ? GetPeer(2) : GetPeer(3); }

  pb::ClusterStatus WaitForStatus() {
    std::optional<Result<pb::ClusterStatus>> status;
    MeasureTimeUntil([&] { return status.emplace(GetStatus(GetEntryNode())).IsOk(); });
    return status->GetValue();
  }

  // Writes further users and items in one request. User i and item i have the vector (i).
  void WriteManyRows(size_t row_count) {
    pb::WriteRequest request;
    for (size_t row = 0; row < row_count; ++row) {
      AppendValue(*request.mutable_item_ids(), ++last_id_);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    request.set_user_ids(request.item_ids());
    request.set_user_vectors(request.item_vectors());
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(GetEntryNode(), request))), "OK");
  }

  void ExpectExactLists() {
    ASSERT_LT(MeasureTimeUntil([&] { return TakeSnapshot(GetEntryNode()).IsOk(); }), 2min);
    LookupRequest request{.user_ids = std::vector<uint64_t>(last_id_ - 1)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 2);
    Result<LookupReply> reply = RunCall(cluster_->CallWithCallback<LookupReply>(
        GetEntryNode(),
        [&](Node& node, Callback<LookupReply> callback) { node.StartLookup(request, std::move(callback)); }));
    ASSERT_EQ(DescribeResult(reply), "OK");
    for (uint64_t id = 2; const LookupEntry& entry : reply.GetValue().entries) {
      ASSERT_THAT(CopyArray<uint64_t>(entry.ids), testing::ElementsAre(id, id - 1));
      ++id;
    }
  }

  void WaitUntilSettled() {
    const auto is_settled = [&] {
      const pb::ClusterStatus status = WaitForStatus();
      return status.phase() == "idle" && status.missing_backup_count() == 0;
    };
    AdvanceTime(2s);
    ASSERT_LT(MeasureTimeUntil(is_settled), 2min);
  }

  void RunAdminAction(const pb::AdminRequest& request) {
    const Result<bool> result =
        RunCall(cluster_->CallNode<bool>(GetEntryNode(), [&](Node& node) -> Task<bool> {
          co_await node.RunAdminAction(request);
          co_return true;
        }));
    ASSERT_EQ(DescribeResult(result), "OK");
  }

  // Kills the coordinator when three quarters of the transfer that `is_selected` chooses are sent. Expects
  // that the next coordinator sends most of the same partitions only the remaining pages.
  void ExpectResumedTransfer(
      const std::function<void()>& start_transfer,
      std::function<bool(const pb::StepRequest::TransferPartitions::Send&)> is_selected) {
    constexpr double kPositionCount = 0x1p32;
    WriteManyRows(2000);
    ExpectExactLists();
    WaitUntilSettled();
    std::map<std::pair<uint32_t, uint32_t>, double> sent_fractions;  // By shard and region.
    bool is_mostly_sent = false;
    on_step_ = [&](const pb::StepRequest& request) {
      const auto& send = request.transfer_partitions().send();
      for (const pb::Partitions& partitions : send.partitions()) {
        for (const uint32_t region : partitions.regions()) {
          if (!is_selected(send)) continue;
          double& fraction = sent_fractions[{partitions.shard(), region}];
          is_mostly_sent |= (fraction += send.width() / kPositionCount) > 0.75;
        }
      }
    };
    start_transfer();
    for (const Duration end_time = scheduler_.GetTime() + 1min; !is_mostly_sent; scheduler_.RunNextEvent())
      ASSERT_LT(scheduler_.GetTime(), end_time);
    cluster_->KillProcess(FindCoordinator());
    const auto earlier_fractions = std::exchange(sent_fractions, {});
    AdvanceTime(5s);
    WaitUntilSettled();
    on_step_ = nullptr;
    // The others have lost their primary or their receiver.
    const auto resumed_count = std::ranges::count_if(earlier_fractions, [&](const auto& entry) {
      return sent_fractions.contains(entry.first) && sent_fractions.at(entry.first) < 0.6;
    });
    EXPECT_GT(resumed_count, earlier_fractions.size() / 4);
    ExpectExactLists();
  }

  size_t FindCoordinator() {
    const std::string name = WaitForStatus().coordinator();
    size_t machine = 0;
    while (simulation::GetNodeName(machine) != name) ++machine;
    return machine;
  }

  void RestartWithoutImages() {
    KillAllNodes();
    for (const size_t machine : cluster_->GetMachines()) {
      simulation::Disk& disk = cluster_->GetDisk(machine);
      for (const auto& [name, contents] : simulation::Disk::Image(disk.GetImage())) {
        if (name.starts_with("image-")) disk.RemoveFile(name);
      }
    }
    StartAllNodes();
  }

  std::function<void(const pb::StepRequest&)> on_step_;
};

// The disks stand for any resource that only a small round fits into.
TEST_P(ResumedWorkTest, ARoundThatFailsForLackOfSpaceShrinksToOneRow) {
  WriteManyRows(8);
  bool is_large_round = false;
  on_step_ = [&](const pb::StepRequest& request) {
    for (const auto& input : request.scatter().inputs())
      is_large_round = !input.has_slice() || input.slice().max_bytes() > 17;
    if (!request.has_finish() && !request.has_configure()) return;
    const bool is_full = request.has_finish() && is_large_round;
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetDisk(machine).GetConditions().is_full = is_full;
  };
  ExpectExactLists();
}

TEST_P(ResumedWorkTest, ARoundWhoseSearchesCrashTheCoordinatorShrinksUnderItsSuccessor) {
  WriteManyRows(500);
  std::vector<uint32_t> search_limits;
  on_step_ = [&](const pb::StepRequest& request) {
    if (request.merge().search_limit() > 0) search_limits.push_back(request.merge().search_limit());
    if (request.has_search() && cluster_->IsRunning(coordinator_))
      cluster_->GetClient().PostCallback([this] { cluster_->KillProcess(coordinator_); });
  };
  ExpectExactLists();
  EXPECT_LT(std::ranges::min(search_limits), 500 / kNodeCount);
}

TEST_P(ResumedWorkTest, ARebuildResumesUnderTheNextCoordinator) {
  ExpectResumedTransfer([&] { RestartWithoutImages(); },
                        [](const auto& send) { return !send.is_move() && !send.is_standby(); });
}

TEST_P(ResumedWorkTest, AMoveResumesUnderTheNextCoordinator) {
  ExpectResumedTransfer([&] { cluster_->AddMachine(); }, [](const auto& send) { return send.is_move(); });
}

TEST_P(ResumedWorkTest, TheStandbyFillResumesUnderTheNextCoordinator) {
  ExpectResumedTransfer([&] { RestartWithoutImages(); }, [](const auto& send) { return send.is_standby(); });
}

TEST_P(ResumedWorkTest, ADrainEndsWhileAnotherHolderIsDown) {
  cluster_->KillProcess(GetPeer(1));
  AdvanceTime(5s);
  pb::AdminRequest request;
  request.set_drain_node(simulation::GetNodeName(GetPeer(0)));
  RunAdminAction(request);
  EXPECT_LT(MeasureTimeUntil([&] { return !WaitForStatus().drained_nodes().empty(); }), 20s);
  ExpectExactLists();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResumedWorkTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::resumed_work_test
