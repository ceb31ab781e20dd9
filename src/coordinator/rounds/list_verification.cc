#include "coordinator/rounds/list_verification.h"

#include "coordinator/rounds/replanner.h"

namespace snapknn::coordinator {

pb::ListVerification GetListVerification(const ClusterState& state) {
  // Only a move of partitions has lost rows. A placement keeps the entry of every node that it has had.
  const pb::Placement& placement = state.topology->GetPlacement();
  const bool may_have_moved =
      placement.members_size() > 1 || placement.plan().id() > 1 || placement.has_next_plan();
  if (may_have_moved && GetBallCount(state.head) > 0) return state.head.list_verification();
  pb::ListVerification verification;
  verification.set_is_complete(true);
  return verification;
}

pb::ListVerification AdvanceListVerification(const StepResult& merge) {
  std::optional<uint64_t> next_user_id;
  for (const auto& [node, reply] : merge.replies) {
    if (reply.has_next_unverified_user_id())
      next_user_id = std::min(next_user_id.value_or(UINT64_MAX), reply.next_unverified_user_id());
  }
  pb::ListVerification verification;
  verification.set_next_user_id(next_user_id.value_or(0));
  verification.set_is_complete(!next_user_id);
  verification.set_remaining_user_count(merge.counters.unverified_user_count());
  return verification;
}

}  // namespace snapknn::coordinator
