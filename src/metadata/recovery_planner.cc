#include "metadata/recovery_planner.h"

#include "metadata/raft_log.h"

namespace snapknn::metadata {

uint64_t RecoveryPlanner::ProposeTerm(const ClusterView& waiting) {
  const uint64_t stored_term = GetHighestTerm(waiting);
  const uint64_t rival_term = tally_ ? tally_->GetRivalTerm() : 0;
  if (term_ < stored_term || term_ <= rival_term) {
    term_ = ChooseRecoveryTerm(std::max(stored_term, rival_term), self_);
    tally_.reset();
  }
  return term_;
}

Task<std::optional<RecoveryPlan>> RecoveryPlanner::TryCreatePlan(ClusterView waiting, uint64_t generation_id,
                                                                 Duration download_timeout) {
  std::optional<RecoveryPlan> plan =
      CreateRecoveryPlan(std::exchange(previous_view_, waiting), waiting, term_, generation_id);
  if (!plan || waiting.IsComplete()) co_return plan;
  if (const std::optional<std::string> obstacle =
          co_await FindProofObstacle(*plan, waiting, download_timeout)) {
    throw Error(ErrorCode::kTryAgain, "only {} of {} members are waiting, and {}", waiting.states.size(),
                waiting.member_count, *obstacle);
  }
  co_return plan;
}

Task<std::optional<std::string>> RecoveryPlanner::FindProofObstacle(const RecoveryPlan& plan,
                                                                    const ClusterView& waiting,
                                                                    Duration download_timeout) {
  if (plan.source_replica_id() == 0) co_return "none of them has a log";
  // The query makes witnesses refuse the commits of earlier generations, so it waits for a plan, which shows
  // that those have ended.
  if (!tally_) {
    WitnessQuery query;
    query.set_term(plan.term());
    query.set_session_id(self_.session_id());
    tally_.emplace(std::move(query));
  }
  const std::optional<CommitReceipt> last_commit = tally_->FindLastCommit();
  if (!last_commit) co_return "too few of the node processes that witnessed the last commits have answered";
  if (plan.full_recovery_term() > last_commit->term() &&
      CountLogsBefore(waiting, plan.full_recovery_term()) > 0) {
    co_return "one of their data directories may belong to a copy of this cluster";
  }
  if (source_replica_id_ != plan.source_replica_id()) {
    source_log_ = co_await peers_.DownloadLog(plan, download_timeout);
    source_replica_id_ = plan.source_replica_id();
  }
  if (ContainsCommit(source_log_, *last_commit)) co_return std::nullopt;
  co_return fmt::format("their logs lack revision {}, which the nodes have witnessed",
                        last_commit->revision());
}

}  // namespace snapknn::metadata
