#include "coordinator/rounds/eviction_cost_model.h"

#include <algorithm>

#include "coordinator/models/cost_model.h"

namespace snapknn::coordinator {
namespace {

// One thread rebuilt 6.8M rows in 65 s, and eight threads about 7M rows in 8 s.
constexpr double kRebuildSecondsPerRow = 10e-6;
// With standby copies no round waits for a rebuild, but the pages that replace them take time from the
// rounds.
constexpr double kStandbyCostFraction = 0.1;
// If no shard of a node gets a second copy for this many failure timeouts, the node itself may block the
// loads, and would stop the snapshots for good.
constexpr int kMaxCopyDelay = 200;

}  // namespace

void EvictionCostModel::BeginEpoch(const std::shared_ptr<const rpc::Topology>& previous) {
  if (previous) {
    for (const rpc::NodeId node : previous->GetLiveNodes())
      configured_topologies_.try_emplace(node, previous);
  }
  const rpc::Topology& topology = *state_.topology;
  std::erase_if(configured_topologies_, [&](const auto& entry) { return !topology.IsLive(entry.first); });
  std::map<rpc::NodeId, size_t> counts;
  for (uint32_t shard = 0; shard < topology.GetShardCount(); ++shard)
    counts[topology.GetPrimary(shard)] += topology.GetPrimary(shard) == topology.GetBackup(shard);
  for (const rpc::NodeId node : topology.GetLiveNodes()) {
    UnreplicatedShards& shards = unreplicated_shards_[node];
    if (std::exchange(shards.count, counts[node]) != counts[node]) shards.change_time = term_.GetTime();
  }
}

void EvictionCostModel::RecordConfiguration(const StepResult& configuration) {
  for (const auto& [node, reply] : configuration.replies) {
    RecordConfiguredNode(node);
    thread_counts_[node] = reply.compute_thread_count();
  }
}

bool EvictionCostModel::HoldsCopy(rpc::NodeId node, uint32_t shard) const {
  const auto configured = configured_topologies_.find(node);
  if (configured == configured_topologies_.end()) return false;
  const rpc::Topology& topology = *configured->second;
  return topology.GetMember(node).incarnation() == state_.topology->GetMember(node).incarnation() &&
         (topology.GetPrimary(shard) == node || topology.GetBackup(shard) == node);
}

std::vector<uint32_t> EvictionCostModel::ListOnlyCopies(rpc::NodeId node) const {
  const rpc::Topology& topology = *state_.topology;
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; state_.ServesLists() && shard < topology.GetShardCount(); ++shard) {
    const rpc::NodeId primary = topology.GetPrimary(shard);
    const rpc::NodeId backup = topology.GetBackup(shard);
    if ((primary != node && backup != node) || !HoldsCopy(node, shard)) continue;
    const rpc::NodeId other = primary == node ? backup : primary;
    const bool has_other_copy =
        other != node && HoldsCopy(other, shard) &&
        membership_.IsResponsive(membership_.GetRecords().at(topology.GetMember(other).name()));
    const bool has_other_target =
        topology.GetTargetPrimary(shard) != node || topology.GetTargetBackup(shard) != node;
    if (!has_other_copy && has_other_target) shards.push_back(shard);
  }
  return shards;
}

EvictionCost EvictionCostModel::EstimateCost(const pb::Member& process) const {
  if (!membership_.IsLive(process)) return {};
  const rpc::NodeId node = state_.topology->FindNode(process.name());
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double row_count = static_cast<double>(totals.item_count() + totals.ball_copy_count()) /
                           state_.topology->GetLiveNodes().size();
  const auto thread_count = thread_counts_.find(node);
  const double seconds_per_row = std::max(
      seconds_per_row_, kRebuildSecondsPerRow /
                            (thread_count == thread_counts_.end() ? 1 : std::max(thread_count->second, 1U)));
  const auto shards = unreplicated_shards_.find(node);
  const bool are_loads_stuck =
      shards != unreplicated_shards_.end() && shards->second.count > 0 &&
      term_.GetTime() - shards->second.change_time > kMaxCopyDelay * term_.GetConfig().failure_timeout;
  // Transfers and loads resume after a failure, and the phase kPublish includes the commit step.
  const bool has_open_round = phases_.IsInRound() && phases_.GetPhase() != Phase::kPublish;
  return {.uncommitted_duration = has_open_round ? phases_.GetWorkDuration() : 0s,
          .recovery_duration = ConvertToDuration(
              row_count * seconds_per_row * (mover_.GetStandbys().AreComplete() ? kStandbyCostFraction : 1)),
          .fails_lookups = !are_loads_stuck && !ListOnlyCopies(node).empty()};
}

}  // namespace snapknn::coordinator
