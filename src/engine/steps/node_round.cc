#include "engine/steps/node_round.h"

#include "base/probe.h"
#include "engine/steps/backup_deltas.h"
#include "engine/steps/entry_budget.h"
#include "engine/steps/hot_items.h"
#include "engine/steps/hot_label_budget.h"
#include "engine/steps/partition_steps.h"
#include "engine/steps/route_step.h"
#include "engine/steps/stored_deltas.h"

namespace snapknn::engine {
namespace {

// Runs `action` on a shard or a group member, unless that has lost rows. Its owner finds a new loss later.
void RunUnlessLost(const auto& state, absl::FunctionRef<void()> action) {
  try {
    if (!state.HasLostRows()) action();
  } catch (const Error&) {
    if (!state.HasLostRows()) throw;
  }
}

std::string EncodeChangedUsers(const UserShard& users, const pb::StepRequest::Finish& request,
                               ChangeEncoder& encoder) {
  const size_t user_count = users.CountUsers(UserState::kReady) + users.CountUsers(UserState::kPending);
  const auto list_user_ids = [&] {
    std::vector<uint64_t> ids;
    ids.reserve(user_count);
    for (const User& user : users.GetUsers()) {
      if (user.state != UserState::kAbsent) ids.push_back(user.id);
    }
    return ids;
  };
  return encoder.EncodeSection(users.FindChangedUsers(), request.snapshot(), request.min_table_snapshot(),
                               user_count, list_user_ids);
}

// Encodes a primary's changes, and sends them to its backup and to the owners of its balls.
ShardDeltas FinishShard(StepContext& context, Shard& shard, ShardChanges& shard_changes, BallSample& sample,
                        size_t delta_bytes) {
  UserShard::Changes changes = shard.users->TakeChanges();
  sample.RecordChanges(shard, changes);
  shard_changes.ball_region_masks =
      SendPartitionChanges(context, shard, shard_changes.items, shard_changes.item_region_masks, changes);
  shard_changes.new_ball_slots = std::move(changes.new_ball_slots);
  const ItemChanges& item_changes = shard_changes.items;
  const bool has_reader = ReadsStoredDeltas(context.topology, shard.index, changes, delta_bytes);
  ShardDeltas deltas{std::move(changes.deltas), item_changes.EncodeDeltas(delta_bytes),
                     item_changes.inserted.GetSize()};
  if (has_reader) deltas.reader = context.topology.GetBackup(shard.index);
  if (deltas.primary_deltas.size() > 1) CountProbe("item_delta_split");
  for (size_t index = 0; const std::string& delta : shard.exclusions->TakeDeltas(delta_bytes)) {
    if (index == deltas.primary_deltas.size()) deltas.primary_deltas.emplace_back();
    deltas.primary_deltas[index++] += delta;
  }
  SendBackupDeltas(context, shard.index, deltas);
  return deltas;
}

}  // namespace

void VisitShards(Shards& shards, ParallelRunner& runner, absl::FunctionRef<void(Shard&)> visit) {
  std::vector<Shard*> pointers;
  for (auto& [index, shard] : shards) pointers.push_back(&shard);
  runner.RunTasks(pointers.size(),
                  [&](size_t index) { RunUnlessLost(*pointers[index], [&] { visit(*pointers[index]); }); });
}

std::vector<PendingSegment> NodeRound::RunStep(StepContext& context, const pb::StepRequest& request) {
  switch (request.step_case()) {
    case pb::StepRequest::kResolve:
      ResolveChanges(context, request.resolve());
      break;
    case pb::StepRequest::kRoute:
      if (request.route().has_hot_item_quota())
        LimitHotCandidates(changes_, request.route().hot_item_quota());
      RouteChanges(context, changes_, request.route().mode());
      AnswerScoreRequests(context, changes_);
      break;
    case pb::StepRequest::kMatch:
      MatchItems(context, request.match());
      break;
    case pb::StepRequest::kMerge:
      MergeAndStartSearches(context, request.merge());
      break;
    case pb::StepRequest::kSearch:
      member_.AnswerQueries(context);
      break;
    case pb::StepRequest::kSearchRemoteRegions:
      searches_.SendRemoteQueries(context);
      break;
    case pb::StepRequest::kFinish:
      return FinishRound(context, request.finish());
    case pb::StepRequest::kPrepare:
      PrepareRound(context);
      break;
    default:
      throw Error(ErrorCode::kInvalid, "step {} is unknown", static_cast<int>(request.step_case()));
  }
  return {};
}

void NodeRound::ResolveChanges(StepContext& context, const pb::StepRequest::Resolve& request) {
  // The open deltas of all primary shards together have about the size of one segment.
  const size_t delta_bytes = tuning_.delta_bytes / std::max<size_t>(context.primaries.size(), 1);
  for (auto& [index, shard] : shards_) {
    shard.users->BeginRound(id_.number(), published_round_, delta_bytes, context.buffers);
    shard.users->SetEntryBudget(context.policy.entry_budget);
    shard.users->SetCategoryPrefix(tuning_.index.category_prefix);
  }
  ends_at_cutoff_ = request.has_cutoff_time_ms();
  std::optional<HotItemTest> hot_item_test;
  if (request.finds_hot_candidates())
    hot_item_test.emplace(context, member_.GetBallSample(), request.ordinary_item_count(),
                          tuning_.hot_item_factor);
  changes_ =
      ResolveWrites(context, request, [&](uint64_t id) { return member_.GetHotItems().ContainsItem(id); });
  if (!hot_item_test) return;
  hot_item_test->FindCandidates(changes_);
  LimitHotLabels(context, changes_, member_.GetHotItems(), tuning_.max_hot_index_bytes / 2);
  if (request.has_cutoff_time_ms()) hot_item_test->DemoteItems(changes_, request.cutoff_time_ms());
}

void NodeRound::MatchItems(StepContext& context, const pb::JoinMode& mode) {
  removed_item_ids_ = context.inbox.TakeRows<RemovedItems>().ids;
  new_hot_items_ = context.inbox.TakeRows<NewHotItems>();
  const size_t max_hot_count = member_.GetHotItems().GetSize() + new_hot_items_.GetSize();
  member_.MatchItems(context, removed_item_ids_, new_hot_items_, mode);
  removes_hot_items_ = member_.GetHotItems().GetSize() < max_hot_count;
}

void NodeRound::MergeAndStartSearches(StepContext& context, const pb::StepRequest::Merge& request) {
  const PrimarySlots slots =
      MergeChanges(context, request,
                   {changes_, std::exchange(removed_item_ids_, {}), std::exchange(new_hot_items_, {}),
                    member_.GetHotItems(), ends_at_cutoff_, removes_hot_items_});
  std::vector<BallProfile> old_balls;
  for (const auto& [shard, changes] : changes_)
    std::ranges::copy(changes.old_balls, std::back_inserter(old_balls));
  searches_.SendHomeQueries(context, slots, ComputeBoundSeeds(context, old_balls),
                            request.region_query_quota(), request.has_first_unverified_user_id());
}

std::vector<PendingSegment> NodeRound::FinishRound(StepContext& context,
                                                   const pb::StepRequest::Finish& request) {
  std::exchange(searches_, {}).StoreLists(context, member_.GetHotItems());
  EnforceEntryBudget(context);
  publishes_ = request.has_window_end_ms();
  std::vector<ShardDeltas> deltas(context.primaries.size());
  std::vector<std::string> change_sections(context.primaries.size());
  if (publishes_) {
    for (const Shard* shard : context.primaries) change_encoders_[shard->index] = shard->change_encoder;
  }
  context.runner.RunTasks(context.primaries.size(), [&](size_t index) {
    Shard& shard = *context.primaries[index];
    ShardChanges& changes = changes_.at(shard.index);
    changes.items.AddChanges(std::exchange(changes.renewed_items, {}));
    if (publishes_ && (!changes.items.inserted.IsEmpty() || shard.items->HasUnpublishedItems()))
      changes.items.window_end_ms = request.window_end_ms();
    deltas[index] = FinishShard(context, shard, changes, member_.GetBallSample(), tuning_.delta_bytes);
    if (publishes_)
      change_sections[index] = EncodeChangedUsers(*shard.users, request, change_encoders_.at(shard.index));
  });

  std::vector<PendingSegment> segments;
  PendingSegment change_segment{.has_changed_users = true};
  for (size_t index = 0; index < context.primaries.size(); ++index) {
    const uint32_t shard = context.primaries[index]->index;
    PackDeltas(segments, shard, std::move(deltas[index]), tuning_.delta_bytes);
    if (const std::optional<uint64_t> table_snapshot = FindTableSnapshot(change_sections[index])) {
      pb::IdTableUse& use = *context.reply.mutable_id_table_use();
      use.set_max_table_age(std::max(use.max_table_age(), request.snapshot() - *table_snapshot));
      if (*table_snapshot == request.snapshot()) use.set_has_new_tables(true);
    }
    change_segment.AddSection(shard, shard, std::move(change_sections[index]));
  }
  // The coordinator stores the few changes of all nodes together, which must not exceed one segment's size.
  constexpr size_t kMaxReportedBytes = 32 << 10;
  if (change_segment.byte_count >
      std::min(kMaxReportedBytes, tuning_.delta_bytes / context.topology.GetLiveNodes().size())) {
    segments.push_back(std::move(change_segment));
  } else {
    for (segments::Section& section : change_segment.sections)
      (*context.reply.mutable_changed_user_ids())[section.key] = std::move(section.contents);
  }
  return segments;
}

void NodeRound::PrepareRound(StepContext& context) {
  ApplyUserDeltas(context, shards_);
  standby_item_changes_ = StageItemDeltas(context, shards_);
  const size_t page_bytes = context.buffers.GetPageBytes();
  partition_changes_ = {context.inbox.TakeRows<RemovedBalls>().ids,
                        context.inbox.TakePages<Balls>(page_bytes),
                        context.inbox.TakePages<ResidentItems>(page_bytes)};
  // Only the images use these rows.
  context.inbox.TakePages<StandbyItems>(page_bytes);
  context.inbox.TakePages<StandbyBalls>(page_bytes);
  context.inbox.TakePages<OwnerDigests>(page_bytes);
  const uint64_t ball_count = member_.CountBallsAfter(partition_changes_);
  context.reply.mutable_counters()->mutable_record()->set_ball_copy_count(ball_count);
  context.reply.mutable_counters()->mutable_record()->set_label_memory_bytes(index::Tag::GetTotalBytes() +
                                                                             member_.GetLabelBytes());
  context.reply.mutable_counters()->set_indexed_category_copy_count(member_.CountCategoryCopies());
  context.reply.set_partition_row_count(ball_count + member_.EstimateOwnedItems());
}

void NodeRound::CommitRound(ParallelRunner& runner) {
  VisitShards(shards_, runner, [&](Shard& shard) {
    if (shard.IsPrimary()) {
      const ShardChanges changes = std::move(changes_.at(shard.index));
      shard.item_regions.ReplaceRows(changes.plan_id, shard.items->ApplyChanges(changes.items),
                                     changes.item_region_masks);
      shard.ball_regions.ReplaceRows(changes.plan_id, changes.new_ball_slots, changes.ball_region_masks);
    } else if (const auto found = standby_item_changes_.find(shard.index);
               found != standby_item_changes_.end()) {
      for (ItemChanges& changes : found->second) shard.items->ApplyChanges(std::exchange(changes, {}));
    }
    if (shard.HasPrimaryState()) shard.exclusions->CommitRound();
    if (!publishes_) return;
    shard.change_encoder = shard.IsPrimary() ? change_encoders_.at(shard.index) : ChangeEncoder();
    shard.MarkPublished();
  });
  RunUnlessLost(member_, [&] { member_.CommitRound(std::move(partition_changes_), publishes_, runner); });
}

void NodeRound::AbortRound(ParallelRunner& runner) {
  VisitShards(shards_, runner, [&](const Shard& shard) {
    if (shard.HasPrimaryState()) shard.exclusions->AbortRound();
    shard.users->AbortRound(id_.number());
  });
  RunUnlessLost(member_, [&] { member_.AbortRound(); });
}

}  // namespace snapknn::engine
