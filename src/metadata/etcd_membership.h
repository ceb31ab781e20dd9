// The etcd calls with which a member rejoins a live cluster and keeps it writable. They throw Error.
#pragma once

#include <functional>
#include <optional>

#include "metadata/etcd_client.h"
#include "metadata/recovery_rules.h"

namespace snapknn::metadata {

struct Learner {
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
  uint64_t catch_up_index = 0;  // The cluster's commit index after the learner was added.
};

// Removes the previous etcd member of `self`, whose process has ended, and adds a learner in its place.
Task<Learner> ReplaceWithLearner(EtcdClient& cluster, const MemberState& self, const ClusterView& view,
                                 EtcdCallOptions options);

// Returns whether the learner is a voter now. Promotes it once its own etcd has applied catch_up_index; etcd
// itself would settle for 90% of that index.
Task<bool> PromoteLearner(EtcdClient& cluster, EtcdClient& own_etcd, Learner learner,
                          EtcdCallOptions options);

// Returns whether `member` answers a linearizable read, which needs a quorum.
Task<bool> HasQuorum(EtcdClient& member, EtcdCallOptions options);

// Once a database has reached its quota, etcd refuses all writes until the alarm is cleared, also after a
// restart. If that alarm is set or the database of `member` is near the quota, discards the history, shrinks
// that database and clears the alarm.
Task<> ReclaimSpace(EtcdClient& member, EtcdCallOptions options);

}  // namespace snapknn::metadata
