// Quarantines a node that sends heartbeats but is too slow for the rounds, and readmits it once it is fast.
//
// The durations of steps cannot identify such a node: a storm gives nodes unequal work, and a slow receiver
// delays all of its senders. So while a round is late, a few nodes take the same speed test
// (journal/slow-nodes.md).
#pragma once

#include "coordinator/membership.h"
#include "coordinator/speed_comparison.h"
#include "coordinator/step_caller.h"

namespace snapknn::coordinator {

class SlowNodeDetector {
 public:
  SlowNodeDetector(const Term& term, const ClusterState& state, const PhaseTracker& phases,
                   const StepCaller& steps, Membership& membership, rpc::Rpc& rpc)
      : term_(term), state_(state), phases_(phases), steps_(steps), membership_(membership), rpc_(rpc) {}

  // Tests the nodes whenever that is due, until the term ends.
  Task<> RunTests();

 private:
  using Records = std::vector<const Membership::NodeRecord*>;

  // The newest tests of one node that all had the same result.
  struct Series {
    Speed speed = Speed::kUnknown;
    Duration start_time{};
    Duration end_time{};
    int test_count = 0;
  };

  bool IsTestDue() const;
  // Returns whether the node is not quarantined yet, although its recent tests were slow.
  bool IsSuspect(const Membership::NodeRecord& record) const;
  // A saturated link also holds back the heartbeat that would report it, so an overdue one counts too.
  Duration GetHeartbeatDelay(const Membership::NodeRecord& record) const;
  // Returns the live and the slow nodes, in descending order of their heartbeat delays.
  Records ListRunningNodes() const;
  // Returns the names of the nodes to test. The last one is healthy as far as is known, and times the tests.
  std::vector<std::string> ChooseNodes() const;
  // Returns false if the node that timed the tests may be the slow one.
  Task<bool> TestNodes();
  void RecordFailedCall(Duration start_time);
  void RecordSpeed(const std::string& name, Speed speed, Duration start_time);

  const Term& term_;
  const ClusterState& state_;
  const PhaseTracker& phases_;
  const StepCaller& steps_;
  Membership& membership_;
  rpc::Rpc& rpc_;
  const Duration failure_timeout_ = term_.GetConfig().failure_timeout;

  Duration last_test_time_ = term_.GetTime() - failure_timeout_;
  std::string last_timing_node_name_;
  // Both maps are indexed by node name.
  std::map<std::string, Series> series_;
  std::map<std::string, int> readmission_counts_;
};

}  // namespace snapknn::coordinator
