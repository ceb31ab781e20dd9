// Measures how busy a node is, and whether its jobs make progress, for its heartbeats.
#pragma once

#include <optional>

#include "base/runtime.h"
#include "protocol/peer.pb.h"

namespace snapknn::node {

class LoadMeter {
 public:
  explicit LoadMeter(size_t compute_thread_count) : compute_thread_count_(compute_thread_count) {}

  // `network_bytes` is a total since the process started.
  void RecordCounters(Duration now, const ResourceUsage& usage, uint64_t network_bytes);
  void RecordRoundTrip(Duration duration);

  // Each rate but the peaks is a moving average over about the last second.
  const pb::NodeLoad& GetLoad() const { return load_; }

 private:
  struct Counters {
    Duration time;
    ResourceUsage usage;
    uint64_t network_bytes;
  };

  const size_t compute_thread_count_;
  std::optional<Counters> counters_;
  pb::NodeLoad load_;
  double sustained_disk_bytes_per_second_ = 0;
};

}  // namespace snapknn::node
