// Decides when the regions need a new plan, computes it in the background, and moves the shards to it.
#pragma once

#include "coordinator/membership.h"
#include "coordinator/step_caller.h"

namespace snapknn::coordinator {

// Returns how many shards' partitions one node sends in one step.
uint32_t GetShardsPerStep(const CoordinatorContext& context, const pb::Plan& plan);

class Replanner {
 public:
  struct Sample {
    std::vector<rpc::NodeId> nodes;
    uint64_t item_count;
    uint64_t ball_count;
    StepResult step;
  };

  Replanner(CoordinatorContext& context, const Membership& membership, StepCaller& steps)
      : context_(context), membership_(membership), steps_(steps) {}

  void RequestPlan() { is_requested_ = true; }
  void RecordRound(const StepResult& match, uint64_t new_item_count);

  // Returns whether the data has outgrown the sample that the plan was made from.
  bool IsOutgrown(uint64_t item_count, uint64_t ball_count) const;
  bool IsPlanDue() const;
  // Returns whether a plan is being computed or moved to.
  bool IsBusy() const { return is_computing_ || HasShardsToMove(); }
  bool HasShardsToMove() const { return new_plan_ || context_.GetTopology().GetPlacement().has_next_plan(); }

  // Runs between rounds.
  Task<Sample> TakeSample();
  // Runs beside the rounds.
  Task<> ComputePlan(Sample sample);
  // Moves as many shards to the new plan as are expected to take `time_limit`, and at least those of one
  // step. Returns their number.
  uint32_t MoveShards(Transaction& transaction, pb::Placement& placement, Duration time_limit);
  void RecordMove(uint32_t shard_count, Duration duration) { time_per_shard_ = duration / shard_count; }

 private:
  std::vector<rpc::NodeId> ListEligibleNodes() const;
  bool HasWrongNodes() const;
  bool HasDrifted() const;
  bool HasTooManyCopies() const;

  CoordinatorContext& context_;
  const Membership& membership_;
  StepCaller& steps_;
  bool is_requested_ = false;
  bool is_computing_ = false;
  std::optional<std::pair<pb::Plan, pb::StoredSegment>> new_plan_;
  Duration time_per_shard_ = 0s;  // In the last move to the same plan; 0 if there was none.

  uint64_t sampled_copy_count_ = 0;
  // Since the last sample.
  uint64_t new_item_count_ = 0;
  std::map<rpc::NodeId, double> matched_pair_counts_;
};

}  // namespace snapknn::coordinator
