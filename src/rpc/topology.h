// Answers "which node?" for one placement.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/shard_map.h"
#include "protocol/metadata.pb.h"
#include "rpc/destination.h"

namespace snapknn::rpc {

using NodeId = uint32_t;
constexpr NodeId kNoNode = UINT32_MAX;

struct OwnerRun {
  NodeId node;
  uint32_t shard_count;
};

// Returns the size that the planner gave `group`, which is proportional to its region's load.
uint32_t GetGroupWeight(const pb::Plan::Group& group);
// Returns the runs of `group` in its shard order. Their counts sum to `shard_count`.
std::vector<OwnerRun> ListOwnerRuns(const pb::Plan::Group& group, uint32_t shard_count);

// Immutable and thread-safe.
class Topology {
 public:
  explicit Topology(pb::Placement placement);
  Topology(const Topology&) = delete;
  Topology& operator=(const Topology&) = delete;

  const pb::Placement& GetPlacement() const { return placement_; }
  uint64_t GetEpoch() const { return placement_.epoch(); }

  const pb::Member& GetMember(NodeId node) const { return placement_.members(static_cast<int>(node)); }
  const net::Destination& GetDestination(NodeId node) const { return destinations_[node]; }
  NodeId FindNode(std::string_view name) const;
  // Returns the names of the first few of `nodes` and the count of the others, for a message.
  std::string FormatNames(const std::vector<NodeId>& nodes) const;
  bool IsLive(NodeId node) const;
  const std::vector<NodeId>& GetLiveNodes() const { return live_nodes_; }
  // Returns the members that are not live, apart from those that a drain has removed.
  std::vector<NodeId> ListDownNodes() const;

  // Nodes have the same index if they have the same failure domain.
  uint32_t GetDomainIndex(NodeId node) const { return domain_indices_[node]; }
  // These two count the failure domains of the members that are not draining, and of the live ones of those.
  size_t GetMemberDomainCount() const { return member_domain_count_; }
  size_t GetLiveDomainCount() const { return live_domain_count_; }

  // Returns the smallest memory limit of the live nodes, or 0 if their known limits are all equal.
  uint64_t GetMinUnequalMemoryLimit() const;

  uint32_t GetShardCount() const { return placement_.schema().shard_count(); }
  const ShardMap& GetShardMap() const { return shard_map_; }
  uint32_t GetShard(uint64_t id) const { return shard_map_.GetShard(id); }
  NodeId GetPrimary(uint32_t shard) const { return placement_.primaries(static_cast<int>(shard)); }
  NodeId GetBackup(uint32_t shard) const { return placement_.backups(static_cast<int>(shard)); }
  // These two return the nodes that will hold the shard once its new copies are loaded.
  NodeId GetTargetPrimary(uint32_t shard) const {
    return HasMovingShards() ? placement_.target_primaries(static_cast<int>(shard)) : GetPrimary(shard);
  }
  NodeId GetTargetBackup(uint32_t shard) const {
    return HasMovingShards() ? placement_.target_backups(static_cast<int>(shard)) : GetBackup(shard);
  }
  bool HasMovingShards() const { return !placement_.target_primaries().empty(); }
  bool IsShardMoving(uint32_t shard) const {
    return GetTargetPrimary(shard) != GetPrimary(shard) || GetTargetBackup(shard) != GetBackup(shard);
  }
  // Returns whether `node` must load a copy of the shard before it can take its target role.
  bool LacksTargetCopy(NodeId node, uint32_t shard) const {
    return node != GetPrimary(shard) &&
           (node == GetTargetPrimary(shard) || (node == GetTargetBackup(shard) && node != GetBackup(shard)));
  }

  // Returns the plans that serve at least one shard, the one with the most shards first.
  const std::vector<const pb::Plan*>& GetPlans() const { return plans_; }
  const pb::Plan& GetPlan(uint32_t shard) const;

  // Returns the nodes that own partitions of a region.
  const std::vector<NodeId>& GetGroup(uint64_t plan_id, uint32_t region) const {
    return GetRegion(plan_id, region).members;
  }
  // Returns the size of a group whose members all have the largest share of this one.
  uint32_t GetEffectiveGroupSize(uint64_t plan_id, uint32_t region) const {
    return GetRegion(plan_id, region).effective_size;
  }
  // Returns the smallest effective group size of the plans of GetPlans.
  uint32_t GetMinGroupSize() const;
  // Returns the member that holds the partition (region, shard) of the shard's plan.
  NodeId GetOwner(uint32_t region, uint32_t shard) const {
    return GetRegion(GetPlan(shard).id(), region).FindOwner(shard);
  }
  // Returns the node that keeps an image of that partition, and takes it over if its owner fails, or kNoNode.
  NodeId GetStandbyOwner(uint32_t region, uint32_t shard) const {
    return HasStandbyOwners() ? standby_regions_[region].FindOwner(shard) : kNoNode;
  }
  // If this holds, Placement.plan serves all shards.
  bool HasStandbyOwners() const { return !standby_regions_.empty(); }
  // Returns the member that holds the partition (region, shard) of next_plan once the shard has moved.
  NodeId GetNextOwner(uint32_t region, uint32_t shard) const {
    return next_regions_[region].FindOwner(shard);
  }
  // Returns whether next_plan keeps the regions, and gives `node` its first partitions.
  bool AwaitsPartitions(NodeId node) const;

  // Returns the plans of GetPlans, and the next plan even if it serves no shard yet.
  std::vector<const pb::Plan*> ListPlansWithNext() const;
  // Returns whether the owners of the next plan are loading the shard's partitions.
  bool HasMovingPartitions(uint32_t shard) const {
    return shard >= placement_.moved_shard_count() &&
           shard < placement_.moved_shard_count() + placement_.moving_shard_count();
  }
  // Returns the member that is loading the next plan's partition (region, shard), or kNoNode.
  NodeId GetIncomingOwner(uint32_t region, uint32_t shard) const;

  // A relay group is a union of groups with about sqrt(live node count) nodes. A node reaches the members of
  // another relay group through one of them, which bounds its connections.
  uint32_t GetRelayGroup(NodeId node) const { return relay_group_indices_[node]; }
  NodeId GetRelay(uint32_t relay_group, uint64_t rank) const {
    return relay_groups_[relay_group][rank % relay_groups_[relay_group].size()];
  }
  uint32_t GetRankInRelayGroup(NodeId node) const { return relay_group_ranks_[node]; }

 private:
  struct Region {
    NodeId FindOwner(uint32_t shard) const;

    std::span<const uint32_t> shard_positions;
    std::vector<uint32_t> run_ends;
    std::vector<NodeId> run_nodes;
    std::vector<NodeId> members;
    std::vector<uint32_t> member_loads;
    uint32_t effective_size = 1;
  };

  const Region& GetRegion(uint64_t plan_id, uint32_t region) const {
    return (plan_id == placement_.plan().id() ? regions_ : next_regions_)[region];
  }
  std::vector<Region> CreateRegions(const google::protobuf::RepeatedPtrField<pb::Plan::Group>& groups);
  void IndexDomains();
  void AssignRelayGroups();

  pb::Placement placement_;
  ShardMap shard_map_{static_cast<ShardHash>(placement_.schema().shard_hash()), GetShardCount()};
  std::unordered_map<std::string_view, NodeId> nodes_by_name_;
  std::vector<net::Destination> destinations_;
  std::vector<NodeId> live_nodes_;
  std::vector<uint32_t> domain_indices_;
  size_t member_domain_count_ = 0;
  size_t live_domain_count_ = 0;
  std::vector<const pb::Plan*> plans_;
  std::map<uint32_t, std::vector<uint32_t>> shard_positions_by_weight_;
  std::vector<Region> regions_;
  std::vector<Region> next_regions_;
  std::vector<Region> standby_regions_;
  std::vector<std::vector<NodeId>> relay_groups_;
  std::vector<uint32_t> relay_group_indices_;
  std::vector<uint32_t> relay_group_ranks_;
};

}  // namespace snapknn::rpc
