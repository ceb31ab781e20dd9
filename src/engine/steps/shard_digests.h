// Computes which rows the partitions of a primary shard must have. It visits all rows of the shard, and uses
// nothing of a transfer's progress.
#pragma once

#include "engine/rows/row_digest.h"
#include "engine/steps/step_context.h"

namespace snapknn::engine {

// Returns the digests of the nonempty partitions in `regions` of the plan `plan_id`. The key is the region.
// Only the rows whose hints do not determine their regions are read.
std::map<uint32_t, RowDigest> ComputePartitionDigests(const StepContext& context, const Shard& shard,
                                                      uint64_t plan_id, std::span<const uint32_t> regions);

RowDigest ComputeHotItemDigest(const ItemShard& items);

}  // namespace snapknn::engine
