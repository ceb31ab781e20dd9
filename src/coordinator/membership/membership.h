// Tracks the nodes through their heartbeats, and decides which of them belong in the next placement.
#pragma once

#include "coordinator/membership/cluster_clock.h"
#include "coordinator/membership/node_fault.h"
#include "coordinator/membership/read_leases.h"
#include "coordinator/state/phase.h"
#include "coordinator/state/term.h"

namespace snapknn::coordinator {

// A process is live if the current placement lists it. It is responsive if it sends heartbeats and is not
// quarantined.
class Membership {
 public:
  // Keeps a process out of the placement until it has passed its tests for the duration `probation`.
  struct Quarantine {
    Duration start_time;
    Duration probation;  // Zero for a process that has merely arrived or returned.
  };

  // Describes the newest process that has used a node name.
  struct NodeRecord {
    pb::Member member;
    bool has_heartbeat = false;  // If not, the record comes from the stored placement.
    bool is_leaving = false;
    bool is_stopping = false;  // It holds no lease, stays only until it is evacuated, and never joins.
    Duration last_heartbeat{};
    uint64_t heartbeat_sequence = 0;
    std::optional<Quarantine> quarantine;
    // The newest fault, and when it was last seen. GetFault says whether it is current.
    pb::NodeFault fault;
    Duration fault_time{};
    // Why that fault has caused no quarantine. It completes the sentence "The node is faulty but ...".
    std::string eviction_obstacle;
    bool awaits_replacements = false;  // The obstacle is that it holds the only copies of some shards.
    // The last probation that the process has passed, and when.
    Duration passed_probation{};
    Duration probation_end_time{};
    // The number of its predecessors in a row that have crashed, each but the first soon after it joined.
    int crash_count = 0;
    // When the process last returned, or was admitted, after it had timed out and lost its place.
    std::optional<Duration> return_time;
    // Why the last heartbeat was refused, if another node has the peer address, and when.
    std::string address_conflict;
    Duration address_conflict_time{};
    uint64_t corrupt_segment_count = 0;
    pb::NodeStatus usage;
    pb::NodeLoad load;
  };

  Membership(Term& term, ClusterState& state, const PhaseTracker& phases, const PreviousTerm& previous);

  // Creates the records of the stored placement's members.
  void InheritMembers();
  // Throws Error(kTryAgain) while another process with the same name is responsive, and Error(kConflict)
  // while one with the same peer address is.
  void RecordHeartbeat(const pb::HeartbeatRequest& request);
  Duration GetHeartbeatInterval() const;

  const std::map<std::string, NodeRecord>& GetRecords() const { return records_; }
  bool IsSendingHeartbeats(const NodeRecord& record) const;
  bool IsResponsive(const NodeRecord& record) const;
  // A saturated link also holds back the heartbeat that would report it, so an overdue one counts too.
  Duration GetHeartbeatDelay(const NodeRecord& record) const;
  // A quarantined coordinator stays in the placement until it has handed over its role.
  bool IsQuarantined(const NodeRecord& record) const {
    return record.quarantine && !IsCoordinator(record.member);
  }
  // Returns the cause of the quarantine, a recent fault that could not lead to one, or an empty string.
  std::string GetFault(const NodeRecord& record) const;
  // Returns whether the process keeps trying to join with the peer address of another node.
  bool HasAddressConflict(const NodeRecord& record) const;
  bool IsLive(const pb::Member& process) const;
  bool IsMember(const pb::Member& process) const;
  bool IsCoordinator(const pb::Member& process) const {
    return process.incarnation() == state_.head.coordinator_incarnation();
  }
  // Returns whether a drain has removed the node with the name of `process`, whichever process that was.
  bool IsRetired(const pb::Member& process) const;
  // Returns whether the node has been out of the placement for so long that it is unlikely to return soon.
  bool IsLongDown(rpc::NodeId node) const;

  // Returns the processes that the next placement should have as live nodes.
  std::vector<pb::Member> ListResponsiveMembers() const;
  // Returns the name and the last reported usage of each live process.
  std::vector<pb::NodeStatus> ListLiveUsage() const;
  // Returns the live nodes whose heartbeats are late, but that have not timed out yet.
  std::vector<rpc::NodeId> ListSilentNodes() const;
  // Returns the live node that has been silent for a third of the failure timeout, if there is exactly one.
  // The result may be a quarter of a heartbeat interval old.
  std::optional<rpc::NodeId> FindSuspectedNode();
  // Returns whether the responsive processes are a majority of the members, or enough to create the cluster.
  bool HasQuorum() const;
  // Returns whether every live node has either sent a heartbeat since `time` or timed out.
  bool HasAllHeartbeatsSince(Duration time) const;
  // Returns whether a process of the stored placement has sent a heartbeat.
  bool HasLiveNodeHeartbeat() const;
  // Returns the live nodes whose processes have timed out, left, been quarantined or been replaced.
  std::vector<rpc::NodeId> ListFailedNodes() const;
  bool HasFailedNode() const { return !ListFailedNodes().empty(); }
  // Returns false if there is no failed node.
  bool AreAllFailedNodesQuarantined() const;
  bool HasJoiningNode() const;
  // Returns whether the process is outside the placement, but enters it unless it fails a test.
  bool IsAboutToJoin(const NodeRecord& record) const {
    return record.has_heartbeat && IsSendingHeartbeats(record) && !record.is_stopping &&
           !IsLive(record.member) && !IsRetired(record.member) && GetFault(record).empty();
  }

  // Records `fault`, and keeps the nodes out of the placement until AdmitNode. Returns false, and quarantines
  // none, if too few nodes would remain.
  bool QuarantineNodes(const std::vector<std::string>& names, const pb::NodeFault& fault);
  // Records `fault` for a node that stays for up to `remaining_duration`. Without that, it stays until other
  // nodes hold its shards.
  void DeferEviction(const std::string& name, const pb::NodeFault& fault,
                     std::optional<Duration> remaining_duration);
  bool IsEvictionDeferred(const NodeRecord& record) const {
    return record.fault.is_eviction_deferred() && !record.quarantine && !GetFault(record).empty();
  }
  // Returns whether that may hold for any node.
  bool HasDeferredEviction() const { return term_.GetTime() < deferral_end_time_; }
  void AdmitNode(const std::string& name);
  // Makes the process of a node that is a member again pass the tests, like one that has just arrived.
  void ScreenUndrainedNode(const std::string& name) { ScreenProcess(records_.at(name), {}); }
  // Returns whether rounds can run without the quarantined nodes, if the unheard nodes prove to be
  // responsive. The node with `absent_name` counts as quarantined.
  bool HasEnoughNodes(std::string_view absent_name = {}) const;
  // Returns whether QuarantineNodes would succeed for this one node, which is not quarantined yet.
  bool CanSpareNode(const std::string& name, const pb::NodeFault& fault) const;
  // Ends the quarantines of all members.
  void EndQuarantines();

  // Returns the duration of a new read lease, or zero. `last_commit_time` is when the last commit started.
  Duration GrantLease(const pb::Member& process, Duration last_commit_time);
  // Returns whether the live process of `node` may still answer from a read lease.
  bool MayHoldLease(rpc::NodeId node) const {
    return leases_.GetLeaseEnd(state_.topology->GetMember(node).incarnation()) > term_.GetTime();
  }
  // Call this before `placement` is sent to the metadata store.
  void ProposePlacement(const pb::Placement& placement);
  const ReadLeases& GetReadLeases() const { return leases_; }
  Duration GetEvictedNodeLeaseEnd() const { return leases_.GetEvictedNodeLeaseEnd(); }

  // Returns the Unix time that the clocks of a majority of all members have reached. Until a majority has
  // reported, it returns the newest cutoff time.
  int64_t GetClusterTimeMs() const;
  std::optional<int64_t> GetMajorityTimeMs() const;
  // Call this at least once per heartbeat interval.
  void UpdateClusterTime() { clock_.UpdateTime(ListMemberNames(), term_.GetTime()); }
  // Returns the latest Unix time that a right clock may show, or nothing unless a majority is reporting.
  std::optional<int64_t> GetLatestTimeMs() const;
  // Returns the clock of each node that has reported minus that time, by name, or nothing without a majority.
  std::map<std::string, int64_t> GetClockOffsetsMs() const;

 private:
  // Returns the record of `process`, and replaces that of an earlier process with its name.
  NodeRecord& RegisterProcess(const pb::Member& process);
  // Counts the crash, if any, that ended the process of `previous`, which that of `record` has replaced.
  void InheritCrashes(const NodeRecord& previous, NodeRecord& record) const;
  // Call this before `record` gets a heartbeat that follows a timeout. The result has a cause if that recurs.
  pb::NodeFault RecordReturn(NodeRecord& record) const;
  void RequireUnusedAddress(NodeRecord& record);
  // Decides whether a process that is heard for the first time, or again, must pass the tests first.
  void ScreenProcess(NodeRecord& record, const pb::NodeFault& previous_fault);
  // Returns whether one more node may be quarantined only for being slower than the others.
  bool CanSpareSlowNode() const;
  void ShortenPreviousCoordinatorTimeout();
  const pb::Member* FindPlacedMember(const std::string& name) const;
  std::vector<std::string> ListMemberNames() const;

  Term& term_;
  ClusterState& state_;
  const PhaseTracker& phases_;
  const Duration failure_timeout_ = term_.GetConfig().failure_timeout;
  ClusterClock clock_{failure_timeout_};
  ReadLeases leases_;
  std::map<std::string, NodeRecord> records_;
  std::map<rpc::NodeId, Duration> eviction_times_;
  const uint64_t failed_coordinator_incarnation_;  // Zero if the previous coordinator has resigned.
  std::optional<rpc::NodeId> suspected_node_;
  Duration next_suspicion_time_{};
  Duration deferral_end_time_{};
  std::string failed_coordinator_name_;  // Cleared once its timeout has been shortened.
};

}  // namespace snapknn::coordinator
