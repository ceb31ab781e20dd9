#include "node/evacuation.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::node {

Evacuation::Evacuation(Runtime& runtime, rpc::Rpc& rpc, const engine::Engine& engine, CoordinatorLink& link,
                       Election& election, Duration failure_timeout)
    : runtime_(runtime),
      rpc_(rpc),
      engine_(engine),
      link_(link),
      election_(election),
      failure_timeout_(failure_timeout) {
  rpc.ServeInline(rpc::Method::kCheckRunning, [this](const std::string&) {
    if (link_.IsStopping()) throw Error(ErrorCode::kTryAgain, "the node is shutting down");
    return std::string();
  });
}

Task<> Evacuation::EvacuateNode(Duration timeout, std::stop_token stop) {
  if (!engine_.GetTopology() || timeout == 0s || stop.stop_requested()) co_return;
  spdlog::info("handing over this node's shards and partitions; a second signal skips that");
  const Duration start_time = runtime_.GetMonotonicTime();
  link_.AnnounceStop();
  const std::string cause = co_await WaitForEvacuation(timeout, stop);
  CountProbe(cause.empty() ? "evacuation_completed" : "evacuation_skipped");
  if (cause.empty()) {
    spdlog::info("the cluster continues without this node, after {} ms",
                 (runtime_.GetMonotonicTime() - start_time) / 1ms);
  } else {
    spdlog::warn("stopping without a complete handover, because {}", cause);
  }
}

Task<std::string> Evacuation::WaitForEvacuation(Duration timeout, std::stop_token stop) {
  constexpr Duration kPollPeriod = 50ms;
  // In failure timeouts. An election takes less than one.
  constexpr int kCoordinatorTimeout = 3;
  const Duration start_time = runtime_.GetMonotonicTime();
  Duration reply_time = start_time;
  bool has_lacked_coordinator = false;
  // A refresh outlasts a change of the coordinator, during which the majority may stop too.
  struct Refresh {
    Signal signal;
    std::optional<bool> is_answered;
  };
  std::shared_ptr<Refresh> refresh;
  while (!stop.stop_requested()) {
    if (!refresh) {
      refresh = std::make_shared<Refresh>(Signal(runtime_));
      link_.RefreshPublication([refresh](bool is_answered) {
        refresh->is_answered = is_answered;
        refresh->signal.NotifyAll();
      });
    }
    const bool has_ended = co_await refresh->signal.WaitUntil(
        [&] { return refresh->is_answered.has_value(); }, failure_timeout_ / 3);
    const bool is_answered = has_ended && std::exchange(refresh, nullptr)->is_answered == true;
    if (is_answered) {
      reply_time = runtime_.GetMonotonicTime();
      if (std::exchange(has_lacked_coordinator, false)) CountProbe("evacuation_outlasted_coordinator");
      if (link_.IsExcluded()) co_return "";
      if (!link_.GetEvacuationRefusal().empty()) co_return link_.GetEvacuationRefusal();
      // After a refusal the role stays until the accepted writes are complete, which may need it.
      co_await election_.GiveUpRole();
    } else if (runtime_.GetMonotonicTime() - reply_time > kCoordinatorTimeout * failure_timeout_) {
      CountProbe("evacuation_lacked_coordinator");
      co_return "no coordinator answers: " + link_.GetLastFailure();
    } else if (!co_await MayHaveRunningMajority(stop) && !stop.stop_requested()) {
      co_return "the nodes that are not stopping lack a majority";
    } else {
      has_lacked_coordinator = true;
    }
    if (runtime_.GetMonotonicTime() - start_time >= timeout) {
      CountProbe("evacuation_timed_out");
      co_return fmt::format("it takes longer than the --stop-timeout of {} ms", timeout / 1ms);
    }
    co_await SleepFor(runtime_, kPollPeriod, stop);
  }
  co_return "of a second signal";
}

// A large cluster is sampled, so that a stop of all its nodes does not connect every pair of them. The check
// is repeated many times during an election, so a sample says no only if a running majority would give it
// with a probability of about 1e-6. A wrong yes costs only the timeout for a coordinator.
Task<bool> Evacuation::MayHaveRunningMajority(std::stop_token stop) {
  constexpr size_t kBatchSize = 15;
  constexpr size_t kMaxSampleSize = 60;
  constexpr size_t kMinRunningCount = kMaxSampleSize / 5 + 1;
  std::vector<net::Destination> members;
  for (const pb::Member& member : engine_.GetTopology()->GetPlacement().members()) {
    if (member.is_retired()) continue;
    members.push_back(rpc::GetDestination(member));
    std::swap(members.back(), members[runtime_.GetRandom() % members.size()]);
  }
  size_t running_count = 0;
  size_t sample_size = 0;
  for (const size_t max_size : {kBatchSize, kMaxSampleSize}) {
    const size_t first_index = std::exchange(sample_size, std::min(max_size, members.size()));
    co_await RunConcurrently(runtime_, sample_size - first_index, [&](size_t index) -> Task<> {
      const net::Destination& member = members[first_index + index];
      if (member.incarnation == 0) co_return;
      const Result<pb::Empty> reply = co_await CatchError(rpc_.Call<pb::Empty>(
          member, rpc::Method::kCheckRunning, pb::Empty(), {failure_timeout_ / 3, stop}));
      running_count += reply.IsOk();
    });
    if (2 * running_count > sample_size) co_return true;
    if (2 * (sample_size - running_count) >= members.size()) co_return false;
  }
  co_return running_count >= kMinRunningCount;
}

}  // namespace snapknn::node
