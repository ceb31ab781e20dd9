#include "engine/shard/size_estimates.h"

#include <algorithm>

#include "engine/shard/neighbor_list.h"

namespace snapknn::engine {
namespace {

// A stored row has this many bytes beside its vector and its list. docs/internals/formats.md lists the
// fields.
constexpr double kItemHeaderBytes = 17;
constexpr double kUserHeaderBytes = 45;

double GetVectorBytes(const ClusterConfig& config) { return sizeof(float) * config.space.dimension; }

double CountSearchedUsers(const pb::Head& head) {
  return head.totals().user_count() - head.pending_search_count();
}

ListPolicy CreateListPolicy(const ClusterConfig& config) { return {config.k, GetListLength(config)}; }

}  // namespace

double EstimateListBytes(const ClusterConfig& config, const pb::Head& head) {
  return CountSearchedUsers(head) * sizeof(Neighbor) *
         std::min<double>(GetListLength(config), head.totals().item_count());
}

double EstimateCheckpointBytes(const ClusterConfig& config, const pb::Head& head) {
  const pb::SnapshotRecord& totals = head.totals();
  // Labels and filters have a size or an end offset per row.
  const auto get_column_bytes = [](uint64_t bytes, uint64_t row_count) {
    return bytes == 0 ? 0 : bytes + row_count * sizeof(uint32_t);
  };
  return totals.item_count() * (GetVectorBytes(config) + kItemHeaderBytes) +
         totals.user_count() * (GetVectorBytes(config) + kUserHeaderBytes) + EstimateListBytes(config, head) +
         totals.exclusion_count() * sizeof(uint64_t) +
         get_column_bytes(totals.label_bytes(), totals.item_count()) +
         get_column_bytes(totals.filter_bytes(), totals.user_count());
}

ListBudgets GetMinListBudgets(const ClusterConfig& config) {
  // With a large k, the searches of all users still take only this many rounds.
  constexpr uint32_t kMaxSearchRoundCount = 25;
  const ListPolicy policy = CreateListPolicy(config);
  return {policy.GetMinEntryBudget(),
          std::max(kMinDeltaQuotaBytes, policy.GetMaxEditBytes() / kMaxSearchRoundCount)};
}

ListBudgets GetMaxListBudgets(const ClusterConfig& config) {
  // Each page of hits can edit a list again, and a search can then replace it.
  constexpr uint32_t kEditCount = 4;
  const ListPolicy policy = CreateListPolicy(config);
  return {2 * policy.k + policy.GetMaxLength() + policy.GetMaxHotLength(),
          kEditCount * policy.GetMaxEditBytes()};
}

// journal/fixes/disk/full-disks-stop-snapshots.md derives these bounds.
ListGrowth ComputeMaxListGrowth(const ClusterConfig& config, const ListBudgets& budgets) {
  // An edit can replace a row that is larger than the edit, and the hits of a round wait in the row cache.
  constexpr double kRowBytesPerQuotaByte = 3;
  const ListPolicy policy = CreateListPolicy(config);
  const double further_entry_count = static_cast<double>(budgets.entry_budget) - policy.target_length;
  const double round_bytes = budgets.delta_quota_bytes + kMaxUnmeteredEditBytes;
  // Each readable snapshot may keep a row of k entries, even if the current list has the same entries.
  const double row_entry_count = std::max<double>(
      further_entry_count, 2.0 * policy.k + budgets.entry_budget - policy.GetMinEntryBudget());
  return {// Two further versions each have a header, and remove at most k stored entries by their indices.
          .compacted_bytes =
              further_entry_count * sizeof(Neighbor) + 2 * (kUserHeaderBytes + policy.k * sizeof(uint16_t)),
          .round_bytes = round_bytes,
          .shard_round_bytes = static_cast<double>(policy.GetMaxEditBytes()),
          .spillable_bytes = row_entry_count * sizeof(Neighbor) + round_bytes +
                             kRowBytesPerQuotaByte * budgets.delta_quota_bytes};
}

double EstimatePartitionBytes(const ClusterConfig& config, const pb::Head& head, uint32_t region_count) {
  const double row_count = head.totals().item_count() + CountSearchedUsers(head) * region_count;
  return row_count * (GetVectorBytes(config) + sizeof(uint64_t));
}

// A row has its vector, its codes, and about this much of IDs, boxes and bounds.
uint64_t EstimateImageRowBytes(const ClusterConfig& config) {
  constexpr uint64_t kBytesBesideComponents = 40;
  return (sizeof(float) + 1) * config.space.dimension + kBytesBesideComponents;
}

}  // namespace snapknn::engine
