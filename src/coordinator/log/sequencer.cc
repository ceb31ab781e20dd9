#include "coordinator/log/sequencer.h"

#include "base/probe.h"
#include "coordinator/log/load_runs.h"
#include "protocol/row_counts.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {
namespace {

constexpr uint64_t kMaxBacklogEntryCount = 16'384;
// A transaction takes no further batch once the batches' summaries have this size.
constexpr size_t kSummaryBytesPerTransaction = 256 << 10;

void CountRows(pb::LogEntry& entry, const pb::WriteSummary& write) {
  entry.set_item_count(entry.item_count() + write.item_count());
  entry.set_max_shard_item_count(entry.max_shard_item_count() + write.max_shard_item_count());
  entry.set_removal_count(entry.removal_count() + write.removal_count());
  entry.set_user_count(entry.user_count() + write.user_count());
  entry.set_exclusion_count(entry.exclusion_count() + write.exclusion_count());
  entry.set_label_bytes(entry.label_bytes() + write.label_bytes() + write.filter_bytes());
  entry.set_updated_item_count(entry.updated_item_count() + write.updated_item_count());
  entry.set_unfiltered_user_count(entry.unfiltered_user_count() + write.unfiltered_user_count());
}

// Returns the entry that the batch adds to the backlog if all of its writes are accepted.
pb::LogEntry SummarizeBatch(const pb::CommitBatchRequest& request) {
  pb::LogEntry entry;
  *entry.mutable_segment() = request.stored().segment();
  for (const pb::WriteSummary& write : request.writes()) CountRows(entry, write);
  return entry;
}

}  // namespace

Task<> Sequencer::LoadLog() {
  constexpr size_t kTokenBytesBetweenYields = 1 << 20;
  offsets_.LoadPages();
  size_t token_bytes = 0;
  for (const Table<pb::LogRecord>* table : {&state_.tokens, &state_.log}) {
    for (const auto& [position, record] : table->rows) {
      IndexRecord(record);
      // Metadata of version 1 can hold millions of tokens, and the lease must be renewed while they load.
      if ((token_bytes += record.tokens().size()) < kTokenBytesBetweenYields) continue;
      token_bytes = 0;
      co_await SleepFor(term_.GetRuntime(), 1us);
    }
  }
}

void Sequencer::IndexRecord(const pb::LogRecord& record) {
  tokens_.AddRecord(record);
  offsets_.AddRecord(record);
  for (const pb::LogEntry& entry : record.entries()) {
    if (entry.first_position() > state_.head.processed_position()) backlog_.CountEntry(entry, 1);
  }
  last_write_time_ = term_.GetTime();
  pacer_.RecordBacklogChange();
}

void Sequencer::PutRecord(Transaction& transaction, pb::LogRecord record) {
  const uint64_t first_position = record.entries(0).first_position();
  transaction.PutRow(state_.log, first_position, std::move(record));
  transaction.RunAfterCommit([this, first_position] { IndexRecord(state_.log.rows.at(first_position)); });
}

double Sequencer::GetBacklogUtilization() const {
  const auto node_count = static_cast<double>(state_.topology->GetLiveNodes().size());
  return std::max({backlog_.byte_count / (node_count * term_.GetTuning().backlog_bytes_per_node),
                   static_cast<double>(backlog_.entry_count) / kMaxBacklogEntryCount,
                   static_cast<double>(backlog_.request_count) / term_.GetTuning().backlog_request_count,
                   capacity_.GetLogUtilization(backlog_)});
}

void Sequencer::DescribeWrites(pb::ClusterStatus& status) const {
  const pb::SnapshotRecord& published = state_.GetPublishedSnapshot().record();
  const pb::SnapshotRecord& processed = state_.head.totals();
  status.set_has_items(published.item_count() + processed.item_count() + backlog_.item_count > 0);
  status.set_has_users(published.user_count() + processed.user_count() + backlog_.user_count > 0);
  status.set_backlog_bytes(backlog_.byte_count);
  status.set_load_run_count(CountLoadRuns(state_));
  if (state_.head.is_restore_partial()) status.add_problems(std::string(kPartialRestoreText));
  const pb::RowCounts request_limit = pacer_.GetRequestLimit();
  status.set_paced_item_count(request_limit.item_count());
  status.set_paced_user_count(request_limit.user_count());
  if (state_.IsUnixTimeRefused() && !state_.head.has_snapshot_interval_ms() &&
      term_.GetConfig().snapshot_interval > 0s) {
    status.add_problems(
        "--snapshot-interval is suspended, because Unix time would remove the items of a replay; to "
        "start it, take a snapshot with the current Unix time as TIME");
  }
}

Task<pb::CommitBatchReply> Sequencer::CommitBatch(pb::CommitBatchRequest request) {
  const pb::LogEntry totals = SummarizeBatch(request);
  Result<pb::CommitBatchReply> reply = co_await CatchError(SequenceBatch(std::move(request)));
  // The rows stay reserved for the writer's next attempt.
  if (reply.IsOk() && reply.GetValue().required_epoch() > 0) co_return std::move(reply.GetValue());
  pacer_.ReleaseRows(CreateRowCounts(totals.item_count(), totals.user_count(), totals.exclusion_count()));
  *reply.GetValue().mutable_allowance() = pacer_.GetAllowance();
  co_return std::move(reply.GetValue());
}

Task<pb::CommitBatchReply> Sequencer::SequenceBatch(pb::CommitBatchRequest request) {
  const bool has_items = SummarizeBatch(request).item_count() > 0;
  const auto has_room = [&] {
    return (GetBacklogUtilization() < 1 && (!has_items || capacity_.HasGroupHeadroom(backlog_))) ||
           term_.IsStopped();
  };
  // Rounds shrink the backlog without a snapshot, so a load that waits for them has not ended.
  if (!has_room() && std::ranges::any_of(request.writes(), &pb::WriteSummary::is_initial_load))
    co_await schedule_.ProlongInitialLoad();
  // A short wait slows a fast writer down without making it send its data again.
  co_await term_.GetChangeSignal().WaitUntil(has_room, term_.GetConfig().failure_timeout / 2);
  if (GetBacklogUtilization() >= 1 && !term_.IsStopped()) {
    CountProbe("backpressure");
    throw Error(ErrorCode::kBusy, "the backlog of {} bytes in {} requests and {} batches is at its limit",
                backlog_.byte_count, backlog_.request_count, backlog_.entry_count);
  }
  std::vector<TokenRecord> tokens;
  for (const pb::WriteSummary& write : request.writes()) AppendArray(tokens, write.token());
  TokenStore::RunMatches run_matches = co_await tokens_.SearchRuns(std::move(tokens));

  const auto batch = std::make_shared<PendingBatch>(std::move(request), std::move(run_matches));
  queue_.push_back(batch);
  // The first caller to get its turn commits every waiting batch.
  while (!batch->result) {
    const std::optional<Error> error =
        co_await CatchError(term_.CommitTransaction([&](Transaction& transaction) {
          if (!batch->result) AppendBatches(transaction);
        }));
    if (!error || batch->result) continue;
    std::erase(queue_, batch);
    throw Error(batch->is_sent ? ErrorCode::kUnknown : ErrorCode::kBusy, "{}", error->what());
  }
  if (batch->result->IsOk()) co_await term_.WaitForStoredRevision(ErrorCode::kUnknown);
  co_return std::move(batch->result->GetValue());
}

void Sequencer::AppendBatches(Transaction& transaction) {
  OpenRecord open{transaction, backlog_};
  for (size_t byte_count = 0; !queue_.empty() && byte_count < kSummaryBytesPerTransaction;) {
    const std::shared_ptr<PendingBatch> batch = std::move(queue_.front());
    queue_.pop_front();
    byte_count += batch->request.ByteSizeLong();
    try {
      pb::CommitBatchReply reply = AppendBatch(open, *batch);
      batch->is_sent = reply.is_segment_used();
      if (open.record.entries().empty()) {
        // The reply depends only on committed state, and the transaction may have nothing to commit.
        batch->result.emplace(std::move(reply));
      } else {
        transaction.RunAfterCommit([batch, reply = std::move(reply)] { batch->result.emplace(reply); });
      }
    } catch (const Error& error) {
      batch->result.emplace(error);
    }
  }
  if (open.record.entries().empty()) return;
  offsets_.AppendUpdates(open.offsets, open.record);
  PutRecord(transaction, std::move(open.record));
}

pb::CommitBatchReply Sequencer::AppendBatch(OpenRecord& open, const PendingBatch& batch) {
  const pb::CommitBatchRequest& request = batch.request;
  term_.CheckDeadline(request.fence(), ErrorCode::kBusy);
  // A batch whose call timed out must not take effect after the writer's next one.
  uint64_t& last_batch_number = last_batch_numbers_[request.writer()];
  if (request.batch_number() <= last_batch_number) throw Error(ErrorCode::kBusy, "a later batch came first");
  last_batch_number = request.batch_number();

  pb::CommitBatchReply reply;
  if (!segments::CopyRule(*state_.topology).CanCommit(request.stored())) {
    CountProbe("batch_of_old_placement_refused");
    reply.set_required_epoch(state_.topology->GetEpoch());
    return reply;
  }
  pb::Head& head = open.transaction.head;
  pb::LogEntry entry;
  *entry.mutable_segment() = open.transaction.AdoptSegment(request.stored());
  entry.set_first_position(head.last_position() + 1);
  entry.set_request_count(request.writes_size());
  open.admits_items = capacity_.HasGroupHeadroom(open.backlog);
  open.has_busy_write = false;
  open.backlog.CountEntry(SummarizeBatch(request), 1);
  for (int index = 0; index < request.writes_size(); ++index) {
    const uint64_t position = entry.first_position() + index;
    try {
      reply.add_positions(AcceptWrite(open, batch, request.writes(index), position));
    } catch (const Error& error) {
      open.has_busy_write |= error.GetCode() == ErrorCode::kBusy;
      reply.add_positions(0);
      pb::CommitBatchReply::Refusal& refusal = *reply.add_refusals();
      refusal.set_error_code(static_cast<uint32_t>(error.GetCode()));
      refusal.set_message(error.what());
    }
    if (reply.positions(index) == position) {
      CountRows(entry, request.writes(index));
      reply.set_is_segment_used(true);
    } else {
      entry.add_skipped_indices(index);
    }
  }
  if (!reply.is_segment_used()) return reply;
  entry.set_item_delivery_count(entry.item_count() * request.remote_copy_count());
  head.set_last_position(head.last_position() + entry.request_count());
  *open.record.add_entries() = std::move(entry);
  return reply;
}

uint64_t Sequencer::AcceptWrite(OpenRecord& open, const PendingBatch& batch, const pb::WriteSummary& write,
                                uint64_t position) {
  // A resumed run has the tokens of the run that it supersedes.
  if (write.has_load()) RequireCurrentLoadRun(state_, write.load().run_id());
  std::optional<TokenRecord> token;
  if (!write.token().empty()) {
    token = LoadValue<TokenRecord>(write.token());
    const auto uncommitted = open.tokens.find(*token);
    const TokenRecord* original =
        uncommitted != open.tokens.end() ? &*uncommitted : tokens_.FindToken(*token, batch.run_matches);
    if (original != nullptr) {
      CountProbe("duplicate_token");
      if (original->content_hash == token->content_hash) return original->position;
      throw Error(ErrorCode::kInvalid, "the REQUEST token was already used with other contents");
    }
  }
  CheckWrite(open, write);

  if (token) {
    token->position = position;
    open.tokens.insert(*token);
    AppendValue(*open.record.mutable_tokens(), *token);
  }
  if (write.has_source()) SourceOffsets::AdvanceOffset(write.source(), open.offsets);
  if (!write.unix_time_error().empty()) open.transaction.head.set_has_replay_expire_times(true);
  if (write.has_min_expire_time_ms())
    schedule_.RecordExpireTime(open.transaction, write.min_expire_time_ms());
  schedule_.RecordLoadWrite(open.transaction, write);
  if (write.deletes_users()) open.transaction.head.set_last_deletion_position(position);
  // The rows that precede all offsets are the initial load, which the target of a switch gets separately.
  const bool removes_rows = write.removal_count() > 0 || write.deletes_users();
  const bool adds_rows = write.item_count() > 0 || write.user_count() > 0 || write.exclusion_count() > 0;
  // Once lists are served, a write that may hide items belongs to that load only if it says so.
  const bool amends_rows = state_.ServesLists() && !write.has_load() && !write.is_initial_load() &&
                           (write.exclusion_count() > 0 || write.updated_item_count() > 0 ||
                            write.label_bytes() > 0 || write.filter_bytes() > 0);
  if (!write.has_source() &&
      (removes_rows || amends_rows || (adds_rows && offsets_.HasSources(open.offsets))))
    open.transaction.head.set_last_unsourced_position(position);
  return position;
}

void Sequencer::CheckWrite(const OpenRecord& open, const pb::WriteSummary& write) const {
  if (!write.staleness().empty()) throw Error(ErrorCode::kBusy, "{}", write.staleness());
  if (!write.unix_time_error().empty() && state_.IsOnUnixTime(term_.GetConfig()))
    throw Error(ErrorCode::kInvalid, "{}", write.unix_time_error());
  if (write.is_dependent() && open.has_busy_write)
    throw Error(ErrorCode::kBusy, "{}", kFailedPredecessorText);
  if (write.has_source()) offsets_.CheckOffset(write.source(), open.offsets);
  if (!write.token().empty()) tokens_.RequireRoom();
  // A request that only removes rows frees space, so it needs no headroom.
  if (write.item_count() > 0 || write.user_count() > 0 || write.exclusion_count() > 0)
    capacity_.RequireHeadroom(open.backlog);
  if (write.item_count() > 0 && !open.admits_items) {
    throw Error(
        ErrorCode::kBusy,
        "the backlog of recent items is at its limit, because they may all need the memory of one group "
        "of {} nodes",
        state_.topology->GetMinGroupSize());
  }
}

void Sequencer::SkipPositions(Transaction& transaction, uint64_t position) {
  const uint64_t first_position = transaction.head.last_position() + 1;
  if (position < first_position) return;
  pb::LogRecord record;
  pb::LogEntry* entry = record.add_entries();
  entry->set_first_position(first_position);
  entry->set_request_count(position - first_position + 1);
  transaction.head.set_last_position(position);
  PutRecord(transaction, std::move(record));
}

}  // namespace snapknn::coordinator
