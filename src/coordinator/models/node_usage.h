// Predicts what one node holds. The decisions on writes, joins, restarts, drains and their cancellation all
// use it, so none of them can admit a state that another refuses (journal/design/node-usage.md).
#pragma once

#include <string_view>

#include "coordinator/models/resource_model.h"

namespace snapknn::coordinator {

// A node may hold this share of its limit beside an even share of the rows, at no cost in capacity. It covers
// the coordinator's state, uneven partitions, and the unused entries that removals leave in tables.
constexpr double kOverheadFraction = 0.1;

struct ClusterLoad {
  RowBytes rows;
  double shard_bytes = 0;         // EstimateShardOverheadBytes of all shards.
  double hot_item_bytes = 0;      // Every node indexes all hot items.
  double unused_entry_bytes = 0;  // The table entries of the removed rows that a load of all shards replays.
};

struct NodeUsage {
  // The required memory, which must stay below ComputeRowMemoryLimit.
  double GetMemoryBytes() const { return row_bytes + overhead_bytes; }

  double row_bytes;
  double overhead_bytes;      // The part of the shards, hot items and unused entries above kOverheadFraction.
  double scratch_bytes;       // The scratch file between rounds.
  double peak_scratch_bytes;  // The same in the largest round.
};

// Returns the usage of a node with `memory_limit_bytes` that is one of `holder_count` with equal shares.
NodeUsage PredictNodeUsage(const ClusterLoad& load, double holder_count, double memory_limit_bytes);

// A change that is not in the placement yet. An empty name means no such change.
struct MemberChange {
  std::string_view entering_name;  // It joins, restarts, or has its drain cancelled.
  std::string_view leaving_name;
};

// Returns how many members remain after the largest loss that the cluster keeps room for: one of three or
// more nodes, or a failure domain with a minority of them. Members that are down count toward that loss, so
// that it stops no writes.
size_t CountSurvivingMembers(const pb::Placement& placement, const MemberChange& change = {});

}  // namespace snapknn::coordinator
