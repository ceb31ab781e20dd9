// Checks the recovery from steps that are lost or late, on a node which passes every test.
#include "engine/engine.h"
#include "protocol/step.pb.h"
#include "rpc/method.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::lost_step_test {
namespace {

class LostStepTest : public ClusterFixture {
 protected:
  LostStepTest() {
    erase_timeout_ = 60s;
    scenario_.tuning.max_checkpoint_age = 16;
  }

  // Once a machine has received a step that `is_selected`, the calls to it fail for 20 ms.
  void FailCallsAfterSteps(const std::function<bool(size_t, const pb::StepRequest&)>& is_selected) {
    cluster_->GetNetwork().DiscardRequestsIf(
        [=, this](size_t machine, uint8_t method, std::string_view bytes) {
          if (method != static_cast<uint8_t>(rpc::Method::kRunStep)) return false;
          if (pb::StepRequest step; step.ParseFromString(std::string(bytes)) && is_selected(machine, step)) {
            cluster_->GetNetwork().BlockCalls(machine, 1ms);
            scheduler_.ScheduleEvent(20ms, [this, machine] { cluster_->GetNetwork().UnblockCalls(machine); });
          }
          return false;
        });
  }
};

TEST_P(LostStepTest, ReadersOfALostCheckpointKeepNoDeletedUser) {
  pb::WriteRequest insertion;
  for (uint64_t id = 1000; id < 2000; ++id) {  // Every shard gets some.
    AppendValue(*insertion.mutable_user_ids(), id);
    AppendValue(*insertion.mutable_user_vectors(), 1234.567F);
  }
  ASSERT_TRUE(RunCall(SendWrite(coordinator_, insertion)).IsOk());
  const uint64_t abandoned_count = GetProbeCounts()["checkpoint_readers_abandoned"];
  const auto is_lost = std::make_shared<bool>();
  FailCallsAfterSteps([is_lost](size_t, const pb::StepRequest& step) {
    *is_lost |= !step.commit().checkpoint_shards().empty();
    return !step.commit().checkpoint_shards().empty();
  });
  ASSERT_LT(MeasureTimeUntil([&] { return MeasureVisibilitySeconds(coordinator_) < 10 && *is_lost; }), 2min);

  pb::WriteRequest deletion;
  deletion.set_deleted_user_ids(insertion.user_ids());
  ASSERT_LT(MeasureTimeUntil([&] { return RunCall(SendWrite(coordinator_, deletion)).IsOk(); }), 10s);
  for (int snapshot = 0; snapshot < 2; ++snapshot) ASSERT_TRUE(TakeSnapshot(coordinator_).IsOk());
  AdvanceTime(erase_timeout_);
  EXPECT_GT(GetProbeCounts()["checkpoint_readers_abandoned"], abandoned_count);
  EXPECT_THAT(cluster_->FindBytes(insertion.user_vectors().substr(0, sizeof(float))), testing::IsEmpty());
}

// The cluster needs three nodes, so it cannot do without both the slow and the failing one.
TEST_P(LostStepTest, NodeThatFailsItsStepsReplacesASlowOneInQuarantine) {
  cluster_->GetConditions(GetPeer(0)).min_job_duration = 300ms;
  MeasureVisibilitySeconds(coordinator_);
  ASSERT_EQ(GetNodeState(coordinator_, GetPeer(0)), "quarantined");
  AdvanceTime(1min);  // Its segments get new copies.
  cluster_->KillProcess(GetPeer(1));
  AdvanceTime(1min);

  const uint64_t replaced_count = GetProbeCounts()["quarantine_replaced"];
  FailCallsAfterSteps([this](size_t machine, const pb::StepRequest& step) {
    return machine == GetPeer(2) && step.has_resolve();
  });
  EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 120);
  EXPECT_GT(GetProbeCounts()["quarantine_replaced"], replaced_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostStepTest, testing::Range(0, 3));

TEST(LateStepTest, StepIsRefusedOnceALaterRoundIsCommitted) {
  simulation::Scheduler scheduler(0);
  simulation::MachineConditions conditions;
  const auto process = std::make_shared<simulation::Process>(
      scheduler, "node", conditions, [](const Error& error) { ADD_FAILURE() << error.what(); });
  simulation::Network network(scheduler);
  simulation::SimulatedTransport transport(network, 0, *process);
  simulation::Disk disk(scheduler, 0);
  rpc::Rpc rpc(*process, transport, {"address", "node", 1}, 3s);
  segments::SegmentStore store(*process, disk, rpc);
  segments::SegmentClient segments(*process, rpc, store, 3s);
  row_store::RowCache row_cache;
  const ClusterConfig config{.space = {.dimension = 1}, .k = 1};
  const Tuning tuning;
  engine::ImageDirectory images(*process, disk);
  engine::Engine engine({*process, transport, rpc, segments, nullptr, row_cache, images}, "node", config,
                        tuning);

  pb::Publication publication;
  publication.mutable_revision()->set_sequence(1);
  publication.mutable_round()->set_number(1);
  engine.ObservePublication(publication);
  pb::StepRequest step;
  step.mutable_resolve();
  std::string message;
  SpawnTask(*process,
            [&]() -> Task<> { message = (co_await CatchError(engine.RunStep(step))).GetError().what(); });
  process->ResumeProcess();
  while (message.empty() && scheduler.RunNextEvent()) continue;
  EXPECT_EQ(message, "the step follows round 0, but round 1 is committed");
}

}  // namespace
}  // namespace snapknn::node::lost_step_test
