// The methods of CapacityModel that convert rows into memory and disk space.
#include <algorithm>
#include <cmath>

#include "base/disk_quota.h"
#include "coordinator/capacity/capacity_model.h"
#include "coordinator/capacity/compaction_plan.h"
#include "coordinator/capacity/label_model.h"
#include "coordinator/state/shard_history.h"
#include "engine/shard/neighbor_list.h"
#include "partition/planner.h"

namespace snapknn::coordinator {
namespace {

// Returns the rows of the backlog that rounds have applied for certain. They belong to its first record.
Backlog CountAppliedRows(const ClusterState& state) {
  Backlog applied;
  const pb::RecordProgress& progress = state.head.record_progress();
  const auto row = state.log.rows.upper_bound(state.head.processed_position());
  if (row == state.log.rows.end()) return applied;
  for (uint64_t index = 0; const pb::LogEntry& entry : row->second.entries()) {
    if (index++ < progress.entry_count()) {
      applied.CountEntry(entry, 1);
      continue;
    }
    // An entry does not count its deleted users. They follow the new rows of their own request.
    if (entry.request_count() > 1 && state.GetLastDeletionPosition() >= entry.first_position()) break;
    const uint64_t row_count =
        entry.item_count() + entry.removal_count() + entry.user_count() + entry.exclusion_count();
    const uint64_t remaining_count = row_count - std::min(row_count, progress.row_count());
    applied.item_count += entry.item_count() - std::min(entry.item_count(), remaining_count);
    applied.user_count += entry.user_count() - std::min(entry.user_count(), remaining_count);
    applied.exclusion_count += entry.exclusion_count() - std::min(entry.exclusion_count(), remaining_count);
    break;
  }
  return applied;
}

}  // namespace

void AddBacklog(const pb::Head& head, const Backlog& backlog, pb::Head& future) {
  pb::SnapshotRecord& totals = *future.mutable_totals();
  const LabelBytes added = EstimateAddedLabelBytes(head, backlog);
  totals.set_label_bytes(totals.label_bytes() + added.labels);
  totals.set_filter_bytes(totals.filter_bytes() + added.filters);
  totals.set_label_memory_bytes(totals.label_memory_bytes() + added.memory);
  totals.set_user_count(totals.user_count() + backlog.user_count);
  totals.set_item_count(totals.item_count() + backlog.item_count);
  totals.set_exclusion_count(totals.exclusion_count() + backlog.exclusion_count);
}

// The first plan that knows any ball is limited by ComputeMaxBallCopies, so one copy suffices until then. A
// plan that exists already may have the copies of a square grid, but only one per region.
double CapacityModel::EstimateBallCopies() const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double list_count = totals.user_count() - state_.head.pending_search_count();
  if (list_count > 0) return totals.ball_copy_count() / list_count;
  const pb::Plan& plan = state_.topology->GetPlacement().plan();
  return plan.ball_count() == 0 ? 1 : std::min<double>(std::sqrt(resources_.node_count), plan.groups_size());
}

RowBytes CapacityModel::EstimateClusterBytes(const pb::Head& head,
                                             std::optional<engine::ListBudgets> budgets) const {
  RowBytes rows = EstimateRowBytes(config_, head, budgets);
  if (GetCopyCount() > 1) AddBackupItemBytes(config_, head.totals(), rows);
  return rows;
}

engine::ListBudgets CapacityModel::GetHeldBudgets(const Backlog& backlog) const {
  engine::ListBudgets budgets = engine::GetMinListBudgets(config_);
  const uint64_t user_count = state_.head.totals().user_count();
  const uint64_t reserved_count = user_count * budgets.entry_budget;
  if (user_count > 0 && state_.head.list_entry_count() > reserved_count) {
    budgets.entry_budget +=
        1 + (state_.head.list_entry_count() - reserved_count - 1) / (user_count + backlog.user_count);
  }
  return budgets;
}

RowBytes CapacityModel::EstimateFutureBytes(const Backlog& backlog, double ball_copies,
                                            std::optional<engine::ListBudgets> budgets) const {
  const Backlog applied = backlog.entry_count > 0 ? CountAppliedRows(state_) : Backlog();
  Backlog remaining = backlog;
  for (const auto count :
       {&Backlog::item_count, &Backlog::user_count, &Backlog::exclusion_count, &Backlog::label_bytes,
        &Backlog::updated_item_count, &Backlog::unfiltered_user_count})
    remaining.*count -= std::min(remaining.*count, applied.*count);
  pb::Head future;
  pb::SnapshotRecord& totals = *future.mutable_totals() = state_.head.totals();
  AddBacklog(state_.head, remaining, future);
  totals.set_item_count(std::max<uint64_t>(totals.item_count(), GetListLength(config_)));
  totals.set_ball_copy_count(static_cast<uint64_t>(totals.user_count() * ball_copies));
  future.set_future_category_copy_count(1.0 * state_.head.future_category_copy_count() * totals.user_count() /
                                        std::max<uint64_t>(state_.head.totals().user_count(), 1));
  RowBytes rows = EstimateClusterBytes(future, budgets);
  rows.round_growth +=
      std::min<uint64_t>(totals.user_count(), state_.topology->GetShardCount()) *
      engine::ComputeMaxListGrowth(config_, engine::GetMinListBudgets(config_)).shard_round_bytes;
  return rows;
}

ClusterLoad CapacityModel::EstimateFutureLoad(const Backlog& backlog) const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  return {
      EstimateFutureBytes(backlog),
      EstimateShardOverheadBytes(state_.topology->GetShardCount(), totals.user_count() + backlog.user_count),
      static_cast<double>(totals.hot_item_count()) * partition::GetIndexRowBytes(config_.space)};
}

ClusterLoad CapacityModel::EstimateEnteringLoad() const {
  uint64_t first_round = UINT64_MAX;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    if (const auto delta = ShardHistory(state_, shard).FindOldestDelta(state_.head.retained_round()))
      first_round = std::min(first_round, delta->round);
  }
  const pb::SnapshotRecord& totals = state_.head.totals();
  uint64_t item_count = totals.item_count();
  uint64_t user_count = totals.user_count();
  const auto& snapshots = state_.snapshots.rows;
  for (auto row = std::make_reverse_iterator(snapshots.upper_bound(state_.head.published_snapshot()));
       row != snapshots.rend(); ++row) {
    item_count = std::max(item_count, row->second.record().item_count());
    user_count = std::max(user_count, row->second.record().user_count());
    if (row->second.round().number() < first_round) break;
  }
  ClusterLoad load = EstimateFutureLoad({});
  load.unused_entry_bytes =
      EstimateUnusedEntryBytes(item_count - totals.item_count(), user_count - totals.user_count());
  return load;
}

double CapacityModel::EstimateListGrowth(const RowBytes& rows) const {
  return rows.lists + rows.compacted_growth - engine::EstimateListBytes(config_, state_.head);
}

double CapacityModel::EstimateExtraListBytes() const {
  const double max_entry_count = engine::kMaxReservePerExclusion * state_.head.totals().exclusion_count();
  if (max_entry_count == 0) return 0;
  const SegmentSizes& sizes = GetSegmentSizes();
  const double entry_bytes = sizeof(Neighbor);
  return std::max(
      0.0,
      std::min(
          {max_entry_count * entry_bytes,
           state_.head.list_entry_count() * entry_bytes - engine::EstimateListBytes(config_, state_.head),
           state_.GetShardSegmentBytes() - sizes.pending_checkpoint_bytes - sizes.compacted_bytes}));
}

double CapacityModel::SumOverheadBytes(const Resources& resources, const ClusterLoad& load) const {
  return resources.surviving_holder_count *
         PredictNodeUsage(load, resources.surviving_holder_count, resources.memory_limit_bytes)
             .overhead_bytes;
}

Demand CapacityModel::GetMemoryDemand(const Resources& resources, const ClusterLoad& load) const {
  return {load.rows.required_memory +
              std::max(resources.unusable_memory_bytes, SumOverheadBytes(resources, load)),
          resources.usable_memory_bytes};
}

const SegmentSizes& CapacityModel::GetSegmentSizes() const {
  const uint64_t retained_round = state_.head.retained_round();
  const std::array key = {state_.head.round().number(), retained_round, state_.GetShardSegmentBytes()};
  if (key != segment_sizes_.key) {
    segment_sizes_ = {key, EstimateCompactedBytes(config_, state_, retained_round),
                      SumPendingCheckpointBytes(state_, retained_round)};
  }
  return segment_sizes_;
}

double CapacityModel::ComputeReferencedDiskBytes() const {
  const double segment_bytes = state_.GetShardSegmentBytes() + state_.log.segment_bytes +
                               state_.changes.segment_bytes + state_.token_runs.segment_bytes +
                               state_.placement.segment_bytes;
  return segment_bytes * GetCopyCount();
}

RequiredSpace CapacityModel::EstimateRequiredSpace(const Resources& resources, const Backlog& backlog,
                                                   const RowBytes& rows, double compacted_growth) const {
  // The lists of pending users are part of the delta quota.
  const RowBytes stored_rows = EstimateRowBytes(config_, state_.head);
  const double new_row_bytes =
      (rows.checkpoints - rows.lists) - (stored_rows.checkpoints - stored_rows.lists);
  const double growth_bytes =
      std::max<double>(backlog.byte_count, new_row_bytes) + rows.round_growth + compacted_growth;
  // A pending checkpoint either replaces segments or can be deleted, so it is part of the compaction's room.
  const SegmentSizes& sizes = GetSegmentSizes();
  // A positive compacted_growth includes the longer lists.
  const double extra_list_bytes = std::max(0.0, EstimateExtraListBytes() - compacted_growth);
  const double compaction_bytes = GetCompactionStepFraction(resources.disk_count) *
                                      (sizes.compacted_bytes + extra_list_bytes + growth_bytes) -
                                  sizes.pending_checkpoint_bytes;
  const double scratch_growth =
      EstimatePeakScratchBytes(rows, resources.usable_memory_bytes) - resources.scratch_bytes;
  return {growth_bytes * GetCopyCount() + std::max(0.0, scratch_growth),
          std::max(0.0, compaction_bytes * GetCopyCount())};
}

double CapacityModel::EstimatePeakBytes(const Resources& resources, const RowBytes& rows) const {
  return EstimatePeakDiskBytes(rows, resources.usable_memory_bytes, resources.disk_count, GetCopyCount());
}

bool CapacityModel::DoesPeakExceedDisks(RowBytes rows) const {
  rows.change_records = 0;
  return resources_.disk_bytes > 0 &&
         EstimatePeakBytes(resources_, rows) > resources_.max_segment_bytes + resources_.scratch_bytes;
}

bool CapacityModel::DoRowsExceedDisks(const Backlog& backlog) const {
  RowBytes rows = EstimateFutureBytes(backlog);
  rows.compacted_growth = 0;
  return DoesPeakExceedDisks(rows);
}

bool CapacityModel::DoStoredRowsExceedCapacity(const Resources& resources) const {
  const RowBytes rows = EstimateFutureBytes({}, EstimateBallCopies());
  return EstimatePeakBytes(resources, rows) > kUsableDiskFraction * resources.disk_bytes ||
         EstimatePeakScratchBytes(rows, resources.usable_memory_bytes) >
             kUsableDiskFraction * resources.max_scratch_bytes;
}

DiskDemands CapacityModel::GetDiskDemands(const Resources& resources, const Backlog& backlog,
                                          const RowBytes& rows) const {
  const double used_bytes =
      std::max(resources.used_disk_bytes, resources.scratch_bytes + ComputeReferencedDiskBytes());
  const double list_growth = EstimateListGrowth(rows);
  // A compaction frees the obsolete rows before the lists need their room. A pending checkpoint may become
  // the compaction's output.
  const SegmentSizes& sizes = GetSegmentSizes();
  const double garbage_bytes =
      std::max(0.0, state_.GetShardSegmentBytes() - sizes.pending_checkpoint_bytes - sizes.compacted_bytes);
  // New data must leave the reserves alone. It exists twice, since a round writes its deltas before it
  // deletes the log.
  const RequiredSpace required = EstimateRequiredSpace(resources, backlog, rows, list_growth);
  const double measured_bytes =
      used_bytes + (backlog.byte_count - std::min(garbage_bytes, list_growth)) * GetCopyCount() +
      required.round_bytes +
      std::max(required.compaction_bytes, kDiskReserveFraction * (used_bytes - resources.scratch_bytes));
  return {Demand{std::max(EstimatePeakBytes(resources, rows), measured_bytes) + resources.skew_disk_bytes,
                 kUsableDiskFraction * resources.disk_bytes, resources.skew_disk_bytes},
          Demand{EstimatePeakScratchBytes(rows, resources.usable_memory_bytes) + resources.skew_scratch_bytes,
                 kUsableDiskFraction * resources.max_scratch_bytes, resources.skew_scratch_bytes,
                 /*is_for_scratch_files=*/true}};
}

Demand CapacityModel::GetDiskDemand(const Resources& resources, const Backlog& backlog,
                                    const RowBytes& rows) const {
  const auto [total, scratch] = GetDiskDemands(resources, backlog, rows);
  return scratch.needed_bytes * total.available_bytes > total.needed_bytes * scratch.available_bytes ? scratch
                                                                                                     : total;
}

}  // namespace snapknn::coordinator
