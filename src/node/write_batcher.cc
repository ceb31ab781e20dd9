#include "node/write_batcher.h"

#include <boost/asio/post.hpp>

#include "protocol/write_request.h"

namespace snapknn::node {
namespace {

constexpr size_t kMaxAcceptedBytes = 4 * kMaxRequestBytes;
constexpr size_t kRequestOverheadBytes = 1024;
constexpr size_t kBatchBytes = 16 << 20;  // A batch is closed once it has this size.
constexpr size_t kMaxBatchRequestCount = 4096;
// One batch is replicated while the one before it commits.
constexpr uint64_t kMaxRunningBatchCount = 2;

}  // namespace

WriteBatcher::WriteBatcher(Runtime& runtime, const ClusterConfig& config, storage::SegmentClient& segments,
                           engine::Engine& engine, CoordinatorLink& link)
    : runtime_(runtime),
      space_(config.space),
      failure_timeout_(config.failure_timeout),
      segments_(segments),
      engine_(engine),
      link_(link),
      writer_id_(runtime.GetRandom()),
      batch_finished_(runtime) {}

void WriteBatcher::StartWrite(pb::WriteRequest request, Callback<uint64_t> callback) {
  if (is_closed_) return callback(Error(ErrorCode::kBusy, "the node is shutting down"));
  if (accepted_bytes_ >= kMaxAcceptedBytes) {
    return callback(Error(ErrorCode::kBusy,
                          "the node has {} bytes of writes in progress, and the limit is {}", accepted_bytes_,
                          kMaxAcceptedBytes));
  }
  const size_t byte_count = GetPayloadBytes(request) + kRequestOverheadBytes;
  accepted_bytes_ += byte_count;
  queue_.push_back({std::move(request), byte_count, std::move(callback)});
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

std::string WriteBatcher::EncodeBatch(std::vector<PendingWrite>& writes,
                                      pb::CommitWritesRequest& commit) const {
  pb::WriteBatch batch;
  pb::LogEntry& entry = *commit.mutable_entry();
  for (PendingWrite& write : writes) {
    try {
      ValidateWrite(space_, write.request);
    } catch (const Error& error) {
      write.validation_error = error;
      continue;
    }
    if (write.request.has_token()) {
      AppendValue(*commit.mutable_tokens(), CreateTokenRecord(write.request, batch.requests_size()));
    }
    entry.set_item_count(entry.item_count() + write.request.item_ids().size() / sizeof(uint64_t));
    entry.set_user_count(entry.user_count() + write.request.user_ids().size() / sizeof(uint64_t));
    *batch.add_requests() = std::move(write.request);
  }
  entry.set_request_count(batch.requests_size());
  return batch.SerializeAsString();
}

Task<pb::StoredSegment> WriteBatcher::StoreBatch(std::string batch) {
  // A short wait carries writes through a failover.
  if (!co_await link_.GetChangeSignal().WaitUntil([&] { return link_.IsConnected(); },
                                                  failure_timeout_ / 3)) {
    throw Error(ErrorCode::kBusy, "{}", link_.GetLastFailure());
  }
  std::vector<storage::Section> sections(1);
  sections[0].contents = std::move(batch);
  co_return co_await segments_.WriteSegment(engine_.GetPublication().segment_epoch(), std::move(sections));
}

Task<pb::CommitWritesReply> WriteBatcher::CommitBatch(pb::CommitWritesRequest commit) {
  commit.mutable_entry()->set_item_delivery_count(commit.entry().item_count() *
                                                  segments_.CountRemoteCopies(commit.stored()));
  Result<pb::CommitWritesReply> reply = co_await CatchError(
      link_.Call<pb::CommitWritesReply>(rpc::Method::kCommitWrites, commit, {3 * failure_timeout_}));
  if (reply.IsOk()) co_return std::move(reply.GetValue());
  const ErrorCode code = reply.GetError().GetCode();
  const bool is_refused = code == ErrorCode::kBusy || code == ErrorCode::kTryAgain;
  if (is_refused) segments_.DiscardSegment(commit.stored());
  throw Error(is_refused ? ErrorCode::kBusy : ErrorCode::kUnknown, "{}", reply.GetError().what());
}

Task<> WriteBatcher::RunBatch(std::vector<PendingWrite> writes, uint64_t batch_number) {
  pb::CommitWritesRequest commit;
  commit.set_writer(writer_id_);
  commit.set_batch_number(batch_number);
  std::string batch;
  co_await RunJob(runtime_, Pool::kStorage, [&] { batch = EncodeBatch(writes, commit); });
  Result<pb::StoredSegment> stored = Error(ErrorCode::kInvalid, "the batch has no valid request");
  if (commit.entry().request_count() > 0) stored = co_await CatchError(StoreBatch(std::move(batch)));

  co_await batch_finished_.WaitUntil([&] { return finished_batch_count_ + 1 == batch_number; });
  if (stored.IsOk()) *commit.mutable_stored() = stored.GetValue();
  Result<pb::CommitWritesReply> reply = stored.IsOk() ? co_await CatchError(CommitBatch(std::move(commit)))
                                                      : Result<pb::CommitWritesReply>(stored.GetError());

  int index = 0;
  for (const PendingWrite& write : writes) {
    accepted_bytes_ -= write.byte_count;
    if (write.validation_error || !reply.IsOk()) {
      write.callback(write.validation_error ? *write.validation_error : reply.GetError());
    } else if (const uint64_t position = reply.GetValue().positions(index++); position > 0) {
      write.callback(position);
    } else {
      write.callback(Error(ErrorCode::kInvalid, "the REQUEST token was already used with other contents"));
    }
  }
  ++finished_batch_count_;
  batch_finished_.NotifyAll();
  StartBatches();
}

Task<> WriteBatcher::DrainWrites(Duration timeout) {
  is_closed_ = true;
  co_await batch_finished_.WaitUntil([&] { return accepted_bytes_ == 0; }, timeout);
}

}  // namespace snapknn::node
