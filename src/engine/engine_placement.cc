// The methods of Engine that bring a node to the newest committed round under a new placement.
#include "base/probe.h"
#include "engine/engine.h"
#include "engine/steps/backup_deltas.h"

namespace snapknn::engine {

void Engine::SetTopology(std::shared_ptr<const rpc::Topology> topology, rpc::NodeId self) {
  routing_topology_ = topology_ = std::move(topology);
  self_ = self;
  dependencies_.rpc.ObservePlacement(topology_->GetPlacement());
  dependencies_.segments.SetTopology(topology_, self_);
  users_by_shard_.resize(topology_->GetShardCount());
  received_messages_.clear();
  receive_error_.reset();
  inbox_ = {};
}

void Engine::FollowPlacement(pb::StepRequest::Configure request) {
  if (request.placement().epoch() <= epoch_) return;
  CountProbe("placement_followed");
  epoch_ = request.placement().epoch();
  std::exchange(epoch_stop_, {}).request_stop();
  // A step that waits for a hung disk holds the state lock, and the routing must not wait for it.
  routing_topology_ = std::make_shared<rpc::Topology>(request.placement());
  dependencies_.segments.SetTopology(routing_topology_, rpc::kNoNode);
  SpawnTask(
      dependencies_.runtime,
      [this, request = std::move(request), stop = epoch_stop_.get_token()]() -> Task<> {
        const auto apply_exclusion = [&]() -> Task<> {
          state_lock_.AssertHeld();
          if (!stop.stop_requested()) co_await ApplyExclusion(request, stop);
        };
        // The holders of a region map may be unreachable.
        while (co_await CatchError(state_lock_.RunExclusively(StateLock::Priority::kStep, apply_exclusion)))
          co_await SleepFor(dependencies_.runtime, config_.failure_timeout, stop);
      });
}

Task<> Engine::ApplyExclusion(const pb::StepRequest::Configure& request, std::stop_token stop) {
  SetTopology(routing_topology_, rpc::kNoNode);
  checkpoint_readers_.clear();
  loads_.RetainLoads({});
  DropShards(/*drops_all=*/true);
  ball_count_ = 0;
  images_.ClearTopology();
  co_await ReplaceMember();
  co_await LoadRegionMaps(request, stop);
}

// A new epoch is committed after every round of the earlier epochs, so its publication settles the open
// round.
Task<pb::StepReply> Engine::ApplyPlacement(const pb::StepRequest::Configure& request, std::stop_token stop) {
  const auto topology = std::make_shared<rpc::Topology>(request.placement());
  SetTopology(topology, topology->FindNode(node_name_));
  SNAPKNN_CHECK(topology_->IsLive(self_));
  // Only a kStoreCheckpoints step frees the readers, and the end of the epoch may have prevented it.
  if (requested_checkpoint_round_ != checkpoint_round_) checkpoint_readers_.clear();

  const bool has_missed_round = committed_round_ != publication_.round();
  if (round_ && !has_missed_round) co_await AbortRound();
  DropShards(has_missed_round);
  if (has_missed_round || member_->HasLostRows()) co_await ReplaceMember();
  reported_epoch_ = topology_->GetEpoch();
  co_await ReclaimVersions();

  digest_sender_ = OwnerDigestSender(*topology_, self_);
  pb::StepReply reply;
  co_await RunStateJob([&](ParallelRunner&) {
    for (const auto& [index, shard] : shards_)
      shard.users->SetIsPrimary(topology_->GetPrimary(index) == self_);
    member_->ApplyTopology(*topology_, self_, reply);
  });
  co_await RunConcurrently(dependencies_.runtime, 2, [&](size_t task) {
    state_lock_.AssertHeld();
    return task == 0 ? images_.ApplyTopology(topology_, self_, committed_round_) : LoadShards(stop);
  });
  member_->ListMissingPartitions(reply);
  configured_epoch_ = topology_->GetEpoch();
  co_await LoadRegionMaps(request, stop);
  *reply.mutable_standbys() = ReportStandbys();
  *reply.mutable_aborted_round_size() = uncommitted_round_size_;
  reply.set_compute_thread_count(dependencies_.runtime.GetParallelRunner().GetThreadCount());
  for (auto& [index, shard] : shards_) {
    if (topology_->GetPrimary(index) != self_) continue;
    pb::StepReply::RowOrder& order = *reply.add_row_orders();
    order.set_shard(index);
    order.set_id(shard.page_cursor.AssignRowOrderId(topology_->GetEpoch()));
  }
  co_return reply;
}

void Engine::MoveBackupParts(Shard& source, Shard& backup) const {
  backup.is_backup = true;
  backup.users = std::move(source.users);
  backup.items = std::move(source.items);
  backup.exclusions = std::move(source.exclusions);
}

// Drops the copies that the placement has moved or that have lost rows, or else all of them.
void Engine::DropShards(bool drops_all) {
  for (auto& [index, shard] : shards_) {
    const bool has_lost_rows = shard.HasLostRows();
    if (has_lost_rows) CountProbe("shard_lost");
    const bool is_intact = !drops_all && !has_lost_rows;
    if (is_intact && topology_->GetPrimary(index) == self_) continue;
    if (shard.has_checkpoint_reader) checkpoint_readers_.clear();
    Shard dropped = std::exchange(shard, {index});
    if (is_intact && topology_->GetBackup(index) == self_) MoveBackupParts(dropped, shard);
    users_by_shard_[index] = shard.users;
    loads_.DiscardShard(std::move(dropped));
  }
  std::erase_if(shards_, [](const auto& entry) { return !entry.second.users; });
  if (!drops_all) return;
  round_.reset();
  uncommitted_round_size_.Clear();
  has_prepared_snapshot_ = false;
  committed_round_ = publication_.round();
  published_round_ = GetPublishedRound();
}

Task<> Engine::ReplaceMember() {
  if (dependencies_.row_cache.GetSharedLossFlag().exchange(false)) CountProbe("partitions_lost");
  std::unique_ptr<GroupMember> member = std::exchange(
      member_, std::make_unique<GroupMember>(config_.space, dependencies_.row_cache, tuning_.index));
  co_await RunJob(dependencies_.runtime, Pool::kCompute, [&] { member.reset(); });
}

Task<> Engine::LoadShards(std::stop_token stop) {
  MissingParts required_parts;
  MissingParts target_parts;
  std::vector<std::shared_ptr<UserShard>> promoted_users;
  for (uint32_t index = 0; index < topology_->GetShardCount(); ++index) {
    const auto found = shards_.find(index);
    const bool is_primary = topology_->GetPrimary(index) == self_;
    const bool is_backup = !is_primary && topology_->GetBackup(index) == self_;
    // Rounds edit a backup's users, so a future primary loads its own, to build their reverse table.
    if (topology_->LacksTargetCopy(self_, index))
      target_parts[index] = {true, topology_->GetTargetPrimary(index) == self_};
    if (found == shards_.end()) {
      // Before the first round, the parts are empty.
      const bool starts_as_standby = committed_round_.number() == 0;
      if (is_primary || is_backup) required_parts[index] = {true, is_primary || starts_as_standby};
      continue;
    }
    Shard& shard = found->second;
    if (!is_primary || shard.IsPrimary()) continue;
    const bool is_promoted = shard.IsStandby() && !loads_.HasLoaded(index, {true, true});
    if (is_promoted) {
      CountProbe("standby_shard_promoted");
      shard.is_backup = false;
    } else {
      required_parts[index] = {false, true};
    }
    if (is_promoted || !loads_.IsLoading(index, {true, true})) promoted_users.push_back(shard.users);
  }
  MissingParts all_parts = required_parts;
  all_parts.insert(target_parts.begin(), target_parts.end());
  // A standby keeps its users, so the load of a whole copy cannot serve it.
  for (const auto& [index, parts] : ListMissingStandbyShards()) {
    if (!loads_.IsLoading(index, {true, false})) all_parts[index] = parts;
  }
  loads_.RetainLoads(all_parts);
  loads_.FollowRound(committed_round_.number());

  // A promoted backup builds its reverse table while its items load, so that no round has to.
  co_await RunConcurrently(dependencies_.runtime, 2, [&](size_t task) {
    state_lock_.AssertHeld();
    return task == 0 ? BuildReverseTables(std::move(promoted_users))
                     : loads_.LoadInForeground(required_parts, committed_round_.number(), stop,
                                               std::bind_front(&Engine::InstallShard, this));
  });

  // The shards that have only one copy go first.
  for (const bool has_backup : {false, true}) {
    for (const auto& [index, parts] : target_parts) {
      if (has_backup == (topology_->GetBackup(index) != topology_->GetPrimary(index)))
        loads_.LoadInBackground(index, parts);
    }
  }
  for (const auto& [index, parts] : ListMissingStandbyShards()) loads_.LoadInBackground(index, parts);
}

void Engine::InstallShard(Shard loaded) {
  Shard& shard = shards_[loaded.index];
  if (!loaded.users) loaded.users = std::move(shard.users);
  if (topology_->GetPrimary(loaded.index) != self_) {
    loaded.users->SetIsPrimary(false);
    Shard source = std::exchange(loaded, {loaded.index});
    MoveBackupParts(source, loaded);
    loads_.DiscardShard(std::move(source));
  }
  users_by_shard_[loaded.index] = loaded.users;
  loads_.DiscardShard(std::exchange(shard, std::move(loaded)));
}

Task<> Engine::BuildReverseTables(std::vector<std::shared_ptr<UserShard>> users) {
  if (users.empty()) co_return;
  co_await RunStateJob([&](ParallelRunner& runner) {
    runner.RunTasks(users.size(), [&](size_t index) { users[index]->BuildReverseTable(runner); });
    users.clear();
  });
}

Task<> Engine::LoadRegionMaps(const pb::StepRequest::Configure& request, std::stop_token stop) {
  const std::vector<const pb::Plan*> plans = topology_->ListPlansWithNext();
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
