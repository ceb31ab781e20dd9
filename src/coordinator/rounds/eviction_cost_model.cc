#include "coordinator/rounds/eviction_cost_model.h"

#include <algorithm>
#include <set>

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
// No load starts until every node has sent its inventory. This is in failure timeouts too.
constexpr int kMaxInventoryDelay = 5;

}  // namespace

void EvictionCostModel::BeginEpoch(const std::shared_ptr<const rpc::Topology>& previous) {
  if (!inventory_start_time_) inventory_start_time_ = term_.GetTime();
  if (!configuration_start_time_) configuration_start_time_ = term_.GetTime();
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
  configuration_start_time_.reset();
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

bool EvictionCostModel::IsKeptForCopies(rpc::NodeId node) const {
  const Membership::NodeRecord& record = membership_.GetRecords().at(state_.topology->GetMember(node).name());
  return record.awaits_replacements && membership_.IsEvictionDeferred(record);
}

std::map<uint32_t, std::vector<rpc::NodeId>> EvictionCostModel::ListReplacementNodes(rpc::NodeId node) const {
  const rpc::Topology& topology = *state_.topology;
  std::map<uint32_t, std::vector<rpc::NodeId>> replacements;
  for (uint32_t shard = 0; state_.ServesLists() && shard < topology.GetShardCount(); ++shard) {
    const rpc::NodeId primary = topology.GetPrimary(shard);
    const rpc::NodeId backup = topology.GetBackup(shard);
    if ((primary != node && backup != node) || !HoldsCopy(node, shard)) continue;
    const rpc::NodeId other = primary == node ? backup : primary;
    const bool has_other_copy =
        other != node && HoldsCopy(other, shard) &&
        membership_.IsResponsive(membership_.GetRecords().at(topology.GetMember(other).name()));
    if (has_other_copy) continue;
    for (const rpc::NodeId replacement :
         {other, topology.GetTargetPrimary(shard), topology.GetTargetBackup(shard)}) {
      if (replacement != node) replacements[shard].push_back(replacement);
    }
  }
  return replacements;
}

// A replacement node with any other fault soon recovers or is evicted, and the shard then gets a new target.
std::vector<uint32_t> EvictionCostModel::ListReplaceableCopies(rpc::NodeId node) const {
  std::vector<uint32_t> shards;
  for (const auto& [shard, replacements] : ListReplacementNodes(node)) {
    if (!std::ranges::all_of(replacements, std::bind_front(&EvictionCostModel::IsKeptForCopies, this)))
      shards.push_back(shard);
  }
  return shards;
}

// A node may wait for a kept one only while that one waits for a working node, so no cycle of waits lasts.
bool EvictionCostModel::HasAdvancingReplacement(rpc::NodeId node) const {
  if (AreLoadsStuck(node)) return false;
  if (!ListReplaceableCopies(node).empty()) return true;
  std::set<rpc::NodeId> kept_nodes;
  for (const auto& [shard, replacements] : ListReplacementNodes(node))
    kept_nodes.insert(replacements.begin(), replacements.end());
  return std::ranges::any_of(kept_nodes,
                             [&](rpc::NodeId kept) { return !ListReplaceableCopies(kept).empty(); });
}

bool EvictionCostModel::AreLoadsStuck(rpc::NodeId node) const {
  const auto has_expired = [&](std::optional<Duration> start_time, int timeout_count) {
    return start_time && term_.GetTime() - *start_time > timeout_count * term_.GetConfig().failure_timeout;
  };
  const auto shards = unreplicated_shards_.find(node);
  const bool awaits_targets = shards != unreplicated_shards_.end() && shards->second.count > 0;
  return has_expired(inventory_start_time_, kMaxInventoryDelay) ||
         has_expired(awaits_targets ? shards->second.change_time : configuration_start_time_, kMaxCopyDelay);
}

// The lists may be among the spilled rows.
bool EvictionCostModel::CanAnswerLookups(const pb::Member& process) const {
  const Membership::NodeRecord& record = membership_.GetRecords().at(process.name());
  const pb::DiskTest& test = record.load.disk_test();
  return record.usage.spilled_bytes() == 0 ||
         (test.error().empty() && ConvertToDuration(test.seconds()) <= term_.GetConfig().failure_timeout);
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
  // Transfers and loads resume after a failure, and the phase kPublish includes the commit step.
  const bool has_open_round = phases_.IsInRound() && phases_.GetPhase() != Phase::kPublish;
  return {.uncommitted_duration = has_open_round ? phases_.GetWorkDuration() : 0s,
          .recovery_duration = ConvertToDuration(
              row_count * seconds_per_row * (mover_.GetStandbys().AreComplete() ? kStandbyCostFraction : 1)),
          .fails_lookups = CanAnswerLookups(process) && HasAdvancingReplacement(node)};
}

}  // namespace snapknn::coordinator
