// The etcd calls with which a member rejoins a live cluster and keeps it writable. They throw Error.
//
// Every commit must be on the disks of a majority of the configured members. With five or more, a member's
// previous voter is therefore removed only after its new one is promoted. With three, it may be removed
// first, because two voters always remain. docs/internals/metadata.md has the argument.
#pragma once

#include "metadata/etcd_client.h"
#include "metadata/metadata_store.h"
#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata {

struct Learner {
  uint64_t member_id = 0;
  uint64_t generation_id = 0;
  uint64_t catch_up_index = 0;  // The cluster's commit index after the learner was added.
  bool is_verified = false;     // No promotion is requested before.
};

// Returns whether the generation of `cluster` cannot be a successor of that of `disk`.
Task<bool> IsBehindDisk(EtcdClient& cluster, const DiskSummary& disk, EtcdCallOptions options);

// Adds a learner for `self`, whose previous etcd process has ended.
Task<Learner> AddLearner(EtcdClient& cluster, const MemberState& self, const ClusterView& view,
                         EtcdCallOptions options);

enum class LearnerStatus : uint8_t {
  kCatchingUp,
  kCaughtUp,  // Its own etcd has applied catch_up_index. For a promotion, etcd itself needs only 90% of that.
  kPromoted,
  kRemoved,  // Another member is taking the only learner slot.
};

Task<LearnerStatus> GetLearnerStatus(EtcdClient& cluster, EtcdClient& own_etcd, Learner learner,
                                     EtcdCallOptions options);

// Returns false if etcd refuses because the learner lags. After an Error, the promotion may still take
// effect.
Task<bool> PromoteLearner(EtcdClient& cluster, uint64_t member_id, EtcdCallOptions options);

// Removes the voters that AddLearner or a recovery has retired for `self`. With more than three members,
// `self` must be a voter again.
Task<> RemoveRetiredVoters(EtcdClient& cluster, const MemberState& self, EtcdCallOptions options);

// Returns the voters that `member` knows of. It needs no quorum.
Task<std::vector<uint64_t>> ListVoterIds(EtcdClient& member, EtcdCallOptions options);

// Returns whether `member` answers a linearizable read, which needs a quorum.
Task<bool> HasQuorum(EtcdClient& member, EtcdCallOptions options);

// Tests the one etcd that `member` calls. This function throws nothing. If that etcd has a quorum, sets
// `voter_count` to the number of voters that are not retired.
Task<MemberHealth> ProbeHealth(EtcdClient& member, EtcdCallOptions options, size_t& voter_count);

// Once a database has reached its quota, etcd refuses all writes until the alarm is cleared, also after a
// restart. If that alarm is set or the database of `member` is near the quota, discards the history, shrinks
// that database and clears the alarm.
Task<> ReclaimSpace(EtcdClient& member, EtcdCallOptions options);

// Asks the supervisors to start a generation at `term` or above. The request expires unless it is repeated.
Task<> RequestRecovery(EtcdClient& cluster, uint64_t term, EtcdCallOptions options);
// Returns the highest term of those requests if it exceeds the term of `cluster`, and otherwise 0.
Task<uint64_t> FindRequestedTerm(EtcdClient& cluster, EtcdCallOptions options);

Task<bool> IsLeader(EtcdClient& member, EtcdCallOptions options);
Task<> TransferLeadership(EtcdClient& leader, const MemberState& successor, EtcdCallOptions options);

}  // namespace snapknn::metadata
