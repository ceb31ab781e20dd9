// Converts counts of rows into memory and disk space, for the admission of writes and for the estimate of a
// cluster's size. journal/design/limits.md compares the model with real nodes.
#pragma once

#include <optional>

#include "engine/shard/size_estimates.h"
#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

// The resident set of a node without data.
constexpr double kProcessBytes = 32e6;
// The rest of a disk limit is for removals, and for segments that await their deletion.
constexpr double kUsableDiskFraction = 0.95;
// Obsolete rows may always amount to this share of the live ones, which bounds the rate of checkpoints.
constexpr double kMinGarbageFraction = 0.125;
constexpr double kDiskBlockBytes = 4096;

// The sizes of all rows of a cluster.
struct RowBytes {
  double GetPeakSpillableBytes() const { return spillable_memory + spillable_growth; }
  // Obsolete rows share the room of compacted_growth, because a compaction can free them before the lists
  // need it. Returns the room that they need beyond that, which may be negative.
  double GetExcessGarbageBytes() const { return kMinGarbageFraction * checkpoints - compacted_growth; }

  double required_memory = 0;
  double spillable_memory = 0;
  double checkpoints = 0;  // The size of one copy.
  double lists = 0;        // The part of `checkpoints` that the lists take.
  // What removals and the rounds of admitted writes can add within the lists' budgets. They pass no
  // admission.
  double compacted_growth = 0;  // To `checkpoints`. No compaction frees it before the next snapshots.
  double round_growth = 0;      // To one copy of the segments, in one round.
  double spillable_growth = 0;  // To `spillable_memory`.
  double change_records = 0;    // The reserved room for one copy.
};

// Without `budgets`, the lists have the smallest ones.
RowBytes EstimateRowBytes(const ClusterConfig& config, const pb::Head& head,
                          std::optional<engine::ListBudgets> budgets = std::nullopt);
// Adds the copies of the items and exclusions that the shards' backups hold.
void AddBackupItemBytes(const ClusterConfig& config, const pb::SnapshotRecord& totals, RowBytes& rows);
// Returns the part of EstimateRowBytes that the backups of the shards take.
RowBytes EstimateBackupBytes(const ClusterConfig& config, uint64_t user_count);
// Returns the required memory of one copy of each of `shard_count` shards, apart from their rows.
double EstimateShardOverheadBytes(uint32_t shard_count, uint64_t user_count);

// Returns the required memory of the table entries that removed rows leave on their primaries and backups.
double EstimateUnusedEntryBytes(uint64_t item_count, uint64_t user_count);
// Returns the required memory of `entry_count` list entries.
double EstimateEntryMemoryBytes(double entry_count);
// Returns the positive ListPolicy::extra_entry_budget for which `headroom_bytes` of required memory suffice.
uint32_t ComputeExtraEntryBudget(double headroom_bytes, uint64_t user_count);

// Returns how much of RowBytes::required_memory a node can hold.
double ComputeRowMemoryLimit(double memory_limit_bytes);

// Returns the share of the shards whose new checkpoints exist beside the segments that they replace.
double GetCompactionStepFraction(size_t node_count);

// Returns the size of all scratch files in the largest round. The row caches get the part of
// `usable_memory_bytes` that is not required.
double EstimatePeakScratchBytes(const RowBytes& rows, double usable_memory_bytes);

// Returns the size of one copy of all segments during a compaction that follows the largest rounds.
double EstimatePeakSegmentBytes(const RowBytes& rows, size_t node_count);
// Returns the size of all copies of those, and of the scratch files.
double EstimatePeakDiskBytes(const RowBytes& rows, double usable_memory_bytes, size_t node_count,
                             double copy_count);

}  // namespace snapknn::coordinator
