// Decides from the detectors' reports when a node is quarantined, and when it is admitted. It does no I/O and
// reads no clock.
//
// A live node stays until its faults have lasted as long as its eviction would delay the rounds. So a fault
// costs at most about twice as much as the better one of waiting and evicting.
#pragma once

#include "coordinator/membership/membership.h"

namespace snapknn::coordinator {

enum class Detector {
  kDisk,
  kLowLimit,
  kUndersizedDisk,
  kActiveTests,  // The speed test and, for a quarantined node, all tests for its admission.
  kPause,
  kPing,
  kPacketLoss,
};

// What a detector has observed about one process during a period.
struct HealthReport {
  const pb::Member* process;
  pb::NodeFault fault;  // Without a cause if the process has passed.
  Duration start_time;
  Duration end_time = start_time;
  bool is_observer_suspect = false;  // The detector's own node may be the cause, so more reports are needed.
};

struct EvictionCost {
  Duration uncommitted_duration{};  // Of the round that would be discarded.
  Duration recovery_duration{};
  bool fails_lookups = false;  // No other node can answer for some shard yet.
};

class QuarantinePolicy {
 public:
  // These have the contracts of the methods of Membership with the same names.
  struct Actions {
    std::function<bool(const std::vector<std::string>& names, const pb::NodeFault&)> quarantine_nodes;
    std::function<void(const std::string& name)> admit_node;
    std::function<void()> end_quarantines;
    std::function<void(const std::string& name, const pb::NodeFault&, std::optional<Duration>)>
        defer_eviction;
    std::function<bool(const std::string& name, const pb::NodeFault&)> can_spare_node;
  };
  using CostEstimator = std::function<EvictionCost(const pb::Member& process)>;

  QuarantinePolicy(Duration failure_timeout, Duration heartbeat_interval,
                   const std::map<std::string, Membership::NodeRecord>& records, Actions actions,
                   CostEstimator estimate_cost)
      : failure_timeout_(failure_timeout),
        heartbeat_interval_(heartbeat_interval),
        records_(records),
        actions_(std::move(actions)),
        estimate_cost_(std::move(estimate_cost)) {}
  QuarantinePolicy(Duration failure_timeout, Membership& membership, CostEstimator estimate_cost);

  // Returns whether the fault is confirmed and the eviction is due. The node is then quarantined, unless the
  // cluster needs it.
  bool AddReport(Detector detector, const HealthReport& report);
  // For a detector that observes all nodes at once: a node without a report has no fault. Returns the names
  // of the nodes with a confirmed fault.
  std::vector<std::string> AddReports(Detector detector, std::span<const HealthReport> reports);
  // `failures` are the failed pings among those to `target_count` nodes. If most of the nodes are
  // unreachable, the fault is that of the coordinator.
  void AddPingFailures(std::span<const HealthReport> failures, size_t target_count,
                       const std::string& coordinator_name);
  // Failed calls have ended an epoch, and `names` is the smaller side of the cut. Returns false if the
  // cluster needs those nodes.
  bool AddPartition(const std::vector<std::string>& names);
  // The node passes every test, but its calls have ended several epochs.
  void AddRepeatedFailures(const std::string& name, const pb::NodeFault& fault);
  // The node has a fault that needs no confirmation, and that waiting does not end.
  void AddLastingFault(const std::string& name, const pb::NodeFault& fault);

  // Forgets the reports of `detector` about the node, so that the next one starts a new series.
  void ClearReports(Detector detector, const std::string& name) { series_[detector].erase(name); }
  // Returns whether the node is not quarantined yet, although its recent active tests have failed.
  bool IsSuspect(const Membership::NodeRecord& record, Duration now) const;

 private:
  // The newest reports of one detector about one node, which have either all passed or all failed.
  struct Series {
    uint64_t incarnation = 0;
    bool has_passed = true;
    Duration start_time{};
    Duration end_time{};
    int report_count = 0;
  };
  // The series of failures that confirms a fault.
  struct Threshold {
    Duration min_duration{};
    int min_report_count = 1;
  };

  // The time for which any detector has recently found a process faulty. Unlike a series, it survives a
  // passed test, so that a node that is slow most of the time is evicted too.
  struct FaultTime {
    uint64_t incarnation = 0;
    Duration duration{};
    Duration end_time{};
  };

  void AddFaultTime(const HealthReport& report);
  // These two methods return whether the node stays despite its confirmed fault.
  bool TryDeferEviction(Detector detector, const HealthReport& report);
  bool TryKeepOnlyCopies(const std::string& name, const pb::NodeFault& fault);
  Threshold GetThreshold(Detector detector, const HealthReport& report) const;
  // Extends the node's series, and admits a node whose probation has ended. Returns whether a fault is
  // confirmed and the eviction is due.
  bool UpdateSeries(Detector detector, const HealthReport& report);
  void ClearUnreportedNodes(Detector detector, std::span<const HealthReport> reports);

  const Duration failure_timeout_;
  const Duration heartbeat_interval_;
  const std::map<std::string, Membership::NodeRecord>& records_;
  const Actions actions_;
  const CostEstimator estimate_cost_;
  std::map<std::string, FaultTime> fault_times_;
  std::map<Detector, std::map<std::string, Series>> series_{{Detector::kActiveTests, {}}};
};

}  // namespace snapknn::coordinator
