// The decisions of a supervisor, as functions of the states that the members report.
// docs/internals/metadata.md argues their safety.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "metadata/supervisor/supervisor.pb.h"

namespace snapknn::metadata {

// Every generation starts at a multiple of this term. So its logs outrank those of all earlier generations,
// however many elections an absent member has seen.
constexpr uint64_t kTermsPerGeneration = uint64_t{1} << 32;

// One poll of all supervisors, including the polling one.
struct ClusterView {
  bool IsMajority(size_t count) const { return 2 * count > member_count; }
  bool IsComplete() const { return states.size() == member_count; }

  size_t member_count = 0;
  std::vector<MemberState> states;  // Of those that answered, in ascending order of address.
};

// Returns whether the replica of `disk` has another member's database, and has never been verified.
bool HasCopiedDatabase(const DiskSummary& disk);

// Returns the peer URL for a voter of the member at `address` that will never run again. No process listens
// there. The voter still counts toward the size of a quorum.
std::string FormatRetiredUrl(const std::string& address, uint64_t member_id);

// Returns the ID of the cluster to which a majority of the members belong, or 0.
uint64_t FindMajorityClusterId(const ClusterView& view);

// Removes the members that belong to another cluster than `self` or, if `self` belongs to none yet, than the
// majority. Returns a description of one of them.
std::optional<std::string> RemoveForeignMembers(ClusterView& view, const MemberState& self);

ClusterView SelectMembers(ClusterView view, MemberState::Phase phase);

// Returns whether a majority of the members is waiting with `term` as its stored recovery term.
bool IsMajorityWaiting(const ClusterView& view, uint64_t term);

// A copy of a cluster has the same ID, but begins with a full recovery that the original's members never saw.
// Returns how many members have only a log from before the full recovery at `term`.
size_t CountLogsBefore(const ClusterView& waiting, uint64_t term);

using FullRecoveries = google::protobuf::RepeatedPtrField<FullRecovery>;

// Returns false if `disk` has committed entries that the history through `recoveries` has provably left out.
// That happens if all members have recovered from old directories.
bool ContainsHistory(const FullRecoveries& recoveries, const DiskSummary& disk);

// Returns whether that history may have left out any entry of `disk`, committed or not.
bool MayLackEntries(const FullRecoveries& recoveries, const DiskSummary& disk);

// Returns whether `disk` has served after, or instead of, the generation that serves now.
bool IsOutsideGeneration(const DiskSummary& disk, uint64_t term, uint64_t generation_id);

// Returns what keeps the members of `waiting` from starting a generation, if anything.
std::optional<std::string> FindRecoveryWaitReason(const ClusterView& waiting);

// Returns the highest term that any of the members has stored, in a replica or for a recovery.
uint64_t GetHighestTerm(const ClusterView& waiting);

// Returns the first term above `term` at which `self` may start a generation. No other member gets that term.
uint64_t ChooseRecoveryTerm(uint64_t term, const MemberState& self);

// Returns a plan if both polls, the second begun after the first ended, show the same majority waiting in the
// same sessions with `term` stored. Then none of them ran etcd in between, and since no replica runs twice,
// the previous generation has ended and the reported logs are final. If a member is absent, the plan is safe
// only once witnesses have proved that its source lacks no acknowledged commit.
std::optional<RecoveryPlan> CreateRecoveryPlan(const ClusterView& first, const ClusterView& second,
                                               uint64_t term, uint64_t generation_id);

// Returns a published plan that the waiting member `self` is part of, or null.
const RecoveryPlan* FindOwnPlan(const ClusterView& view, const MemberState& self);

// Sets `generation_id` for the members whose learners are among its `voter_ids`. Such a member does so itself
// only after a read, which a stalled quorum does not answer.
void MarkPromotedLearners(ClusterView& view, const std::vector<uint64_t>& voter_ids, uint64_t generation_id);

// Why a member whose etcd runs but does not serve should stop it. Stopping is always safe.
enum class StallCause : uint8_t {
  kUnknown,          // Some members are unreachable, and stopping would not help.
  kOutsideQuorum,    // Others serve; this member can rejoin them.
  kSuperseded,       // Others serve in another generation.
  kNoQuorum,         // No member serves.
  kMinorityWaiting,  // No member serves, and some are waiting for a recovery.
  kTooFewVoters,     // A majority is reachable, but too few of its voters run to elect a leader.
};
// `voter_count` includes retired voters.
StallCause GetStallCause(const ClusterView& view, const MemberState& self, size_t voter_count);

// The outcome of reading a running replica at `revision`.
struct VerificationResult {
  uint64_t revision = 0;
  Duration read_duration{};
  std::string damage;  // Empty if the replica passes its checksums.
  std::vector<MemberState> equal_peers;
  std::vector<MemberState> differing_peers;
  std::string peer_error;            // Why one of the other peers could not be compared.
  bool has_copied_database = false;  // As in MemberState.
  size_t pending_peer_count =
      0;  // The peers that may have their own database, and have not been compared yet.
};

// Completes the `result` of a replica that a recovery has created, with the members of `view` that it does
// not list. With `awaits_pending_peers`, these include the members of the plan that are still starting.
void AddRecoveryEvidence(VerificationResult& result, const ClusterView& view, const MemberState& self,
                         bool awaits_pending_peers);

enum class ReplicaVerdict : uint8_t {
  kVerified,     // A majority of the members have the same keys.
  kUnconfirmed,  // Too few peers have answered.
  kCorrupt,      // The replica fails its checksums.
  kDiverged,     // A majority of the members serve other keys.
  kUnresolved,   // Peers have other keys, and neither side has a majority.
};
// A learner is only a copy of the leader, so it does not count itself. The copies of one database never
// outvote another database before they have served.
ReplicaVerdict ClassifyReplica(const VerificationResult& result, size_t member_count, bool is_learner);

}  // namespace snapknn::metadata
