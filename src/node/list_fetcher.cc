#include "node/list_fetcher.h"

#include <boost/asio/post.hpp>

#include "base/probe.h"

namespace snapknn {
namespace {

// If a copy has not answered after this delay, the other copy is asked too, and is preferred for a while.
constexpr Duration kHedgeDelay = 5ms;
constexpr Duration kAvoidanceTime = 100ms;

}  // namespace

ListFetcher::ListFetcher(Runtime& runtime, Transport& transport, Rpc& rpc, Engine& engine,
                         const ClusterConfig& config)
    : runtime_(runtime),
      transport_(transport),
      engine_(engine),
      metric_(config.space.metric),
      failure_timeout_(config.failure_timeout) {
  rpc.ServeInline(Method::kLookup, [this](const std::string& queries) { return AnswerQueries(queries); });
}

ListFetcher::Outcome ListFetcher::ReadLocalList(const Query& query, LookupEntry& entry) {
  const UserShard* users = engine_.FindUsers(query.user_id, query.round_number, query.round_epoch);
  if (users == nullptr) return Outcome::kUnavailable;
  const bool is_readable = users->ReadUser(query.user_id, query.round_number, [&](const UserView& user) {
    entry.is_present = user.state != UserState::kAbsent;
    const size_t count = std::min<size_t>(query.count, user.list.entries.size());
    entry.ids.resize(count * sizeof(uint64_t));
    entry.scores.resize(query.with_scores ? count * sizeof(double) : 0);
    const Neighbor* neighbors = user.list.entries.data();
    char* ids = entry.ids.data();
    for (size_t rank = 0; rank < count; ++rank) std::memcpy(ids + rank * 8, &neighbors[rank].item_id, 8);
    for (size_t rank = 0; query.with_scores && rank < count; ++rank) {
      const double score = ConvertDistanceToScore(metric_, neighbors[rank].distance);
      std::memcpy(&entry.scores[rank * 8], &score, 8);
    }
  });
  if (!is_readable) return Outcome::kGone;
  return entry.is_present ? Outcome::kPresent : Outcome::kAbsent;
}

std::string ListFetcher::AnswerQueries(std::string_view queries) {
  std::string reply;
  LookupEntry entry;
  for (size_t index = 0; index < queries.size() / sizeof(Query); ++index) {
    entry.ids.clear();
    entry.scores.clear();
    AppendValue(reply, ReadLocalList(LoadValue<Query>(queries, index), entry));
    AppendValue(reply, static_cast<uint16_t>(entry.ids.size() / sizeof(uint64_t)));
    reply += entry.ids;
    reply += entry.scores;
  }
  return reply;
}

void ListFetcher::FetchLists(LookupRequest request, const pb::ReadableSnapshot& snapshot,
                             Callback<LookupReply> callback) {
  const Topology* topology = engine_.GetTopology().get();
  if (topology == nullptr)
    return callback(Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet"));
  LookupReply reply{snapshot.snapshot(), snapshot.cutoff_time_ms(),
                    std::vector<LookupEntry>(request.user_ids.size())};
  std::shared_ptr<PendingLookup> lookup;
  for (uint32_t index = 0; index < request.user_ids.size(); ++index) {
    const Query query{request.user_ids[index], snapshot.round().number(), snapshot.round().epoch(),
                      static_cast<uint16_t>(request.count), request.with_scores};
    if (ReadLocalList(query, reply.entries[index]) <= Outcome::kPresent) continue;
    if (!lookup) lookup = std::make_shared<PendingLookup>();
    ++lookup->unanswered_count;
    const uint32_t shard = topology->GetShard(query.user_id);
    NodeId first = topology->GetPrimary(shard);
    NodeId second = topology->GetBackup(shard);
    const auto is_avoided = [&](NodeId node) {
      const auto slow = slow_until_.find(node);
      return node == engine_.GetSelf() ||
             (slow != slow_until_.end() && slow->second > runtime_.GetMonotonicTime());
    };
    // Half of the nodes prefer each copy, so that both share a hot user.
    if (engine_.GetSelf() % 2 == 1) std::swap(first, second);
    if (is_avoided(first)) std::swap(first, second);
    QueueAttempt(first, {lookup, index, query, second == first ? kNoNode : second});
  }
  if (!lookup) return callback(std::move(reply));
  lookup->is_answered.resize(reply.entries.size());
  lookup->is_exact = request.mode == LookupRequest::Mode::kExactSnapshot;
  lookup->reply = std::move(reply);
  lookup->callback = std::move(callback);
}

void ListFetcher::QueueAttempt(NodeId node, Attempt attempt) {
  // Lookups that are already buffered get to share the messages.
  if (queued_attempts_.empty()) boost::asio::post(runtime_.GetExecutor(), [this] { SendBatches(); });
  queued_attempts_[node].push_back(std::move(attempt));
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
    batch->call =
        transport_.StartCall(engine_.GetTopology()->GetAddress(node), Channel::kLookup,
                             static_cast<uint8_t>(Method::kLookup), ShareBytes(std::move(queries)), on_reply);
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
  if (attempt.other_copy == kNoNode) return;
  attempt.running_count = std::make_shared<uint8_t>(2);
  const NodeId node = std::exchange(attempt.other_copy, kNoNode);
  QueueAttempt(node, attempt);
}

void ListFetcher::CompleteBatch(Batch& batch, std::string_view reply) {
  const auto take_bytes = [&](size_t size) {
    const std::string_view bytes = reply.substr(0, size);
    reply.remove_prefix(bytes.size());
    return bytes;
  };
  for (Attempt& attempt : batch.attempts) {
    if (reply.size() < sizeof(Outcome) + sizeof(uint16_t)) {
      CompleteAttempt(attempt, Outcome::kUnavailable, {}, {});
      continue;
    }
    const auto outcome = LoadValue<Outcome>(take_bytes(sizeof(Outcome)));
    const size_t count = LoadValue<uint16_t>(take_bytes(sizeof(uint16_t)));
    const std::string_view ids = take_bytes(count * sizeof(uint64_t));
    CompleteAttempt(attempt, outcome, ids,
                    take_bytes(attempt.query.with_scores ? count * sizeof(double) : 0));
  }
}

void ListFetcher::CompleteAttempt(Attempt& attempt, Outcome outcome, std::string_view ids,
                                  std::string_view scores) {
  PendingLookup& lookup = *attempt.lookup;
  if (!lookup.callback || lookup.is_answered[attempt.index]) return;
  if (outcome <= Outcome::kPresent) {
    lookup.is_answered[attempt.index] = true;
    lookup.reply.entries[attempt.index] = {outcome == Outcome::kPresent, std::string(ids),
                                           std::string(scores)};
    if (--lookup.unanswered_count == 0) std::exchange(lookup.callback, nullptr)(std::move(lookup.reply));
  } else if (outcome == Outcome::kGone) {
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

}  // namespace snapknn
