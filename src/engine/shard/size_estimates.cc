#include "engine/shard/size_estimates.h"

#include <algorithm>

#include "engine/shard/neighbor_list.h"

namespace snapknn::engine {
namespace {

// A stored row has this many bytes beside its vector and its list. docs/formats.md lists the fields.
constexpr double kItemHeaderBytes = 17;
constexpr double kUserHeaderBytes = 45;

double GetVectorBytes(const ClusterConfig& config) { return sizeof(float) * config.space.dimension; }

double CountSearchedUsers(const pb::Head& head) {
  return head.totals().user_count() - head.pending_search_count();
}

}  // namespace

double EstimateCheckpointBytes(const ClusterConfig& config, const pb::Head& head) {
  const pb::SnapshotRecord& totals = head.totals();
  const double list_bytes = sizeof(Neighbor) * std::min<double>(GetListLength(config), totals.item_count());
  return totals.item_count() * (GetVectorBytes(config) + kItemHeaderBytes) +
         totals.user_count() * (GetVectorBytes(config) + kUserHeaderBytes) +
         CountSearchedUsers(head) * list_bytes + totals.exclusion_count() * sizeof(uint64_t);
}

uint32_t GetMinEntryAllowance(const ClusterConfig& config) {
  constexpr uint32_t kMinReserve = 16;
  const uint32_t list_length = GetListLength(config);
  // The second term keeps a large --reserve while a snapshot replaces the first k entries of every list.
  return std::max(2 * config.k + std::min(list_length, config.k + kMinReserve), list_length + config.k);
}

// journal/fixes/disk/full-disks-stop-snapshots.md derives these bounds.
ListGrowth ComputeMaxListGrowth(const ClusterConfig& config) {
  const ListPolicy policy{config.k, GetListLength(config)};
  const double max_length =
      policy.GetMaxLength() + (config.hot_item_limit > 0 ? policy.GetMaxHotLength() : 0);
  // An entry is added once, and removed by its index.
  constexpr double kEntryBytes = sizeof(Neighbor) + sizeof(uint16_t);
  const double compacted_bytes =
      2 * kUserHeaderBytes + 2 * config.k * kEntryBytes + max_length * sizeof(Neighbor);
  const double round_bytes = 3 * kUserHeaderBytes + (config.k + max_length) * kEntryBytes;
  // Both readable snapshots and the last committed round may each keep another row than the open round.
  const double row_bytes = (4 * max_length - policy.target_length) * sizeof(Neighbor);
  return {.stored_bytes = compacted_bytes + round_bytes - config.k * sizeof(Neighbor),
          .spillable_bytes = 2 * (row_bytes + round_bytes)};
}

double EstimatePartitionBytes(const ClusterConfig& config, const pb::Head& head, uint32_t region_count) {
  const double row_count = head.totals().item_count() + CountSearchedUsers(head) * region_count;
  return row_count * (GetVectorBytes(config) + sizeof(uint64_t));
}

}  // namespace snapknn::engine
