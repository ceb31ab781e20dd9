#include "coordinator/health/health_monitor.h"

#include <algorithm>
#include <cmath>

#include "base/byte_size.h"
#include "base/probe.h"
#include "base/sorting.h"
#include "coordinator/models/cost_model.h"
#include "rpc/speed_test_service.h"

namespace snapknn::coordinator {
namespace {

// A round or a recovery that takes longer than this is late.
constexpr Duration kMaxWorkDuration = 1s;
// A set of tests includes at most this many nodes for each kind of suspicion, so its cost does not grow with
// the cluster.
constexpr size_t kMaxCandidateCount = 2;
// It also includes this many random nodes that the current step waits for, and as many that it does not.
constexpr size_t kSampleSize = 3;
constexpr Duration kHeartbeatReadTime = 5ms;
// The nodes of one set of tests check about this many links together, and each at least kSampleSize.
constexpr size_t kMaxLinkCount = 512;

template <typename T>
std::vector<T> DrawSample(Runtime& runtime, std::vector<T> elements, size_t max_count) {
  for (; elements.size() > max_count; elements.pop_back())
    std::swap(elements[runtime.GetRandom() % elements.size()], elements.back());
  return elements;
}

}  // namespace

void HealthMonitor::DetectDiskFaults() {
  const Records records = ListRunningNodes();
  if (records.empty()) return;
  std::vector<const pb::NodeLoad*> loads;
  for (const Membership::NodeRecord* record : records) loads.push_back(&record->load);
  median_load_ = GetMedianLoad(loads);

  std::vector<HealthReport> reports;
  for (const Membership::NodeRecord* record : records) {
    const pb::NodeFault fault = FindDiskFault(record->load, median_load_);
    if (fault.cause().empty()) continue;
    // A test that has just become slow has been waiting for a while already. A longer one was excused so far.
    const bool is_newly_slow = std::floor(record->load.disk_test().seconds() / kMaxNormalDiskSeconds) == 1;
    const Duration start_time = record->last_heartbeat - (is_newly_slow ? min_fault_duration_ / 2 : 0s);
    reports.push_back({&record->member, fault, start_time, record->last_heartbeat});
  }
  policy_.AddReports(Detector::kDisk, reports);
}

void HealthMonitor::DetectLowLimits(Capacity& capacity, const Backlog& backlog,
                                    bool has_unavailable_segments) {
  if (!state_.topology) return;
  Capacity::UsagesByName usages;
  std::vector<std::string> entering_names;
  for (const auto& [name, record] : membership_.GetRecords()) {
    if (!record.has_heartbeat || !membership_.IsSendingHeartbeats(record) ||
        membership_.IsRetired(record.member))
      continue;
    usages[name] = &record.usage;
    if (!membership_.IsLive(record.member)) entering_names.push_back(name);
  }
  std::map<Detector, std::vector<HealthReport>> reports;
  std::set<std::string> reported_names;
  const auto add_report = [&](Detector detector, const std::string& name, std::string cause) {
    reports[detector].push_back(
        {&membership_.GetRecords().at(name).member, CreateFault(std::move(cause)), term_.GetTime()});
    reported_names.insert(name);
  };
  for (const std::string& name : entering_names) {
    if (std::string cause = capacity.DescribeLowLimit(name, usages); !cause.empty())
      add_report(Detector::kLowLimit, name, std::move(cause));
  }
  for (const std::string_view name : capacity.FindUndersizedDisks(usages, backlog)) {
    add_report(
        Detector::kUndersizedDisk, std::string(name),
        fmt::format(
            "its {} of disk space would make the cluster full. Free space there, or raise its --disk-limit",
            FormatByteSize(usages.at(name)->disk_limit_bytes())));
  }
  // These nodes work, so they must not take the last copy of a segment away. If they have, the repair gets
  // time.
  if (has_unavailable_segments) limit_suspension_end_time_ = term_.GetTime() + 10min;
  const pb::Placement& placement = state_.topology->GetPlacement();
  const auto absent_count = std::ranges::count_if(placement.members(), [&](const pb::Member& member) {
    return !member.is_retired() && (reported_names.contains(member.name()) ||
                                    !membership_.IsResponsive(membership_.GetRecords().at(member.name())));
  });
  const bool needs_members =
      absent_count >= placement.schema().copy_count() || term_.GetTime() < limit_suspension_end_time_;
  undersized_names_.clear();
  for (const Detector detector : {Detector::kLowLimit, Detector::kUndersizedDisk}) {
    std::erase_if(reports[detector], [&](const HealthReport& report) {
      return needs_members && state_.topology->FindNode(report.process->name()) != rpc::kNoNode;
    });
    for (std::string& name : policy_.AddReports(detector, reports[detector]))
      undersized_names_.insert(std::move(name));
  }
}

Task<> HealthMonitor::SleepAndDetectPause(Duration duration, std::stop_token stop) {
  Runtime& runtime = term_.GetRuntime();
  // A delay during which the process uses or awaits the CPU may come from the coordinator's own work. The
  // speed test shows whether it gets less CPU time than its peers.
  const auto get_idle_time = [&] {
    const ResourceUsage usage = runtime.GetResourceUsage();
    return term_.GetTime() - ConvertToDuration(usage.cpu_seconds) - usage.loop_wait_time;
  };
  const Duration expected_idle_time = get_idle_time() + duration;
  const Duration due_time = term_.GetTime() + duration;
  co_await SleepFor(runtime, duration, stop);
  // A single pause of any length is left to the election.
  const Duration pause = std::clamp<Duration>(get_idle_time() - expected_idle_time, 0s, min_fault_duration_);
  excess_pause_duration_ =
      std::clamp<Duration>(excess_pause_duration_ + pause - duration, 0s, failure_timeout_);
  const std::string& name = rpc_.GetSelf().name;
  if (excess_pause_duration_ < failure_timeout_ || !state_.topology ||
      !membership_.GetRecords().contains(name))
    co_return;
  // The heartbeats that the peers have sent during the pause show whether they were paused too.
  co_await SleepFor(runtime, kHeartbeatReadTime, stop);
  const Records records = ListRunningNodes();
  const auto was_running = [&](const Membership::NodeRecord* record) {
    return record->last_heartbeat > due_time && !IsLoopDelayed(record->load);
  };
  if (2 * std::ranges::count_if(records, was_running) > std::ssize(records))
    policy_.AddReport(
        Detector::kPause,
        {&membership_.GetRecords().at(name).member,
         CreateFault("its process is paused most of the time", pb::NodeFault::SLOWNESS), term_.GetTime()});
}

Task<> HealthMonitor::AttributeFailedCalls(const FailedCalls& calls) {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const auto [source, destination] = calls.links[0];
  pb::NodeFault fault = CreateFault("calls to it or from it fail: " + calls.first_error);
  if (calls.is_backpressure) {
    // The node has waited for the disks of others or for the coordinator, unless it cannot reach them.
    const pb::Member& process = topology->GetMember(source);
    fault = co_await links_.FindLinkFault(process, ChoosePeers(process, kMaxLinkCount));
    if (fault.cause().empty()) co_return;
  } else if (source != destination) {
    std::vector<std::string> names;
    for (const rpc::NodeId node : co_await links_.FindSmallerSide(*topology, calls.links[0]))
      names.push_back(topology->GetMember(node).name());
    if (!names.empty() && policy_.AddPartition(names)) co_return;
  }
  // A node or a link that passes every test may still fail its steps, again and again.
  const std::optional<rpc::NodeId> node = failure_scores_.AddAttempt(calls.links);
  if (!node || membership_.HasFailedNode()) co_return;
  policy_.AddRepeatedFailures(topology->GetMember(*node).name(), fault);
}

Task<> HealthMonitor::RunTests() {
  return RunConcurrently(term_.GetRuntime(), 2, [this](size_t task) {
    return task == 0 ? RunSpeedTests() : packet_loss_.RunTests();
  });
}

Task<> HealthMonitor::RunSpeedTests() {
  while (!term_.IsStopped()) {
    if (IsTestDue()) {
      last_test_time_ = term_.GetTime();
      if (!co_await TestNodes() && ListRunningNodes().size() > 1) co_await TestNodes();
    }
    co_await SleepFor(term_.GetRuntime(), failure_timeout_ / 30, term_.GetStopToken());
  }
}

HealthMonitor::Records HealthMonitor::ListRunningNodes() const {
  Records records;
  for (const auto& [name, record] : membership_.GetRecords()) {
    if (record.has_heartbeat && membership_.IsSendingHeartbeats(record) &&
        (record.quarantine || membership_.IsLive(record.member) || membership_.IsCoordinator(record.member)))
      records.push_back(&record);
  }
  return records;
}

bool HealthMonitor::IsTestDue() const {
  if (!state_.topology) return false;
  const Duration now = term_.GetTime();
  const Duration idle_duration = now - last_test_time_;
  const bool is_late = phases_.GetWorkDuration() > kMaxWorkDuration || !phases_.GetFailure().empty();
  const auto needs_test = [&](const auto& entry) {
    const Membership::NodeRecord& record = entry.second;
    if (!record.quarantine) {
      // Frequent tests would take the CPU time that a slow node needs to finish the round.
      const int tests_per_timeout = membership_.IsEvictionDeferred(record) ? 3 : 15;
      return IsSuspect(record) && idle_duration >= failure_timeout_ / tests_per_timeout;
    }
    // A node that has just arrived is tested at once, and then less and less often.
    return membership_.IsSendingHeartbeats(record) &&
           idle_duration >= std::min((now - record.quarantine->start_time) / 4, failure_timeout_);
  };
  const bool is_due = (is_late && idle_duration >= failure_timeout_ / 3) ||
                      std::ranges::any_of(membership_.GetRecords(), needs_test);
  return is_due && ListRunningNodes().size() > 1;
}

std::vector<pb::Member> HealthMonitor::ChooseNodes() const {
  Records records = ListRunningNodes();
  SortByCachedKey(records, [&](const auto* record) { return -membership_.GetHeartbeatDelay(*record); });
  Records chosen;
  Records stragglers;
  Records references;
  for (size_t rank = 0, blocked_count = 0; rank < records.size(); ++rank) {
    const Membership::NodeRecord& record = *records[rank];
    const bool is_blocked = record.load.blocked_seconds() > 0 && ++blocked_count <= kMaxCandidateCount;
    // The coordinator's heartbeats do not cross the network, so their round trip says nothing about its link.
    const bool is_candidate = rank < kMaxCandidateCount || is_blocked || record.quarantine ||
                              IsSuspect(record) || membership_.IsCoordinator(record.member) ||
                              record.member.name() == last_timing_node_name_;
    const bool is_straggler = steps_.GetBusyNodes().contains(state_.topology->FindNode(record.member.name()));
    (is_candidate ? chosen : (is_straggler ? stragglers : references)).push_back(&record);
  }
  for (const Records* group : {&stragglers, &references})
    std::ranges::copy(DrawSample(term_.GetRuntime(), *group, kSampleSize), std::back_inserter(chosen));
  // The node with the highest rank times the tests. The coordinator hears every node, so its own measurement
  // tells a faulty node from a cut link between two others.
  const bool has_suspect =
      std::ranges::any_of(records, [&](const auto* record) { return IsSuspect(*record); });
  const auto get_timing_rank = [&](const Membership::NodeRecord* record) {
    if (record->quarantine) return 0;
    if (record->member.name() == last_timing_node_name_ || IsSuspect(*record)) return 1;
    return has_suspect && membership_.IsCoordinator(record->member) ? 3 : 2;
  };
  // In a small cluster every node is a candidate, and the one with the promptest heartbeats comes last.
  SortByCachedKey(chosen, get_timing_rank);
  std::vector<pb::Member> processes;
  for (const Membership::NodeRecord* record : chosen) processes.push_back(record->member);
  return processes;
}

Task<bool> HealthMonitor::TestNodes() {
  const Duration start_time = term_.GetTime();
  const std::vector<pb::Member> processes = ChooseNodes();
  // Heartbeats may have become overdue since the caller counted the running nodes.
  if (processes.size() < 2) co_return false;
  const auto get_record = [&](size_t index) -> const Membership::NodeRecord& {
    return membership_.GetRecords().at(processes[index].name());
  };
  pb::TimeSpeedTestsRequest request;
  std::vector<double> start_cpu_shares;
  for (size_t index = 0; index < processes.size(); ++index) {
    start_cpu_shares.push_back(get_record(index).load.cpu_share());
    *request.add_destinations() = rpc::EncodeDestination(rpc::GetDestination(processes[index]));
    if (!get_record(index).quarantine && !IsSuspect(get_record(index)))
      policy_.ClearReports(Detector::kActiveTests, processes[index].name());
  }
  last_timing_node_name_ = processes.back().name();
  const rpc::CallOptions options{rpc::kSpeedTestTimeout + failure_timeout_ / 3, term_.GetStopToken()};
  Result<pb::TimeSpeedTestsReply> reply = co_await CatchError(rpc_.Call<pb::TimeSpeedTestsReply>(
      rpc::GetDestination(processes.back()), rpc::Method::kTimeSpeedTests, request, options));
  if (!reply.IsOk()) {
    RecordFailedCall(start_time);
    co_return false;
  }

  std::vector<SpeedSample> samples;
  for (size_t index = 0; const pb::TimeSpeedTestsReply::Test& test : reply.GetValue().tests()) {
    // A long test may end in a dip of the load that has delayed it.
    pb::NodeLoad load = get_record(index).load;
    load.set_cpu_share(std::max(load.cpu_share(), start_cpu_shares[index++]));
    samples.push_back({std::chrono::microseconds(test.duration_us()), std::move(load), test.error()});
  }
  const std::vector<Speed> speeds = CompareSpeeds(samples, median_load_);
  std::vector<size_t> quarantined_indices;
  for (size_t index = 0; index < speeds.size(); ++index) {
    if (get_record(index).quarantine) {
      quarantined_indices.push_back(index);
    } else if (speeds[index] != Speed::kUnknown) {
      RecordResult(processes[index], DescribeFault(speeds[index], samples[index]), start_time);
    } else if (IsBusy(samples[index].load, median_load_)) {
      // Two dips in the load of a busy node are no lasting fault.
      policy_.ClearReports(Detector::kActiveTests, processes[index].name());
    }
  }
  co_await RunConcurrently(term_.GetRuntime(), quarantined_indices.size(), [&](size_t task) {
    const size_t index = quarantined_indices[task];
    return TestAdmission(processes[index], speeds[index], samples[index],
                         std::max(kSampleSize, kMaxLinkCount / quarantined_indices.size()), start_time);
  });
  samples.pop_back();
  co_return std::ranges::any_of(samples, [](const SpeedSample& sample) {
    return sample.test_duration > 0s && sample.test_duration <= kMaxNormalDuration;
  });
}

// If most nodes' heartbeats are delayed too, although the event loops are prompt, the slow link is the
// coordinator's own.
void HealthMonitor::RecordFailedCall(Duration start_time) {
  if (IsLoopDelayed(median_load_)) return;
  const Records records = ListRunningNodes();
  const auto is_delayed = [&](const auto* record) {
    return membership_.GetHeartbeatDelay(*record) > kMaxNormalDuration;
  };
  if (2 * std::ranges::count_if(records, is_delayed) <= std::ssize(records)) return;
  for (const Membership::NodeRecord* record : records) {
    if (membership_.IsCoordinator(record->member) && !IsBusy(record->load, median_load_) &&
        !IsLoopDelayed(record->load))
      RecordResult(record->member, DescribeFault(Speed::kSlow, {term_.GetTime() - start_time, record->load}),
                   start_time);
  }
}

Task<> HealthMonitor::TestAdmission(const pb::Member& process, Speed speed, const SpeedSample& sample,
                                    size_t max_peer_count, Duration start_time) {
  const Membership::NodeRecord& record = membership_.GetRecords().at(process.name());
  if (undersized_names_.contains(process.name())) co_return;
  pb::NodeFault fault = FindDiskFault(record.load, median_load_);
  // If the speed test has failed, the pings name the link.
  if (fault.cause().empty() && sample.error.empty()) fault = DescribeFault(speed, sample);
  if (fault.cause().empty())
    fault = co_await links_.FindLinkFault(process, ChoosePeers(process, max_peer_count));
  if (fault.cause().empty()) fault = DescribeFault(speed, sample);
  const bool is_on_probation = record.quarantine && record.quarantine->probation > 0s;
  if (fault.cause().empty()) {
    fault = co_await links_.FindPacketLoss(
        process, ChoosePeers(process, LinkTester::kLossTestPeerCount),
        is_on_probation ? LinkTester::kProbationLossLimits : LinkTester::kArrivalLossLimits);
  }
  // A cluster of one or two nodes cannot compare speeds, and must still admit a new node.
  const bool needs_speed = is_on_probation && ListRunningNodes().size() > 2;
  if (!fault.cause().empty() || speed == Speed::kNormal || !needs_speed)
    RecordResult(process, fault, start_time);
}

std::vector<pb::Member> HealthMonitor::ChoosePeers(const pb::Member& process, size_t max_count) const {
  std::vector<pb::Member> peers;
  for (const Membership::NodeRecord* record : ListRunningNodes()) {
    if (!record->quarantine && membership_.GetFault(*record).empty() &&
        record->member.name() != process.name())
      peers.push_back(record->member);
  }
  return DrawSample(term_.GetRuntime(), std::move(peers), max_count);
}

void HealthMonitor::RecordResult(const pb::Member& process, const pb::NodeFault& fault, Duration start_time) {
  policy_.AddReport(Detector::kActiveTests, {&process, fault, start_time, term_.GetTime()});
}

}  // namespace snapknn::coordinator
