// Measures how busy a node is, for its heartbeats.
#pragma once

#include <optional>

#include "base/runtime.h"
#include "protocol/peer.pb.h"

namespace snapknn::node {

class LoadMeter {
 public:
  // Both counters are totals since the process started.
  void RecordCounters(Duration now, double cpu_seconds_per_thread, uint64_t transferred_bytes);
  void RecordRoundTrip(Duration duration);

  // Each value is a moving average over about the last second.
  const pb::NodeLoad& GetLoad() const { return load_; }

 private:
  struct Counters {
    Duration time;
    double cpu_seconds_per_thread;
    uint64_t transferred_bytes;
  };

  std::optional<Counters> counters_;
  pb::NodeLoad load_;
};

}  // namespace snapknn::node
