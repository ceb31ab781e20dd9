#include "coordinator/slow_node_detector.h"

#include <algorithm>

#include "rpc/speed_test_service.h"

namespace snapknn::coordinator {
namespace {

// A round or a recovery that takes longer than this is late.
constexpr Duration kMaxWorkDuration = 1s;
// A set of tests includes at most this many nodes for each kind of suspicion, so its cost does not grow with
// the cluster.
constexpr size_t kMaxCandidateCount = 2;
constexpr size_t kReferenceCount = 3;
constexpr int kMinTestCount = 2;
// Each readmission doubles the time for which the node must pass its tests, up to this many times.
constexpr int kMaxDoublingCount = 4;

}  // namespace

Task<> SlowNodeDetector::RunTests() {
  while (!term_.IsStopped()) {
    if (IsTestDue()) {
      if (!co_await TestNodes() && IsTestDue()) co_await TestNodes();
      last_test_time_ = term_.GetTime();
    }
    co_await SleepFor(term_.GetRuntime(), failure_timeout_ / 15, term_.GetStopToken());
  }
}

bool SlowNodeDetector::IsSuspect(const Membership::NodeRecord& record) const {
  const auto series = series_.find(record.member.name());
  return !record.is_slow && series != series_.end() && series->second.speed == Speed::kSlow &&
         term_.GetTime() - series->second.end_time < failure_timeout_;
}

Duration SlowNodeDetector::GetHeartbeatDelay(const Membership::NodeRecord& record) const {
  return std::max(std::chrono::duration_cast<Duration>(record.load.round_trip_seconds() * 1s),
                  term_.GetTime() - record.last_heartbeat - membership_.GetHeartbeatInterval());
}

SlowNodeDetector::Records SlowNodeDetector::ListRunningNodes() const {
  Records records;
  for (const auto& [name, record] : membership_.GetRecords()) {
    if (record.is_heard && membership_.IsSendingHeartbeats(record) &&
        (record.is_slow || membership_.IsLive(record.member)))
      records.push_back(&record);
  }
  std::ranges::stable_sort(records, std::greater(),
                           [&](const auto* record) { return GetHeartbeatDelay(*record); });
  return records;
}

bool SlowNodeDetector::IsTestDue() const {
  const bool is_period_over = term_.GetTime() - last_test_time_ >= failure_timeout_;
  const auto needs_test = [&](const auto& entry) {
    return IsSuspect(entry.second) ||
           (is_period_over && entry.second.is_slow && membership_.IsSendingHeartbeats(entry.second));
  };
  const bool is_due = (is_period_over && phases_.GetWorkDuration() > kMaxWorkDuration) ||
                      std::ranges::any_of(membership_.GetRecords(), needs_test);
  return is_due && ListRunningNodes().size() > state_.topology->GetPlacement().schema().copy_count();
}

std::vector<std::string> SlowNodeDetector::ChooseNodes() const {
  const Records records = ListRunningNodes();
  const std::set<rpc::NodeId>& busy_nodes = steps_.GetBusyNodes();
  std::vector<std::string> names;
  std::vector<std::string> other_names;
  for (size_t rank = 0; rank < records.size(); ++rank) {
    const Membership::NodeRecord& record = *records[rank];
    const bool is_straggler = busy_nodes.size() <= kMaxCandidateCount &&
                              busy_nodes.contains(state_.topology->FindNode(record.member.name()));
    // The coordinator's heartbeats do not cross the network, so their round trip says nothing about its link.
    const bool is_candidate = rank < kMaxCandidateCount || is_straggler || record.is_slow ||
                              IsSuspect(record) || membership_.IsCoordinator(record.member) ||
                              record.member.name() == last_timing_node_name_;
    (is_candidate ? names : other_names).push_back(record.member.name());
  }
  for (size_t count = 0; count < kReferenceCount && !other_names.empty(); ++count) {
    std::swap(other_names[term_.GetRuntime().GetRandom() % other_names.size()], other_names.back());
    names.push_back(std::move(other_names.back()));
    other_names.pop_back();
  }
  const auto must_not_time = [&](const std::string& name) {
    const Membership::NodeRecord& record = membership_.GetRecords().at(name);
    return name == last_timing_node_name_ || record.is_slow || IsSuspect(record);
  };
  // In a small cluster every node is a candidate, and the one with the promptest heartbeats comes last.
  std::ranges::stable_partition(names, must_not_time);
  // The coordinator reaches every node, so its own measurement tells a slow node from a cut link between two
  // others.
  if (std::ranges::any_of(records, [&](const auto* record) { return IsSuspect(*record); })) {
    std::ranges::stable_partition(names, [&](const std::string& name) {
      return must_not_time(name) || !membership_.IsCoordinator(membership_.GetRecords().at(name).member);
    });
  }
  return names;
}

Task<bool> SlowNodeDetector::TestNodes() {
  const Duration start_time = term_.GetTime();
  const std::vector<std::string> names = ChooseNodes();
  pb::TimeSpeedTestsRequest request;
  for (const std::string& name : names) {
    const Membership::NodeRecord& record = membership_.GetRecords().at(name);
    *request.add_destinations() = rpc::EncodeDestination(rpc::GetDestination(record.member));
    if (!record.is_slow && !IsSuspect(record)) series_.erase(name);
  }
  last_timing_node_name_ = names.back();
  const rpc::CallOptions options{rpc::kSpeedTestTimeout + failure_timeout_ / 2, term_.GetStopToken()};
  Result<pb::TimeSpeedTestsReply> reply = co_await CatchError(
      rpc_.Call<pb::TimeSpeedTestsReply>(rpc::DecodeDestination(*request.destinations().rbegin()),
                                         rpc::Method::kTimeSpeedTests, request, options));
  if (!reply.IsOk()) {
    RecordFailedCall(start_time);
    co_return false;
  }

  std::vector<SpeedSample> samples;
  for (int index = 0; const std::string& name : names)
    samples.push_back({std::chrono::microseconds(reply.GetValue().durations_us().at(index++)),
                       membership_.GetRecords().at(name).load});
  for (size_t index = 0; const Speed speed : CompareSpeeds(samples))
    RecordSpeed(names[index++], speed, start_time);
  samples.pop_back();
  co_return std::ranges::any_of(samples, [](const SpeedSample& sample) {
    return sample.test_duration > 0s && sample.test_duration <= kMaxNormalDuration;
  });
}

// If most nodes' heartbeats are delayed too, the slow link is the coordinator's own.
void SlowNodeDetector::RecordFailedCall(Duration start_time) {
  const Records records = ListRunningNodes();
  for (const Membership::NodeRecord* record : records) {
    if (membership_.IsCoordinator(record->member) &&
        GetHeartbeatDelay(*records[records.size() / 2]) > kMaxNormalDuration)
      RecordSpeed(record->member.name(), Speed::kSlow, start_time);
  }
}

void SlowNodeDetector::RecordSpeed(const std::string& name, Speed speed, Duration start_time) {
  if (speed == Speed::kUnknown) return;
  Series& series = series_[name];
  if (series.speed != speed) series = {speed, start_time};
  series.end_time = term_.GetTime();
  if (++series.test_count < kMinTestCount) return;

  const Membership::NodeRecord& record = membership_.GetRecords().at(name);
  const Duration duration = series.end_time - series.start_time;
  if (speed == Speed::kSlow && !record.is_slow) {
    // A node that has stopped altogether is left to the failure timeout.
    if (duration < failure_timeout_ * 2 / 3 || record.last_heartbeat < series.start_time) return;
    membership_.QuarantineSlowNode(name);
    series_.erase(name);
  } else if (speed == Speed::kNormal && record.is_slow) {
    int& readmission_count = readmission_counts_[name];
    if (duration < failure_timeout_ * (3 << std::min(readmission_count, kMaxDoublingCount))) return;
    ++readmission_count;
    membership_.ReadmitSlowNode(name);
  }
}

}  // namespace snapknn::coordinator
