// The methods of Engine that bring a node to the newest committed round under a new placement.
#include "base/probe.h"
#include "engine/engine.h"
#include "engine/shard_loader.h"

namespace snapknn::engine {

// A new epoch is committed after every round of the earlier epochs, so its publication settles the open
// round.
Task<pb::StepReply> Engine::ApplyPlacement(const pb::StepRequest::Configure& request, std::stop_token stop) {
  topology_ = std::make_shared<rpc::Topology>(request.placement());
  self_ = topology_->FindNode(node_name_);
  SNAPKNN_CHECK(topology_->IsLive(self_));
  dependencies_.rpc.ObservePlacement(request.placement());
  dependencies_.segments.SetTopology(topology_, self_);
  users_by_shard_.resize(topology_->GetShardCount());
  received_messages_.clear();
  inbox_ = {};
  checkpoint_readers_.clear();

  if (!is_state_lost_) co_await CommitObservedRound();
  const bool drops_all = is_state_lost_ || committed_round_ != publication_.round();
  if (round_ && !drops_all) co_await AbortRound();
  co_await DropShards(drops_all);
  co_await ReclaimVersions();

  pb::StepReply reply;
  co_await RunStateJob(
      [&](ParallelRunner& runner) { member_->ApplyTopology(*topology_, self_, runner, reply); });
  co_await LoadShards(stop);
  configured_epoch_ = topology_->GetEpoch();
  co_await LoadRegionMaps(request, stop);
  co_return reply;
}

// Drops the copies that the placement has moved, or everything if this node has missed a round or lost rows.
Task<> Engine::DropShards(bool drops_all) {
  std::vector<Shard> dropped_shards;
  for (auto& [index, shard] : shards_) {
    if (!drops_all && topology_->GetPrimary(index) == self_) continue;
    const bool is_backup = !drops_all && topology_->GetBackup(index) == self_;
    if (!is_backup) users_by_shard_[index] = nullptr;
    dropped_shards.push_back({index, is_backup ? nullptr : std::move(shard.users), std::move(shard.items),
                              std::move(shard.exclusions), std::exchange(shard.item_regions, {}),
                              std::exchange(shard.ball_regions, {})});
  }
  std::erase_if(shards_, [](const auto& entry) { return !entry.second.users; });

  std::unique_ptr<GroupMember> dropped_member;
  if (drops_all) {
    round_.reset();
    has_prepared_snapshot_ = false;
    dropped_member = std::exchange(
        member_, std::make_unique<GroupMember>(config_.space, dependencies_.row_cache, tuning_.index));
    committed_round_ = publication_.round();
    published_round_ = GetPublishedRound();
    is_state_lost_ = false;
  }
  co_await RunJob(dependencies_.runtime, Pool::kCompute, [&] {
    dropped_shards.clear();
    dropped_member.reset();
    for (const auto& [index, shard] : shards_)
      shard.users->SetIsPrimary(topology_->GetPrimary(index) == self_);
  });
}

Task<> Engine::LoadShards(std::stop_token stop) {
  const uint64_t oldest_round = std::min(GetOldestReadableRound(), published_round_);
  std::vector<Shard> missing_parts;
  for (uint32_t index = 0; index < topology_->GetShardCount(); ++index) {
    const bool is_primary = topology_->GetPrimary(index) == self_;
    if (!is_primary && topology_->GetBackup(index) != self_) continue;
    Shard shard{index};
    const auto found = shards_.find(index);
    if (found == shards_.end()) {
      shard.CreateUsers(dependencies_.row_cache, config_, oldest_round);
      shard.users->SetIsPrimary(is_primary);
    }
    if (is_primary && (found == shards_.end() || !found->second.IsPrimary()))
      shard.CreatePrimaryState(dependencies_.row_cache, config_);
    if (shard.users || shard.IsPrimary()) missing_parts.push_back(std::move(shard));
  }

  const ShardLoader loader{dependencies_.runtime, dependencies_.segments, stop,
                           oldest_round,          published_round_,       tuning_.delta_bytes};
  const auto load_shard = [&](Shard& loaded) -> Task<> {
    if (committed_round_.number() > 0) {
      pb::ManifestRequest request;
      request.set_shard(loaded.index);
      Result<pb::RecoveryManifest> reply = co_await CatchError(dependencies_.fetch_manifest(request, stop));
      // With this code, a busy coordinator does not count against this node.
      if (!reply.IsOk())
        throw Error(ErrorCode::kBusy, "no manifest of shard {}: {}", loaded.index, reply.GetError().what());
      const pb::RecoveryManifest& manifest = reply.GetValue();
      if (manifest.last_round() != committed_round_.number())
        throw Error(ErrorCode::kTryAgain, "round {} was committed during the load", manifest.last_round());
      co_await loader.LoadShard(manifest, loaded);
      CountProbe("shard_loaded");
    }
    Shard& shard = shards_[loaded.index];
    if (!loaded.users) loaded.users = shard.users;
    shard = std::move(loaded);
    users_by_shard_[shard.index] = shard.users;
  };
  // A shard whose data is unavailable must not keep the others from serving lookups.
  std::optional<Error> failure;
  const auto try_shard = [&](size_t index) -> Task<> {
    if (auto error = co_await CatchError(load_shard(missing_parts[index]))) failure = std::move(error);
  };
  const size_t concurrency =
      std::clamp<size_t>(dependencies_.runtime.GetParallelRunner().GetThreadCount(), 4, 16);
  // A promoted backup builds its reverse table while its items load, and any other primary afterwards. So no
  // round has to build one.
  const auto find_primary_users = [&] {
    std::vector<std::shared_ptr<UserShard>> users;
    for (const auto& [index, shard] : shards_) {
      if (topology_->GetPrimary(index) == self_) users.push_back(shard.users);
    }
    return users;
  };
  const auto build_tables = [&](std::vector<std::shared_ptr<UserShard>> users) -> Task<> {
    co_await RunStateJob([&](ParallelRunner& runner) {
      runner.RunTasks(users.size(), [&](size_t index) { users[index]->BuildReverseTable(runner); });
    });
  };
  const std::vector<std::shared_ptr<UserShard>> resident_users = find_primary_users();
  co_await RunConcurrently(dependencies_.runtime, 2, [&](size_t index) -> Task<> {
    if (index == 0) co_return co_await build_tables(resident_users);
    co_await RunConcurrently(dependencies_.runtime, missing_parts.size(), try_shard, concurrency);
  });
  if (failure) throw Error(*failure);
  co_await build_tables(find_primary_users());
}

Task<> Engine::LoadRegionMaps(const pb::StepRequest::Configure& request, std::stop_token stop) {
  const std::vector<const pb::Plan*>& plans = topology_->GetPlans();
  std::erase_if(region_maps_, [&](const auto& entry) {
    return std::ranges::count(plans, entry.first, &pb::Plan::id) == 0;
  });
  for (size_t index = 0; index < plans.size(); ++index) {
    if (region_maps_.contains(plans[index]->id())) continue;
    partition::RegionMap region_map(config_.space);
    if (plans[index]->has_region_map()) {
      const std::string bytes =
          co_await dependencies_.segments.ReadSegment(request.region_maps(static_cast<int>(index)), 0, stop);
      co_await RunJob(dependencies_.runtime, Pool::kCompute,
                      [&] { region_map = partition::RegionMap::Parse(config_.space, bytes); });
    }
    region_maps_.emplace(plans[index]->id(), std::move(region_map));
  }
}

}  // namespace snapknn::engine
