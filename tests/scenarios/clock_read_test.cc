// Checks that the coordinator survives a pause between any two reads of its clock. Otherwise, the simulated
// time stands still during an event.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::clock_read_test {
namespace {

using ClockReadTest = ClusterFixture;

// The coordinator tests the speed of a restarted node, unless all heartbeats have just become overdue.
TEST_P(ClockReadTest, SurvivesAPauseWhileANodeRestarts) {
  for (uint64_t read_count = 1; read_count <= 300; read_count += 2) {
    SCOPED_TRACE(read_count);
    const std::string name = GetStatus(0).GetValue().coordinator();
    while (simulation::GetNodeName(coordinator_) != name) coordinator_ = GetPeer(0);
    cluster_->KillProcess(GetPeer(0));
    cluster_->StartProcess(GetPeer(0));
    cluster_->GetProcess(coordinator_).ScheduleClockJump(read_count, 4s);
    AdvanceTime(2s);
    ASSERT_LT(MeasureVisibilitySeconds(0), 30);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockReadTest, testing::Values(0));

}  // namespace
}  // namespace snapknn::node::clock_read_test
