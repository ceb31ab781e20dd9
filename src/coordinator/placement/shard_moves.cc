#include "coordinator/placement/shard_moves.h"

#include "base/probe.h"
#include "coordinator/placement/placement.h"

namespace snapknn::coordinator {

void ShardMoves::RecordReport(const rpc::Topology& topology, rpc::NodeId node, const pb::CopyReport& report,
                              Duration now) {
  if (report.epoch() != topology.GetEpoch()) return;
  if (std::exchange(epoch_, report.epoch()) != report.epoch()) loaded_copies_ = lost_copies_ = {};
  if (loaded_copies_.empty()) first_load_time_ = now;
  loaded_copies_.erase(loaded_copies_.lower_bound({node, 0}), loaded_copies_.lower_bound({node + 1, 0}));
  for (const uint32_t shard : report.loaded_shards()) loaded_copies_.emplace(node, shard);
  for (const uint32_t shard : report.lost_shards()) lost_copies_.emplace(node, shard);
}

bool ShardMoves::IsSwitchDue(const rpc::Topology& topology, Duration now, Duration batch_delay) const {
  if (!topology.HasMovingShards()) return false;
  if (epoch_ == topology.GetEpoch() && !loaded_copies_.empty() && now >= first_load_time_ + batch_delay)
    return true;
  for (uint32_t shard = 0; shard < topology.GetShardCount(); ++shard) {
    for (const rpc::NodeId node : {topology.GetTargetPrimary(shard), topology.GetTargetBackup(shard)}) {
      if (topology.LacksTargetCopy(node, shard) && !HasCopy(loaded_copies_, topology, node, shard))
        return false;
    }
  }
  return true;
}

void ShardMoves::PlaceShards(const rpc::Topology& previous, pb::Placement& placement,
                             bool separates_all_copies) const {
  // The targets follow from the previous ones, so a load is wasted only if the members change.
  pb::Placement target = placement;
  if (previous.HasMovingShards()) {
    *target.mutable_primaries() = placement.target_primaries();
    *target.mutable_backups() = placement.target_backups();
  }
  AssignShards(target, separates_all_copies);

  const auto is_same_process = [&](rpc::NodeId node) {
    return previous.IsLive(node) &&
           previous.GetMember(node).incarnation() == placement.members(static_cast<int>(node)).incarnation();
  };
  std::set<rpc::NodeId> loading_nodes;
  bool has_moving_shard = false;
  for (int shard = 0; shard < placement.primaries_size(); ++shard) {
    const auto is_intact = [&](rpc::NodeId node) {
      return is_same_process(node) && !HasCopy(lost_copies_, previous, node, shard);
    };
    const auto is_loaded = [&](rpc::NodeId node) {
      return is_same_process(node) && HasCopy(loaded_copies_, previous, node, shard);
    };
    const rpc::NodeId target_primary = target.primaries(shard);
    const rpc::NodeId target_backup = target.backups(shard);
    rpc::NodeId primary = placement.primaries(shard);
    rpc::NodeId backup = placement.backups(shard);
    if (!is_intact(primary)) primary = is_intact(backup) ? backup : target_primary;
    if (!is_intact(backup)) backup = primary;

    if (target_primary != primary && target_primary == previous.GetTargetPrimary(shard) &&
        is_loaded(target_primary)) {
      CountProbe("primary_moved");
      if (backup == target_primary || primary == target_backup) backup = primary;
      primary = target_primary;
    } else if (target_backup == primary ? target_primary == primary
                                        : target_backup != target_primary && is_loaded(target_backup)) {
      backup = target_backup;
    }
    placement.set_primaries(shard, primary);
    placement.set_backups(shard, backup);
    if (target_primary != primary) loading_nodes.insert(target_primary);
    if (target_backup != backup && target_backup != primary) loading_nodes.insert(target_backup);
    has_moving_shard |= target_primary != primary || target_backup != backup;
  }
  if (!has_moving_shard) target.Clear();
  *placement.mutable_target_primaries() = target.primaries();
  *placement.mutable_target_backups() = target.backups();
  for (rpc::NodeId node = 0; pb::Member & member : *placement.mutable_members()) {
    member.set_is_joining(loading_nodes.contains(node) &&
                          (!is_same_process(node) || previous.GetMember(node).is_joining()));
    ++node;
  }
}

}  // namespace snapknn::coordinator
