#include "metadata/supervisor/recovery_rules.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "metadata/etcd_files/raft_log.h"
#include "metadata/supervisor/supervisor_config.h"

namespace snapknn::metadata {
namespace {

bool HasKnownGeneration(const DiskSummary& disk) { return disk.generation_id() != 0 && !disk.is_learner(); }

constexpr int kMaxFullRecoveryCount = 16;

// Returns the member with the most advanced log. Among equals, it prefers one whose database is usable.
const MemberState& ChooseSource(const ClusterView& waiting) {
  return *std::ranges::max_element(waiting.states, {}, [](const MemberState& state) {
    const DiskSummary& disk = state.disk();
    return std::tuple(disk.position().term(), disk.position().index(), !state.has_etcd_failed(),
                      !disk.is_database_damaged());
  });
}

void AddPlanMembers(RecoveryPlan& plan, const ClusterView& waiting) {
  for (const std::string& address : waiting.states.front().members()) {
    const auto state = std::ranges::find(waiting.states, address, &MemberState::address);
    const bool is_absent = state == waiting.states.end();
    RecoveryPlan::Member& member = *plan.add_members();
    member.set_address(address);
    member.set_id(is_absent ? XXH3_64bits_withSeed(address.data(), address.size(), plan.generation_id())
                            : state->session_id());
    member.set_peer_url(is_absent ? FormatRetiredUrl(address, member.id()) : state->peer_url());
  }
}

// Returns the largest number of members that vote in one generation, or are about to.
size_t CountRunningVoters(const ClusterView& view) {
  std::map<uint64_t, size_t> counts;
  size_t max_count = 0;
  for (const MemberState& state : view.states) {
    const RecoveryPlan* plan = state.phase() == MemberState::WAITING ? FindOwnPlan(view, state) : nullptr;
    const uint64_t generation_id = plan != nullptr ? plan->generation_id() : state.generation_id();
    if (generation_id != 0) max_count = std::max(max_count, ++counts[generation_id]);
  }
  return max_count;
}

// One cluster never starts two generations at the same term, but its copy may.
bool HaveSeparateHistories(const MemberState& left, const MemberState& right) {
  if (left.cluster_id() == 0 || right.cluster_id() == 0) return false;
  const uint64_t generation = left.disk().position().term() / kTermsPerGeneration;
  return left.cluster_id() != right.cluster_id() ||
         (generation == right.disk().position().term() / kTermsPerGeneration && generation != 0 &&
          HasKnownGeneration(left.disk()) && HasKnownGeneration(right.disk()) &&
          left.disk().generation_id() != right.disk().generation_id());
}

std::optional<std::string> FindForeignHistory(const ClusterView& waiting) {
  for (const MemberState& state : waiting.states) {
    for (const MemberState& other : waiting.states) {
      if (!HaveSeparateHistories(state, other)) continue;
      return fmt::format(
          "the data directories of {} and {} belong to different clusters, or to a cluster and a copy of it",
          state.address(), other.address());
    }
    if (waiting.IsMajority(CountLogsBefore(waiting, state.full_recovery_term()))) {
      return fmt::format(
          "either the data directory of {} belongs to a copy of this cluster, or most of the others are old",
          state.address());
    }
  }
  const MemberState& source = ChooseSource(waiting);
  const ReplicaFile& source_file = source.disk().replica_file();
  size_t joined_count = 0;
  for (const MemberState& state : waiting.states) {
    joined_count += state.cluster_id() != 0;
    if (ContainsHistory(source_file.full_recoveries(), state.disk())) continue;
    return fmt::format(
        "the data directory of {} has entries that the one of {} lacks, so one of them belongs to a copy of "
        "this "
        "cluster or was rolled back: start each member with its newest directory or an empty one",
        state.address(), source.address());
  }
  if (waiting.IsMajority(joined_count)) return std::nullopt;
  // Another cluster may have had the same addresses, and a member of this one may have a new address. So only
  // the nodes know whose directory it is.
  if (const uint64_t head_cluster_id = source.disk().head_cluster_id(); head_cluster_id != 0) {
    if (std::ranges::count(waiting.states, head_cluster_id, &MemberState::confirmed_head_cluster_id) > 0)
      return std::nullopt;
    return fmt::format(
        "most data directories are empty, and that of {} may belong to another cluster, because no node with "
        "the file cluster-{:016x} has called it: start such a node to keep its data. It may be the only "
        "copy, so move it away only if it is another cluster's",
        source.address(), head_cluster_id);
  }
  if (!source_file.address().empty() && source_file.address() != source.address()) {
    return fmt::format(
        "the data directory of {} was written by member {}, and most others are empty, so it may belong to "
        "another cluster: copy it to a majority of the members to keep its data. It may be the only copy, so "
        "move it away only if it is another cluster's",
        source.address(), source_file.address());
  }
  return std::nullopt;
}

// Members whose keys differ need the replicas of all others to find a majority.
std::optional<std::string> FindUnresolvedMismatch(const ClusterView& waiting) {
  for (const MemberState& state : waiting.states) {
    const MemberState* differing_member = nullptr;
    bool has_third_replica = false;
    for (const MemberState& other : waiting.states) {
      if (&other == &state || other.disk().replica_id() == 0) continue;
      if (std::ranges::count(state.differing_addresses(), other.address()) > 0) {
        differing_member = &other;
      } else if (!HasCopiedDatabase(other.disk())) {
        has_third_replica = true;
      }
    }
    if (differing_member == nullptr || (waiting.IsComplete() && has_third_replica)) continue;
    return fmt::format(
        "the replicas of {} and {} differ, and no majority confirms either; all are kept: start any absent "
        "member, or start the wrong one with an empty data directory",
        state.address(), differing_member->address());
  }
  return std::nullopt;
}

// Returns whether more independent databases agree with the replica than differ, or may still do so.
bool HasIndependentPlurality(const VerificationResult& result) {
  if (std::ranges::count(result.equal_peers, MemberState::SERVING, &MemberState::phase) > 0) return true;
  const auto count_databases = [](const std::vector<MemberState>& peers) -> size_t {
    return std::ranges::count(peers, false, &MemberState::has_copied_database);
  };
  const size_t equal_count = count_databases(result.equal_peers) + (result.has_copied_database ? 0 : 1);
  return std::max<size_t>(equal_count, 1) >
         count_databases(result.differing_peers) + result.pending_peer_count;
}

}  // namespace

bool HasCopiedDatabase(const DiskSummary& disk) {
  return disk.replica_file().is_unverified() && disk.replica_file().has_copied_database();
}

std::string FormatRetiredUrl(const std::string& address, uint64_t member_id) {
  return fmt::format("unix://retired-{:x}-{:x}:0", XXH3_64bits(address.data(), address.size()), member_id);
}

uint64_t FindMajorityClusterId(const ClusterView& view) {
  for (const MemberState& state : view.states) {
    const uint64_t id = state.cluster_id();
    if (view.IsMajority(std::ranges::count(view.states, id, &MemberState::cluster_id))) return id;
  }
  return 0;
}

std::optional<std::string> RemoveForeignMembers(ClusterView& view, const MemberState& self) {
  const uint64_t own_id = self.cluster_id() != 0 ? self.cluster_id() : FindMajorityClusterId(view);
  std::optional<std::string> description;
  std::erase_if(view.states, [&](const MemberState& state) {
    if (own_id == 0 || state.cluster_id() == 0 || state.cluster_id() == own_id) return false;
    description = fmt::format("the data directory of {} belongs to cluster {:016x}, not to {:016x}",
                              state.address(), state.cluster_id(), own_id);
    return true;
  });
  return description;
}

ClusterView SelectMembers(ClusterView view, MemberState::Phase phase) {
  std::erase_if(view.states, [&](const MemberState& state) { return state.phase() != phase; });
  return view;
}

bool IsMajorityWaiting(const ClusterView& view, uint64_t term) {
  const ClusterView waiting = SelectMembers(view, MemberState::WAITING);
  return view.IsMajority(std::ranges::count(waiting.states, term, &MemberState::recovery_term));
}

size_t CountLogsBefore(const ClusterView& waiting, uint64_t term) {
  return std::ranges::count_if(waiting.states, [&](const MemberState& state) {
    return state.disk().replica_id() != 0 && state.disk().current_term() < term;
  });
}

bool ContainsHistory(const FullRecoveries& recoveries, const DiskSummary& disk) {
  const FullRecovery& own = disk.served_recovery();
  if (recoveries.empty()) return true;
  if (own.term() >= recoveries[0].term() &&
      std::ranges::count(recoveries, own.generation_id(), &FullRecovery::generation_id) == 0) {
    return false;
  }
  // Had this disk taken part in the next full recovery, the source would not have been behind it.
  const uint64_t term = own.term() != 0 ? own.term() : disk.served_position().term();
  const auto next = std::ranges::upper_bound(recoveries, term, {}, &FullRecovery::term);
  return next == recoveries.end() || !IsBehind(next->source_position(), disk.served_position());
}

bool MayLackEntries(const FullRecoveries& recoveries, const DiskSummary& disk) {
  DiskSummary whole_log = disk;
  *whole_log.mutable_served_position() = disk.served_end_position();
  // A replica that lists no recoveries cannot show that it descends from an earlier one.
  const bool has_unknown_descent = disk.served_recovery().term() == 0 && !recoveries.empty() &&
                                   recoveries[0].term() <= disk.served_end_position().term();
  return has_unknown_descent || !ContainsHistory(recoveries, whole_log);
}

bool IsOutsideGeneration(const DiskSummary& disk, uint64_t term, uint64_t generation_id) {
  const uint64_t generation = term / kTermsPerGeneration;
  return disk.served_position().term() / kTermsPerGeneration > generation ||
         (disk.position().term() / kTermsPerGeneration == generation && HasKnownGeneration(disk) &&
          disk.generation_id() != generation_id);
}

std::optional<std::string> FindRecoveryWaitReason(const ClusterView& waiting) {
  if (!waiting.IsMajority(waiting.states.size())) {
    return fmt::format("only {} of {} members are reachable and have stopped etcd", waiting.states.size(),
                       waiting.member_count);
  }
  if (std::optional<std::string> wait_reason = FindForeignHistory(waiting)) return wait_reason;
  if (std::optional<std::string> wait_reason = FindUnresolvedMismatch(waiting)) return wait_reason;
  const LogPosition& source_position = ChooseSource(waiting).disk().position();
  size_t corrupt_count = 0;
  size_t empty_count = 0;
  for (const MemberState& state : waiting.states) {
    const DiskSummary& disk = state.disk();
    const bool is_corrupt = !disk.corrupt_replica_ids().empty();
    // A corrupt database loses nothing if its log is intact and the source's is at least as advanced.
    corrupt_count +=
        is_corrupt && (!disk.has_corrupt_position() || IsBehind(source_position, disk.corrupt_position()));
    empty_count += !is_corrupt && disk.replica_id() == 0;
  }
  if (corrupt_count > 0 && waiting.IsMajority(corrupt_count + empty_count)) {
    return fmt::format("of {} members, {} have a corrupt replica and {} have none; all replicas are kept",
                       waiting.member_count, corrupt_count, empty_count);
  }
  return std::nullopt;
}

uint64_t GetHighestTerm(const ClusterView& waiting) {
  uint64_t term = 0;
  for (const MemberState& state : waiting.states) {
    term = std::max({term, state.recovery_term(), state.disk().current_term()});
  }
  return term;
}

uint64_t ChooseRecoveryTerm(uint64_t term, const MemberState& self) {
  const uint64_t index = std::ranges::find(self.members(), self.address()) - self.members().begin();
  const uint64_t cycle = term / kTermsPerGeneration / kMaxMemberCount + 1;
  return (cycle * kMaxMemberCount + index) * kTermsPerGeneration;
}

std::optional<RecoveryPlan> CreateRecoveryPlan(const ClusterView& first, const ClusterView& second,
                                               uint64_t term, uint64_t generation_id) {
  if (FindRecoveryWaitReason(second) ||
      !std::ranges::equal(first.states, second.states, {}, &MemberState::session_id,
                          &MemberState::session_id)) {
    return std::nullopt;
  }
  RecoveryPlan plan;
  plan.set_term(term);
  plan.set_generation_id(generation_id);
  plan.set_cluster_id(generation_id);  // A new cluster takes the ID of its first generation.
  for (const MemberState& state : second.states) {
    if (state.recovery_term() != term) return std::nullopt;
    if (state.cluster_id() != 0) plan.set_cluster_id(state.cluster_id());
    plan.set_full_recovery_term(std::max(plan.full_recovery_term(), state.full_recovery_term()));
  }
  const MemberState& source = ChooseSource(second);
  plan.set_source_address(source.address());
  plan.set_source_replica_id(source.disk().replica_id());
  *plan.mutable_source_position() = source.disk().position();
  FullRecoveries& recoveries = *plan.mutable_full_recoveries() =
      source.disk().replica_file().full_recoveries();
  if (second.IsComplete()) {
    plan.set_full_recovery_term(term);
    if (recoveries.size() == kMaxFullRecoveryCount) recoveries.DeleteSubrange(0, 1);
    FullRecovery& recovery = *recoveries.Add();
    recovery.set_term(term);
    recovery.set_generation_id(generation_id);
    *recovery.mutable_source_position() = plan.source_position();
  }
  AddPlanMembers(plan, second);
  return plan;
}

const RecoveryPlan* FindOwnPlan(const ClusterView& view, const MemberState& self) {
  for (const MemberState& state : view.states) {
    const RecoveryPlan& plan = state.plan();
    if (plan.term() == self.recovery_term() &&
        std::ranges::count(plan.members(), self.session_id(), &RecoveryPlan::Member::id) > 0) {
      return &plan;
    }
  }
  return nullptr;
}

void MarkPromotedLearners(ClusterView& view, const std::vector<uint64_t>& voter_ids, uint64_t generation_id) {
  for (MemberState& state : view.states) {
    if (std::ranges::count(voter_ids, state.learner_id()) > 0) state.set_generation_id(generation_id);
  }
}

StallCause GetStallCause(const ClusterView& view, const MemberState& self, size_t voter_count) {
  if (const ClusterView serving = SelectMembers(view, MemberState::SERVING); !serving.states.empty()) {
    const bool is_superseded =
        self.generation_id() != 0 && serving.IsMajority(serving.states.size()) &&
        std::ranges::count(serving.states, self.generation_id(), &MemberState::generation_id) == 0;
    return is_superseded ? StallCause::kSuperseded : StallCause::kOutsideQuorum;
  }
  if (!view.IsMajority(view.states.size())) return StallCause::kUnknown;
  if (2 * CountRunningVoters(view) <= voter_count) return StallCause::kTooFewVoters;
  // A recovery removes extra voters, with which a majority of healthy members may be no quorum.
  if (!view.IsComplete() && voter_count <= view.member_count) return StallCause::kUnknown;
  return SelectMembers(view, MemberState::WAITING).states.empty() ? StallCause::kNoQuorum
                                                                  : StallCause::kMinorityWaiting;
}

void AddRecoveryEvidence(VerificationResult& result, const ClusterView& view, const MemberState& self,
                         bool awaits_pending_peers) {
  result.has_copied_database = self.has_copied_database();
  std::vector<MemberState> equal_members = result.equal_peers;
  equal_members.push_back(self);
  if (std::ranges::none_of(equal_members, &MemberState::has_copied_database)) return;
  const auto is_equal = [&](const std::string& address) {
    return std::ranges::count(equal_members, address, &MemberState::address) > 0;
  };
  for (const MemberState& state : view.states) {
    if (is_equal(state.address()) || state.has_copied_database() ||
        std::ranges::count(result.differing_peers, state.address(), &MemberState::address) > 0) {
      continue;
    }
    if (state.phase() != MemberState::STOPPED &&
        std::ranges::count(self.plan().members(), state.session_id(), &RecoveryPlan::Member::id) > 0) {
      result.pending_peer_count += awaits_pending_peers && state.disk().replica_id() != 0;
    } else if (std::ranges::any_of(state.differing_addresses(), is_equal)) {
      result.differing_peers.push_back(state);  // It has found the difference first, and stopped its etcd.
    }
  }
}

ReplicaVerdict ClassifyReplica(const VerificationResult& result, size_t member_count, bool is_learner) {
  const ClusterView view{.member_count = member_count};
  if (!result.damage.empty()) return ReplicaVerdict::kCorrupt;
  if (view.IsMajority(result.equal_peers.size() + (is_learner ? 0 : 1)) && HasIndependentPlurality(result))
    return ReplicaVerdict::kVerified;
  if (view.IsMajority(std::ranges::count(result.differing_peers, MemberState::SERVING, &MemberState::phase)))
    return ReplicaVerdict::kDiverged;
  return result.differing_peers.empty() ? ReplicaVerdict::kUnconfirmed : ReplicaVerdict::kUnresolved;
}

}  // namespace snapknn::metadata
