#include "coordinator/sequencer.h"

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

constexpr Duration kTokenLifetime = 11min;  // The promised 10 minutes, and a margin for clock rates.
constexpr size_t kMaxTokenCount = 4'000'000;
constexpr uint64_t kMaxBacklogEntryCount = 16'384;
constexpr size_t kRowBytes = 256 << 10;  // A row is closed once it has this size.

}  // namespace

Task<> Sequencer::LoadLog() {
  for (const auto& [position, record] : context_.state.log.rows) IndexRecord(record);
  for (const auto& [position, record] : context_.state.tokens.rows) {
    IndexRecord(record);
    token_row_times_[position] = context_.GetTime();
    // Millions of tokens take seconds, during which the lease must be renewed.
    if (tokens_.size() > kMaxTokenCount / 64) co_await SleepFor(context_.runtime, 1us);
  }
}

void Sequencer::IndexRecord(const pb::LogRecord& record) {
  for (const TokenRecord& token : CopyArray<TokenRecord>(record.tokens())) {
    tokens_[{token.token_hash_low, token.token_hash_high}] = token;
  }
  for (const pb::LogEntry& entry : record.entries()) {
    if (entry.first_position() > context_.state.head.processed_position()) AddToBacklog(entry, 1);
  }
  last_write_time_ = context_.GetTime();
}

void Sequencer::AddToBacklog(const pb::LogEntry& entry, int64_t sign) {
  backlog_.entry_count += sign;
  backlog_.byte_count += sign * entry.segment().size();
  backlog_.item_count += sign * entry.item_count();
  backlog_.user_count += sign * entry.user_count();
}

double Sequencer::GetBacklogShare() const {
  const pb::SnapshotRecord& totals = context_.state.head.totals();
  const double pair_count = static_cast<double>(backlog_.item_count) * totals.user_count() +
                            static_cast<double>(backlog_.user_count) * totals.item_count();
  const auto node_count = static_cast<double>(context_.GetTopology().GetLiveNodes().size());
  return std::max({backlog_.byte_count / (node_count * context_.tuning.backlog_bytes_per_node),
                   pair_count / (node_count * context_.tuning.backlog_pairs_per_node),
                   static_cast<double>(backlog_.entry_count) / kMaxBacklogEntryCount});
}

Task<pb::CommitWritesReply> Sequencer::CommitWrites(pb::CommitWritesRequest request) {
  // A short wait slows a fast writer down without making it send its data again.
  if (!co_await context_.changed.WaitUntil([&] { return GetBacklogShare() < 1 || context_.IsStopped(); },
                                           context_.config.failure_timeout / 2)) {
    CountProbe("backpressure");
    throw Error(ErrorCode::kBusy, "the backlog of {} bytes, {} items and {} users is at its limit",
                backlog_.byte_count, backlog_.item_count, backlog_.user_count);
  }
  if (!request.tokens().empty() && tokens_.size() >= kMaxTokenCount) {
    throw Error(ErrorCode::kBusy, "the cluster holds {} request tokens, which is its limit", tokens_.size());
  }
  const auto batch = std::make_shared<PendingBatch>(std::move(request));
  queue_.push_back(batch);
  // The first caller to get its turn commits every waiting batch.
  while (!batch->result) {
    const std::optional<Error> error =
        co_await CatchError(context_.CommitTransaction([&](Transaction& transaction) {
          if (!batch->result) AppendBatches(transaction);
        }));
    if (!error || batch->result) continue;
    std::erase(queue_, batch);
    throw Error(batch->is_sent ? ErrorCode::kUnknown : ErrorCode::kBusy, "{}", error->what());
  }
  co_return std::move(batch->result->GetValue());
}

void Sequencer::AppendBatches(Transaction& transaction) {
  const uint64_t first_position = transaction.head.last_position() + 1;
  pb::LogRecord record;
  Tokens new_tokens;
  constexpr size_t kEntryBytes = 64;
  while (!queue_.empty() && record.tokens().size() + kEntryBytes * record.entries_size() < kRowBytes) {
    const std::shared_ptr<PendingBatch> batch = std::move(queue_.front());
    queue_.pop_front();
    try {
      transaction.RunAfterCommit([batch, reply = AppendBatch(transaction, batch->request, record,
                                                             new_tokens)] { batch->result.emplace(reply); });
      batch->is_sent = true;
    } catch (const Error& error) {
      batch->result.emplace(error);
    }
  }
  if (record.entries().empty()) return;
  transaction.PutRow(context_.state.log, first_position, std::move(record));
  transaction.RunAfterCommit(
      [this, first_position] { IndexRecord(context_.state.log.rows.at(first_position)); });
}

pb::CommitWritesReply Sequencer::AppendBatch(Transaction& transaction, const pb::CommitWritesRequest& request,
                                             pb::LogRecord& record, Tokens& new_tokens) {
  // A batch whose call timed out must not take effect after the writer's next one.
  uint64_t& last_batch_number = last_batch_numbers_[request.writer()];
  if (request.batch_number() <= last_batch_number) throw Error(ErrorCode::kBusy, "a later batch came first");
  last_batch_number = request.batch_number();

  pb::LogEntry entry = request.entry();
  *entry.mutable_segment() = transaction.AdoptSegment(request.stored());
  entry.set_first_position(transaction.head.last_position() + 1);
  transaction.head.set_last_position(transaction.head.last_position() + entry.request_count());
  pb::CommitWritesReply reply;
  for (uint64_t index = 0; index < entry.request_count(); ++index)
    reply.add_positions(entry.first_position() + index);

  for (TokenRecord token : CopyArray<TokenRecord>(request.tokens())) {
    const auto index = static_cast<int>(token.position);
    const TokenHash hash{token.token_hash_low, token.token_hash_high};
    token.position = reply.positions(index);
    const TokenRecord original =
        tokens_.contains(hash) ? tokens_.at(hash) : new_tokens.try_emplace(hash, token).first->second;
    if (original.position == token.position) {
      AppendValue(*record.mutable_tokens(), token);
      continue;
    }
    CountProbe("duplicate_token");
    entry.add_duplicate_indices(index);
    reply.set_positions(index, original.content_hash == token.content_hash ? original.position : 0);
  }
  *record.add_entries() = std::move(entry);
  return reply;
}

void Sequencer::SkipPositions(Transaction& transaction, uint64_t position) {
  const uint64_t first_position = transaction.head.last_position() + 1;
  if (position < first_position) return;
  pb::LogRecord record;
  pb::LogEntry* entry = record.add_entries();
  entry->set_first_position(first_position);
  entry->set_request_count(position - first_position + 1);
  transaction.head.set_last_position(position);
  transaction.RunAfterCommit([this, record] { IndexRecord(record); });
  transaction.PutRow(context_.state.log, first_position, std::move(record));
}

void Sequencer::TrimLog(Transaction& transaction) {
  ClusterState& state = context_.state;
  uint64_t expired_end = 0;
  for (const auto& [position, time] : token_row_times_) {
    if (context_.GetTime() - time < kTokenLifetime) break;
    expired_end = position + 1;
  }
  transaction.RunAfterCommit([this, &state, expired_end] {
    for (auto row = state.tokens.rows.begin(); row != state.tokens.rows.lower_bound(expired_end); ++row) {
      for (const TokenRecord& token : CopyArray<TokenRecord>(row->second.tokens())) {
        tokens_.erase({token.token_hash_low, token.token_hash_high});
      }
      token_row_times_.erase(row->first);
    }
  });
  transaction.DeleteRows(state.tokens, 0, expired_end);

  pb::LogRecord kept;
  uint64_t trimmed_end = 0;
  for (const auto& [position, record] : state.log.rows) {
    if (position > state.head.processed_position() || kept.tokens().size() >= kRowBytes) break;
    kept.mutable_tokens()->append(record.tokens());
    trimmed_end = position + 1;
  }
  if (!kept.tokens().empty()) {
    const uint64_t key = state.log.rows.begin()->first;
    transaction.PutRow(state.tokens, key, std::move(kept));
    transaction.RunAfterCommit([this, key] { token_row_times_[key] = context_.GetTime(); });
  }
  transaction.DeleteRows(state.log, 0, trimmed_end);
}

}  // namespace snapknn::coordinator
