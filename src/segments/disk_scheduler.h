// Makes bulk disk work yield to the reads and writes that a client or a round waits for.
#pragma once

#include "base/async.h"

namespace snapknn::segments {

enum class Priority : uint8_t {
  kForeground,  // Log segments, deltas, and the loads of a recovery.
  kBackground,  // Checkpoints, repair, scrubbing, erasure and exports.
};

// Methods run on the event loop.
class DiskScheduler {
 public:
  explicit DiskScheduler(Runtime& runtime) : runtime_(runtime), job_finished_(runtime) {}

  // Runs `job`, which moves up to `byte_count` bytes, in the storage pool. Large background jobs run one at a
  // time, so they leave the other threads free. Each first waits for the foreground jobs to finish, for a
  // time proportional to its size, so that it cannot starve.
  Task<> RunDiskJob(Priority priority, uint64_t byte_count, std::function<void()> job);

 private:
  Runtime& runtime_;
  size_t foreground_job_count_ = 0;
  uint64_t next_ticket_ = 0;
  uint64_t current_ticket_ = 0;  // The large background job whose turn it is.
  Signal job_finished_;
};

}  // namespace snapknn::segments
