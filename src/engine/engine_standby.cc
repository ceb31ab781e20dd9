// The methods of Engine that keep a node ready to take over from another one.
#include "base/probe.h"
#include "engine/engine.h"
#include "engine/steps/backup_deltas.h"

namespace snapknn::engine {

// A backup that is the target primary loads a whole copy anyway.
MissingParts Engine::ListMissingStandbyShards() const {
  MissingParts parts;
  for (const auto& [index, shard] : shards_) {
    if (!shard.HasPrimaryState() && topology_->GetPrimary(index) != self_ &&
        topology_->GetTargetPrimary(index) != self_ && topology_->GetTargetBackup(index) == self_) {
      parts[index] = {false, true};
    }
  }
  return parts;
}

// No step before the prepare step uses a standby, so a load has had the whole round to catch up.
Task<> Engine::InstallStandbyShards(std::stop_token stop) {
  const MissingParts parts = loads_.ListCurrentStandbys();
  if (!parts.empty()) CountProbe("standby_shard_loaded");
  co_await loads_.LoadInForeground(parts, committed_round_.number(), stop,
                                   std::bind_front(&Engine::InstallShard, this));
}

Task<> Engine::UpdateImages(const pb::StepRequest& request, Inbox inbox, pb::StepReply& reply) {
  if (request.has_match()) {
    co_await images_.LogMatchStep(std::move(inbox));
  } else if (request.has_prepare()) {
    co_await images_.LogPrepareStep(std::move(inbox), request.prepare().publishes());
  } else if (request.transfer_partitions().install().lists_standby_partitions()) {
    images_.ListMissingPartitions(reply);
  } else {
    co_await images_.InstallPage(inbox_, request.transfer_partitions().install());
  }
}

pb::StandbyReport Engine::ReportStandbys() const {
  pb::StandbyReport report = images_.GetReport();
  const auto is_missing = [&](const auto& entry) { return !loads_.HasLoaded(entry.first, entry.second); };
  report.set_missing_shard_count(std::ranges::count_if(ListMissingStandbyShards(), is_missing));
  return report;
}

// The placement that removes the suspect may arrive well after the last report, so a suspicion outlasts it.
// That also bounds the work for a node whose heartbeats are often late.
void Engine::SuspectNode(rpc::NodeId node) {
  if (node == self_ || !topology_ || !topology_->IsLive(node) || configured_epoch_ != epoch_) return;
  if (suspect_ != rpc::kNoNode && suspect_ != node) return;
  suspicion_end_time_ = dependencies_.runtime.GetMonotonicTime() + 2 * config_.failure_timeout;
  if (std::exchange(suspect_, node) != rpc::kNoNode) return;
  SpawnTask(dependencies_.runtime, [this] { return PrepareForPromotion(); });
}

// The step in progress usually waits for the suspect, and so holds the state lock until the epoch ends.
Task<> Engine::PrepareForPromotion() {
  Runtime& runtime = dependencies_.runtime;
  const std::stop_token stop = epoch_stop_.get_token();
  const auto list_shards = [&] {
    std::vector<std::shared_ptr<UserShard>> users;
    for (const auto& [index, shard] : shards_) {
      if (topology_->GetPrimary(index) == suspect_ && !stop.stop_requested()) users.push_back(shard.users);
    }
    return users;
  };
  co_await state_lock_.RunBesideWaits([&]() -> Task<> {
    if (!stop.stop_requested()) co_await images_.StartPreloads(suspect_);
  });
  // If the suspect recovers, its round waits for one table per thread at most.
  const size_t batch_size = runtime.GetParallelRunner().GetThreadCount();
  for (size_t first = 0; first < list_shards().size(); first += batch_size) {
    // A step finds the loss of rows too, and reports it.
    co_await CatchError(state_lock_.RunBesideWaits([&]() -> Task<> {
      state_lock_.AssertHeld();
      std::vector users = list_shards();
      if (users.empty()) co_return;
      users = {users.begin() + first, users.begin() + std::min(users.size(), first + batch_size)};
      for (size_t count = 0; count < users.size(); ++count) CountProbe("reverse_table_built_early");
      co_await BuildReverseTables(std::move(users));
    }));
  }
  while (!stop.stop_requested() && runtime.GetMonotonicTime() < suspicion_end_time_)
    co_await SleepFor(runtime, suspicion_end_time_ - runtime.GetMonotonicTime(), stop);
  // A new epoch keeps only the tables of its primaries.
  co_await CatchError(state_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    state_lock_.AssertHeld();
    if (stop.stop_requested()) co_return;
    CountProbe("suspicion_ended");
    images_.DropPreloads();
    co_await RunStateJob([users = list_shards()](ParallelRunner&) {
      for (const auto& shard_users : users) shard_users->SetIsPrimary(false);
    });
  }));
  suspect_ = rpc::kNoNode;
}

}  // namespace snapknn::engine
