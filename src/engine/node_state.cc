#include "engine/node_state.h"

#include "base/probe.h"
#include "engine/merge_step.h"
#include "engine/partition_steps.h"
#include "engine/write_steps.h"

namespace snapknn::engine {

std::vector<DeltaBundle> NodeState::RunStep(StepContext& context, const pb::StepRequest& request,
                                            std::span<const std::string> write_batches) {
  switch (request.step_case()) {
    case pb::StepRequest::kSendPartitions:
      SendPartitions(context, request.send_partitions());
      break;
    case pb::StepRequest::kInstallPartitions:
      member_.InstallPartitions(context, request.install_partitions());
      break;
    case pb::StepRequest::kSample:
      SampleShards(context, request.sample());
      break;
    case pb::StepRequest::kRelay:
      context.inbox.ForwardParcels(context.outbox);
      break;
    case pb::StepRequest::kScatter:
      context.runner.RunTasks(write_batches.size(), [&](size_t index) {
        ScatterWrites(context, request.scatter().inputs(static_cast<int>(index)).entry(),
                      write_batches[index]);
      });
      break;
    case pb::StepRequest::kResolve:
      for (auto& [index, shard] : shards_)
        shard.users->BeginRound(request.publication().round().number() + 1, tuning_.delta_bytes);
      ResolveWrites(context, request.resolve());
      if (request.resolve().finds_hot_candidates()) {
        FindHotCandidates(context, request.resolve().item_count(), tuning_.hot_item_factor);
      }
      break;
    case pb::StepRequest::kRoute:
      RouteChanges(context, request.route());
      break;
    case pb::StepRequest::kMatch:
      removed_items_ = context.TakeRows<NoAttribute>(pb::Parcel::REMOVED_ITEMS);
      new_hot_items_ = context.TakeRows<NoAttribute>(pb::Parcel::NEW_HOT_ITEMS);
      member_.MatchItems(context, removed_items_.ids, new_hot_items_, request.match().is_rejoin());
      break;
    case pb::StepRequest::kMerge:
      searches_.SendHomeQueries(context,
                                MergeChanges(context, request.merge(),
                                             {removed_items_.ids, new_hot_items_, member_.GetHotItems()}));
      removed_items_ = {};
      new_hot_items_ = {};
      break;
    case pb::StepRequest::kSearch:
      member_.AnswerQueries(context);
      break;
    case pb::StepRequest::kWiden:
      searches_.SendRemoteQueries(context);
      break;
    case pb::StepRequest::kFinish:
      return FinishRound(context, request.finish());
    case pb::StepRequest::kPrepare:
      ApplyBackupDeltas(context);
      context.reply.mutable_counters()->mutable_record()->set_ball_copy_count(member_.StageBalls(context));
      break;
    case pb::StepRequest::kCommit: {
      std::vector<DeltaBundle> bundles;
      for (const uint32_t shard : request.commit().checkpoint_shards()) {
        std::ranges::move(CreateCheckpoint(shards_.at(shard), tuning_.delta_bytes),
                          std::back_inserter(bundles));
      }
      return bundles;
    }
    default:
      throw Error(ErrorCode::kInvalid, "step {} is unknown", static_cast<int>(request.step_case()));
  }
  return {};
}

std::vector<DeltaBundle> NodeState::FinishRound(StepContext& context,
                                                const pb::StepRequest::Finish& request) {
  std::exchange(searches_, {}).StoreLists(context, member_.GetHotItems());

  std::vector<std::vector<std::string>> user_deltas(context.primaries.size());
  std::vector<std::vector<std::string>> item_deltas(context.primaries.size());
  context.runner.RunTasks(context.primaries.size(), [&](size_t index) {
    Shard& shard = *context.primaries[index];
    UserShard::Changes changes = shard.users->TakeChanges();
    SendBallChanges(context, shard, changes);
    const rpc::NodeId backup = context.topology.GetBackup(shard.index);
    for (const std::string& delta : changes.deltas) {
      if (backup == context.topology.GetPrimary(shard.index)) break;
      pb::Parcel parcel;
      parcel.set_kind(pb::Parcel::USER_DELTA);
      parcel.set_shard(shard.index);
      parcel.set_attributes(delta);
      context.outbox.SendParcelDirectly(std::move(parcel), {&backup, 1});
    }
    user_deltas[index] = std::move(changes.deltas);
    if (request.has_window_end_ms() &&
        (shard.items->HasUnpublishedItems() || !shard.item_changes.inserted.IsEmpty())) {
      shard.item_changes.window_end_ms = request.window_end_ms();
    }
    item_deltas[index] = shard.item_changes.EncodeDeltas(tuning_.delta_bytes);
  });

  std::vector<DeltaBundle> bundles;
  for (size_t index = 0; index < context.primaries.size(); ++index) {
    if (user_deltas[index].empty() && item_deltas[index].empty()) continue;
    if (user_deltas[index].size() > 1) CountProbe("user_delta_split");
    if (item_deltas[index].size() > 1) CountProbe("item_delta_split");
    const Shard& shard = *context.primaries[index];
    BundleDeltas(bundles, shard.index, std::move(user_deltas[index]), std::move(item_deltas[index]),
                 tuning_.delta_bytes);
    bundles.back().new_item_count += shard.item_changes.inserted.GetSize();
  }
  return bundles;
}

void NodeState::ApplyBackupDeltas(StepContext& context) {
  // One primary sent a shard's deltas, so they arrived in order.
  std::map<uint32_t, std::vector<std::string>> shard_deltas;
  for (pb::Parcel& parcel : context.inbox.TakeParcels(pb::Parcel::USER_DELTA))
    shard_deltas[parcel.shard()].push_back(std::move(*parcel.mutable_attributes()));
  context.runner.RunTasks(shard_deltas.size(), [&](size_t index) {
    auto& [shard, deltas] = *std::next(shard_deltas.begin(), static_cast<ptrdiff_t>(index));
    for (std::string& delta : deltas) shards_.at(shard).users->ApplyDelta(std::exchange(delta, {}));
  });
}

void NodeState::VisitShards(ParallelRunner& runner, absl::FunctionRef<void(Shard&)> visit) {
  std::vector<Shard*> shards;
  for (auto& [index, shard] : shards_) shards.push_back(&shard);
  runner.RunTasks(shards.size(), [&](size_t index) { visit(*shards[index]); });
}

void NodeState::CommitRound(ParallelRunner& runner, uint64_t oldest_round) {
  VisitShards(runner, [&](Shard& shard) {
    if (shard.items) shard.items->ApplyChanges(std::exchange(shard.item_changes, {}));
    shard.users->DiscardRoundsBefore(oldest_round);
  });
  member_.CommitRound(runner);
}

void NodeState::AbortRound(ParallelRunner& runner, uint64_t round) {
  VisitShards(runner, [&](Shard& shard) {
    shard.item_changes = {};
    shard.users->AbortRound(round);
  });
  member_.AbortRound(runner);
  removed_items_ = {};
  new_hot_items_ = {};
  searches_ = {};
}

}  // namespace snapknn::engine
