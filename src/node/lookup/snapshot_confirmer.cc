#include "node/lookup/snapshot_confirmer.h"

#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::node {
namespace {

// In failure timeouts since the last accepted heartbeat. An election takes about one. A node that is cut off
// for longer should fail its lookups at once, so that its clients leave it.
constexpr int kMaxFallbackDuration = 2;
// All nodes together read the head at most once in this time, which leaves the store room for the election.
constexpr Duration kMinClusterReadInterval = 1ms;

}  // namespace

SnapshotConfirmer::SnapshotConfirmer(Runtime& runtime, const ClusterConfig& config,
                                     const engine::Engine& engine, CoordinatorLink& link,
                                     metadata::MetadataStore& metadata)
    : runtime_(runtime),
      failure_timeout_(config.failure_timeout),
      engine_(engine),
      link_(link),
      metadata_(metadata) {
  SpawnTask(runtime_, [this] { return RunFallback(); });
}

void SnapshotConfirmer::ConfirmSnapshot(std::function<void(bool)> callback) {
  callbacks_.push_back(std::move(callback));
  if (callbacks_.size() == 1 && link_.IsCoordinatorSuspected()) link_.GetChangeSignal().NotifyAll();
  AskCoordinator(GetEndTicket());
}

void SnapshotConfirmer::AskCoordinator(uint64_t end_ticket) {
  link_.RefreshPublication([this, end_ticket](bool is_refreshed) {
    if (is_refreshed || GetRemainingTime() <= 0s) return CompleteCalls(end_ticket, is_refreshed);
    if (!std::exchange(has_failed_refresh_, true)) link_.GetChangeSignal().NotifyAll();
  });
}

void SnapshotConfirmer::CompleteCalls(uint64_t end_ticket, bool is_confirmed) {
  while (first_ticket_ < end_ticket) {
    const std::function<void(bool)> callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    ++first_ticket_;
    callback(is_confirmed);
  }
}

Duration SnapshotConfirmer::GetRemainingTime() const {
  const Duration heartbeat_time = link_.GetAcceptedHeartbeatTime();
  if (heartbeat_time <= exhausted_heartbeat_time_ || !engine_.GetTopology()) return 0s;
  return heartbeat_time + kMaxFallbackDuration * failure_timeout_ - runtime_.GetMonotonicTime();
}

Task<> SnapshotConfirmer::RunFallback() {
  while (true) {
    co_await link_.GetChangeSignal().WaitUntil([&] {
      return !callbacks_.empty() &&
             (has_failed_refresh_ || (link_.IsCoordinatorSuspected() && GetRemainingTime() > 0s));
    });
    if (link_.IsPublicationCurrent()) {
      CompleteCalls(GetEndTicket(), true);
    } else if (has_failed_refresh_ && (link_.IsConnected() || GetRemainingTime() <= 0s)) {
      has_failed_refresh_ = false;
      AskCoordinator(GetEndTicket());
    } else {
      co_await AskStore();
    }
  }
}

Task<> SnapshotConfirmer::AskStore() {
  const uint64_t end_ticket = GetEndTicket();
  const Duration start_time = runtime_.GetMonotonicTime();
  const Duration heartbeat_time = link_.GetAcceptedHeartbeatTime();
  const uint64_t known_sequence = engine_.GetPublication().revision().sequence();
  const auto read_head = [&]() -> Task<pb::Head> {
    co_return ParseMessage<pb::Head>(co_await metadata_.ReadCurrentHead());
  };
  Result<pb::Head> head = co_await CatchError(read_head());

  const pb::Publication& publication = engine_.GetPublication();
  // A store that lacks a transaction that this node has seen was rolled back, and proves nothing.
  const bool is_valid = head.IsOk() && head.GetValue().revision().sequence() >= known_sequence &&
                        head.GetValue().revision().cluster_id() == publication.revision().cluster_id();
  const bool knows_read_setting =
      is_valid && head.GetValue().reads().change_count() <= publication.reads().change_count();
  if (is_valid && !knows_read_setting) CountProbe("newer_read_setting_found_in_store");
  if (knows_read_setting &&
      head.GetValue().published_snapshot() <= publication.snapshots().rbegin()->snapshot()) {
    CountProbe(engine_.HasPreparedSnapshot() ? "prepared_snapshot_found_unpublished"
                                             : "snapshot_confirmed_by_store");
    CompleteCalls(end_ticket, true);
    const auto node_count = static_cast<int64_t>(engine_.GetTopology()->GetLiveNodes().size());
    co_await SleepFor(runtime_,
                      start_time + node_count * kMinClusterReadInterval - runtime_.GetMonotonicTime());
    co_return;
  }
  // The prepared snapshot is committed, but the commit may lack its witnesses. Until the next coordinator has
  // made it safe, the old snapshot may be too old, and the new one may yet be lost.
  if (is_valid && engine_.HasPreparedSnapshot()) {
    CountProbe("lookup_awaits_coordinator");
    co_await link_.GetChangeSignal().WaitUntil(
        [&] { return link_.GetAcceptedHeartbeatTime() > heartbeat_time || !engine_.HasPreparedSnapshot(); },
        GetRemainingTime());
    co_return;
  }
  exhausted_heartbeat_time_ = heartbeat_time;
}

}  // namespace snapknn::node
