// Finds the node that keeps the cluster from making progress although it sends heartbeats, and runs
// the same tests on each node outside the placement. It reports to the QuarantinePolicy.
//
// | Evidence                                      | Source                                         |
// | Its disk test fails or is slow                | Every heartbeat                                |
// | Its memory or disk is far too small           | Every heartbeat                                |
// | Its speed test fails or is slow               | A peer times a few nodes while work is late    |
// | Its compute jobs are blocked                  | Its heartbeats, confirmed by a fast speed test |
// | As the coordinator, it is mostly paused       | Its own timers, compared with its peers'       |
// | Its link loses packets                        | PacketLossMonitor                              |
// | Calls to it or from it have ended some epochs | StepCaller                                     |
//
// ReachabilityMonitor finds most unreachable nodes sooner than these tests do.
//
// The duration of a step is no evidence: a storm gives nodes unequal work, and a slow receiver delays all of
// its senders (journal/design/slow-nodes.md).
#pragma once

#include <set>

#include "coordinator/capacity/capacity.h"
#include "coordinator/health/link_tester.h"
#include "coordinator/health/packet_loss_monitor.h"
#include "coordinator/health/quarantine_policy.h"
#include "coordinator/health/speed_comparison.h"
#include "coordinator/state/step_caller.h"

namespace snapknn::coordinator {

class HealthMonitor {
 public:
  HealthMonitor(const Term& term, const ClusterState& state, const PhaseTracker& phases,
                const StepCaller& steps, const Membership& membership, QuarantinePolicy& policy,
                rpc::Rpc& rpc)
      : term_(term),
        state_(state),
        phases_(phases),
        steps_(steps),
        membership_(membership),
        policy_(policy),
        rpc_(rpc) {}

  // Runs the speed and link tests whenever they are due, until the term ends.
  Task<> RunTests();
  // Compares the disk tests in the newest heartbeats. Call it at least once per heartbeat interval.
  void DetectDiskFaults();
  // Reports the members whose limits would do more harm than their loss. Call it as often as
  // DetectDiskFaults, and before a new process can enter the placement.
  void DetectLowLimits(Capacity& capacity, const Backlog& backlog, bool has_unavailable_segments);
  // Sleeps for `duration`, and reports the coordinator if it keeps waking far too late, unlike its peers.
  // A coordinator that is paused most of the time cannot rely on the other tests, because it runs them while
  // it is not paused.
  Task<> SleepAndDetectPause(Duration duration, std::stop_token stop);
  // Charges `calls`, which must have a link and no other explanation, to a node.
  Task<> AttributeFailedCalls(const FailedCalls& calls);
  void ReportLastingFault(const pb::Member& process, const pb::NodeFault& fault) {
    policy_.AddLastingFault(process.name(), fault);
  }
  void RecordSuccessfulRound() { failure_scores_.RecordRound(state_.topology->GetLiveNodes()); }

 private:
  using Records = std::vector<const Membership::NodeRecord*>;

  Task<> RunSpeedTests();
  bool IsTestDue() const;
  bool IsSuspect(const Membership::NodeRecord& record) const {
    return policy_.IsSuspect(record, term_.GetTime());
  }
  // Returns the live and the quarantined nodes, and the coordinator even if it is drained.
  Records ListRunningNodes() const;
  // Returns the processes to test. The last one is healthy as far as is known, and times the tests.
  std::vector<pb::Member> ChooseNodes() const;
  // Returns false if the node that timed the tests may be the faulty one.
  Task<bool> TestNodes();
  void RecordFailedCall(Duration start_time);
  // Completes the tests of a quarantined `process`, after its speed test.
  Task<> TestAdmission(const pb::Member& process, Speed speed, const SpeedSample& sample,
                       size_t max_peer_count, Duration start_time);
  // Returns up to `max_count` random live nodes other than `process` that have no known fault.
  std::vector<pb::Member> ChoosePeers(const pb::Member& process, size_t max_count) const;
  // A `fault` without a cause means that the test has passed.
  void RecordResult(const pb::Member& process, const pb::NodeFault& fault, Duration start_time);

  const Term& term_;
  const ClusterState& state_;
  const PhaseTracker& phases_;
  const StepCaller& steps_;
  const Membership& membership_;
  QuarantinePolicy& policy_;
  rpc::Rpc& rpc_;
  const Duration failure_timeout_ = term_.GetConfig().failure_timeout;
  const Duration min_fault_duration_ = GetMinFaultDuration(failure_timeout_);
  LinkTester links_{term_.GetRuntime(), rpc_, term_.GetStopToken()};
  FailureScores failure_scores_;

  Duration last_test_time_ = term_.GetTime() - failure_timeout_;
  Duration
      excess_pause_duration_{};  // How much longer the coordinator has recently been paused than it has run.
  std::string last_timing_node_name_;
  pb::NodeLoad median_load_;  // Of the running nodes, at the last call of DetectDiskFaults.
  PacketLossMonitor packet_loss_{term_, membership_, policy_, rpc_, links_, median_load_};
  Duration limit_suspension_end_time_{};    // Until then, no member is quarantined for its limits.
  std::set<std::string> undersized_names_;  // From the last call of DetectLowLimits.
};

}  // namespace snapknn::coordinator
