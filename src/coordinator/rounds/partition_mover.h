// Brings partitions to the members that lack them: at once if the rounds need them, and otherwise between the
// rounds, while their old owners still serve. docs/internals/partitioning.md describes both.
#pragma once

#include "coordinator/rounds/page_runner.h"
#include "coordinator/rounds/standby_filler.h"
#include "coordinator/state/phase.h"
#include "coordinator/state/step_caller.h"

namespace snapknn::coordinator {

class PartitionMover {
 public:
  PartitionMover(Term& term, const ClusterState& state, PhaseTracker& phases, StepCaller& steps)
      : term_(term), state_(state), phases_(phases), steps_(steps) {}

  // Builds the partitions that their owners lack according to the epoch's `configuration`.
  Task<> StartEpoch(StepResult configuration);

  // Returns whether the members of the current epoch hold all partitions of the moving shards.
  bool IsMoveComplete() const { return IsMoveCurrent() && !move_->HasUnsentPages(); }
  bool HasWork() const { return !stale_nodes_.empty() || !IsMoveComplete() || standbys_.HasWork(); }
  StandbyFiller& GetStandbys() { return standbys_; }
  const StandbyFiller& GetStandbys() const { return standbys_; }
  double GetSecondsPerRow() const { return pages_.GetSecondsPerRow(); }
  // Runs at least one page, and continues for a quarter of `round_duration`, which is that of the round just
  // before this call, if any. No round may run meanwhile.
  Task<> RunStep(Duration round_duration);

 private:
  bool IsMoveCurrent() const { return move_ && move_epoch_ == state_.topology->GetEpoch(); }
  PartitionTransfer::Options CreateOptions(bool is_move) const;
  // Drops one page of the rows that have moved away, or else moves one page, or else sends one to the standby
  // owners.
  Task<> DropOrMovePage();
  void LogTransfer(std::string_view verb, const PartitionTransfer& transfer, Duration start_time) const;

  Term& term_;
  const ClusterState& state_;
  PhaseTracker& phases_;
  StepCaller& steps_;
  PageRunner pages_{term_, steps_};
  StandbyFiller standbys_{term_, state_, steps_, pages_};
  std::map<uint32_t, uint64_t> row_order_ids_;  // Of the current epoch, by shard.
  std::vector<rpc::NodeId> stale_nodes_;
  std::optional<PartitionTransfer> move_;  // It is empty after a failed page.
  uint64_t move_epoch_ = 0;
  Duration move_start_time_{};
};

}  // namespace snapknn::coordinator
