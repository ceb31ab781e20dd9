// Keeps the pipelined writes of one connection in order if one of them fails and is retried.
//
// The client has sent the later writes before it reads the failure. If one of those that names the same item
// or user were applied, the retry would follow it, and could undo a removal. So it is refused too. Writes of
// other IDs continue, so removals still pass the inserts that a full cluster refuses.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <span>

#include "base/runtime.h"
#include "protocol/api.pb.h"

namespace snapknn::node {

// The writes that have failed since the client last showed that it had read all failures.
struct PipelineFailures {
  uint64_t first_sequence = UINT64_MAX;
  Duration first_time{};
  absl::flat_hash_set<uint32_t> keys;
  bool has_all_keys = false;
  // Of the first failed write that has one, and of the newest ones.
  std::optional<std::pair<uint64_t, uint64_t>> first_sequence_and_fingerprint;
  std::deque<uint64_t> fingerprints;
};

struct PipelinedWrite {
  // Returns whether an earlier write with a common key has failed.
  bool FollowsFailure() const;

  uint64_t sequence = 0;
  std::optional<uint64_t> fingerprint;    // A retry has the same one.
  absl::InlinedVector<uint32_t, 4> keys;  // The hashes of its IDs.
  bool has_all_keys = false;              // Its IDs are too many, or unknown.
  std::shared_ptr<PipelineFailures> failures;
};

// The methods run on the event loop.
class WritePipeline {
 public:
  // Adds the connection's next write. `request` is null if it was refused unread. `has_more_input` says that
  // further bytes follow it. Each result must be passed to FinishWrite.
  std::shared_ptr<const PipelinedWrite> AddWrite(const pb::WriteRequest* request, Duration arrival_time,
                                                 bool has_more_input);
  // `needs_retry` holds after an error that tells the client to retry.
  void FinishWrite(const PipelinedWrite& write, bool needs_retry, Duration now);

 private:
  bool HasClientReadFailures(const PipelinedWrite& write, Duration arrival_time) const;

  std::shared_ptr<PipelineFailures> failures_;
  uint64_t write_count_ = 0;
  size_t running_write_count_ = 0;
  Duration last_reply_time_{};
  bool is_pipelined_ = false;  // The client has once sent a write without awaiting the previous reply.
};

// Returns for each write of a batch whether an earlier one of its connection may have a common key. A write
// is given with its connection's ID, and may be null.
std::vector<bool> FindDependentWrites(std::span<const std::pair<uint64_t, const PipelinedWrite*>> writes);

}  // namespace snapknn::node
