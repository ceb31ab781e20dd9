// Gives checkpoints, compactions and delta runs their lifetime, and commits the segments that they write.
#pragma once

#include "coordinator/state/term.h"

namespace snapknn::coordinator {

// This work continues through a planned change of epoch. A failure cancels it, because its calls have no
// timeout.
class BackgroundWork {
 public:
  // Segments that a node has written, and the function that adds the row which refers to them.
  struct Output {
    std::vector<pb::StoredSegment> segments;
    std::function<void(Transaction&)> put_row;
    // The row replaces segments, so it is not committed while an epoch loads its shards.
    bool replaces_segments = false;
  };

  BackgroundWork(Term& term, const ClusterState& state) : term_(term), state_(state) {}

  // Call this when the current epoch has loaded its shards. It cancels the work if a process has left.
  void RecordLoadedEpoch();
  void CancelWork();
  // Returns whether the current epoch is running, and has enough nodes to store segments.
  bool CanStartWork() const;
  std::stop_token GetStopToken() const { return stop_.get_token(); }

  // Commits the outputs, in transactions of a bounded size. Repair ignores uncommitted segments, so an output
  // is dropped if one of its segments has lost a copy. Throws an Error if any output is not committed.
  Task<> CommitOutputs(std::vector<Output> outputs);

 private:
  bool HasAllCopies(const pb::StoredSegment& stored) const;
  bool IsEpochLoaded() const { return loaded_topology_->GetEpoch() == state_.topology->GetEpoch(); }

  Term& term_;
  const ClusterState& state_;
  std::stop_source stop_;
  // The session runs transactions in the order of their arrival. With one of these queued at a time, a write,
  // a cutoff or a round waits for at most one.
  bool is_committing_ = false;
  std::shared_ptr<const rpc::Topology> loaded_topology_;
};

}  // namespace snapknn::coordinator
