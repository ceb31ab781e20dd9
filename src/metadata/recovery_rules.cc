#include "metadata/recovery_rules.h"

#include <fmt/core.h>

#include <algorithm>

#include "metadata/raft_log.h"

namespace snapknn::metadata {
namespace {

bool IsPlanned(const RecoveryPlan& plan, const MemberState& state) {
  return std::ranges::count(plan.members(), state.session_id(), &RecoveryPlan::Member::id) > 0;
}

}  // namespace

std::vector<std::string> ListServingEndpoints(const ClusterView& view) {
  std::vector<std::string> endpoints;
  for (const MemberState& state : view.states) {
    if (state.phase() == MemberState::SERVING) endpoints.push_back(state.client_endpoint());
  }
  return endpoints;
}

std::optional<std::string> FindRecoveryObstacle(const ClusterView& view) {
  if (view.states.size() < view.member_count) {
    return fmt::format("only {} of {} members are reachable", view.states.size(), view.member_count);
  }
  size_t corrupt_count = 0;
  for (const MemberState& state : view.states) {
    if (state.phase() != MemberState::WAITING) return fmt::format("{} has not stopped etcd", state.address());
    corrupt_count += state.disk().has_corrupt_replica();
  }
  if (corrupt_count > view.member_count / 2) {
    return fmt::format("{} of {} members have a corrupt replica", corrupt_count, view.member_count);
  }
  return std::nullopt;
}

uint64_t GetRecoveryTerm(const ClusterView& view) {
  uint64_t term = 0;
  for (const MemberState& state : view.states) {
    term = std::max({term, state.recovery_term(), state.disk().current_term() + 1});
  }
  return term;
}

std::optional<RecoveryPlan> CreateRecoveryPlan(const ClusterView& first, const ClusterView& second,
                                               uint64_t cluster_id) {
  if (FindRecoveryObstacle(first) || FindRecoveryObstacle(second) ||
      !std::ranges::equal(first.states, second.states, {}, &MemberState::session_id,
                          &MemberState::session_id)) {
    return std::nullopt;
  }
  RecoveryPlan plan;
  plan.set_term(GetRecoveryTerm(second));
  plan.set_cluster_id(cluster_id);
  const MemberState* source = &second.states.front();
  for (const MemberState& state : second.states) {
    if (state.recovery_term() != plan.term()) return std::nullopt;
    if (IsBehind(source->disk().position(), state.disk().position())) source = &state;
    RecoveryPlan::Member& member = *plan.add_members();
    member.set_id(state.session_id());
    member.set_address(state.address());
    member.set_peer_url(state.peer_url());
  }
  plan.set_source_address(source->address());
  plan.set_source_replica_id(source->disk().replica_id());
  return plan;
}

const RecoveryPlan* FindOwnPlan(const ClusterView& view, const MemberState& self) {
  for (const MemberState& state : view.states) {
    if (IsPlanned(state.plan(), self) && state.plan().term() == self.recovery_term()) return &state.plan();
  }
  return nullptr;
}

StallCause GetStallCause(const ClusterView& view, const MemberState& self) {
  if (!ListServingEndpoints(view).empty()) return StallCause::kLeftBehind;
  if (view.states.size() < view.member_count) return StallCause::kUnknown;
  // A member of this member's own plan is about to start.
  const size_t waiting_count = std::ranges::count_if(view.states, [&](const MemberState& state) {
    return state.phase() == MemberState::WAITING && !IsPlanned(self.plan(), state);
  });
  if (waiting_count > view.member_count / 2) return StallCause::kMajorityWaiting;
  return waiting_count > 0 ? StallCause::kMinorityWaiting : StallCause::kNoQuorum;
}

}  // namespace snapknn::metadata
