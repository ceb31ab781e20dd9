// Bounds the memory of the reads that a node serves. Each reader has its own budget, but all nodes may load a
// lost node's shards from the same few holders, whose disks are faster than their links.
#pragma once

#include <deque>

#include "base/async.h"

namespace snapknn::segments {

// A read waits only for other reads and for the network, so nothing can deadlock. Methods run on the event
// loop.
class ReadBudget {
 public:
  // `count_unsent_bytes` returns the size of the finished reads that the transport still holds.
  ReadBudget(Runtime& runtime, uint64_t budget_bytes, std::function<uint64_t()> count_unsent_bytes)
      : runtime_(runtime), budget_bytes_(budget_bytes), count_unsent_bytes_(std::move(count_unsent_bytes)) {}

  // Awaits `read`, which returns at most `byte_count` bytes, once the earlier reads have left room.
  Task<std::string> RunRead(uint64_t byte_count, Task<std::string> read);

 private:
  struct WaitingRead {
    uint64_t byte_count;
    Callback<bool> start_read;
  };

  void StartWaitingReads();

  Runtime& runtime_;
  const uint64_t budget_bytes_;
  const std::function<uint64_t()> count_unsent_bytes_;
  std::deque<WaitingRead> waiting_reads_;
  uint64_t running_bytes_ = 0;
  bool is_poll_scheduled_ = false;
};

}  // namespace snapknn::segments
