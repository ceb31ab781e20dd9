// The part of a recovery that only the first of the waiting members performs: it chooses the term, and
// releases a plan once that is proved safe. The others only relay its query to the witnesses.
#pragma once

#include <map>

#include "metadata/commit_witness.h"
#include "metadata/supervisor/supervisor_client.h"

namespace snapknn::metadata {

// Lives for one WAITING phase. The methods take the waiting members of the latest poll.
class RecoveryPlanner {
 public:
  RecoveryPlanner(const MemberState& self, SupervisorClient& peers) : self_(self), peers_(peers) {}

  // Removes the members that have not followed the recovery for `timeout`, because they can be polled but
  // cannot poll. They then count as absent.
  void RemoveUnresponsiveMembers(ClusterView& waiting, Duration now, Duration timeout);

  // Returns the term that all waiting members must store. It changes only to exceed a conflicting term.
  uint64_t ProposeTerm(const ClusterView& waiting);

  // Returns nothing until the members have stored the proposed term. Throws an Error that gives the reason if
  // a member is absent and the witnesses have not proved that the others hold every acknowledged commit.
  Task<std::optional<RecoveryPlan>> TryCreatePlan(ClusterView waiting, uint64_t generation_id,
                                                  Duration download_timeout);

  // Asks the nodes the query of `planner`, if it has one for the stored term, since they may not reach it.
  void RelayQuery(const MemberState& planner);

  // Returns the tally that awaits the nodes' reports, or null.
  WitnessTally* FindTally() { return tally_ ? &*tally_ : nullptr; }

 private:
  // Makes `tally_` that of `query`. The reports for any other query are discarded.
  void SelectQuery(const WitnessQuery& query);
  // Returns why the source of `plan` may lack an acknowledged commit, or nothing if it has them all.
  Task<std::optional<std::string>> FindProofWaitReason(const RecoveryPlan& plan, const ClusterView& waiting,
                                                       Duration download_timeout);
  Task<bool> HoldsCommit(const MemberState& state, const CommitReceipt& commit, Duration download_timeout);

  const MemberState& self_;
  SupervisorClient& peers_;
  uint64_t term_ = 0;
  ClusterView previous_view_;
  std::optional<WitnessTally> tally_;
  std::map<uint64_t, RaftLog> logs_;                // By replica ID.
  std::map<uint64_t, Duration> delay_start_times_;  // By session ID.
};

}  // namespace snapknn::metadata
