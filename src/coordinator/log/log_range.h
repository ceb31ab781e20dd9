// Chooses the writes of a round. A log record that would overload a node takes several rounds, of which only
// the last may publish.
#pragma once

#include "coordinator/state/cluster_state.h"
#include "protocol/step.pb.h"
#include "protocol/tuning.h"

namespace snapknn::coordinator {

struct LogRange {
  std::vector<pb::LogEntry> entries;
  std::optional<pb::StepRequest::Scatter::Slice> slice;  // If it is set, it limits the last entry.
  // The range shrinks if Tuning::max_round_load_bytes is below this value. For a slice, it is an upper bound.
  double load_bytes = 0;
};

// What the log's consumed part is after a round.
struct LogProgress {
  uint64_t processed_position = 0;  // It is always the end of a record.
  pb::RecordProgress record_progress;
  std::vector<pb::LogEntry> finished_entries;  // Of the records that the round has finished.
};

// The range ends at `end_position` at the latest, and is empty only if the log is consumed up to there.
LogRange ChooseLogRange(const ClusterState& state, const ClusterConfig& config, const Tuning& tuning,
                        uint64_t end_position);

// Returns the progress after `entry_count` further entries, and up to `next_row` of the one after them.
LogProgress AdvanceLog(const ClusterState& state, size_t entry_count, uint64_t next_row);

}  // namespace snapknn::coordinator
