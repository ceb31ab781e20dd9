// Checks that the history names the cause of a late snapshot, whichever coordinator is asked.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::snapshot_history_test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;

class SnapshotHistoryTest : public ClusterFixture {
 protected:
  void StartSchedule() {
    pb::AdminRequest request;
    request.set_snapshot_interval_ms(500);
    RunCall(cluster_->CallNode<bool>(coordinator_, [&](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    })).GetValue();
    AdvanceTime(scheduler_.GetRandom().DrawDuration(2s, 3s));
  }

  pb::SnapshotHistory GetHistory(size_t machine, bool lists_only_late) {
    pb::HistoryRequest request;
    request.set_count(100);
    request.set_lists_only_late(lists_only_late);
    const auto get_history = [request](Node& node) { return node.GetHistory(request); };
    return RunCall(cluster_->CallNode<pb::SnapshotHistory>(machine, get_history)).GetValue();
  }

  static uint64_t SumTimes(const pb::PhaseTimes& times) {
    uint64_t sum = 0;
    for (int index = 0; index < pb::PhaseTimes::descriptor()->field_count(); ++index)
      sum += pb::PhaseTimes::GetReflection()->GetUInt64(times, pb::PhaseTimes::descriptor()->field(index));
    return sum;
  }

  pb::SnapshotHistory::Entry FindLargestLag(size_t machine) {
    const pb::SnapshotHistory history = GetHistory(machine, /*lists_only_late=*/true);
    pb::SnapshotHistory::Entry largest;
    for (const pb::SnapshotHistory::Entry& entry : history.snapshots()) {
      EXPECT_GT(entry.record().lag_ms(), 1000);
      EXPECT_NEAR(SumTimes(entry.lag_phase_ms()), entry.record().lag_ms(), 8);
      if (entry.record().lag_ms() > largest.record().lag_ms()) largest = entry;
    }
    return largest;
  }
};

TEST_P(SnapshotHistoryTest, PhasesOfPunctualSnapshotsSumToTheInterval) {
  StartSchedule();
  const pb::SnapshotHistory history = GetHistory(GetPeer(0), /*lists_only_late=*/false);
  ASSERT_GE(history.snapshots_size(), 4);
  for (int index = 2; index < history.snapshots_size(); ++index) {
    const pb::SnapshotHistory::Entry& entry = history.snapshots(index);
    EXPECT_EQ(entry.record().snapshot(), index + 1);
    EXPECT_NEAR(SumTimes(entry.phase_ms()), 500, 30);
    EXPECT_GT(entry.phase_ms().idle(), 400);
    EXPECT_EQ(entry.late_cause(), "");
  }
  EXPECT_THAT(GetHistory(GetPeer(0), /*lists_only_late=*/true).snapshots(), testing::IsEmpty());
}

TEST_P(SnapshotHistoryTest, NamesANodeThatHoldsUpAStep) {
  StartSchedule();
  cluster_->SetPaused(GetPeer(0), true);
  AdvanceTime(1900ms);
  cluster_->SetPaused(GetPeer(0), false);
  AdvanceTime(3s);
  EXPECT_THAT(FindLargestLag(GetPeer(1)).late_cause(),
              ContainsRegex(R"(^1\.. s in phase '[a-z]+'.* \(1\.. s only for )" +
                            simulation::GetNodeName(GetPeer(0))));
}

TEST_P(SnapshotHistoryTest, NamesTheTimeBehindEarlierSnapshots) {
  StartSchedule();
  cluster_->SetPaused(GetPeer(0), true);
  AdvanceTime(2400ms);
  cluster_->SetPaused(GetPeer(0), false);
  AdvanceTime(3s);
  const pb::SnapshotHistory history = GetHistory(GetPeer(1), /*lists_only_late=*/true);
  ASSERT_GE(history.snapshots_size(), 2);
  EXPECT_THAT(history.snapshots(0).late_cause(), testing::Not(HasSubstr("earlier snapshots")));
  EXPECT_THAT(history.snapshots(1).late_cause(),
              ContainsRegex(R"(1\.. s of the lag behind earlier snapshots$)"));
}

TEST_P(SnapshotHistoryTest, NamesALostNodeAlsoAfterARestartOfAllNodes) {
  StartSchedule();
  cluster_->KillProcess(GetPeer(0));
  AdvanceTime(10s);
  const pb::SnapshotHistory::Entry entry = FindLargestLag(GetPeer(1));
  EXPECT_THAT(entry.late_cause(),
              AllOf(HasSubstr("failed: "), HasSubstr(simulation::GetNodeName(GetPeer(0)))));
  KillAllNodes();
  StartAllNodes();
  AdvanceTime(15s);
  EXPECT_EQ(GetHistory(GetPeer(0), /*lists_only_late=*/true).snapshots(0).SerializeAsString(),
            entry.SerializeAsString());
}

TEST_P(SnapshotHistoryTest, NamesALostCoordinator) {
  StartSchedule();
  cluster_->KillProcess(coordinator_);
  AdvanceTime(10s);
  const pb::SnapshotHistory::Entry entry = FindLargestLag(GetPeer(0));
  EXPECT_GT(entry.lag_phase_ms().election(), 1000);
  EXPECT_THAT(entry.late_cause(),
              HasSubstr(fmt::format("s before this coordinator's term, after {} had failed",
                                    simulation::GetNodeName(coordinator_))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotHistoryTest, testing::Range(0, 6));

}  // namespace
}  // namespace snapknn::node::snapshot_history_test
