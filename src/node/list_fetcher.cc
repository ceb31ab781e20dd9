#include "node/list_fetcher.h"

#include <boost/asio/post.hpp>

#include "base/probe.h"

namespace snapknn::node {
namespace {

// If a copy has not answered after this delay, the other copy is asked too, and is preferred for a while.
constexpr Duration kHedgeDelay = 5ms;
constexpr Duration kAvoidanceTime = 100ms;

void FillEntry(LookupEntry& entry, ListOutcome outcome, std::string_view ids, std::string_view scores) {
  entry.is_present = outcome == ListOutcome::kPresent;
  entry.ids = ids;
  if (!scores.empty()) entry.scores = scores;
}

}  // namespace

ListFetcher::ListFetcher(Runtime& runtime, net::Transport& transport, rpc::Rpc& rpc, engine::Engine& engine,
                         const ClusterConfig& config)
    : runtime_(runtime),
      transport_(transport),
      engine_(engine),
      metric_(config.space.metric),
      k_(config.k),
      failure_timeout_(config.failure_timeout) {
  rpc.ServeInline(rpc::Method::kLookup,
                  [this](const std::string& queries) { return AnswerQueries(queries); });
}

std::string ListFetcher::AnswerQueries(std::string_view bytes) {
  std::string reply;
  ReadLists(engine_, metric_, CopyArray<ListQuery>(bytes),
            [&](ListOutcome outcome, std::string_view ids, std::string_view scores) {
              AppendValue(reply, outcome);
              AppendValue(reply, static_cast<uint16_t>(ids.size() / sizeof(uint64_t)));
              reply.append(ids).append(scores);
            });
  return reply;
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
              if (outcome > ListOutcome::kPresent) next_lookup->missing_indices.push_back(next_index);
              FillEntry(next_lookup->reply.entries[next_index++], outcome, ids, scores);
            });
  size_t first_index = 0;
  for (QueuedLookup& lookup : lookups) {
    const auto own_queries = std::span(queries).subspan(first_index, lookup.reply.entries.size());
    first_index += own_queries.size();
    lookup.missing_indices.empty() ? lookup.callback(std::move(lookup.reply))
                                   : ForwardLookup(std::move(lookup), own_queries);
  }
}

void ListFetcher::ForwardLookup(QueuedLookup lookup, std::span<const ListQuery> queries) {
  const auto pending =
      std::make_shared<PendingLookup>(PendingLookup{std::move(lookup), std::vector<bool>(queries.size())});
  pending->unanswered_count = pending->missing_indices.size();
  for (const uint32_t index : pending->missing_indices) {
    const auto [first, second] = ChooseCopies(queries[index].user_id);
    QueueAttempt(first, {pending, index, queries[index], second});
  }
}

std::pair<rpc::NodeId, rpc::NodeId> ListFetcher::ChooseCopies(uint64_t user_id) const {
  const rpc::Topology& topology = *engine_.GetTopology();
  const uint32_t shard = topology.GetShard(user_id);
  rpc::NodeId first = topology.GetPrimary(shard);
  rpc::NodeId second = topology.GetBackup(shard);
  // Half of the nodes prefer each copy, so that both share a hot user.
  if (engine_.GetSelf() % 2 == 1) std::swap(first, second);
  const auto slow = slow_until_.find(first);
  if (first == engine_.GetSelf() || (slow != slow_until_.end() && slow->second > runtime_.GetMonotonicTime()))
    std::swap(first, second);
  return {first, second == first ? rpc::kNoNode : second};
}

void ListFetcher::QueueAttempt(rpc::NodeId node, Attempt attempt) {
  queued_attempts_[node].push_back(std::move(attempt));
  ScheduleFlush();
}

void ListFetcher::SendBatches() {
  for (auto& [node, attempts] : std::exchange(queued_attempts_, {})) {
    const auto batch = std::make_shared<Batch>(node, std::move(attempts));
    std::string queries;
    for (const Attempt& attempt : batch->attempts) AppendValue(queries, attempt.query);
    if (node == engine_.GetSelf()) {
      CompleteBatch(*batch, AnswerQueries(queries));
      continue;
    }
    const auto on_reply = [this, batch](Result<std::string> reply) {
      runtime_.CancelTimer(batch->timer);
      if (!reply.IsOk()) slow_until_[batch->node] = runtime_.GetMonotonicTime() + kAvoidanceTime;
      CompleteBatch(*batch, reply.IsOk() ? std::string_view(reply.GetValue()) : "");
    };
    batch->call = transport_.StartCall(engine_.GetTopology()->GetAddress(node), net::Channel::kLookup,
                                       static_cast<uint8_t>(rpc::Method::kLookup),
                                       ShareBytes(std::move(queries)), on_reply);
    batch->timer =
        runtime_.StartTimer(kHedgeDelay + 2us * batch->attempts.size(), [this, batch] { HedgeBatch(batch); });
  }
}

void ListFetcher::HedgeBatch(const std::shared_ptr<Batch>& batch) {
  CountProbe("hedged_lookup");
  slow_until_[batch->node] = runtime_.GetMonotonicTime() + kAvoidanceTime;
  for (Attempt& attempt : batch->attempts) AskOtherCopy(attempt);
  batch->timer = runtime_.StartTimer(failure_timeout_ / 2, [this, batch] {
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
  const auto take_bytes = [&](size_t size) {
    const std::string_view bytes = reply.substr(0, size);
    reply.remove_prefix(bytes.size());
    return bytes;
  };
  for (Attempt& attempt : batch.attempts) {
    if (reply.size() < sizeof(ListOutcome) + sizeof(uint16_t)) {
      CompleteAttempt(attempt, ListOutcome::kUnavailable, {}, {});
      continue;
    }
    const auto outcome = LoadValue<ListOutcome>(take_bytes(sizeof(ListOutcome)));
    const size_t count = LoadValue<uint16_t>(take_bytes(sizeof(uint16_t)));
    const std::string_view ids = take_bytes(count * sizeof(uint64_t));
    CompleteAttempt(attempt, outcome, ids,
                    take_bytes(attempt.query.with_scores ? count * sizeof(double) : 0));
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
    std::exchange(lookup.callback, nullptr)(
        Error(ErrorCode::kTryAgain, "no reachable node holds user {}", uint64_t{attempt.query.user_id}));
  }
}

}  // namespace snapknn::node
