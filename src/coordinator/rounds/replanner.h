// Decides when the regions need a new plan, computes it in the background, and moves the shards to it.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/membership/membership.h"
#include "coordinator/state/step_caller.h"
#include "segments/segment_client.h"

namespace snapknn::coordinator {

// Returns the number of users that do not await a search.
uint64_t GetBallCount(const pb::Head& head);

class Replanner {
 public:
  struct Sample {
    std::vector<rpc::NodeId> nodes;
    uint64_t item_count;
    uint64_t ball_count;
    StepResult step;
    uint32_t max_region_count = UINT32_MAX;
  };

  Replanner(Term& term, const ClusterState& state, const Membership& membership, const Capacity& capacity,
            StepCaller& steps, segments::SegmentClient& segment_client)
      : term_(term),
        state_(state),
        membership_(membership),
        capacity_(capacity),
        steps_(steps),
        segment_client_(segment_client) {}

  void RequestPlan() { is_requested_ = true; }
  void RecordRound(const StepResult& match, uint64_t new_item_count);
  void RecordPartitionSizes(const StepResult& prepare);

  // Returns whether the first lists wait for a plan that fits the data of `gauges`. Until then, rounds search
  // only the users whose balls the planner samples. The plan then takes effect in one step, so that the
  // initial join runs under it and no replan delays the snapshots that follow.
  bool NeedsInitialPlan(const pb::SnapshotRecord& gauges) const {
    return !state_.ServesLists() && ExceedsGrowthThreshold(gauges);
  }
  uint64_t GetBallSampleSize() const;
  bool IsPlanDue();
  // Returns whether the balls will not fit into the memory of the cluster, or of one group, under this plan.
  bool NeedsFewerRegions() const;
  // Returns whether the remaining searches must wait for the next plan, because of the memory of their balls.
  bool IsReducingRegions() const {
    return (is_plan_for_memory_ || DoSearchesOverfillGroup()) && IsBusy() &&
           state_.head.pending_search_count() > 0;
  }
  // Returns whether a plan is being computed or moved to.
  bool IsBusy() const { return is_computing_ || HasShardsToMove(); }
  bool HasShardsToMove() const { return new_plan_ || state_.topology->GetPlacement().has_next_plan(); }

  // Samples the items and the balls. No round may run meanwhile.
  Task<Sample> TakeSample();
  // Computes and stores a plan for `sample`, while rounds continue.
  Task<> ComputePlan(Sample sample);
  // Returns whether MoveShards would change the placement.
  bool CanMoveShards(bool is_move_complete) const {
    return new_plan_ || (HasShardsToMove() && (is_move_complete || NeedsInitialPlan(state_.head.totals())));
  }
  // Adopts a computed plan as the next plan. If the owners of that plan hold all partitions of the moving
  // shards, they serve them from now on.
  void MoveShards(Transaction& transaction, pb::Placement& placement, bool is_move_complete);
  // Chooses the shards whose partitions the owners of the next plan load, unless some are chosen already.
  void ChooseMovingShards(pb::Placement& placement) const;

 private:
  // Returns whether the item or user count has grown enough since the plan was made to need a new one.
  bool ExceedsGrowthThreshold(const pb::SnapshotRecord& gauges) const;
  bool HasRecentlyLostNode() const;
  bool HaveNodesChanged();
  bool HasDrifted() const;
  bool IsMemorySkewed();
  // Returns whether searches are pending, although the partitions of some node have no room for more balls.
  bool DoSearchesOverfillGroup() const;
  // Returns the ball copies of a square grid of the live nodes, which needs no spare memory.
  double CountGridCopies() const;
  bool HasTooManyCopies() const;
  // Returns the count of ball copies once all users are searched.
  double EstimateFutureCopies() const;
  // Returns the count of ball copies over the square root of the live node count.
  double GetCopiesPerGridSide() const;
  uint64_t GetSpareMemoryBytes() const;

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  const Capacity& capacity_;
  StepCaller& steps_;
  segments::SegmentClient& segment_client_;
  bool is_requested_ = false;
  bool is_computing_ = false;
  std::optional<std::pair<pb::Plan, pb::StoredSegment>> new_plan_;
  GcHold region_map_hold_;  // Lasts as long as new_plan_.

  bool may_plan_use_spare_memory_ = true;  // This is unknown for the plan of an earlier coordinator.
  double sampled_copies_per_grid_side_ = 0;
  bool is_plan_for_memory_ = false;
  uint64_t max_partition_row_count_ = 0;  // Of any node in the last round, or 0 after a plan change.
  // DoSearchesOverfillGroup has caused a replan, and searches have been pending ever since.
  bool has_replanned_full_group_ = false;
  // These two describe the last plan that was replaced because of NeedsFewerRegions.
  int oversized_region_count_ = 0;
  double oversized_copy_count_ = 0;
  uint64_t plan_change_round_ = 0;  // The last round before the current plan served all shards.
  uint64_t checked_epoch_ = 0;      // needs_new_regions_ describes this epoch.
  bool needs_new_regions_ = false;
  MemorySkewTrigger skew_trigger_{term_.GetTime()};
  // These two count the rounds since the last sample.
  uint64_t new_item_count_ = 0;
  std::map<rpc::NodeId, double> matched_pair_counts_;
};

}  // namespace snapknn::coordinator
