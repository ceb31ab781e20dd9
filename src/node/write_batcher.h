// The write path: validates requests, makes batches of them durable, and has the coordinator commit those.
#pragma once

#include <deque>

#include "node/coordinator_link.h"

namespace snapknn::node {

class WriteBatcher {
 public:
  WriteBatcher(Runtime& runtime, const ClusterConfig& config, storage::SegmentClient& segments,
               engine::Engine& engine, CoordinatorLink& link);

  void StartWrite(pb::WriteRequest request, Callback<uint64_t> callback);
  // Refuses new writes and waits for the accepted ones.
  Task<> DrainWrites(Duration timeout);

 private:
  struct PendingWrite {
    pb::WriteRequest request;
    size_t byte_count;
    Callback<uint64_t> callback;
    std::optional<Error> validation_error;
  };

  void StartBatches();
  Task<> RunBatch(std::vector<PendingWrite> writes, uint64_t batch_number);
  std::string EncodeBatch(std::vector<PendingWrite>& writes, pb::CommitWritesRequest& commit) const;
  Task<pb::StoredSegment> StoreBatch(std::string batch);
  Task<pb::CommitWritesReply> CommitBatch(pb::CommitWritesRequest commit);

  Runtime& runtime_;
  const Space space_;
  const Duration failure_timeout_;
  storage::SegmentClient& segments_;
  engine::Engine& engine_;
  CoordinatorLink& link_;
  const uint64_t writer_id_;

  std::deque<PendingWrite> queue_;
  size_t accepted_bytes_ = 0;  // Queued or in a batch.
  uint64_t started_batch_count_ = 0;
  uint64_t finished_batch_count_ = 0;
  bool is_start_scheduled_ = false;
  bool is_closed_ = false;
  Signal batch_finished_;
};

}  // namespace snapknn::node
