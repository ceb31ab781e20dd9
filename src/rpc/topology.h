// Answers "which node?" for one placement.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/hash.h"
#include "protocol/metadata.pb.h"
#include "rpc/destination.h"

namespace snapknn::rpc {

using NodeId = uint32_t;
constexpr NodeId kNoNode = UINT32_MAX;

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
  // Returns whether a joining node still lacks a part of its share.
  bool HasPendingTransfers() const;

  uint32_t GetShardCount() const { return placement_.schema().shard_count(); }
  uint32_t GetShard(uint64_t id) const { return GetShardIndex(id, GetShardCount()); }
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

  // Returns the live members of a region's group. If a member is down or joining, temporary owners from other
  // groups follow them, up to 32 nodes in all, and all of these share its partitions.
  const std::vector<NodeId>& GetGroup(uint64_t plan_id, uint32_t region) const;
  // Returns the member that holds the partition (region, shard) of the shard's plan.
  NodeId GetOwner(uint32_t region, uint32_t shard) const;

  // A relay group is a union of groups with about sqrt(live node count) nodes. A node reaches the members of
  // another relay group through one of them, which bounds its connections.
  uint32_t GetRelayGroup(NodeId node) const { return relay_group_indices_[node]; }
  NodeId GetRelay(uint32_t relay_group, uint64_t rank) const {
    return relay_groups_[relay_group][rank % relay_groups_[relay_group].size()];
  }
  uint32_t GetRankInRelayGroup(NodeId node) const { return relay_group_ranks_[node]; }

 private:
  // Returns whether `node` holds the partitions of `shard` that a plan gives it.
  bool HoldsPartitions(NodeId node, uint32_t shard) const;
  std::vector<std::vector<NodeId>> FindLiveGroups(const pb::Plan& plan) const;
  void AddTemporaryOwners(const pb::Plan& plan, std::vector<std::vector<NodeId>>& groups) const;
  void AssignRelayGroups();

  pb::Placement placement_;
  std::unordered_map<std::string_view, NodeId> nodes_by_name_;
  std::vector<net::Destination> destinations_;
  std::vector<NodeId> live_nodes_;
  std::vector<const pb::Plan*> plans_;
  std::vector<std::vector<NodeId>> groups_;
  std::vector<std::vector<NodeId>> next_groups_;
  std::vector<std::vector<NodeId>> relay_groups_;
  std::vector<uint32_t> relay_group_indices_;
  std::vector<uint32_t> relay_group_ranks_;
};

}  // namespace snapknn::rpc
