#include "engine/engine.h"

#include "base/probe.h"

namespace snapknn::engine {

Engine::Engine(Dependencies dependencies, std::string node_name, const ClusterConfig& config,
               const Tuning& tuning)
    : dependencies_(std::move(dependencies)),
      node_name_(std::move(node_name)),
      space_(config.space),
      k_(config.k),
      tuning_(tuning),
      step_finished_(dependencies_.runtime),
      state_(config.space, tuning) {
  dependencies_.rpc.ServeInline(rpc::Method::kDeliverParcels, [this](std::string message) {
    Inbox::CheckEpoch(message, epoch_);
    received_messages_.push_back(std::move(message));
    return std::string();
  });
}

void Engine::ObservePublication(const pb::Publication& publication) {
  if (publication.revision().sequence() < publication_.revision().sequence()) return;
  publication_ = publication;
  if (!open_round_ || *open_round_ != publication.round()) return;
  committed_round_ = *std::exchange(open_round_, std::nullopt);
  committed_sent_bytes_ = prepared_sent_bytes_;
  is_commit_unapplied_ = true;
  has_prepared_snapshot_ = false;
}

const UserShard* Engine::FindUsers(uint64_t user_id, uint64_t round_number, uint64_t round_epoch) {
  const bool is_open_round =
      open_round_ && open_round_->number() == round_number && open_round_->epoch() == round_epoch;
  if (!topology_ || (round_number > committed_round_.number() && !is_open_round)) return nullptr;
  const uint32_t shard = topology_->GetShard(user_id);
  return shard < users_by_shard_.size() ? users_by_shard_[shard] : nullptr;
}

pb::InspectReply Engine::InspectId(const pb::InspectRequest& request) {
  const uint64_t id = request.has_item_id() ? request.item_id() : request.user_id();
  const auto found = state_.GetShards().find(topology_ ? topology_->GetShard(id) : 0);
  if (found == state_.GetShards().end() || !found->second.items ||
      committed_round_.number() < request.min_round() || is_commit_unapplied_) {
    throw Error(ErrorCode::kTryAgain, "{} does not hold the current state of ID {}", node_name_, id);
  }
  pb::InspectReply reply = request.has_item_id() ? found->second.items->InspectItem(id) : pb::InspectReply();
  reply.set_shard(found->first);
  if (request.has_item_id()) return reply;
  found->second.users->ReadUser(id, committed_round_.number(), [&](const UserView& user) {
    if (user.state == UserState::kAbsent) return;
    reply.set_is_present(true);
    reply.mutable_vector()->assign(user.vector);
    reply.set_list_length(user.list.GetSize());
    if (user.list.GetBall() != kUnbounded)
      reply.set_ball_score(ConvertDistanceToScore(space_.metric, user.list.GetBall().distance));
  });
  return reply;
}

Task<pb::StepReply> Engine::RunStep(pb::StepRequest request) {
  ObservePublication(request.publication());
  if (request.has_configure() && request.epoch() > epoch_) {
    epoch_ = request.epoch();
    std::exchange(epoch_stop_, {}).request_stop();
  }
  const std::stop_token stop = epoch_stop_.get_token();
  if (request.has_store_checkpoints() && request.epoch() == epoch_) {
    // This step touches no shard, so it runs beside the following rounds.
    if (checkpoint_round_ != request.publication().round().number()) {
      throw Error(ErrorCode::kTryAgain, "{} holds no checkpoints of round {}", node_name_,
                  request.publication().round().number());
    }
    checkpoint_round_.reset();
    pb::StepReply reply;
    co_await StoreBundles(dependencies_.runtime, dependencies_.segments,
                          std::exchange(checkpoint_bundles_, {}), request.publication().segment_epoch(), stop,
                          reply);
    co_return reply;
  }
  co_await step_finished_.WaitUntil([&] { return !is_step_running_ || request.epoch() != epoch_; });
  if (request.epoch() != epoch_) {
    CountProbe("stale_step");
    throw Error(ErrorCode::kTryAgain, "the step has epoch {}, but {} is in epoch {}", request.epoch(),
                node_name_, epoch_);
  }
  // A node that was left out of the next epoch learns of its rounds only from heartbeats.
  if (!request.has_configure() && request.publication().round() != publication_.round()) {
    CountProbe("step_after_later_round");
    throw Error(ErrorCode::kTryAgain, "the step follows round {}, but round {} is committed",
                request.publication().round().number(), publication_.round().number());
  }
  is_step_running_ = true;
  Result<pb::StepReply> result = co_await CatchError(
      request.has_configure() ? ApplyPlacement(request.configure(), stop) : RunComputeStep(request, stop));
  is_step_running_ = false;
  step_finished_.NotifyAll();
  if (stop.stop_requested()) throw Error(ErrorCode::kTryAgain, "epoch {} has ended", request.epoch());
  co_return std::move(result.GetValue());
}

Task<std::vector<std::string>> Engine::ReadWriteBatches(const pb::StepRequest::Scatter& request,
                                                        std::stop_token stop) {
  constexpr size_t kConcurrency = 8;
  std::vector<std::string> batches(request.inputs_size());
  const auto read_batch = [&](size_t index) -> Task<> {
    batches[index] = co_await dependencies_.segments.ReadSegment(
        request.inputs(static_cast<int>(index)).location(), 0, stop);
  };
  co_await RunConcurrently(dependencies_.runtime, batches.size(), read_batch, kConcurrency);
  co_return batches;
}

Task<pb::StepReply> Engine::RunComputeStep(const pb::StepRequest& request, std::stop_token stop) {
  Runtime& runtime = dependencies_.runtime;
  if (is_commit_unapplied_) co_await CommitOrAbortRound();
  SNAPKNN_CHECK(committed_round_ == request.publication().round());
  if (request.has_resolve()) {
    open_round_.emplace().set_number(committed_round_.number() + 1);
    open_round_->set_epoch(epoch_);
  }
  std::vector<std::string> write_batches;
  if (request.has_scatter()) write_batches = co_await ReadWriteBatches(request.scatter(), stop);

  const std::shared_ptr<const rpc::Topology> topology = topology_;
  std::vector<Shard*> primaries;
  for (auto& [index, shard] : state_.GetShards()) {
    if (shard.items) primaries.push_back(&shard);
  }
  pb::StepReply reply;
  Outbox outbox(*topology, self_, topology->GetLiveNodes().size() > tuning_.max_direct_node_count);
  StepContext context{*topology, region_maps_,
                      space_,    {k_, request.list_length()},
                      primaries, runtime.GetParallelRunner(),
                      stop,      inbox_,
                      outbox,    reply};
  std::vector<std::string> messages = std::exchange(received_messages_, {});
  std::vector<DeltaBundle> bundles;
  co_await RunJob(runtime, Pool::kCompute, [&] {
    for (std::string& message : messages) inbox_.AddMessage(std::exchange(message, {}));
    bundles = state_.RunStep(context, request, write_batches);
    for (pb::Parcel& parcel : outbox.TakeLocalParcels()) inbox_.AddParcel(std::move(parcel));
  });
  if (stop.stop_requested()) co_return reply;

  if (request.has_commit() && !request.commit().checkpoint_shards().empty()) {
    checkpoint_bundles_ = std::exchange(bundles, {});
    checkpoint_round_ = committed_round_.number();
  }
  co_await RunConcurrently(runtime, bundles.empty() ? 1 : 2, [&](size_t index) {
    return index == 0 ? outbox.DeliverMessages(runtime, dependencies_.rpc, stop, reply)
                      : StoreBundles(runtime, dependencies_.segments, std::move(bundles),
                                     request.publication().segment_epoch(), stop, reply);
  });
  if (request.has_prepare()) {
    has_prepared_snapshot_ = request.prepare().publishes();
    prepared_sent_bytes_ = dependencies_.transport.GetSentByteCount();
    reply.mutable_counters()->mutable_record()->set_network_bytes(prepared_sent_bytes_ -
                                                                  committed_sent_bytes_);
    ball_count_ = reply.counters().record().ball_copy_count();
  }
  co_return reply;
}

// Applies a committed round or reverts an aborted one. An open round's outcome must be known.
Task<> Engine::CommitOrAbortRound() {
  Runtime& runtime = dependencies_.runtime;
  ParallelRunner& runner = runtime.GetParallelRunner();
  if (is_commit_unapplied_) {
    const uint64_t oldest_round = std::min(GetOldestReadableRound(), committed_round_.number());
    co_await RunJob(runtime, Pool::kCompute, [&] { state_.CommitRound(runner, oldest_round); });
    is_commit_unapplied_ = false;
  } else if (open_round_) {
    CountProbe(has_prepared_snapshot_ ? "prepared_snapshot_aborted" : "round_aborted");
    const uint64_t round = std::exchange(open_round_, std::nullopt)->number();
    has_prepared_snapshot_ = false;
    co_await RunJob(runtime, Pool::kCompute, [&] { state_.AbortRound(runner, round); });
  }
}

// A new epoch is committed after every round of the earlier epochs, so its publication settles the open
// round.
Task<pb::StepReply> Engine::ApplyPlacement(const pb::StepRequest::Configure& request, std::stop_token stop) {
  topology_ = std::make_shared<rpc::Topology>(request.placement());
  self_ = topology_->FindNode(node_name_);
  SNAPKNN_CHECK(topology_->IsLive(self_));
  dependencies_.rpc.ObservePlacement(request.placement());
  dependencies_.segments.SetTopology(topology_, self_);
  received_messages_.clear();
  inbox_ = {};
  checkpoint_bundles_.clear();
  checkpoint_round_.reset();

  co_await CommitOrAbortRound();
  co_await DropShards(committed_round_ != publication_.round());
  pb::StepReply reply;
  co_await RunJob(dependencies_.runtime, Pool::kCompute, [&] {
    state_.GetMember().ApplyTopology(*topology_, self_, dependencies_.runtime.GetParallelRunner(), reply);
  });
  co_await LoadShards(stop);
  is_configured_ = true;
  co_await LoadRegionMaps(request, stop);
  co_return reply;
}

// Drops the copies that the placement has moved, or everything if this node has missed a round.
Task<> Engine::DropShards(bool drops_all) {
  std::vector<Shard> dropped;
  for (auto& [index, shard] : state_.GetShards()) {
    const bool is_primary = !drops_all && topology_->GetPrimary(index) == self_;
    const bool is_backup = !drops_all && topology_->GetBackup(index) == self_;
    if (!is_primary && !is_backup) users_by_shard_[index] = nullptr;
    if (!is_primary)
      dropped.push_back({index, is_backup ? nullptr : std::move(shard.users), std::move(shard.items)});
  }
  std::erase_if(state_.GetShards(), [](const auto& entry) { return !entry.second.users; });
  if (drops_all) committed_round_ = publication_.round();
  co_await RunJob(dependencies_.runtime, Pool::kCompute, [&] {
    dropped.clear();
    if (drops_all) state_.GetMember() = GroupMember(space_);
  });
}

Task<> Engine::LoadShards(std::stop_token stop) {
  constexpr size_t kConcurrency = 4;
  std::map<uint32_t, Shard>& shards = state_.GetShards();
  users_by_shard_.resize(topology_->GetShardCount());
  std::vector<Shard> missing;
  for (uint32_t index = 0; index < topology_->GetShardCount(); ++index) {
    const bool is_primary = topology_->GetPrimary(index) == self_;
    if (!is_primary && topology_->GetBackup(index) != self_) continue;
    Shard shard{index};
    const auto found = shards.find(index);
    if (found == shards.end())
      shard.users = std::make_unique<UserShard>(space_.dimension, GetOldestReadableRound());
    if (is_primary && (found == shards.end() || !found->second.items))
      shard.items = std::make_unique<ItemShard>();
    if (shard.users || shard.items) missing.push_back(std::move(shard));
  }
  // A shard whose data is unavailable must not keep the others from serving lookups.
  std::optional<Error> failure;
  const auto load_shard = [&](Shard& loaded) -> Task<> {
    pb::ChainRequest request;
    request.set_shard(loaded.index);
    if (committed_round_.number() > 0) {
      const pb::Chain chain = co_await dependencies_.fetch_chain(request, stop);
      if (chain.last_round() != committed_round_.number()) {
        throw Error(ErrorCode::kTryAgain, "round {} was committed during the load", chain.last_round());
      }
      co_await LoadShard(dependencies_.runtime, dependencies_.segments, chain, loaded, stop);
      CountProbe("shard_loaded");
    }
    Shard& shard = shards.try_emplace(loaded.index, loaded.index).first->second;
    if (loaded.users) shard.users = std::move(loaded.users);
    if (loaded.items) shard.items = std::move(loaded.items);
    users_by_shard_[shard.index] = shard.users.get();
  };
  const auto try_shard = [&](size_t index) -> Task<> {
    if (auto error = co_await CatchError(load_shard(missing[index]))) failure = std::move(error);
  };
  co_await RunConcurrently(dependencies_.runtime, missing.size(), try_shard, kConcurrency);
  if (failure) throw Error(*failure);
}

Task<> Engine::LoadRegionMaps(const pb::StepRequest::Configure& request, std::stop_token stop) {
  const std::vector<const pb::Plan*>& plans = topology_->GetPlans();
  std::erase_if(region_maps_, [&](const auto& entry) {
    return std::ranges::count(plans, entry.first, &pb::Plan::id) == 0;
  });
  for (size_t index = 0; index < plans.size(); ++index) {
    if (region_maps_.contains(plans[index]->id())) continue;
    partition::RegionMap region_map(space_);
    if (plans[index]->has_region_map()) {
      const std::string bytes =
          co_await dependencies_.segments.ReadSegment(request.region_maps(static_cast<int>(index)), 0, stop);
      co_await RunJob(dependencies_.runtime, Pool::kCompute,
                      [&] { region_map = partition::RegionMap::Parse(space_, bytes); });
    }
    region_maps_.emplace(plans[index]->id(), std::move(region_map));
  }
}

Task<pb::ExportReply> Engine::ExportShard(pb::ExportRequest request) {
  pb::ChainRequest chain_request;
  chain_request.set_shard(request.shard());
  chain_request.set_snapshot(request.snapshot());
  const pb::Chain chain = co_await dependencies_.fetch_chain(chain_request, {});
  Shard shard{request.shard()};
  if (request.with_users() || request.with_lists()) {
    shard.users = std::make_unique<UserShard>(space_.dimension, chain.last_round());
  }
  if (request.with_items()) shard.items = std::make_unique<ItemShard>();
  co_await LoadShard(dependencies_.runtime, dependencies_.segments, chain, shard, {});
  pb::ExportReply reply;
  co_await RunJob(dependencies_.runtime, Pool::kCompute,
                  [&] { reply = engine::ExportShard(std::exchange(shard, {}), request, space_.metric, k_); });
  co_return reply;
}

}  // namespace snapknn::engine
