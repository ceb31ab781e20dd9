#include "metadata/supervisor/recovery_planner.h"

#include "metadata/etcd_files/raft_log.h"

namespace snapknn::metadata {

void RecoveryPlanner::RemoveUnresponsiveMembers(ClusterView& waiting, Duration now, Duration timeout) {
  std::map<uint64_t, Duration> start_times;
  std::erase_if(waiting.states, [&](const MemberState& state) {
    const bool is_following = !state.is_isolated() && state.recovery_term() >= self_.recovery_term();
    if (is_following || state.address() == self_.address()) return false;
    const Duration start_time = delay_start_times_.try_emplace(state.session_id(), now).first->second;
    start_times[state.session_id()] = start_time;
    return now - start_time >= timeout;
  });
  delay_start_times_ = std::move(start_times);
}

uint64_t RecoveryPlanner::ProposeTerm(const ClusterView& waiting) {
  const uint64_t stored_term = GetHighestTerm(waiting);
  const uint64_t conflicting_term = tally_ ? tally_->GetConflictingTerm() : 0;
  if (term_ < stored_term || term_ <= conflicting_term) {
    term_ = ChooseRecoveryTerm(std::max(stored_term, conflicting_term), self_);
    tally_.reset();
  }
  return term_;
}

void RecoveryPlanner::RelayQuery(const MemberState& planner) {
  const WitnessQuery& query = planner.witness_summary().query();
  if (planner.has_witness_summary() && query.term() == self_.recovery_term()) SelectQuery(query);
}

void RecoveryPlanner::SelectQuery(const WitnessQuery& query) {
  if (!tally_ || !IsSameQuery(tally_->GetQuery(), query)) tally_.emplace(query);
}

Task<std::optional<RecoveryPlan>> RecoveryPlanner::TryCreatePlan(ClusterView waiting, uint64_t generation_id,
                                                                 Duration download_timeout) {
  std::optional<RecoveryPlan> plan =
      CreateRecoveryPlan(std::exchange(previous_view_, waiting), waiting, term_, generation_id);
  if (!plan || waiting.IsComplete()) co_return plan;
  if (const std::optional<std::string> wait_reason =
          co_await FindProofWaitReason(*plan, waiting, download_timeout)) {
    throw Error(ErrorCode::kTryAgain, "only {} of {} members are waiting, and {}", waiting.states.size(),
                waiting.member_count, *wait_reason);
  }
  co_return plan;
}

Task<std::optional<std::string>> RecoveryPlanner::FindProofWaitReason(const RecoveryPlan& plan,
                                                                      const ClusterView& waiting,
                                                                      Duration download_timeout) {
  if (plan.source_replica_id() == 0) co_return "none of them has a log";
  uint64_t cluster_id = 0;
  for (const MemberState& state : waiting.states)
    cluster_id = std::max(cluster_id, state.disk().head_cluster_id());
  if (cluster_id == 0) co_return "none of them has a commit of the nodes";
  // The query makes witnesses refuse the commits of earlier generations, so it waits for a plan, which shows
  // that those have ended.
  WitnessQuery query;
  query.set_term(plan.term());
  query.set_session_id(self_.session_id());
  query.set_cluster_id(cluster_id);
  SelectQuery(query);
  for (const MemberState& state : waiting.states) tally_->AddSummary(state.witness_summary());
  const std::optional<CommitReceipt> last_commit = tally_->FindLastCommit();
  if (!last_commit) {
    co_return "too few of the node processes that witnessed the last commits have answered: start the absent "
              "members, with an empty data directory if theirs is lost";
  }
  if (plan.full_recovery_term() > last_commit->term() &&
      CountLogsBefore(waiting, plan.full_recovery_term()) > 0) {
    co_return "one of their data directories may belong to a copy of this cluster";
  }
  // The source's log is at least as advanced as the others, so it has every commit that they have.
  for (const MemberState& state : waiting.states) {
    if (co_await HoldsCommit(state, *last_commit, download_timeout)) co_return std::nullopt;
  }
  co_return fmt::format("their logs lack revision {}, which the nodes have witnessed",
                        last_commit->revision());
}

Task<bool> RecoveryPlanner::HoldsCommit(const MemberState& state, const CommitReceipt& commit,
                                        Duration download_timeout) {
  const DiskSummary& disk = state.disk();
  if (disk.position().term() != commit.term()) co_return disk.position().term() > commit.term();
  // The log no longer has the entries that its snapshot covers.
  if (commit.head_position() != 0 && disk.head_position() >= commit.head_position()) co_return true;
  if (!logs_.contains(disk.replica_id())) {
    RaftLog log = co_await peers_.DownloadLog(state.address(), disk.replica_id(), download_timeout);
    logs_[disk.replica_id()] = std::move(log);
  }
  co_return ContainsCommit(logs_[disk.replica_id()], commit);
}

}  // namespace snapknn::metadata
