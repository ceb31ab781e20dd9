#include "coordinator/capacity/list_budget_policy.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/shard/neighbor_list.h"

namespace snapknn::coordinator {

engine::ListBudgets ListBudgetPolicy::GrantListBudgets(const Backlog& backlog,
                                                       const Backlog& refused_backlog) {
  // The rest of the headroom is left to the writes that arrive during the round.
  constexpr double kGrantedHeadroomFraction = 0.25;
  const engine::ListBudgets min_budgets = engine::GetMinListBudgets(config_);
  engine::ListBudgets max_budgets = engine::GetMaxListBudgets(config_);
  const pb::SnapshotRecord& totals = state_.head.totals();
  max_budgets.entry_budget += std::min<uint64_t>(engine::kMaxConsumerReserve,
                                                 engine::kMaxReservePerExclusion *
                                                     (totals.exclusion_count() + backlog.exclusion_count) /
                                                     (totals.user_count() + 1));
  const uint64_t round = state_.head.round().number() + 1;
  const bool is_retry = std::exchange(grant_, {.round = round}).round == round;
  if (!model_.EnsureUsage()) return min_budgets;
  if (resources_.disk_bytes == 0) return max_budgets;
  if (const std::optional<uint32_t> quota_bytes = is_retry ? ComputeRetryQuota() : std::nullopt) {
    CountProbe("delta_quota_lowered_for_retry");
    // A truncation would copy its row too, and this quota lengthens the lists by less than one entry.
    return {max_budgets.entry_budget, *quota_bytes};
  }
  // The stored surplus is left out, since it would otherwise grow by a part of the headroom in every round.
  const auto get_demands = [&](const Backlog& rows, const engine::ListBudgets& budgets) {
    return model_.GetDiskDemands(resources_, rows,
                                 model_.EstimateFutureBytes(rows, model_.EstimateBallCopies(), budgets));
  };
  const DiskDemands min_demands = get_demands(backlog, min_budgets);
  // The retry of a refused write has priority, unless it cannot fit anyway.
  DiskDemands retry_demands = get_demands(refused_backlog, min_budgets);
  if (std::ranges::any_of(retry_demands, &Demand::IsShort)) retry_demands = min_demands;
  for (uint32_t quota_bytes = max_budgets.delta_quota_bytes; quota_bytes > min_budgets.delta_quota_bytes;
       quota_bytes -= quota_bytes / 4) {
    // Both budgets rise by the same number of bytes.
    const uint32_t surplus_count = (quota_bytes - min_budgets.delta_quota_bytes) / sizeof(Neighbor);
    const engine::ListBudgets budgets{
        std::min(min_budgets.entry_budget + surplus_count, max_budgets.entry_budget), quota_bytes};
    const RowBytes rows = model_.EstimateFutureBytes(backlog, model_.EstimateBallCopies(), budgets);
    const DiskDemands demands = model_.GetDiskDemands(resources_, backlog, rows);
    Grant grant = grant_;
    bool fits = model_.EstimateRequiredSpace(resources_, backlog, rows).GetTotalBytes() <=
                space_.GetFreeSegmentBytes() * model_.GetCopyCount();
    for (size_t index = 0; index < demands.size(); ++index) {
      grant.added_bytes[index] = demands[index].needed_bytes - min_demands[index].needed_bytes;
      fits &= grant.added_bytes[index] <=
              kGrantedHeadroomFraction *
                  std::min(min_demands[index].GetHeadroomBytes(), retry_demands[index].GetHeadroomBytes());
    }
    if (!fits) continue;
    grant_ = grant;
    return budgets;
  }
  CountProbe("smallest_list_budgets_granted");
  return min_budgets;
}

// The smallest edit can copy a whole row on the primary and on the backup, which no budget meters.
std::optional<uint32_t> ListBudgetPolicy::ComputeRetryQuota() const {
  constexpr double kMinEditBytes = 15;
  RowBytes rows = model_.EstimateFutureBytes({});
  rows.spillable_growth = 2 * std::max<double>(rows.lists, state_.head.list_entry_count() * sizeof(Neighbor));
  const double copy_bytes =
      std::min(rows.spillable_growth, EstimatePeakScratchBytes(rows, resources_.usable_memory_bytes));
  const double free_bytes =
      std::max(0.0, space_.GetFreeSegmentBytes() - rows.round_growth) * model_.GetCopyCount();
  if (copy_bytes <= free_bytes) return std::nullopt;
  const engine::ListGrowth growth = engine::ComputeMaxListGrowth(config_, engine::GetMinListBudgets(config_));
  const double max_copy_bytes = 2 * state_.head.totals().user_count() * growth.shard_round_bytes;
  return static_cast<uint32_t>(std::max(1.0, kMinEditBytes * std::min(1.0, free_bytes / max_copy_bytes)));
}

uint32_t ListBudgetPolicy::GetExtraEntryBudget(const Backlog& backlog) const {
  if (!model_.EnsureUsage()) return 1;
  if (resources_.node_count == 0) return engine::kMaxConsumerReserve;
  return ComputeExtraEntryBudget(model_.GetMemoryDemand(resources_, backlog).GetHeadroomBytes(),
                                 state_.head.totals().user_count() + backlog.user_count);
}

bool ListBudgetPolicy::NeedsGrantedSpace(const Backlog& backlog) const {
  if (resources_.disk_bytes == 0 || grant_.round <= state_.head.round().number()) return false;
  const DiskDemands demands = model_.GetDiskDemands(resources_, backlog, model_.EstimateFutureBytes(backlog));
  return !std::ranges::equal(grant_.added_bytes, demands, std::less(), {}, &Demand::GetHeadroomBytes);
}

}  // namespace snapknn::coordinator
