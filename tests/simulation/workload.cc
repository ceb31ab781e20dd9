#include "simulation/workload.h"

#include "base/probe.h"

namespace snapknn::simulation {
namespace {

using Mode = node::LookupRequest::Mode;

constexpr size_t kMaxPendingWriteCount = 16;
// Tokens and exported snapshots are retained for 10 minutes.
constexpr Duration kRetention = 9min;

}  // namespace

Workload::Workload(Cluster& cluster, History& history, Client& client)
    : cluster_(cluster),
      history_(history),
      client_(client),
      random_(cluster.GetScheduler().GetRandom()),
      generator_(random_, cluster.GetScenario()),
      feed_(cluster, history, client, generator_),
      tasks_(cluster.GetClient(), random_) {}

void Workload::StartTraffic(bool retries_writes) {
  const Duration write_gap = cluster_.GetScenario().mean_write_gap;
  if (retries_writes) {
    tasks_.StartPeriodicTask(write_gap, [this] { return WriteChanges(); });
    if (cluster_.GetScenario().has_exclusions)
      tasks_.StartPeriodicTask(write_gap, [this] { return ConsumeItems(); });
  }
  feed_.StartTraffic(tasks_);
  tasks_.StartPeriodicTask(4 * write_gap, [this] { return WriteWithoutToken(); });
  tasks_.StartPeriodicTask(2s, [this] { return RepeatAcknowledgedWrite(); });
  tasks_.StartPeriodicTask(
      5s, [this] { return client_.SendInvalidWrite(cluster_.DrawMachine(), generator_.DrawInvalidWrite()); });
  tasks_.StartPeriodicTask(50ms, [this] {
    return LookUpUsers(
        random_.DrawOneOf({Mode::kLatest, Mode::kLatest, Mode::kMinSnapshot, Mode::kExactSnapshot}));
  });
  tasks_.StartPeriodicTask(400ms, [this] { return ReadRecord(); });
  tasks_.StartPeriodicTask(1s, [this]() -> Task<> { co_await client_.GetStatus(cluster_.DrawMachine()); });
  if (cluster_.GetScenario().has_exports) tasks_.StartPeriodicTask(4s, [this] { return ExportSnapshot(); });
  const int requester_count = cluster_.GetScenario().has_explicit_cutoff_times ? 1 : 2;
  for (int index = 0; index < requester_count; ++index)
    tasks_.StartTask([this] { return RequestSnapshots(); });
}

// Writes of one source that overlap expect the same offset, so only one of them may apply.
Task<> Workload::WriteChanges() {
  if (pending_write_count_ >= kMaxPendingWriteCount) co_return;
  pb::WriteRequest request = generator_.DrawWrite(client_.GetCutoffClockMs());
  if (cluster_.GetScenario().has_sources && random_.DrawBool()) {
    pb::WriteRequest::Source& source = *request.mutable_source();
    source.set_name(generator_.DrawSourceName());
    source.set_expected_offset(random_.DrawBool(0.05) ? 0
                                                      : history_.GetOffsets().GetKnownOffset(source.name()));
    source.set_next_offset(source.expected_offset() + random_.DrawInteger(1, 1000));
  }
  co_await WriteWithRetries(std::move(request), 0.1);
}

// Some users exclude the best items of their lists, as a feed server does after it has shown them.
Task<> Workload::ConsumeItems() {
  node::LookupRequest lookup;
  lookup.count = random_.DrawInteger(1, cluster_.GetScenario().config.k);
  lookup.user_ids = {ConvertIndexToId(4), generator_.DrawUserId(), generator_.DrawUserId()};
  const std::optional<node::LookupReply> reply = co_await client_.SendLookup(cluster_.DrawMachine(), lookup);
  if (!reply || pending_write_count_ >= kMaxPendingWriteCount) co_return;
  pb::WriteRequest request;
  for (size_t index = 0; index < lookup.user_ids.size(); ++index) {
    for (const uint64_t item_id : CopyArray<uint64_t>(reply->entries[index].ids)) {
      AppendValue(*request.mutable_excluded_user_ids(), lookup.user_ids[index]);
      AppendValue(*request.mutable_excluded_item_ids(), item_id);
    }
  }
  if (!request.excluded_user_ids().empty()) co_await WriteWithRetries(std::move(request), 0.1);
}

// Some writes are sent to two nodes at once. Some are abandoned after BUSY, and must then have no effect.
Task<> Workload::WriteWithRetries(pb::WriteRequest request, double abandon_probability) {
  ++pending_write_count_;
  request.set_token(fmt::format("token-{}", ++last_token_));
  const Knowledge before = history_.GetKnowledge();
  const size_t sender_count = random_.DrawBool(0.1) ? 2 : 1;
  co_await RunConcurrently(cluster_.GetClient(), sender_count, [&](size_t) -> Task<> {
    bool is_only_attempt = sender_count == 1;
    while (true) {
      const WriteOutcome outcome =
          co_await client_.SendWrite(cluster_.DrawMachine(), request, before, is_only_attempt);
      if (outcome == WriteOutcome::kAcknowledged || outcome == WriteOutcome::kConflict) co_return;
      if (outcome == WriteOutcome::kUnknown) is_only_attempt = false;
      if (is_only_attempt && random_.DrawBool(abandon_probability)) co_return;
      co_await SleepFor(cluster_.GetClient(), random_.DrawDuration(20ms, 2s));
    }
  });
  --pending_write_count_;
}

Task<> Workload::WriteWithoutToken() {
  const pb::WriteRequest request = generator_.DrawNewUser();
  const WriteOutcome outcome =
      co_await client_.SendWrite(cluster_.DrawMachine(), request, history_.GetKnowledge(), true);
  if (outcome == WriteOutcome::kUnknown) history_.RecordUncertainWrite(request);
}

Task<> Workload::RepeatAcknowledgedWrite() {
  if (history_.GetWrites().empty() || cluster_.GetScheduler().GetTime() > kRetention) co_return;
  pb::WriteRequest request = random_.DrawElement(history_.GetWrites()).second;
  if (!request.has_token()) co_return;
  if (random_.DrawBool(0.7)) {
    co_await client_.SendWrite(cluster_.DrawMachine(), request, {}, false);
  } else {
    AppendValue(*request.mutable_deleted_user_ids(), uint64_t{1} << 40);
    co_await client_.SendInvalidWrite(cluster_.DrawMachine(), request);
  }
}

Task<> Workload::LookUpUsers(Mode mode) {
  node::LookupRequest request{.mode = mode, .with_scores = random_.DrawBool()};
  if (mode != Mode::kLatest) {
    request.snapshot =
        std::max<int64_t>(0, history_.GetKnowledge().snapshot + random_.DrawOneOf({-3, -2, -1, 0, 0, 0, 1}));
  }
  if (random_.DrawBool(0.3)) request.count = random_.DrawInteger(1, cluster_.GetScenario().config.k);
  const std::vector<uint64_t> user_ids = GetUserIds();
  for (int count = random_.DrawOneOf({1, 1, 1, 2, 8}); count > 0; --count)
    request.user_ids.push_back(random_.DrawElement(user_ids));
  co_await client_.SendLookup(cluster_.DrawMachine(), std::move(request));
  FollowNewSnapshot();
}

Task<> Workload::ReadRecord() {
  const Knowledge known = history_.GetKnowledge();
  pb::RecordRequest request;
  if (known.acknowledged_position > 0 && random_.DrawBool()) {
    request.set_position(random_.DrawBool() ? known.acknowledged_position
                                            : random_.DrawElement(history_.GetWrites()).first);
  } else if (random_.DrawBool()) {
    request.set_snapshot(random_.DrawInteger(0, known.snapshot + 1));
  }
  const size_t machine = cluster_.DrawMachine();
  if (co_await client_.GetRecord(machine, request)) co_await LookUpAfterRecord(machine);
  FollowNewSnapshot();
}

// With MINSNAPSHOT 0, only the node's earlier answers bound the snapshot.
Task<> Workload::LookUpAfterRecord(size_t machine) {
  co_await client_.SendLookup(machine, {.mode = Mode::kMinSnapshot, .user_ids = {0}});
}

Task<> Workload::RequestSnapshots() {
  const Duration max_gap = cluster_.GetScenario().config.snapshot_interval == 0ms ? 5s : 20s;
  while (!tasks_.IsStopping()) {
    const size_t machine = cluster_.DrawMachine();
    if (co_await client_.TakeSnapshot(machine)) co_await LookUpAfterRecord(machine);
    FollowNewSnapshot();
    co_await tasks_.SleepUnlessStopping(random_.DrawDuration(max_gap / 30, max_gap));
  }
}

Task<> Workload::ExportSnapshot() {
  pb::ExportRequest request;
  request.set_snapshot(history_.GetKnowledge().snapshot);
  request.set_with_users(random_.DrawBool());
  request.set_with_labels(true);
  request.set_with_lists(random_.DrawBool());
  request.set_with_items(random_.DrawBool());
  if (random_.DrawBool(0.7)) request.set_cursor(0);
  const uint32_t shard_count = client_.GetLastStatus().shard_count();
  if (random_.DrawBool()) request.set_lease(fmt::format("lease-{}", random_.DrawInteger(0, 1 << 30)));
  // A lease lasts 30 s from the last call that succeeded.
  const Duration lifetime = request.lease().empty() ? kRetention : 25s;
  std::optional<Duration> pin_time;
  for (int index = 0; index < 6 && shard_count > 0 && !tasks_.IsStopping(); ++index) {
    request.set_shard(random_.DrawIndex(shard_count));
    const Duration start_time = cluster_.GetClient().GetMonotonicTime();
    const std::optional<Error> error = co_await client_.ExportShard(cluster_.DrawMachine(), request);
    if (error) {
      const bool is_pinned = pin_time && cluster_.GetClient().GetMonotonicTime() < *pin_time + lifetime;
      RequireThat(!is_pinned || error->GetCode() != ErrorCode::kGone, "an export in progress fails: {}",
                  error->what());
    } else if (std::exchange(pin_time, start_time) &&
               request.snapshot() + 2 <= history_.GetKnowledge().snapshot) {
      CountProbe("client.export_of_old_snapshot");
    }
    co_await tasks_.SleepUnlessStopping(random_.DrawDuration(100ms, 5s));
  }
  // The other leases end like that of a killed tool.
  if (request.lease().empty() || random_.DrawBool()) co_return;
  pb::PinRequest release;
  release.set_snapshot(request.snapshot());
  release.set_lease(request.lease());
  release.set_releases(true);
  co_await cluster_.CallNode<bool>(cluster_.DrawMachine(), [release](node::Node& node) -> Task<bool> {
    co_await node.PinSnapshot(release);
    co_return true;
  });
}

void Workload::FollowNewSnapshot() {
  if (history_.GetKnowledge().snapshot == followed_snapshot_ || tasks_.IsStopping()) return;
  followed_snapshot_ = history_.GetKnowledge().snapshot;
  for (int index = 0; index < 4; ++index) tasks_.StartTask([this] { return LookUpUsers(Mode::kLatest); });
}

}  // namespace snapknn::simulation
