#include "coordinator/rounds/list_verification.h"

#include "coordinator/rounds/replanner.h"
#include "protocol/release.h"

namespace snapknn::coordinator {
namespace {

pb::ListVerification CreateCompleteVerification() {
  pb::ListVerification verification;
  verification.set_is_complete(true);
  return verification;
}

// Before version 4, a move of partitions could lose rows.
bool NeedsMoveVerification(const pb::Placement& placement, const pb::Head& head) {
  // A placement keeps the entry of every node that it has had.
  const bool may_have_moved =
      placement.members_size() > 1 || placement.plan().id() > 1 || placement.has_next_plan();
  return may_have_moved && GetBallCount(head) > 0 && !head.list_verification().is_complete();
}

// Under the inner product, release 0.7.0 could omit hits. The rows that caused that may have expired since,
// so no remaining row tells which lists it affected. A node of version 8 may run that release.
bool CanVerifyInnerProduct(const pb::Placement& placement) {
  return placement.schema().metric() == static_cast<uint32_t>(Metric::kInnerProduct) &&
         std::ranges::all_of(placement.members(), [](const pb::Member& member) {
           return member.incarnation() == 0 || member.max_cluster_version() >= kClusterVersion9;
         });
}

}  // namespace

pb::ListVerification GetListVerification(const ClusterState& state) {
  const pb::Placement& placement = state.topology->GetPlacement();
  const pb::Head& head = state.head;
  if (NeedsMoveVerification(placement, head)) return head.list_verification();
  if (!CanVerifyInnerProduct(placement) || GetBallCount(head) == 0) return CreateCompleteVerification();
  pb::ListVerification verification = head.inner_product_verification();
  if (!head.has_inner_product_verification()) verification.set_remaining_user_count(GetBallCount(head));
  return verification;
}

// Until the finalization, the snapshots are those of the previous release, which stay available meanwhile.
bool BlocksSnapshots(const ClusterState& state, const pb::ListVerification& verification) {
  return !verification.is_complete() && (state.head.format_version() >= kClusterVersion9 ||
                                         NeedsMoveVerification(state.topology->GetPlacement(), state.head));
}

void StoreListVerification(const ClusterState& state, const pb::ListVerification& verification,
                           pb::Head& head) {
  const pb::Placement& placement = state.topology->GetPlacement();
  const bool is_move_verification = NeedsMoveVerification(placement, state.head);
  *head.mutable_list_verification() = is_move_verification ? verification : CreateCompleteVerification();
  if (!is_move_verification && CanVerifyInnerProduct(placement)) {
    *head.mutable_inner_product_verification() = verification;
  } else {
    head.clear_inner_product_verification();
  }
}

uint64_t CountPendingSearches(const ClusterState& state) {
  return state.head.pending_search_count() +
         (state.topology ? GetListVerification(state).remaining_user_count() : 0);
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
