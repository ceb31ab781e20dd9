#include "coordinator/health/reachability_monitor.h"

#include <cmath>

#include "base/probe.h"
#include "coordinator/health/speed_comparison.h"

namespace snapknn::coordinator {
namespace {

// A single ping may coincide with the end of a pause.
constexpr int kMinPingCount = 2;
// If a larger share of the successful pings is slow, the coordinator's own link or CPU may be the cause of a
// failure, and more pings must fail.
constexpr double kMaxNormalSlowPingFraction = 0.02;

}  // namespace

Task<> ReachabilityMonitor::RunPings() {
  while (!term_.IsStopped()) {
    const Duration next_time = term_.GetTime() + 2 * membership_.GetHeartbeatInterval();
    co_await PingNodes();
    co_await SleepFor(term_.GetRuntime(), next_time - term_.GetTime(), term_.GetStopToken());
  }
}

std::vector<pb::Member> ReachabilityMonitor::ListTargets() const {
  std::vector<pb::Member> targets;
  for (const auto& [name, record] : membership_.GetRecords()) {
    if ((membership_.IsLive(record.member) || membership_.IsResponsive(record)) &&
        !membership_.IsCoordinator(record.member))
      targets.push_back(record.member);
  }
  return targets;
}

Task<> ReachabilityMonitor::PingNodes() {
  const Duration start_time = term_.GetTime();
  const std::vector<pb::Member> targets = ListTargets();
  std::map<uint64_t, int> previous_counts = std::exchange(silence_counts_, {});
  for (const pb::Member& target : targets)
    silence_counts_[target.incarnation()] = previous_counts[target.incarnation()];

  std::vector<HealthReport> failures;
  double slow_count = 0;
  co_await RunConcurrently(term_.GetRuntime(), targets.size(), [&](size_t index) -> Task<> {
    const pb::Member& target = targets[index];
    const Result<pb::Empty> reply = co_await CatchError(rpc_.Call<pb::Empty>(
        rpc::GetDestination(target), rpc::Method::kPing, pb::Empty(), {timeout_, term_.GetStopToken()}));
    int& silence_count = silence_counts_.at(target.incarnation());
    const Membership::NodeRecord& record = membership_.GetRecords().at(target.name());
    if (reply.IsOk()) {
      slow_count += term_.GetTime() - start_time > kMaxNormalDuration;
      silence_count = record.last_heartbeat < start_time - timeout_ ? silence_count + 1 : 0;
      co_return;
    }
    silence_count = 0;
    // A refused connection takes as long as a timeout, so that the heartbeats of a crashed process are late.
    co_await SleepFor(term_.GetRuntime(), start_time + timeout_ - term_.GetTime(), term_.GetStopToken());
    const bool has_prompt_heartbeats = record.member.incarnation() == target.incarnation() &&
                                       record.has_heartbeat &&
                                       membership_.GetHeartbeatDelay(record) < timeout_ / 4;
    if (has_prompt_heartbeats)
      failures.push_back({&target, CreateFault(reply.GetError().what()), start_time, term_.GetTime()});
  });
  slow_ping_fraction_ = std::lerp(slow_ping_fraction_, slow_count / std::max<size_t>(targets.size(), 1), 0.5);
  for (HealthReport& failure : failures)
    failure.is_observer_suspect = slow_ping_fraction_ > kMaxNormalSlowPingFraction;
  if (!term_.IsStopped()) policy_.AddPingFailures(failures, targets.size(), rpc_.GetSelf().name);
}

bool ReachabilityMonitor::IsCoordinatorUnreachable() const {
  const auto is_silent = [](const auto& entry) { return entry.second >= kMinPingCount; };
  return std::cmp_greater(2 * std::ranges::count_if(silence_counts_, is_silent), silence_counts_.size());
}

}  // namespace snapknn::coordinator
