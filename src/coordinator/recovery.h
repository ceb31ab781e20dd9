// Starts an epoch: commits a placement, and brings every live node to the newest committed round under it.
#pragma once

#include "coordinator/replanner.h"
#include "coordinator/segment_repair.h"

namespace snapknn::coordinator {

class Recovery {
 public:
  Recovery(CoordinatorContext& context, Membership& membership, StepCaller& steps, SegmentRepair& repair,
           Replanner& replanner)
      : context_(context), membership_(membership), steps_(steps), repair_(repair), replanner_(replanner) {}

  // Waits until it is known which nodes survived whatever ended the last epoch, and until they are a quorum.
  Task<> WaitForNodes();
  // `move_time_limit` is the time that the epoch may spend on moving shards to a new plan.
  Task<> StartEpoch(Duration move_time_limit);

  // Returns whether a new placement would improve on the current one.
  bool IsPlacementOutdated();
  // Throws Error(kInvalid) for an unknown node, or if too few would remain.
  Task<> DrainNode(std::string name);
  void RecordSuccessfulRound() { failure_scores_.RecordRound(context_.GetTopology().GetLiveNodes()); }

 private:
  void QuarantineFailingNode();
  // Returns the number of shards that move to a new plan.
  uint32_t BuildPlacement(Transaction& transaction, Duration move_time_limit);
  bool IsDrained(rpc::NodeId node) const;
  Task<> RebuildPartitions(const StepResult& configuration);

  CoordinatorContext& context_;
  Membership& membership_;
  StepCaller& steps_;
  SegmentRepair& repair_;
  Replanner& replanner_;
  bool are_shards_unbalanced_ = false;
  FailureScores failure_scores_;
};

}  // namespace snapknn::coordinator
