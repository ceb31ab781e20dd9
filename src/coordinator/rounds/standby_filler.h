// Tracks the standby copies that the nodes lack, and sends standby owners the rows of their partitions, in
// pages between the rounds.
#pragma once

#include "coordinator/placement/partition_transfer.h"
#include "coordinator/state/step_caller.h"

namespace snapknn::coordinator {

class StandbyFiller {
 public:
  StandbyFiller(Term& term, const ClusterState& state, StepCaller& steps)
      : term_(term), state_(state), steps_(steps) {}

  // Abandons the transfer of the previous epoch, and takes the reports of the nodes' `configuration`.
  void StartEpoch(const StepResult& configuration);
  // `report` must be of the current epoch.
  void RecordReport(rpc::NodeId node, const pb::StandbyReport& report);

  bool HasWork() const;
  // Sends one page with `options`, or else asks the nodes which partitions they await. No round may run
  // meanwhile.
  Task<> RunStep(PartitionTransfer::Options options);

  // Must follow the phase in `status`. A cluster is not idle while it builds standby copies.
  void DescribeStandbys(pb::ClusterStatus& status) const;

 private:
  bool NeedsImages() const;
  // Returns the sum of a field of the reports of the current epoch.
  uint64_t SumReports(uint32_t (pb::StandbyReport::*get_count)() const) const;

  Term& term_;
  const ClusterState& state_;
  StepCaller& steps_;
  uint64_t epoch_ = 0;
  std::map<rpc::NodeId, pb::StandbyReport> reports_;
  std::optional<PartitionTransfer> transfer_;  // It has unsent pages.
  Duration transfer_start_time_{};
  Duration next_poll_time_{};
};

}  // namespace snapknn::coordinator
