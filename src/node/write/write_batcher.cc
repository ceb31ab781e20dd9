#include "node/write/write_batcher.h"

#include <boost/asio/post.hpp>

#include "base/hash.h"
#include "node/write/pipelined_write.h"
#include "protocol/row_counts.h"
#include "protocol/write_request.h"

namespace snapknn::node {
namespace {

constexpr size_t kMaxAcceptedBytes = 4 * kMaxRequestBytes;
constexpr size_t kSmallWriteBytes = 64 << 10;
constexpr size_t kRequestOverheadBytes = 1024;
constexpr size_t kBatchBytes = 16 << 20;  // A batch is closed once it has this size.
constexpr size_t kMaxBatchRequestCount = 4096;
// One batch is replicated while the one before it commits.
constexpr uint64_t kMaxRunningBatchCount = 2;

pb::WriteSummary CountRows(const pb::WriteRequest& request) {
  pb::WriteSummary summary;
  summary.set_item_count(
      (request.item_ids().size() + request.updated_item_ids().size() + request.relabeled_item_ids().size()) /
      sizeof(uint64_t));
  summary.set_user_count(CountChangedUsers(request));
  summary.set_updated_item_count(request.updated_item_ids().size() / sizeof(uint64_t));
  summary.set_unfiltered_user_count(summary.user_count() -
                                    request.filtered_user_ids().size() / sizeof(uint64_t));
  summary.set_label_bytes(request.item_labels().size() + request.relabeled_labels().size());
  summary.set_filter_bytes(request.user_filters().size());
  summary.set_exclusion_count(request.excluded_user_ids().size() / sizeof(uint64_t));
  return summary;
}

// Returns how many of `item_ids` are outside the shard that has most of them. Few IDs count as one shard's.
size_t CountItemsOutsideFullestShard(std::string_view item_ids, const ShardMap& shard_map) {
  constexpr size_t kMinItemCount = 64;
  const size_t item_count = item_ids.size() / sizeof(uint64_t);
  if (item_count < kMinItemCount) return 0;
  std::vector<uint32_t> item_counts(shard_map.GetShardCount());
  for (size_t row = 0; row < item_count; ++row)
    ++item_counts[shard_map.GetShard(LoadValue<uint64_t>(item_ids, row))];
  return item_count - std::ranges::max(item_counts);
}

// `request` must be valid.
pb::WriteSummary SummarizeWrite(const pb::WriteRequest& request, const ShardMap& shard_map) {
  pb::WriteSummary summary = CountRows(request);
  summary.set_max_shard_item_count(summary.item_count() -
                                   CountItemsOutsideFullestShard(request.item_ids(), shard_map));
  if (request.has_token()) AppendValue(*summary.mutable_token(), CreateTokenRecord(request, 0));
  if (request.has_source()) *summary.mutable_source() = request.source();
  summary.set_removal_count(request.expired_item_ids().size() / sizeof(uint64_t));
  summary.set_is_initial_load(request.is_initial_load());
  if (request.has_load()) *summary.mutable_load() = request.load();
  for (size_t row = 0; row < request.expire_times().size() / sizeof(int64_t); ++row) {
    const auto time_ms = LoadValue<int64_t>(request.expire_times(), row);
    if (time_ms >= 0 && (!summary.has_min_expire_time_ms() || time_ms < summary.min_expire_time_ms()))
      summary.set_min_expire_time_ms(time_ms);
  }
  summary.set_deletes_users(!request.deleted_user_ids().empty());
  if (auto error = FindInvalidExpireTime(request, /*is_on_unix_time=*/true))
    summary.set_unix_time_error(*std::move(error));
  return summary;
}

}  // namespace

WriteBatcher::WriteBatcher(Runtime& runtime, const ClusterConfig& config, segments::SegmentClient& segments,
                           engine::Engine& engine, CoordinatorLink& link)
    : runtime_(runtime),
      space_(config.space),
      failure_timeout_(config.failure_timeout),
      segments_(segments),
      engine_(engine),
      link_(link),
      writer_id_(runtime.GetRandom()),
      batch_finished_(runtime) {}

void WriteBatcher::StartWrite(pb::WriteRequest request, Callback<uint64_t> callback, RequestOrigin origin) {
  if (const auto staleness = origin.DescribeStaleness(runtime_.GetMonotonicTime()))
    return callback(Error(ErrorCode::kBusy, "{}", *staleness));
  if (is_closed_) return callback(Error(ErrorCode::kBusy, "the node is shutting down"));
  if (const std::optional<Error> error = FindDiskError()) return callback(*error);
  const size_t byte_count = GetPayloadBytes(request) + kRequestOverheadBytes;
  // Bulk writes that wait for their admission leave room for small writes.
  const size_t max_bytes = byte_count > kSmallWriteBytes ? kMaxAcceptedBytes / 2 : kMaxAcceptedBytes;
  if (accepted_bytes_ >= max_bytes) {
    return callback(Error(ErrorCode::kBusy,
                          "the node has {} bytes of writes in progress, and the limit is {}", accepted_bytes_,
                          max_bytes));
  }
  accepted_bytes_ += byte_count;
  const pb::WriteSummary counts = CountRows(request);
  pb::RowCounts rows = CreateRowCounts(counts.item_count(), counts.user_count(), counts.exclusion_count());
  rows.set_burst_item_count(
      std::min(rows.item_count(),
               burst_detector_.CountBurstItems(request.item_vectors(), runtime_.GetMonotonicTime())));
  admission_.AdmitWrite(rows, origin,
                        [this, write = PendingWrite{std::move(request), byte_count, std::move(callback),
                                                    origin}](const std::optional<Error>& refusal) mutable {
                          if (!refusal) return EnqueueWrite(std::move(write));
                          SendReply(write, *refusal);
                          batch_finished_.NotifyAll();
                        });
}

// A write would wait behind the disk's jobs in the storage pool, while another node could take it.
std::optional<Error> WriteBatcher::FindDiskError() const {
  const std::string cause = link_.GetDiskQuarantineCause();
  if (cause.empty()) return std::nullopt;
  return Error(ErrorCode::kBusy, "this node is faulty, because {}", cause);
}

Task<> WriteBatcher::RefuseStalledWrites() {
  while (true) {
    co_await link_.GetChangeSignal().Wait();
    const std::optional<Error> error = FindDiskError();
    if (!error) continue;
    for (const auto& [batch_number, writes] : std::exchange(refusable_batches_, {})) {
      for (PendingWrite& write : writes) SendReply(write, *error);
    }
    for (PendingWrite& write : std::exchange(queue_, {})) SendReply(write, *error);
    batch_finished_.NotifyAll();
  }
}

void WriteBatcher::EnqueueWrite(PendingWrite write) {
  queue_.push_back(std::move(write));
  // Writes that are already buffered get to join the batch.
  if (!std::exchange(is_start_scheduled_, true))
    boost::asio::post(runtime_.GetExecutor(), [this] { StartBatches(); });
}

void WriteBatcher::StartBatches() {
  is_start_scheduled_ = false;
  while (!queue_.empty() && started_batch_count_ - finished_batch_count_ < kMaxRunningBatchCount) {
    std::vector<PendingWrite> writes;
    for (size_t bytes = 0; !queue_.empty() && bytes < kBatchBytes && writes.size() < kMaxBatchRequestCount;) {
      bytes += writes.emplace_back(std::move(queue_.front())).byte_count;
      queue_.pop_front();
    }
    SpawnTask(runtime_, [this, writes = std::move(writes), number = ++started_batch_count_]() mutable {
      return RunBatch(std::move(writes), number);
    });
  }
}

std::string WriteBatcher::EncodeBatch(std::vector<PendingWrite>& writes, const ShardMap& shard_map,
                                      pb::CommitBatchRequest& commit) const {
  size_t byte_count = 0;
  for (const PendingWrite& write : writes) byte_count += write.byte_count;
  std::string batch;
  batch.reserve(byte_count);
  std::vector<std::pair<uint64_t, const PipelinedWrite*>> pipelined_writes;
  for (PendingWrite& write : writes) {
    try {
      PrepareWrite(space_, write.request);
    } catch (const Error& error) {
      write.validation_error = error;
      continue;
    }
    *commit.add_writes() = SummarizeWrite(write.request, shard_map);
    NormalizeExpireTimes(write.request);
    MoveIntoBatch(std::move(write.request), batch);
    pipelined_writes.emplace_back(write.origin.connection_id, write.origin.pipelined_write.get());
  }
  for (int index = 0; const bool is_dependent : FindDependentWrites(pipelined_writes))
    commit.mutable_writes(index++)->set_is_dependent(is_dependent);
  return batch;
}

Task<pb::StoredSegment> WriteBatcher::StoreBatch(std::string batch) {
  // A short wait carries writes through a failover.
  if (!co_await link_.GetChangeSignal().WaitUntil([&] { return link_.IsConnected(); },
                                                  failure_timeout_ / 3)) {
    throw Error(ErrorCode::kBusy, "{}", link_.GetLastFailure());
  }
  std::vector<segments::Section> sections(1);
  sections[0].contents = std::move(batch);
  co_return co_await segments_.WriteSegment(engine_.GetPublication().gc_generation(), std::move(sections));
}

// A holder may leave between its sync and the commit. The batch is then stored again by the new placement.
Task<pb::CommitBatchReply> WriteBatcher::CommitBatch(const std::vector<PendingWrite>& writes,
                                                     pb::CommitBatchRequest commit) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 1;; ++attempt) {
    pb::CommitBatchReply reply = co_await SendCommit(writes, commit);
    if (reply.required_epoch() == 0) co_return reply;
    Result<pb::StoredSegment> stored =
        Error(ErrorCode::kBusy, "the placement changed during {} attempts to store the data", attempt);
    if (attempt < kMaxAttemptCount)
      stored = co_await CatchError(segments_.RewriteSegment(commit.stored(), reply.required_epoch()));
    segments_.DiscardSegment(commit.stored());
    *commit.mutable_stored() = std::move(stored.GetValue());
  }
}

Task<pb::CommitBatchReply> WriteBatcher::SendCommit(const std::vector<PendingWrite>& writes,
                                                    pb::CommitBatchRequest& commit) {
  commit.set_batch_number(++sent_commit_count_);
  const Duration now = runtime_.GetMonotonicTime();
  for (int index = 0; const PendingWrite& write : writes) {
    if (write.validation_error) continue;
    // The earlier batches have their replies.
    const bool follows_failure =
        write.origin.pipelined_write && write.origin.pipelined_write->FollowsFailure();
    commit.mutable_writes(index++)->set_staleness(write.origin.DescribeStaleness(now).value_or(
        std::string(follows_failure ? kFailedPredecessorText : "")));
  }
  commit.set_remote_copy_count(segments_.CountRemoteCopies(commit.stored()));
  Result<pb::CommitBatchReply> reply = co_await CatchError(link_.CallWithFence<pb::CommitBatchReply>(
      rpc::Method::kCommitWrites, commit, now, 3 * failure_timeout_));
  if (reply.IsOk()) {
    if (reply.GetValue().required_epoch() > 0) co_return std::move(reply.GetValue());
    if (!reply.GetValue().is_segment_used()) segments_.DiscardSegment(commit.stored());
    admission_.SetAllowance(reply.GetValue().allowance());
    co_return std::move(reply.GetValue());
  }
  const ErrorCode code = reply.GetError().GetCode();
  const bool is_refused = code == ErrorCode::kBusy || code == ErrorCode::kTryAgain;
  if (is_refused) segments_.DiscardSegment(commit.stored());
  throw Error(is_refused ? ErrorCode::kBusy : ErrorCode::kUnknown, "{}", reply.GetError().what());
}

Task<> WriteBatcher::RunBatch(std::vector<PendingWrite> writes, uint64_t batch_number) {
  pb::CommitBatchRequest commit;
  commit.set_writer(writer_id_);
  refusable_batches_[batch_number] = writes;
  std::string batch;
  const ShardMap shard_map = engine_.GetTopology() ? engine_.GetTopology()->GetShardMap() : ShardMap();
  co_await RunJob(runtime_, Pool::kStorage, [&] { batch = EncodeBatch(writes, shard_map, commit); });
  Result<pb::StoredSegment> stored = Error(ErrorCode::kInvalid, "the batch has no valid request");
  if (!commit.writes().empty()) stored = co_await CatchError(StoreBatch(std::move(batch)));

  co_await batch_finished_.WaitUntil([&] { return finished_batch_count_ + 1 == batch_number; });
  if (refusable_batches_.erase(batch_number) == 0) {
    if (stored.IsOk()) segments_.DiscardSegment(stored.GetValue());
  } else if (stored.IsOk()) {
    *commit.mutable_stored() = stored.GetValue();
    SendReplies(writes, co_await CatchError(CommitBatch(writes, std::move(commit))));
  } else {
    SendReplies(writes, stored.GetError());
  }
  ++finished_batch_count_;
  batch_finished_.NotifyAll();
  StartBatches();
}

void WriteBatcher::SendReplies(std::vector<PendingWrite>& writes, Result<pb::CommitBatchReply> reply) {
  int position_index = 0;
  int refusal_index = 0;
  for (PendingWrite& write : writes) {
    if (write.validation_error || !reply.IsOk()) {
      SendReply(write, write.validation_error ? *write.validation_error : reply.GetError());
    } else if (const uint64_t position = reply.GetValue().positions(position_index++); position > 0) {
      SendReply(write, position);
    } else {
      const pb::CommitBatchReply::Refusal& refusal = reply.GetValue().refusals(refusal_index++);
      SendReply(write, Error(static_cast<ErrorCode>(refusal.error_code()), "{}", refusal.message()));
    }
  }
}

// A job in the storage pool may be using the other fields of `write`.
void WriteBatcher::SendReply(PendingWrite& write, Result<uint64_t> result) {
  accepted_bytes_ -= write.byte_count;
  std::exchange(write.callback, {})(std::move(result));
}

Task<> WriteBatcher::DrainWrites(Duration timeout) {
  is_closed_ = true;
  admission_.StopPacing();
  co_await batch_finished_.WaitUntil([&] { return accepted_bytes_ == 0; }, timeout);
}

}  // namespace snapknn::node
