// Tracks the standby copies that the nodes lack, and sends standby owners the rows of their partitions, in
// pages between the rounds.
#pragma once

#include "coordinator/rounds/page_runner.h"

namespace snapknn::coordinator {

class StandbyFiller {
 public:
  StandbyFiller(Term& term, const ClusterState& state, StepCaller& steps, PageRunner& pages)
      : term_(term), state_(state), steps_(steps), pages_(pages) {}

  // Takes the reports of the nodes' `configuration`. The next transfer resumes that of the previous epoch.
  void StartEpoch(const StepResult& configuration);
  // `report` must be of the current epoch.
  void RecordReport(rpc::NodeId node, const pb::StandbyReport& report);

  // Returns whether the loss of a node would need no rebuild.
  bool AreComplete() const;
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
  PageRunner& pages_;
  uint64_t epoch_ = 0;
  std::map<rpc::NodeId, pb::StandbyReport> reports_;
  std::optional<PartitionTransfer> transfer_;  // It has unsent pages.
  Duration transfer_start_time_{};
  Duration next_poll_time_{};
};

}  // namespace snapknn::coordinator
