#include "node/lookup/list_fetcher.h"

#include <boost/asio/post.hpp>

#include "base/probe.h"

namespace snapknn::node {
namespace {

// If a copy has not answered after this delay, the other copy is asked too, and is preferred for a while.
constexpr Duration kHedgeDelay = 5ms;
constexpr Duration kAvoidanceTime = 100ms;
// A peer answers a batch of this size in about a millisecond, so its replies show that it makes progress.
constexpr size_t kMaxBatchSize = 1024;
// Bounds the jobs that this node's own lookups add to Pool::kLookup, where none can be cancelled.
constexpr size_t kMaxRunningLocalBatches = 64;
// The other copy answers overdue queries, so no client's budget bounds them. A peer with more of them gets no
// hedged query, and is not preferred to a copy with fewer.
constexpr size_t kMaxOverdueQueries = 16 * kMaxBatchSize;
// This many abandoned batches can occupy every thread of Pool::kLookup, so the peers' batches add no further
// job.
constexpr size_t kMaxAbandonedBatches = 4;

void FillEntry(LookupEntry& entry, ListOutcome outcome, std::string_view ids, std::string_view scores) {
  entry.is_present = outcome == ListOutcome::kPresent;
  entry.ids = ids;
  if (!scores.empty()) entry.scores = scores;
}

struct ListReply {
  ListOutcome outcome = ListOutcome::kUnavailable;
  std::string_view ids;
  std::string_view scores;
};

// Removes the first list from `reply`, which has the wire format. A missing list is unavailable.
ListReply TakeListReply(std::string_view& reply, bool with_scores) {
  if (reply.size() < sizeof(ListOutcome) + sizeof(uint16_t)) return {};
  const auto take_bytes = [&](size_t size) {
    const std::string_view bytes = reply.substr(0, size);
    reply.remove_prefix(bytes.size());
    return bytes;
  };
  const auto outcome = LoadValue<ListOutcome>(take_bytes(sizeof(ListOutcome)));
  const size_t count = LoadValue<uint16_t>(take_bytes(sizeof(uint16_t)));
  return {outcome, take_bytes(count * sizeof(uint64_t)),
          take_bytes(with_scores ? count * sizeof(double) : 0)};
}

// Replaces each kWouldBlock list of `reply` with the next list of `blocked_reply`.
std::string MergeReplies(std::span<const ListQuery> queries, std::string_view reply,
                         std::string_view blocked_reply) {
  std::string merged_reply;
  for (const ListQuery& query : queries) {
    ListReply list = TakeListReply(reply, query.with_scores);
    if (list.outcome == ListOutcome::kWouldBlock) list = TakeListReply(blocked_reply, query.with_scores);
    AppendListReply(merged_reply, list.outcome, list.ids, list.scores);
  }
  return merged_reply;
}

}  // namespace

ListFetcher::ListFetcher(Runtime& runtime, net::Transport& transport, rpc::Rpc& rpc, engine::Engine& engine,
                         const CoordinatorLink& link, const row_store::RowCache& row_cache,
                         const ClusterConfig& config, const Tuning& tuning)
    : runtime_(runtime),
      transport_(transport),
      engine_(engine),
      link_(link),
      row_cache_(row_cache),
      metric_(config.space.metric),
      k_(config.k),
      failure_timeout_(config.failure_timeout),
      peer_read_bytes_(tuning.peer_read_bytes) {
  rpc.ServeWithCallback(rpc::Method::kLookup, std::bind_front(&ListFetcher::ServePeer, this));
}

void ListFetcher::ServePeer(std::string bytes, Callback<std::string> callback) {
  // The peers replace the batches that time out, so the queue would otherwise grow without a bound.
  const Duration deadline = runtime_.GetMonotonicTime() + failure_timeout_;
  peer_scheduler_.RunWork([this, deadline, bytes = std::move(bytes), callback = std::move(callback)] {
    if (runtime_.GetMonotonicTime() <= deadline) return AnswerQueries(bytes, /*is_local=*/false, callback);
    callback(
        Error(ErrorCode::kBusy, "the lookup has waited over {} ms behind others", failure_timeout_ / 1ms));
  });
}

void ListFetcher::AnswerQueries(std::string_view bytes, bool is_local,
                                const Callback<std::string>& callback) {
  std::vector<ListQuery> queries = CopyArray<ListQuery>(bytes);
  std::string reply;
  std::vector<ListQuery> blocked_queries;
  auto next_query = queries.begin();
  ReadLists(engine_, metric_, queries,
            [&](ListOutcome outcome, std::string_view ids, std::string_view scores) {
              if (outcome == ListOutcome::kWouldBlock) blocked_queries.push_back(*next_query);
              ++next_query;
              AppendListReply(reply, outcome, ids, scores);
            });
  if (blocked_queries.empty()) return callback(std::move(reply));
  if (!is_local && abandoned_batch_count_ >= kMaxAbandonedBatches)
    return callback(MergeReplies(queries, reply, ""));
  const auto batch =
      std::make_shared<BlockedBatch>(BlockedBatch{std::move(queries), std::move(reply), callback});
  if (!is_local) StartDiskTimeout(batch);
  SpawnTask(runtime_, [this, batch, blocked_queries = std::move(blocked_queries)]() -> Task<> {
    const std::string blocked_reply = co_await ReadBlockedLists(runtime_, engine_, metric_, blocked_queries);
    ++finished_disk_batch_count_;
    runtime_.CancelTimer(batch->timer);
    if (batch->callback) co_return batch->callback(MergeReplies(batch->queries, batch->reply, blocked_reply));
    --abandoned_batch_count_;
  });
}

// A running batch holds a part of its peer's share of the replies (net/reply_limiter.h), for which batches of
// resident lists wait. So if the disk finishes nothing for as long as the peer waits, the batch is abandoned:
// its blocked lists are reported as unavailable.
void ListFetcher::StartDiskTimeout(const std::shared_ptr<BlockedBatch>& batch) {
  batch->timer =
      runtime_.StartTimer(failure_timeout_ / 2, [this, batch, start_count = finished_disk_batch_count_] {
        if (finished_disk_batch_count_ > start_count) return StartDiskTimeout(batch);
        CountProbe("blocked_batch_abandoned");
        ++abandoned_batch_count_;
        const BlockedBatch abandoned = std::exchange(*batch, {});
        abandoned.callback(MergeReplies(abandoned.queries, abandoned.reply, ""));
      });
}

void ListFetcher::FetchLists(const LookupRequest& request, const pb::ReadableSnapshot& snapshot,
                             Callback<LookupReply>&& callback) {
  if (!engine_.GetTopology())
    return callback(Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet"));
  for (const uint64_t user_id : request.user_ids) {
    queued_queries_.push_back({user_id, snapshot.round().number(), snapshot.round().epoch(),
                               static_cast<uint16_t>(request.GetCount(k_)), request.with_scores});
  }
  queued_lookups_.push_back(
      {{snapshot.snapshot(), snapshot.cutoff_time_ms(), std::vector<LookupEntry>(request.user_ids.size())},
       std::move(callback),
       request.mode == LookupRequest::Mode::kExactSnapshot});
  // A longer queue would overlap no more cache misses, and would itself leave the cache.
  queued_queries_.size() < engine::UserShard::kMaxQueryCount ? ScheduleFlush() : ReadQueuedLookups();
}

// The lookups that have already arrived, on any connection, get to share cache misses and messages.
void ListFetcher::ScheduleFlush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  boost::asio::post(runtime_.GetExecutor(), [this] {
    ReadQueuedLookups();
    is_flush_scheduled_ = false;
    if (!queued_lookups_.empty()) ScheduleFlush();
    SendBatches();
  });
}

void ListFetcher::ReadQueuedLookups() {
  if (queued_lookups_.empty()) return;
  std::vector<QueuedLookup> lookups = std::exchange(queued_lookups_, {});
  const std::vector<ListQuery> queries = std::exchange(queued_queries_, {});
  queued_lookups_.reserve(engine::UserShard::kMaxQueryCount);
  queued_queries_.reserve(engine::UserShard::kMaxQueryCount);
  auto next_lookup = lookups.begin();
  uint32_t next_index = 0;
  ReadLists(engine_, metric_, queries,
            [&](ListOutcome outcome, std::string_view ids, std::string_view scores) {
              for (; next_index == next_lookup->reply.entries.size(); next_index = 0) ++next_lookup;
              if (outcome > ListOutcome::kPresent)
                next_lookup->missing_entries.push_back({next_index, outcome == ListOutcome::kWouldBlock});
              FillEntry(next_lookup->reply.entries[next_index++], outcome, ids, scores);
            });
  size_t first_index = 0;
  for (QueuedLookup& lookup : lookups) {
    const auto own_queries = std::span(queries).subspan(first_index, lookup.reply.entries.size());
    first_index += own_queries.size();
    lookup.missing_entries.empty() ? lookup.callback(std::move(lookup.reply))
                                   : ForwardLookup(std::move(lookup), own_queries);
  }
}

void ListFetcher::ForwardLookup(QueuedLookup lookup, std::span<const ListQuery> queries) {
  const auto pending =
      std::make_shared<PendingLookup>(PendingLookup{std::move(lookup), std::vector<bool>(queries.size())});
  pending->unanswered_count = pending->missing_entries.size();
  for (const auto [index, is_blocked] : pending->missing_entries) {
    const auto [first, second] = ChooseCopies(queries[index].user_id, is_blocked);
    QueueAttempt(first, {pending, index, queries[index], second});
  }
}

std::pair<rpc::NodeId, rpc::NodeId> ListFetcher::ChooseCopies(uint64_t user_id, bool is_blocked) const {
  const rpc::Topology& topology = *engine_.GetTopology();
  const uint32_t shard = topology.GetShard(user_id);
  rpc::NodeId first = topology.GetPrimary(shard);
  rpc::NodeId second = topology.GetBackup(shard);
  // Half of the nodes prefer each copy, so that both share a hot user. When memory is short, all prefer the
  // primary, so that only one copy of each list has to stay in memory.
  if (engine_.GetSelf() % 2 == 1 && row_cache_.GetSpilledBytes() == 0) std::swap(first, second);
  const auto peer = peers_.find(first);
  const bool is_slow = peer != peers_.end() && peer->second.slow_until > runtime_.GetMonotonicTime();
  const bool prefers_second = HasBacklog(first) == HasBacklog(second) ? is_slow : HasBacklog(first);
  if (prefers_second || (first == engine_.GetSelf() && !is_blocked)) std::swap(first, second);
  return {first, second == first ? rpc::kNoNode : second};
}

bool ListFetcher::HasBacklog(rpc::NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.overdue_query_count > kMaxOverdueQueries;
}

void ListFetcher::QueueAttempt(rpc::NodeId node, Attempt attempt) {
  std::vector<std::shared_ptr<Batch>>& batches = queued_batches_[node];
  // A node runs at least one batch of each peer at a time, whatever its own limit on replies.
  const size_t node_count = engine_.GetTopology()->GetLiveNodes().size();
  if (batches.empty() || batches.back()->attempts.size() == kMaxBatchSize ||
      batches.back()->max_reply_bytes * node_count >= peer_read_bytes_)
    batches.push_back(std::make_shared<Batch>(node));
  batches.back()->max_reply_bytes += attempt.query.GetMaxReplyBytes();
  batches.back()->attempts.push_back(std::move(attempt));
  ScheduleFlush();
}

void ListFetcher::SendBatches() {
  for (const auto& [node, batches] : std::exchange(queued_batches_, {})) {
    for (const std::shared_ptr<Batch>& batch : batches) SendBatch(batch);
  }
  StartDeferredBatches();
}

// Discards the batches that have timed out or that the other copy has answered, which bounds the backlog.
void ListFetcher::StartDeferredBatches() {
  while (!deferred_local_batches_.empty()) {
    const std::shared_ptr<Batch> batch = deferred_local_batches_.front();
    const bool is_obsolete = std::ranges::all_of(batch->attempts, &Attempt::IsObsolete);
    if (!is_obsolete && running_local_batch_count_ >= kMaxRunningLocalBatches) return;
    deferred_local_batches_.pop_front();
    is_obsolete ? runtime_.CancelTimer(batch->timer) : StartBatch(batch);
  }
}

void ListFetcher::SendBatch(const std::shared_ptr<Batch>& batch) {
  batch->number = ++sent_batch_count_;
  batch->timer =
      runtime_.StartTimer(kHedgeDelay + 2us * batch->attempts.size(), [this, batch] { HedgeBatch(batch); });
  const bool has_backlog =
      running_local_batch_count_ >= kMaxRunningLocalBatches || !deferred_local_batches_.empty();
  if (batch->node == engine_.GetSelf() && has_backlog) return deferred_local_batches_.push_back(batch);
  StartBatch(batch);
}

void ListFetcher::StartBatch(const std::shared_ptr<Batch>& batch) {
  const bool is_local = batch->node == engine_.GetSelf();
  std::string queries;
  for (const Attempt& attempt : batch->attempts) AppendValue(queries, attempt.query);
  const auto on_reply = [this, batch, is_local](Result<std::string> reply) {
    if (is_local) --running_local_batch_count_;
    if (!deferred_local_batches_.empty()) ScheduleFlush();
    runtime_.CancelTimer(batch->timer);
    Peer& peer = peers_[batch->node];
    // A local batch whose lists have become resident overtakes the others, and says nothing about the disk.
    if (!is_local || batch->is_reading_local_disk) {
      peer.reply_time = runtime_.GetMonotonicTime();
      peer.replied_batch_number = batch->number;
    }
    if (!reply.IsOk()) peer.slow_until = peer.reply_time + kAvoidanceTime;
    CompleteBatch(*batch, reply.IsOk() ? std::string_view(reply.GetValue()) : "");
  };
  if (is_local) {
    ++running_local_batch_count_;
    AnswerQueries(queries, /*is_local=*/true, on_reply);
    batch->is_reading_local_disk = true;
    return;
  }
  batch->call = transport_.StartCall(engine_.GetTopology()->GetDestination(batch->node),
                                     net::Channel::kLookup, static_cast<uint8_t>(rpc::Method::kLookup),
                                     ShareBytes(std::move(queries)), on_reply);
}

void ListFetcher::HedgeBatch(const std::shared_ptr<Batch>& batch) {
  CountProbe("hedged_lookup");
  peers_[batch->node].slow_until = runtime_.GetMonotonicTime() + kAvoidanceTime;
  if (batch->node != engine_.GetSelf()) batch->overdue_query_count = batch->attempts.size();
  peers_[batch->node].overdue_query_count += batch->overdue_query_count;
  SendHedges(batch);
  StartBatchTimeout(batch);
}

// A copy with a backlog is asked once the backlog ends, or by CompleteAttempt if `batch` fails or times out.
void ListFetcher::SendHedges(const std::shared_ptr<Batch>& batch) {
  bool has_deferred_hedge = false;
  for (Attempt& attempt : batch->attempts) {
    if (attempt.IsObsolete()) continue;
    if (HasBacklog(attempt.other_copy)) {
      has_deferred_hedge = true;
    } else {
      AskOtherCopy(attempt);
    }
  }
  if (has_deferred_hedge) runtime_.StartTimer(kAvoidanceTime, [this, batch] { SendHedges(batch); });
}

// A peer that still replies to earlier batches is busy, not unreachable, so the timeout then restarts.
void ListFetcher::StartBatchTimeout(const std::shared_ptr<Batch>& batch) {
  const Duration start_time = runtime_.GetMonotonicTime();
  batch->timer = runtime_.StartTimer(failure_timeout_ / 2, [this, batch, start_time] {
    const Peer& peer = peers_[batch->node];
    if (peer.reply_time > start_time && peer.replied_batch_number < batch->number)
      return StartBatchTimeout(batch);
    transport_.CancelCall(batch->call);
    CompleteBatch(*batch, "");
  });
}

void ListFetcher::AskOtherCopy(Attempt& attempt) {
  if (attempt.other_copy == rpc::kNoNode) return;
  attempt.running_count = std::make_shared<uint8_t>(2);
  const rpc::NodeId node = std::exchange(attempt.other_copy, rpc::kNoNode);
  QueueAttempt(node, attempt);
}

void ListFetcher::CompleteBatch(Batch& batch, std::string_view reply) {
  peers_[batch.node].overdue_query_count -= std::exchange(batch.overdue_query_count, 0);
  // A read from this node's own disk cannot be cancelled, so it may complete a batch that has timed out.
  for (Attempt& attempt : std::exchange(batch.attempts, {})) {
    const ListReply list = TakeListReply(reply, attempt.query.with_scores);
    CompleteAttempt(attempt, list.outcome, list.ids, list.scores);
  }
}

void ListFetcher::CompleteAttempt(Attempt& attempt, ListOutcome outcome, std::string_view ids,
                                  std::string_view scores) {
  PendingLookup& lookup = *attempt.lookup;
  if (!lookup.callback || lookup.is_answered[attempt.index]) return;
  if (outcome <= ListOutcome::kPresent) {
    lookup.is_answered[attempt.index] = true;
    FillEntry(lookup.reply.entries[attempt.index], outcome, ids, scores);
    if (--lookup.unanswered_count == 0) std::exchange(lookup.callback, nullptr)(std::move(lookup.reply));
  } else if (outcome == ListOutcome::kGone) {
    std::exchange(lookup.callback,
                  nullptr)(Error(lookup.is_exact ? ErrorCode::kGone : ErrorCode::kTryAgain,
                                 "snapshot {} is no longer retained", lookup.reply.snapshot));
  } else {
    AskOtherCopy(attempt);
    if (attempt.running_count && --*attempt.running_count > 0) return;
    const std::string missing_data(link_.GetMissingData());
    std::exchange(lookup.callback, nullptr)(
        Error(ErrorCode::kTryAgain, "no reachable node holds user {}{}{}", uint64_t{attempt.query.user_id},
              missing_data.empty() ? "" : "; the cluster is waiting for ", missing_data));
  }
}

}  // namespace snapknn::node
