// Checks that the coordinator's own clock sets no cutoff time that the majority has not reached.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::coordinator_clock_test {
namespace {

class CoordinatorClockTest : public ClusterFixture {};

TEST_P(CoordinatorClockTest, ItsLeadDoesNotGrowWithTheFailureTimeout) {
  KillAllNodes();
  scenario_.config.failure_timeout = 100s;
  for (const size_t machine : cluster_->GetMachines()) cluster_->GetConditions(machine).clock_rate = 1;
  StartAllNodes();
  ASSERT_LT(MeasureTimeUntil([&] { return TakeSnapshot(0).IsOk(); }), 2min);
  for (coordinator_ = 0; simulation::GetNodeName(coordinator_) != GetStatus(0).GetValue().coordinator();)
    ++coordinator_;
  cluster_->GetConditions(coordinator_).wall_clock_error_ms = 500;
  for (int count = 0; count < 20; ++count, AdvanceTime(1s)) {
    const int64_t cutoff_time_ms = TakeSnapshot(0).GetValue().cutoff_time_ms();
    EXPECT_LE(cutoff_time_ms, cluster_->GetClient().GetUnixTimeMs() + 80);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CoordinatorClockTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::coordinator_clock_test
