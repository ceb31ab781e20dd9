// Keeps every referenced segment on the nodes that segments::CopyRule requires and on no more, and finds the
// files that nothing refers to.
#pragma once

#include "coordinator/capacity/disk_balance.h"
#include "coordinator/membership/membership.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

class SegmentRepair {
 public:
  // Describes the segments for which no live process has reported a copy.
  struct Availability {
    uint64_t unavailable_count = 0;
    bool has_unavailable_writes = false;  // Some of them contain writes that no round has processed.
    bool has_all_inventories = false;     // If not, a missing or outdated one may still list them.
  };

  // It changes only state.segments and state.stale_inventories.
  SegmentRepair(Term& term, ClusterState& state, const PhaseTracker& phases, const Membership& membership,
                rpc::Rpc& rpc)
      : term_(term),
        state_(state),
        segments_(state.segments),
        stale_inventories_(state.stale_inventories),
        phases_(phases),
        membership_(membership),
        rpc_(rpc) {}

  // Call this once if the term starts with a stored placement.
  void InheritHolders();
  // Names the segments that the node of `request` should remove, and the term of that removal.
  void AddGarbage(const pb::HeartbeatRequest& request, pb::HeartbeatReply& reply);
  // Adds a problem for each running node whose garbage may outlive the erase timeout.
  void DescribeCollectionDelays(pb::ClusterStatus& status) const;

  using FailureHandler = std::function<void(rpc::NodeId, const Error&)>;
  // Fetches the inventory of each live process that has not given one. Throws the first Error.
  Task<> FetchNewInventories(std::stop_token stop, FailureHandler on_failure = {});

  // Compares inventories and copies segments until the term ends.
  Task<> RunRepairs();

  // Applies CopyRule::IsFullyReplicated to the copies on live nodes that are neither draining nor evacuating.
  uint64_t CountUnderReplicatedSegments() const;
  // Returns whether those copies suffice for the draining `node` to leave.
  bool AreCopiesReplaced(rpc::NodeId node) const;
  // Returns whether the evacuating nodes have the last live copies of a segment. The repair adds another.
  bool NeedsEvacuatingNodes() const;
  // Returns whether the node's process has started without its copies, and the repair still restores them.
  bool IsRestoringCopies(rpc::NodeId node) const { return nodes_with_lost_copies_.contains(node); }
  // Takes IsRestoringCopies over from the previous coordinator, with the first heartbeat of a live process.
  void InheritRestoration(rpc::NodeId node, bool is_restoring_copies) {
    if (reporting_nodes_.insert(node).second && is_restoring_copies) nodes_with_lost_copies_.insert(node);
  }
  // Returns the number of segments for which the last pass found no disk with room for a missing copy.
  uint64_t GetBlockedSegmentCount() const { return blocked_segment_count_; }

  // Call this after each change of the placement. A new inventory calls it too.
  void UpdateAvailability();
  const Availability& GetAvailability() const { return availability_; }
  // Completes the sentence "The cluster is waiting for ...", and names the remedy. That is a backup only
  // if every member is live, and can read all of its copies, so that none can have the segments.
  std::string DescribeUnavailableSegments() const;

  // Names the nodes whose disks are fuller than the others, and that writers should therefore avoid.
  void AddFullNodes(pb::HeartbeatReply& reply);

 private:
  struct Copy {
    segments::SegmentId id;
    uint64_t size;
    rpc::NodeId target;
    bool is_urgent;  // One more lost disk would lose the segment, so the copy yields to nothing.
    rpc::NodeId replaced_holder = rpc::kNoNode;  // It is set if the copy moves off a full disk.
  };

  // A node that has failed a copy is no target in the next pass, nor until `retry_time`.
  struct TargetFailure {
    Duration delay{};
    Duration retry_time{};
    bool is_from_last_pass = false;
  };

  using SegmentVisitor = std::function<void(segments::SegmentId, const SegmentDirectory::Entry&)>;

  uint64_t GetTermNumber() const;
  pb::Fence CreateFence();
  // Returns whether the node has restarted while others ran on, before this term learned what it held.
  bool HasRestartedAloneBeforeTerm(rpc::NodeId node) const;
  // Returns whether no metadata refers to the segment, and none ever can.
  bool IsOrphan(segments::SegmentId id) const;
  // Returns whether `node` is live, and its current process has given an inventory.
  bool HasInventory(rpc::NodeId node) const;
  bool IsInventoryCurrent(rpc::NodeId node) const {
    return HasInventory(node) && !stale_inventories_.contains(node);
  }
  bool AreInventoriesCurrent() const;
  Task<> FetchInventory(rpc::NodeId node, std::stop_token stop);
  // Returns for each node whether its copies are known to exist.
  std::vector<bool> FindResponsiveHolders() const;
  // Returns for each node whether its copies are known to exist, and will stay in the cluster.
  std::vector<bool> FindConfirmedHolders() const;
  // Visits the segments in slices. It stops early if the placement changes.
  Task<> VisitSegments(SegmentVisitor visit);
  Task<std::vector<Copy>> PlanCopies();
  Task<std::vector<Copy>> PlanMoves();
  Task<> CopySegment(const Copy& copy);
  Task<> RunCopies(std::span<const Copy> copies, std::set<rpc::NodeId>& failed_targets);
  Task<> CopySegments();
  Task<> RemoveSurplusCopies();
  // Removes those of the copies that satisfy CopyRule::CanRemoveCopy by current inventories.
  Task<> RemoveCopies(rpc::NodeId holder, std::span<const segments::SegmentId> ids);
  DiskBalance CreateDiskBalance(const std::set<rpc::NodeId>& failed_targets) const;
  std::set<rpc::NodeId> ListFailedTargets() const;

  Term& term_;
  const ClusterState& state_;
  SegmentDirectory& segments_;
  std::set<rpc::NodeId>& stale_inventories_;
  const PhaseTracker& phases_;
  const Membership& membership_;
  rpc::Rpc& rpc_;
  Availability availability_;
  std::map<rpc::NodeId, TargetFailure> target_failures_;
  std::shared_ptr<const rpc::Topology> inherited_topology_;
  // These nodes were live in the previous term, and have given no inventory in this one.
  std::set<rpc::NodeId> unknown_holders_;
  std::set<rpc::NodeId> nodes_with_lost_copies_;
  std::set<rpc::NodeId> reporting_nodes_;
  uint64_t last_request_number_ = 0;
  uint64_t blocked_segment_count_ = 0;
  std::vector<rpc::NodeId> full_nodes_;
  std::vector<rpc::NodeId> reserved_nodes_;
  Duration full_nodes_expiry_{};
  std::multiset<rpc::NodeId> awaited_nodes_;
  // Ends the inventory calls to a process that leaves the placement. The key is its node and its incarnation.
  std::map<std::pair<rpc::NodeId, uint64_t>, std::stop_source> inventory_stops_;
  std::set<rpc::NodeId> unreadable_holders_;  // Their last inventories list copies that they cannot read.
  std::map<rpc::NodeId, uint64_t> inventory_incarnations_;
};

}  // namespace snapknn::coordinator
