// The decisions of a supervisor, as functions of the states that the members report. docs/metadata.md argues
// their safety.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/supervisor.pb.h"

namespace snapknn::metadata {

// One poll of all supervisors, including the polling one.
struct ClusterView {
  size_t member_count = 0;
  std::vector<MemberState> states;  // Of those that answered, in ascending order of address.
};

// Returns the client endpoints of the members that are serving.
std::vector<std::string> ListServingEndpoints(const ClusterView& view);

// Returns what keeps the cluster from being recovered, or nothing if every member is waiting.
std::optional<std::string> FindRecoveryObstacle(const ClusterView& view);

// Returns the term that every member must store before a recovery. It exceeds the terms of all replicas, and
// is at least the term of every earlier plan, whose replicas may return with an old disk.
uint64_t GetRecoveryTerm(const ClusterView& view);

// Returns a plan if both polls, the second begun after the first ended, show every member waiting in the same
// session with the recovery term stored. Then no etcd was running between them, and since no replica runs
// twice, the previous cluster has ended and the reported logs are final.
std::optional<RecoveryPlan> CreateRecoveryPlan(const ClusterView& first, const ClusterView& second,
                                               uint64_t cluster_id);

// Returns a published plan that the waiting member `self` is part of, or null.
const RecoveryPlan* FindOwnPlan(const ClusterView& view, const MemberState& self);

// Why a member whose etcd runs but does not serve should stop it. Stopping is always safe.
enum class StallCause : uint8_t {
  kUnknown,          // Some members are unreachable, so stopping would not help.
  kLeftBehind,       // Others serve; this member can rejoin them.
  kNoQuorum,         // No member serves.
  kMinorityWaiting,  // No member serves, and some are waiting for a recovery.
  kMajorityWaiting,  // No member serves, and most are waiting for a recovery.
};
StallCause GetStallCause(const ClusterView& view, const MemberState& self);

}  // namespace snapknn::metadata
