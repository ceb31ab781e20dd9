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
constexpr int kMinPingCountBesideSlowPings = 5;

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
  std::map<uint64_t, PingHistory> previous_histories = std::exchange(histories_, {});
  for (const pb::Member& target : targets)
    histories_[target.incarnation()] = previous_histories[target.incarnation()];

  std::map<std::string, std::string> errors;
  double slow_count = 0;
  co_await RunConcurrently(term_.GetRuntime(), targets.size(), [&](size_t index) -> Task<> {
    const pb::Member& target = targets[index];
    const Result<pb::Empty> reply = co_await CatchError(rpc_.Call<pb::Empty>(
        rpc::GetDestination(target), rpc::Method::kPing, pb::Empty(), {timeout_, term_.GetStopToken()}));
    PingHistory& history = histories_.at(target.incarnation());
    const Membership::NodeRecord& record = membership_.GetRecords().at(target.name());
    if (reply.IsOk()) {
      slow_count += term_.GetTime() - start_time > kMaxNormalDuration;
      history = {.silence_count =
                     record.last_heartbeat < start_time - timeout_ ? history.silence_count + 1 : 0};
      co_return;
    }
    // A refused connection takes as long as a timeout, so that the heartbeats of a crashed process are late.
    co_await SleepFor(term_.GetRuntime(), start_time + timeout_ - term_.GetTime(), term_.GetStopToken());
    const bool has_prompt_heartbeats = record.member.incarnation() == target.incarnation() &&
                                       record.has_heartbeat &&
                                       membership_.GetHeartbeatDelay(record) < timeout_ / 4;
    history = {.failure_count = has_prompt_heartbeats ? history.failure_count + 1 : 0};
    errors[target.name()] = reply.GetError().what();
  });
  slow_ping_share_ = std::lerp(slow_ping_share_, slow_count / std::max<size_t>(targets.size(), 1), 0.5);
  const int min_count =
      slow_ping_share_ > kMaxNormalSlowPingFraction ? kMinPingCountBesideSlowPings : kMinPingCount;
  for (const pb::Member& target : targets) {
    if (histories_.at(target.incarnation()).failure_count < min_count) errors.erase(target.name());
  }
  if (!errors.empty() && !term_.IsStopped()) QuarantineUnreachableNodes(errors);
}

void ReachabilityMonitor::QuarantineUnreachableNodes(const std::map<std::string, std::string>& errors) {
  CountProbe("pings_failed");
  if (2 * errors.size() > histories_.size() + 1) {
    membership_.QuarantineNodes({rpc_.GetSelf().name},
                                CreateFault("it cannot reach most of its peers: " + errors.begin()->second));
    return;
  }
  for (const auto& [name, error] : errors)
    membership_.QuarantineNodes({name}, CreateFault("the coordinator cannot reach it: " + error));
}

bool ReachabilityMonitor::IsCoordinatorUnreachable() const {
  const auto is_silent = [](const auto& entry) { return entry.second.silence_count >= kMinPingCount; };
  return std::cmp_greater(2 * std::ranges::count_if(histories_, is_silent), histories_.size());
}

}  // namespace snapknn::coordinator
