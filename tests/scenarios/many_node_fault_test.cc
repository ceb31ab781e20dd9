// Checks faults that affect many nodes at once, but leave a majority.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::many_node_fault_test {
namespace {

class ManyNodeFaultTest : public ClusterFixture {
 protected:
  static constexpr size_t kLargeNodeCount = 30;
  static constexpr size_t kDomainCount = 5;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1},
                        .k = 2,
                        .node_count = kLargeNodeCount,
                        .shard_count = 2 * kLargeNodeCount,
                        .snapshot_interval = 0s};
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.failure_domain_count = kDomainCount;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    ASSERT_LT(MeasureTimeUntil([&] { return PublishManyRows(0); }), 1min);
    AdvanceTime(2s);
    const std::string name = GetStatus(0).GetValue().coordinator();
    while (simulation::GetNodeName(coordinator_) != name) ++coordinator_;
  }

  // Every node then sends rows to every other one.
  bool PublishManyRows(size_t machine) {
    pb::WriteRequest request;
    for (uint64_t id = 0; id < 1000; ++id) {
      AppendValue(*request.mutable_item_ids(), id);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(++last_id_));
    }
    request.set_user_ids(request.item_ids());
    request.set_user_vectors(request.item_vectors());
    return RunCall(SendWrite(machine, request)).IsOk() && TakeSnapshot(machine).IsOk();
  }

  // Returns the machines of the domain that is `offset` after the coordinator's.
  std::vector<size_t> ListDomain(size_t offset) const {
    std::vector<size_t> machines;
    for (size_t machine = (coordinator_ + offset) % kDomainCount; machine < kLargeNodeCount;
         machine += kDomainCount)
      machines.push_back(machine);
    return machines;
  }
};

TEST_P(ManyNodeFaultTest, AOneWayPartitionQuarantinesOnlyItsSmallerSide) {
  for (const size_t source : ListDomain(1)) {
    for (const size_t offset : {2, 3, 4}) {
      for (const size_t destination : ListDomain(offset))
        cluster_->GetNetwork().RedirectAddress(source, destination, coordinator_);
    }
  }
  EXPECT_LT(MeasureTimeUntil([&] { return PublishManyRows(coordinator_); }), 10s);
  std::set<std::string> expected_names;
  for (const size_t source : ListDomain(1)) expected_names.insert(simulation::GetNodeName(source));
  const pb::ClusterStatus status = GetStatus(coordinator_).GetValue();
  for (const pb::NodeStatus& node : status.nodes())
    EXPECT_EQ(node.state() == "quarantined", expected_names.contains(node.name())) << node.name();
}

TEST_P(ManyNodeFaultTest, AStoppingMinorityHandsOverAlthoughTheCoordinatorFails) {
  const uint64_t skipped_count = GetProbeCounts()["evacuation_skipped"];
  cluster_->KillProcess(coordinator_);
  size_t stopping_count = 0;
  for (const size_t offset : {1, 2}) {
    for (const size_t machine : ListDomain(offset)) {
      ++stopping_count;
      SpawnTask(cluster_->GetClient(), [&, machine]() -> Task<> {
        const auto evacuate = [](Node& node) -> Task<bool> {
          co_await node.EvacuateNode(5min, {});
          co_return true;
        };
        co_await cluster_->CallNode<bool>(machine, evacuate, 10min);
        --stopping_count;
      });
    }
  }
  cluster_->GetClient().ResumeProcess();
  ASSERT_LT(MeasureTimeUntil([&] { return stopping_count == 0; }), 2min);
  EXPECT_EQ(GetProbeCounts()["evacuation_skipped"], skipped_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManyNodeFaultTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::many_node_fault_test
