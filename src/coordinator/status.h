// Describes the cluster for operators.
#pragma once

#include "coordinator/health/down_node_prober.h"
#include "coordinator/rounds/epoch_starter.h"
#include "coordinator/state/progress.h"

namespace snapknn::coordinator {

class StatusReporter {
 public:
  StatusReporter(const Term& term, const ClusterState& state, const PhaseTracker& phases,
                 const Membership& membership, const StepCaller& steps, const SegmentRepair& repair,
                 const EpochStarter& recovery, const DownNodeProber& down_nodes)
      : term_(term),
        state_(state),
        phases_(phases),
        membership_(membership),
        steps_(steps),
        repair_(repair),
        recovery_(recovery),
        down_nodes_(down_nodes) {}

  // Samples the progress of long work. `backlog_bytes` is the size of the writes that await a round.
  void RecordProgress(uint64_t backlog_bytes);

  pb::ClusterStatus DescribeCluster() const;
  // Completes the sentence "The cluster is waiting for ...". The result is empty if the cluster is idle.
  std::string DescribeWait() const;

 private:
  void DescribeSettings(pb::ClusterStatus& status) const;
  void DescribeSnapshot(pb::ClusterStatus& status) const;
  void DescribeWork(pb::ClusterStatus& status) const;
  void DescribeSegments(pb::ClusterStatus& status) const;
  void DescribeNodes(pb::ClusterStatus& status) const;
  void DescribeDownNodes(std::span<const rpc::NodeId> nodes, pb::ClusterStatus& status) const;

  const Term& term_;
  const ClusterState& state_;
  const PhaseTracker& phases_;
  const Membership& membership_;
  const StepCaller& steps_;
  const SegmentRepair& repair_;
  const EpochStarter& recovery_;
  const DownNodeProber& down_nodes_;

  ProgressMeter load_progress_{"load"};
  ProgressMeter join_progress_{"join"};
  ProgressMeter replan_progress_{"replan"};
  // The end of the log and the size of the backlog at the last call of RecordProgress.
  uint64_t sampled_position_ = 0;
  uint64_t sampled_backlog_bytes_ = 0;
};

}  // namespace snapknn::coordinator
