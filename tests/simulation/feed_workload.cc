#include "simulation/feed_workload.h"

#include <fmt/ranges.h>

#include "base/probe.h"

namespace snapknn::simulation {
namespace {

constexpr Duration kChangesRetention = 10min;

}  // namespace

FeedWorkload::FeedWorkload(Cluster& cluster, History& history, Client& client, WriteGenerator& generator)
    : cluster_(cluster),
      history_(history),
      client_(client),
      generator_(generator),
      random_(cluster.GetScheduler().GetRandom()),
      acknowledged_interval_ms_(cluster.GetScenario().config.snapshot_interval.count()) {}

void FeedWorkload::StartTraffic(TaskGroup& tasks) {
  const auto start_reads = [&](Duration mean_gap, Task<bool> (FeedWorkload::*read)(size_t)) {
    tasks.StartPeriodicTask(mean_gap,
                            [this, read]() -> Task<> { co_await (this->*read)(cluster_.DrawMachine()); });
  };
  const Scenario& scenario = cluster_.GetScenario();
  if (scenario.has_searches) start_reads(250ms, &FeedWorkload::SearchItems);
  if (scenario.has_change_readers) start_reads(400ms, &FeedWorkload::ReadChanges);
  if (scenario.has_sources) {
    start_reads(300ms, &FeedWorkload::ReadOffset);
    if (scenario.has_exports) tasks.StartPeriodicTask(2s, [this] { return ExportOffsets(); });
  }
  if (scenario.has_interval_changes) tasks.StartTask([this, &tasks] { return ChangeIntervals(tasks); });
}

node::SearchRequest FeedWorkload::DrawSearch() {
  using enum node::SearchRequest::Subject;
  node::SearchRequest request;
  if (next_page_ && random_.DrawBool()) {
    request = *std::exchange(next_page_, std::nullopt);
  } else {
    request.subject = random_.DrawOneOf({kVector, kUser, kItem});
    if (request.subject == kVector) request.vector = ViewBytes(generator_.DrawVector());
    if (request.subject == kUser) request.subject_id = generator_.DrawUserId();
    if (request.subject == kItem) request.subject_id = generator_.DrawItemId();
    if (cluster_.GetScenario().has_labels && random_.DrawBool()) request.filter = generator_.DrawFilter();
  }
  request.count = random_.DrawOneOf({0, 1, 7, 60, 1000});
  request.with_scores = random_.DrawBool(0.8);
  request.min_snapshot.reset();
  if (random_.DrawBool(0.3))
    request.min_snapshot = history_.GetKnowledge().snapshot + random_.DrawOneOf({0, 0, 1});
  return request;
}

Task<bool> FeedWorkload::SearchItems(size_t machine) {
  node::SearchRequest request = DrawSearch();
  const Knowledge before = history_.GetKnowledge();
  const Reply<node::LookupReply> reply = co_await cluster_.CallWithCallback<node::LookupReply>(
      machine, [request](node::Node& node, Callback<node::LookupReply> callback) {
        node.StartSearch(request, std::move(callback));
      });
  const std::optional<node::LookupReply> answer = UnwrapReply("search", machine, reply);
  if (!answer) co_return false;
  history_.RecordSearch(request, before, *answer);

  // The next page either starts after the last item of this one, or excludes all of its items.
  const node::LookupEntry& entry = answer->entries.front();
  if (!entry.scores.empty() && random_.DrawBool(0.7)) {
    request.after = {CopyArray<double>(entry.scores).back(), CopyArray<uint64_t>(entry.ids).back()};
  } else {
    request.excluded_ids += entry.ids;
  }
  if (!entry.ids.empty()) next_page_ = std::move(request);
  CountProbe("client.search_answered");
  co_return true;
}

Task<bool> FeedWorkload::ReadChanges(size_t machine) {
  const uint32_t shard_count = client_.GetLastStatus().shard_count();
  if (shard_count == 0) co_return false;
  const ShardMap shard_map = CreateShardMap(client_.GetLastStatus());
  const uint32_t shard = random_.DrawIndex(shard_count);
  const auto next_snapshot = static_cast<int64_t>(history_.GetKnowledge().snapshot + 1);
  const uint64_t snapshot =
      random_.DrawInteger(random_.DrawBool() ? 1 : std::max<int64_t>(1, next_snapshot - 2), next_snapshot);
  const Reply<std::string> reply = co_await cluster_.CallNode<std::string>(
      machine, [=](node::Node& node) { return node.GetChanges(snapshot, shard); });
  const bool is_gone = !reply.result.IsOk() && reply.result.GetError().GetCode() == ErrorCode::kGone;
  if (is_gone && cluster_.GetScheduler().GetTime() > kChangesRetention) co_return true;
  const std::optional<std::string> user_ids = UnwrapReply("changes", machine, reply);
  if (!user_ids) co_return false;
  history_.RecordChanges(snapshot, shard, shard_map, CopyArray<uint64_t>(*user_ids));
  if (!user_ids->empty()) CountProbe("client.changes_read");
  co_return true;
}

Task<bool> FeedWorkload::ReadOffset(size_t machine) {
  const std::string name = generator_.DrawSourceName();
  const uint64_t known_offset = history_.GetOffsets().GetKnownOffset(name);
  const Reply<uint64_t> reply = co_await cluster_.CallNode<uint64_t>(
      machine, [name](node::Node& node) { return node.GetOffset(name); });
  const std::optional<uint64_t> offset = UnwrapReply("offset", machine, reply);
  if (offset) history_.GetOffsets().RecordOffset(name, *offset, known_offset);
  co_return offset.has_value();
}

Task<> FeedWorkload::ExportOffsets() {
  const uint64_t snapshot = history_.GetKnowledge().snapshot;
  using Offsets = std::map<std::string, uint64_t>;
  static constexpr auto kCollectOffsets = [](pb::PinRequest pin, node::Node& node) -> Task<Offsets> {
    Offsets offsets;
    co_await node.ExportOffsets(std::move(pin), [&](const std::vector<node::SourceOffset>& page) {
      for (const auto& [name, offset] : page) offsets[name] = offset;
    });
    co_return offsets;
  };
  pb::PinRequest pin;
  pin.set_snapshot(snapshot);
  auto reply =
      co_await cluster_.CallNode<Offsets>(cluster_.DrawMachine(), std::bind_front(kCollectOffsets, pin));
  if (reply.result.IsOk()) history_.RecordExportedOffsets(snapshot, std::move(reply.result.GetValue()));
}

Task<> FeedWorkload::ChangeIntervals(TaskGroup& tasks) {
  while (!tasks.IsStopping()) {
    pb::AdminRequest request;
    request.set_snapshot_interval_ms(random_.DrawBool(0.2) ? 0 : random_.DrawInteger(400, 3000));
    // The first attempt goes to a paused node, if there is one, and times out long before most pauses end.
    size_t machine = cluster_.DrawMachine();
    for (const size_t other : cluster_.GetMachines()) {
      if (uncertain_intervals_ms_.empty() && cluster_.GetConditions(other).is_paused) machine = other;
    }
    if (co_await client_.RunAdminAction(machine, request, /*timeout=*/1s)) {
      acknowledged_interval_ms_ = request.snapshot_interval_ms();
      uncertain_intervals_ms_.clear();  // No earlier attempt may take effect any more.
      CountProbe("client.interval_changed");
    } else {
      uncertain_intervals_ms_.insert(request.snapshot_interval_ms());
      // The next request follows soon, so that it can overtake this one.
      co_await tasks.SleepUnlessStopping(random_.DrawDuration(10ms, 1s));
      continue;
    }
    co_await tasks.SleepUnlessStopping(random_.DrawDuration(1s, random_.DrawOneOf({3s, 30s})));
    if (const auto status = co_await client_.GetStatus(cluster_.DrawMachine()))
      CheckInterval(status->snapshot_interval_ms());
  }
}

void FeedWorkload::CheckInterval(uint64_t interval_ms) const {
  RequireThat(interval_ms == acknowledged_interval_ms_ || uncertain_intervals_ms_.contains(interval_ms),
              "the snapshot interval is {} ms, expected {} or one of {}", interval_ms,
              acknowledged_interval_ms_, uncertain_intervals_ms_);
}

}  // namespace snapknn::simulation
