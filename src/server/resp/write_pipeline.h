// Keeps the pipelined writes of one connection in order if one of them fails and is retried.
//
// The client has sent the later writes before it reads the failure. If one of those that names the same item
// or user were applied, the retry would follow it, and could undo a removal. So it is refused too. Writes of
// other IDs continue, so removals still pass the inserts that a full cluster refuses.
#pragma once

#include "node/write/pipelined_write.h"
#include "protocol/api.pb.h"

namespace snapknn::server {

// A client that has all replies and then sends nothing for this long is not within a pipeline.
constexpr Duration kPipelineIdleTimeout = 1s;

// The methods run on the event loop.
class WritePipeline {
 public:
  // Adds the connection's next write. `request` is null if it was refused unread. `has_more_input` says that
  // further bytes follow it. Each result must be passed to FinishWrite.
  std::shared_ptr<const node::PipelinedWrite> AddWrite(const pb::WriteRequest* request, Duration arrival_time,
                                                       bool has_more_input);
  // `needs_retry` holds after an error that tells the client to retry.
  void FinishWrite(const node::PipelinedWrite& write, bool needs_retry, Duration now);

  // Returns the memory of the failures.
  size_t GetByteCount() const;
  // Call this only while no input is waiting.
  void DropFailuresIfIdle(Duration now);

 private:
  bool IsIdle(Duration time) const {
    return running_write_count_ == 0 && time > last_reply_time_ + kPipelineIdleTimeout;
  }
  void DropReadFailures(const node::PipelinedWrite& write, Duration arrival_time);

  std::shared_ptr<node::PipelineFailures> failures_;  // See node::PipelinedWrite.
  std::shared_ptr<node::PipelineFailures> earlier_failures_;
  uint64_t write_count_ = 0;
  size_t running_write_count_ = 0;
  Duration last_reply_time_{};
  bool had_more_input_ = false;  // After the newest write.
  bool is_pipelined_ = false;    // The client has once sent a write without awaiting the previous reply.
};

}  // namespace snapknn::server
