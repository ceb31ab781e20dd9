#include "coordinator/health/quarantine_policy.h"

#include <set>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

// Limits do not change by themselves, so waiting gains nothing.
bool DetectsTransientFaults(Detector detector) {
  return detector != Detector::kLowLimit && detector != Detector::kUndersizedDisk;
}

}  // namespace

QuarantinePolicy::QuarantinePolicy(Duration failure_timeout, Membership& membership,
                                   CostEstimator estimate_cost)
    : QuarantinePolicy(failure_timeout, membership.GetHeartbeatInterval(), membership.GetRecords(),
                       {std::bind_front(&Membership::QuarantineNodes, &membership),
                        std::bind_front(&Membership::AdmitNode, &membership),
                        std::bind_front(&Membership::EndQuarantines, &membership),
                        std::bind_front(&Membership::DeferEviction, &membership),
                        std::bind_front(&Membership::CanSpareNode, &membership)},
                       std::move(estimate_cost)) {}

QuarantinePolicy::Threshold QuarantinePolicy::GetThreshold(Detector detector,
                                                           const HealthReport& report) const {
  const Duration min_fault_duration = GetMinFaultDuration(failure_timeout_);
  switch (detector) {
    case Detector::kDisk:
    case Detector::kPacketLoss:
      return {min_fault_duration};
    case Detector::kActiveTests:
      return {min_fault_duration, 2};
    case Detector::kUndersizedDisk:
      // Nodes that share a file system report its loss of space one after the other. Each measures it every
      // second.
      return {records_.at(report.process->name()).quarantine ? 0s : 1s + heartbeat_interval_};
    case Detector::kPing:
      // A single ping may coincide with the end of a pause.
      return {0s, report.is_observer_suspect ? 5 : 2};
    case Detector::kLowLimit:
    case Detector::kPause:
      break;
  }
  return {};
}

bool QuarantinePolicy::UpdateSeries(Detector detector, const HealthReport& report) {
  const std::string& name = report.process->name();
  const Membership::NodeRecord& record = records_.at(name);
  // A probation consists of the active tests that have started during the quarantine.
  const bool is_probation = detector == Detector::kActiveTests && record.quarantine;
  const Duration min_start_time = is_probation ? record.quarantine->start_time : Duration::min();
  if (record.member.incarnation() != report.process->incarnation() || report.start_time < min_start_time)
    return false;

  const bool has_passed = report.fault.cause().empty();
  Series& series = series_[detector][name];
  if (series.incarnation != record.member.incarnation() || series.has_passed != has_passed ||
      series.start_time < min_start_time)
    series = {record.member.incarnation(), has_passed, report.start_time};
  series.end_time = report.end_time;
  ++series.report_count;

  const Duration duration = series.end_time - series.start_time;
  if (has_passed) {
    if (is_probation && duration >= record.quarantine->probation) actions_.admit_node(name);
    return false;
  }
  // A node that has stopped altogether is left to the failure timeout.
  if (detector == Detector::kActiveTests && record.last_heartbeat < series.start_time) return false;
  if (!record.quarantine && DetectsTransientFaults(detector)) AddFaultTime(report);
  const Threshold threshold = GetThreshold(detector, report);
  return series.report_count >= threshold.min_report_count && duration >= threshold.min_duration &&
         !TryDeferEviction(detector, report);
}

void QuarantinePolicy::AddFaultTime(const HealthReport& report) {
  // A node that is faulty for over a fifth of the time accumulates fault time without a bound.
  constexpr int kDecayDivisor = 4;
  FaultTime& fault_time = fault_times_[report.process->name()];
  if (fault_time.incarnation != report.process->incarnation())
    fault_time = {report.process->incarnation(), 0s, report.start_time};
  // A shorter gap lies within one fault: the speed tests of a slow node time out, or are inconclusive.
  if (const Duration gap = report.start_time - fault_time.end_time; gap > 2 * failure_timeout_) {
    fault_time.duration = std::max<Duration>(fault_time.duration - gap / kDecayDivisor, 0s);
    fault_time.end_time = report.start_time;
  }
  const Duration end_time = std::max(fault_time.end_time, report.end_time);
  fault_time.duration += end_time - std::exchange(fault_time.end_time, end_time);
}

bool QuarantinePolicy::TryDeferEviction(Detector detector, const HealthReport& report) {
  const std::string& name = report.process->name();
  if (records_.at(name).quarantine) return false;
  if (!actions_.can_spare_node(name, report.fault)) {
    // No eviction could have saved this time, so it is no reason to discard a round once one is possible.
    fault_times_[name].duration = 0s;
    return false;
  }
  if (DetectsTransientFaults(detector)) {
    const EvictionCost cost = estimate_cost_(*report.process);
    const Duration fault_duration = fault_times_.at(name).duration;
    // A round that waits for the node grows as fast as the fault time, so that part is no reason to keep it.
    const Duration remaining_duration = cost.recovery_duration +
                                        std::max<Duration>(cost.uncommitted_duration - fault_duration, 0s) -
                                        fault_duration;
    if (remaining_duration > 0s) {
      actions_.defer_eviction(name, report.fault, remaining_duration);
      return true;
    }
  }
  // A node that calls do not reach answers no lookups either.
  return detector != Detector::kPing && TryKeepOnlyCopies(name, report.fault);
}

bool QuarantinePolicy::TryKeepOnlyCopies(const std::string& name, const pb::NodeFault& fault) {
  const Membership::NodeRecord& record = records_.at(name);
  if (record.quarantine || !estimate_cost_(record.member).fails_lookups) return false;
  actions_.defer_eviction(name, fault, std::nullopt);
  return true;
}

bool QuarantinePolicy::AddReport(Detector detector, const HealthReport& report) {
  if (!UpdateSeries(detector, report)) return false;
  actions_.quarantine_nodes({report.process->name()}, report.fault);
  return true;
}

void QuarantinePolicy::ClearUnreportedNodes(Detector detector, std::span<const HealthReport> reports) {
  std::set<std::string_view> names;
  for (const HealthReport& report : reports) names.insert(report.process->name());
  std::erase_if(series_[detector], [&](const auto& entry) { return !names.contains(entry.first); });
}

std::vector<std::string> QuarantinePolicy::AddReports(Detector detector,
                                                      std::span<const HealthReport> reports) {
  ClearUnreportedNodes(detector, reports);
  std::vector<std::string> names;
  for (const HealthReport& report : reports) {
    if (AddReport(detector, report)) names.push_back(report.process->name());
  }
  return names;
}

void QuarantinePolicy::AddPingFailures(std::span<const HealthReport> failures, size_t target_count,
                                       const std::string& coordinator_name) {
  ClearUnreportedNodes(Detector::kPing, failures);
  std::map<std::string, std::string> errors;
  for (const HealthReport& failure : failures) {
    if (UpdateSeries(Detector::kPing, failure)) errors[failure.process->name()] = failure.fault.cause();
  }
  if (errors.empty()) return;
  CountProbe("pings_failed");
  if (2 * errors.size() > target_count + 1) {
    actions_.quarantine_nodes({coordinator_name},
                              CreateFault("it cannot reach most of its peers: " + errors.begin()->second));
    return;
  }
  for (const auto& [name, error] : errors)
    actions_.quarantine_nodes({name}, CreateFault("the coordinator cannot reach it: " + error));
}

bool QuarantinePolicy::AddPartition(const std::vector<std::string>& names) {
  return actions_.quarantine_nodes(names, CreateFault("calls between it and its peers fail"));
}

void QuarantinePolicy::AddRepeatedFailures(const std::string& name, const pb::NodeFault& fault) {
  if (TryKeepOnlyCopies(name, fault) || actions_.quarantine_nodes({name}, fault)) return;
  // An earlier choice may have been the wrong end of a link.
  actions_.end_quarantines();
  if (actions_.quarantine_nodes({name}, fault)) CountProbe("quarantine_replaced");
}

void QuarantinePolicy::AddLastingFault(const std::string& name, const pb::NodeFault& fault) {
  if (!TryKeepOnlyCopies(name, fault)) actions_.quarantine_nodes({name}, fault);
}

bool QuarantinePolicy::IsSuspect(const Membership::NodeRecord& record, Duration now) const {
  const std::map<std::string, Series>& all_series = series_.at(Detector::kActiveTests);
  const auto series = all_series.find(record.member.name());
  return !record.quarantine && series != all_series.end() && !series->second.has_passed &&
         now - series->second.end_time < failure_timeout_;
}

}  // namespace snapknn::coordinator
