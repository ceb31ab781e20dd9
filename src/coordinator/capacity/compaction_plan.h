// Predicts the disk space that compactions take and free, and orders them so that the space suffices.
// All sizes are those of one copy.
#pragma once

#include <span>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

// Returns the size of the checkpoints after `base_round`, which replace nothing while that round is retained.
double SumPendingCheckpointBytes(const ClusterState& state, uint64_t base_round);

// Estimates the size of all shards after a compaction as of `base_round`, if merging saves nothing.
double EstimateCompactedBytes(const ClusterConfig& config, const ClusterState& state, uint64_t base_round);

struct CompactionLimits {
  uint64_t last_round;  // A compaction replaces the shard's deltas up to this round.
  double shard_bytes;   // It writes this much, or as much as it replaces if that is less.
  double free_bytes;
  size_t max_shard_count;
};

// Returns those of `candidates` to compact next. A round's segment is deleted only with the last of its
// shards, so shards that share segments follow each other. The result is empty unless it starts a sequence
// that fits into the free space, and that returns all space that it takes or includes every candidate.
std::vector<uint32_t> PlanCompactions(const ClusterState& state, std::vector<uint32_t> candidates,
                                      const CompactionLimits& limits);

}  // namespace snapknn::coordinator
