// Tracks the nodes through their heartbeats: who is responsive, who holds a read lease, and what time it is.
#pragma once

#include "coordinator/cluster_clock.h"
#include "coordinator/context.h"
#include "coordinator/phase.h"
#include "coordinator/term.h"

namespace snapknn::coordinator {

class Membership {
 public:
  struct NodeRecord {
    pb::Member member;  // As the process reports it.
    bool is_heard = false;
    bool is_leaving = false;
    Duration last_heartbeat{};
    Duration lease_end{};
    Duration quarantine_end{};
    uint64_t corrupt_segment_count = 0;
    pb::NodeStatus usage;
  };

  Membership(Term& term, ClusterState& state, const PhaseTracker& phases)
      : term_(term), state_(state), phases_(phases) {}

  // Assumes that every live node of the stored placement holds a lease from the previous coordinator.
  void InheritLeases(Duration previous_failure_timeout);

  // Throws Error(kTryAgain) while another process with the same name is responsive.
  void RecordHeartbeat(const pb::HeartbeatRequest& request);
  // Returns the duration of a new read lease, or zero if the process is not live in the placement.
  Duration GrantLease(const pb::Member& member);
  Duration GetHeartbeatInterval() const;

  const std::map<std::string, NodeRecord>& GetRecords() const { return records_; }
  bool IsSendingHeartbeats(const NodeRecord& record) const;
  bool IsQuarantined(const NodeRecord& record) const { return term_.GetTime() < record.quarantine_end; }
  // Returns whether a drain has removed `process`. A new process with its name joins again.
  bool IsRetired(const pb::Member& process) const;
  // Returns the processes that the next placement should have as live nodes.
  std::vector<pb::Member> ListResponsiveMembers() const;
  // Returns whether those are a majority of the members, or enough nodes to create the cluster.
  bool HasQuorum() const;
  // Returns whether every live node has either sent a heartbeat since `time` or timed out.
  bool HasAllHeartbeatsSince(Duration time) const;
  // Returns the live nodes whose heartbeats are late, but that have not timed out yet.
  std::vector<rpc::NodeId> ListSilentNodes() const;
  // Returns whether a process of the stored placement has sent a heartbeat.
  bool HasHeardLiveNode() const;
  bool HasFailedNode() const;
  bool HasJoiningNode() const;
  bool IsLongDown(rpc::NodeId node) const;

  // Keeps a node that sends heartbeats but cannot work with its peers out of the placement for a while. If
  // too few nodes would remain, it takes the place of the nodes that are quarantined already.
  void QuarantineNode(rpc::NodeId node);

  // Returns when the last lease ends that a process outside the placement may hold.
  Duration GetForeignLeaseEnd() const;

  // Returns the Unix time that the clocks of a majority of all members have reached. Until a majority has
  // reported, it returns the newest cutoff time.
  int64_t GetClusterTimeMs() const;
  // Returns the clock of each node that has reported minus that time, by name, or nothing without a majority.
  std::map<std::string, int64_t> GetClockOffsetsMs() const;

 private:
  bool IsResponsive(const NodeRecord& record) const;
  bool IsLive(const pb::Member& member) const;
  std::optional<int64_t> GetMajorityTimeMs() const;
  const pb::Member* FindPlacedMember(const std::string& name) const;

  Term& term_;
  ClusterState& state_;
  const PhaseTracker& phases_;
  ClusterClock clock_;
  std::map<std::string, NodeRecord> records_;
  Duration replaced_lease_end_{};  // Of processes whose names others have taken.
};

}  // namespace snapknn::coordinator
