#include "coordinator/models/resource_model.h"

#include <algorithm>
#include <cmath>

#include "engine/shard/neighbor_list.h"
#include "partition/planner.h"

namespace snapknn::coordinator {
namespace {

constexpr double kUserBytes = 330;     // A user's fields on the primary and the backup.
constexpr double kShardRowBytes = 40;  // An item's ID, expire time and hash table entry.

// Returns the memory of the filter and the table entries that a further copy of a ball has beside its code.
double EstimateCategoryCopyBytes(const pb::SnapshotRecord& totals) {
  constexpr double kFixedBytes = 96;
  constexpr double kMemoryPerEncodedByte = 2;
  return kFixedBytes +
         kMemoryPerEncodedByte * totals.filter_bytes() / std::max<uint64_t>(totals.user_count(), 1);
}

}  // namespace

// The sizes are those after a turnover of the items. A new load takes a tenth less.
RowBytes EstimateRowBytes(const ClusterConfig& config, const pb::Head& head,
                          std::optional<engine::ListBudgets> budgets) {
  // Two ID tables, and the bitmaps of 256 snapshots (journal/design/change-record-bitmaps.md).
  constexpr double kChangeRecordBytes = 96;
  const pb::SnapshotRecord& totals = head.totals();
  const double dimension = config.space.dimension;
  // A removed item keeps its rows for as long as the newest snapshot contains it.
  const double item_count = totals.item_count() + totals.removed_item_count();
  const double entry_count = (totals.user_count() - head.pending_search_count()) *
                             std::min<double>(GetListLength(config), totals.item_count());
  const double checkpoint_bytes = engine::EstimateCheckpointBytes(config, head);
  // Each row of a shard and of an index has a pointer to its labels or its filter.
  const double pointer_count =
      (totals.label_bytes() > 0 ? 2 * item_count : 0) +
      (totals.filter_bytes() > 0 ? 2 * totals.user_count() + totals.ball_copy_count() : 0);
  const double ball_count = totals.ball_copy_count() + head.future_category_copy_count();
  const engine::ListGrowth list_growth =
      engine::ComputeMaxListGrowth(config, budgets.value_or(engine::GetMinListBudgets(config)));
  return {
      .required_memory = item_count * kShardRowBytes +
                         (item_count + ball_count) * partition::GetIndexRowBytes(config.space) +
                         totals.user_count() * kUserBytes + EstimateEntryMemoryBytes(entry_count) +
                         totals.label_memory_bytes() + pointer_count * sizeof(void*) +
                         head.future_category_copy_count() * EstimateCategoryCopyBytes(totals),
      .spillable_memory = 2 * (checkpoint_bytes - totals.label_bytes() - totals.filter_bytes()) +
                          ball_count * sizeof(float) * dimension,
      .checkpoints = checkpoint_bytes,
      .lists = engine::EstimateListBytes(config, head),
      .compacted_growth = totals.user_count() * list_growth.compacted_bytes,
      // One round can remove all items.
      .round_growth = totals.user_count() * list_growth.round_bytes + totals.item_count() * sizeof(uint64_t),
      .spillable_growth = 2 * totals.user_count() * list_growth.spillable_bytes,
      .change_records = totals.user_count() * kChangeRecordBytes};
}

void AddBackupItemBytes(const ClusterConfig& config, const pb::SnapshotRecord& totals, RowBytes& rows) {
  const double item_count = totals.item_count() + totals.removed_item_count();
  rows.required_memory += item_count * (kShardRowBytes + (totals.label_bytes() > 0 ? sizeof(void*) : 0));
  // EstimateRowBytes already has two copies of the exclusions.
  rows.spillable_memory += totals.item_count() * sizeof(float) * config.space.dimension;
}

RowBytes EstimateBackupBytes(const ClusterConfig& config, uint64_t user_count) {
  const double row_bytes = sizeof(float) * config.space.dimension + sizeof(Neighbor) * GetListLength(config);
  return {.required_memory = user_count * kUserBytes / 2,
          .spillable_memory = user_count * row_bytes,
          .spillable_growth =
              user_count *
              engine::ComputeMaxListGrowth(config, engine::GetMinListBudgets(config)).spillable_bytes};
}

// The sizes are the measured means of a primary and a backup (journal/fixes/memory/memory-of-many-shards.md).
// A shard's first chunks double in size, so their count is logarithmic. kUserBytes covers the later ones.
double EstimateShardOverheadBytes(uint32_t shard_count, uint64_t user_count) {
  constexpr double kEmptyShardBytes = 13e3;
  constexpr double kBytesPerDoubling = 4.5e3;
  constexpr double kMaxUsersPerShard = 63;
  const double users_per_shard = std::min(kMaxUsersPerShard, static_cast<double>(user_count) / shard_count);
  return shard_count * (kEmptyShardBytes + kBytesPerDoubling * std::log2(1 + users_per_shard));
}

double EstimateUnusedEntryBytes(uint64_t item_count, uint64_t user_count) {
  return 2 * item_count * kShardRowBytes + user_count * kUserBytes;
}

double EstimateEntryMemoryBytes(double entry_count) {
  constexpr double kReverseEntryBytes = 6;
  return entry_count * kReverseEntryBytes;
}

uint32_t ComputeExtraEntryBudget(double headroom_bytes, uint64_t user_count) {
  // A list returns its extra entries only with its next edit, so new rows must find some room meanwhile.
  constexpr double kHeadroomFraction = 0.75;
  return std::clamp<double>(kHeadroomFraction * headroom_bytes / EstimateEntryMemoryBytes(user_count + 1), 1,
                            engine::kMaxConsumerReserve);
}

double ComputeRowMemoryLimit(double memory_limit_bytes) {
  // The rest of the limit is for the buffers of a round, the row cache, and the monitor's margin.
  constexpr double kRequiredMemoryFraction = 0.65;
  return kRequiredMemoryFraction * memory_limit_bytes - kProcessBytes;
}

// A segment holds deltas of several shards of one primary, so it is deleted only once all of those have new
// checkpoints. A step has room for the shards of two nodes, because shards move.
double GetCompactionStepFraction(size_t node_count) {
  constexpr double kMinFraction = 1.0 / 16;
  return std::clamp(2.0 / node_count, kMinFraction, 1.0);
}

double EstimatePeakScratchBytes(const RowBytes& rows, double usable_memory_bytes) {
  const double cache_bytes = std::max(0.0, usable_memory_bytes - rows.required_memory);
  return std::max(0.0, rows.spillable_memory + rows.spillable_growth - cache_bytes);
}

double EstimatePeakSegmentBytes(const RowBytes& rows, size_t node_count) {
  return (1 + GetCompactionStepFraction(node_count)) *
             (rows.checkpoints + rows.compacted_growth + rows.round_growth) +
         std::max(0.0, rows.GetExcessGarbageBytes()) + rows.change_records;
}

double EstimatePeakDiskBytes(const RowBytes& rows, double usable_memory_bytes, size_t node_count,
                             double copy_count) {
  return EstimatePeakSegmentBytes(rows, node_count) * copy_count +
         EstimatePeakScratchBytes(rows, usable_memory_bytes);
}

}  // namespace snapknn::coordinator
