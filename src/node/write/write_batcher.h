// The write path: validates requests, makes batches of them durable, and has the coordinator commit those.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "node/write/burst_detector.h"
#include "node/write/write_admission.h"

namespace snapknn::node {

class WriteBatcher {
 public:
  WriteBatcher(Runtime& runtime, const ClusterConfig& config, segments::SegmentClient& segments,
               engine::Engine& engine, CoordinatorLink& link);

  // Writes with the same nonzero `connection_id` get their positions in the order of these calls.
  void StartWrite(pb::WriteRequest request, Callback<uint64_t> callback, RequestOrigin origin);
  // Never returns. While the node is quarantined for its disk, it refuses the writes that wait for that disk.
  Task<> RefuseStalledWrites();
  // Refuses new writes and waits for the accepted ones.
  Task<> DrainWrites(Duration timeout);

 private:
  struct PendingWrite {
    pb::WriteRequest request;
    size_t byte_count;
    Callback<uint64_t> callback;  // Empty after the reply.
    RequestOrigin origin;
    std::optional<Error> validation_error;
  };

  std::optional<Error> FindDiskError() const;
  void EnqueueWrite(PendingWrite write);
  void StartBatches();
  Task<> RunBatch(std::vector<PendingWrite> writes, uint64_t batch_number);
  std::string EncodeBatch(std::vector<PendingWrite>& writes, const ShardMap& shard_map,
                          pb::CommitBatchRequest& commit) const;
  Task<pb::StoredSegment> StoreBatch(std::string batch);
  Task<pb::CommitBatchReply> SendCommit(const std::vector<PendingWrite>& writes,
                                        pb::CommitBatchRequest& commit);
  Task<pb::CommitBatchReply> CommitBatch(const std::vector<PendingWrite>& writes,
                                         pb::CommitBatchRequest commit);
  void SendReplies(std::vector<PendingWrite>& writes, Result<pb::CommitBatchReply> reply);
  void SendReply(PendingWrite& write, Result<uint64_t> result);

  Runtime& runtime_;
  const Space space_;
  const Duration failure_timeout_;
  segments::SegmentClient& segments_;
  engine::Engine& engine_;
  CoordinatorLink& link_;
  const uint64_t writer_id_;
  BurstDetector burst_detector_{space_};
  WriteAdmission admission_{runtime_, link_, failure_timeout_};

  std::deque<PendingWrite> queue_;
  // The writes of the running batches that are neither refused nor sent to the coordinator, by batch number.
  std::map<uint64_t, std::span<PendingWrite>> refusable_batches_;
  size_t accepted_bytes_ = 0;  // The size of all writes that have no reply yet.
  uint64_t started_batch_count_ = 0;
  uint64_t finished_batch_count_ = 0;
  uint64_t sent_commit_count_ = 0;
  bool is_start_scheduled_ = false;
  bool is_closed_ = false;
  Signal batch_finished_;
};

}  // namespace snapknn::node
