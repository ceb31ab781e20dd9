// Estimates the required memory of each node that neither the process nor its share of the rows explains.
//
// A report does not say which rows it includes. It lags a load by some seconds, and a node that has given
// rows to a returned one keeps memory for them, which the next loss reuses. So a report only bounds the
// overhead, and the estimate changes no more than those bounds demand (journal/design/memory-overhead.md).
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/runtime.h"
#include "protocol/peer.pb.h"

namespace snapknn::coordinator {

// A heartbeat reports growth after the node's window, and after its own delay.
constexpr Duration kReportDelay = kRequiredMemoryWindow + 1s;

class MemoryOverheadEstimator {
 public:
  // Must be called for each heartbeat. A process that is new to this term continues from `inherited`.
  void RecordProcess(const pb::Member& process, const pb::MemoryOverhead& inherited);
  // Records that `holder_count` nodes share the required memory `row_bytes`, and that `survivor_count` would
  // after the loss for which the cluster keeps room.
  void RecordRows(Duration now, double row_bytes, size_t holder_count, size_t survivor_count);
  // Follows RecordRows, for each live node.
  void RecordReport(const pb::NodeStatus& report, bool holds_share);

  // The result is empty before the first report.
  pb::MemoryOverhead GetOverhead(const std::string& name) const;
  // Returns the overhead of a process that is not live, and so has no estimate.
  double ComputeMinOverheadBytes(const pb::NodeStatus& report) const;

 private:
  struct Process {
    uint64_t incarnation = 0;
    pb::MemoryOverhead overhead;
  };

  std::map<std::string, Process> processes_;
  std::deque<std::pair<Duration, double>> recent_shares_;  // One node's rows during the last kReportDelay.
  double min_share_bytes_ = 0;                             // Of those.
  double max_share_bytes_ = 0;
  double row_bytes_ = 0;
  size_t holder_count_ = 1;
  size_t survivor_count_ = 1;
};

}  // namespace snapknn::coordinator
