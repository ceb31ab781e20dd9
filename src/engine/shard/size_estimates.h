// Estimates the sizes of the engine's formats from the counts in the metadata.
#pragma once

#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"

namespace snapknn::engine {

// Estimates the size of one checkpoint of every shard.
double EstimateCheckpointBytes(const ClusterConfig& config, const pb::Head& head);
// Returns the part of that which the lists take.
double EstimateListBytes(const ClusterConfig& config, const pb::Head& head);

// Every round may write this many bytes of list edits per user of a shard.
constexpr uint32_t kMinDeltaQuotaBytes = 128;

// The budgets of ListPolicy for one round. Both are means over the users of a shard.
struct ListBudgets {
  uint32_t entry_budget;
  uint32_t delta_quota_bytes;
  uint32_t extra_entry_budget = 0;  // It follows the memory, and the other two follow the disks.

  friend bool operator==(const ListBudgets&, const ListBudgets&) = default;
};
// Returns the budgets that admission reserves for every user.
ListBudgets GetMinListBudgets(const ClusterConfig& config);
// Returns budgets that lists of the longest length do not reach, even if a round replaces them all.
ListBudgets GetMaxListBudgets(const ClusterConfig& config);

// The most that the lists can add to the bytes of a checkpoint within their budgets, whatever the items are.
struct ListGrowth {
  double compacted_bytes;    // Per user, in the compacted segments.
  double round_bytes;        // Per user, in the deltas of one more round.
  double shard_round_bytes;  // Per shard, in those deltas. It lets every round write one whole list.
  double spillable_bytes;    // Per user, in the row cache of one copy of a shard, during that round.
};
ListGrowth ComputeMaxListGrowth(const ClusterConfig& config, const ListBudgets& budgets);

// Estimates the bytes that build every partition, if each ball crosses all `region_count` regions.
double EstimatePartitionBytes(const ClusterConfig& config, const pb::Head& head, uint32_t region_count);

// A node starts a standby image only if at most this fraction of its disk limit is used with it.
constexpr double kMaxFillAfterStandbyImages = 0.75;
// Estimates the size of an item or of a ball in an index image.
uint64_t EstimateImageRowBytes(const ClusterConfig& config);

}  // namespace snapknn::engine
