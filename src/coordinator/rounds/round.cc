#include "coordinator/rounds/round.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "coordinator/capacity/label_model.h"
#include "coordinator/rounds/list_verification.h"
#include "coordinator/state/change_log.h"
#include "partition/planner.h"

namespace snapknn::coordinator {
namespace {

pb::RoundRecord AdoptSegments(Transaction& transaction, std::span<const pb::StepReply::Deltas> segments) {
  pb::RoundRecord record;
  for (const pb::StepReply::Deltas& segment : segments) {
    pb::RoundRecord::Deltas& entry = *record.add_deltas();
    *entry.mutable_shards() = segment.shards();
    *entry.mutable_segment() = transaction.AdoptSegment(segment.stored());
  }
  return record;
}

// The entries that other removals cost are left out, because the insertions of other rounds make up for them.
double CountLostReserves(const pb::Counters& counters, const ClusterConfig& config) {
  if (counters.replaced_item_count() == 0) return 0;
  const double replaced_share = static_cast<double>(counters.replaced_item_count()) /
                                (counters.item_change_count() - counters.new_item_count());
  return replaced_share * static_cast<int64_t>(counters.lost_entry_count()) /
         (GetListLength(config) - config.k + 1);
}

void SetRoundFields(pb::StepRequest& request, const engine::ListBudgets& budgets, const pb::RoundSize& size) {
  *request.mutable_round_size() = size;
  request.set_entry_budget(budgets.entry_budget);
  request.set_delta_quota_bytes(budgets.delta_quota_bytes);
  request.set_extra_entry_budget(budgets.extra_entry_budget);
}

}  // namespace

Task<StepResult> RoundRunner::RunStep(Round& round, Phase phase, pb::StepRequest request,
                                      std::optional<std::vector<rpc::NodeId>> nodes) {
  phases_.SetPhase(phase, std::string(kStepWait));
  SetRoundFields(request, round.budgets, round.size);
  StepResult result = co_await steps_.RunStep(std::move(request),
                                              nodes ? *std::move(nodes) : state_.topology->GetLiveNodes());
  AddCounters(round.counters, result.counters);
  co_return result;
}

Task<StepResult> RoundRunner::RunStep(Round& round, Phase phase,
                                      std::map<rpc::NodeId, pb::StepRequest> requests) {
  phases_.SetPhase(phase, std::string(kStepWait));
  for (auto& [node, request] : requests) SetRoundFields(request, round.budgets, round.size);
  StepResult result = co_await steps_.RunStep(std::move(requests));
  AddCounters(round.counters, result.counters);
  co_return result;
}

Task<RoundRunner::Outcome> RoundRunner::RunRound(uint64_t max_search_count) {
  Round round{.max_search_count = std::min(max_search_count, limiter_.GetMaxSearchCount()),
              .budgets = capacity_.GrantListBudgets(sequencer_.GetBacklog())};
  round.budgets.extra_entry_budget = capacity_.GetExtraEntryBudget(sequencer_.GetBacklog());
  if (const std::optional<Error> error = co_await CatchError(RunSteps(round))) {
    limiter_.RecordFailure(round.size, membership_.AreAllFailedNodesQuarantined());
    throw Error(*error);
  }
  limiter_.RecordCommit(round.has_deferred_work);
  co_return Outcome{round.counters.delta_bytes(), round.sample};
}

Task<> RoundRunner::RunSteps(Round& round) {
  co_await ConsumeLog(round);
  co_await ApplyChanges(round);
  co_await PrepareRound(round);
  co_await CommitRound(round);
}

Task<> RoundRunner::ConsumeLog(Round& round) {
  uint64_t end_position = state_.head.last_position();
  if (const pb::StoredSnapshot* pending = state_.FindPendingSnapshot()) {
    end_position = pending->record().cutoff_position();
    round.cutoff_time_ms = pending->record().cutoff_time_ms();
  }
  Tuning tuning = term_.GetTuning();
  tuning.max_round_load_bytes = std::min(tuning.max_round_load_bytes, limiter_.GetMaxLogBytes());
  const LogRange range = ChooseLogRange(state_, term_.GetConfig(), tuning, end_position);
  round.size.set_log_bytes(std::ceil(range.load_bytes));
  const std::optional<uint64_t> next_row = co_await ScatterLog(round, range);
  // A cutoff follows every record that a round has started, so no snapshot has a part of a record.
  SNAPKNN_CHECK(!range.entries.empty() || state_.head.record_progress().ByteSizeLong() == 0);
  round.log = AdvanceLog(state_, range.entries.size() - (next_row ? 1 : 0), next_row.value_or(0));
  if (next_row) CountProbe("log_entry_split");
  round.has_deferred_work = round.log.processed_position != end_position;
  if (round.has_deferred_work) round.cutoff_time_ms.reset();
}

// Each segment is read by the least loaded of its live holders.
Task<std::optional<uint64_t>> RoundRunner::ScatterLog(Round& round, const LogRange& range) {
  const rpc::Topology& topology = *state_.topology;
  std::map<rpc::NodeId, pb::StepRequest> requests;
  std::map<rpc::NodeId, uint64_t> byte_counts;
  uint64_t item_delivery_count = 0;
  for (const pb::LogEntry& entry : range.entries) {
    if (!entry.has_segment()) continue;
    pb::SegmentLocation location = state_.segments.LocateSegment(entry.segment());
    rpc::NodeId reader = rpc::kNoNode;
    for (const rpc::NodeId node : location.nodes()) {
      if (topology.IsLive(node) && (reader == rpc::kNoNode || byte_counts[node] < byte_counts[reader]))
        reader = node;
    }
    if (reader == rpc::kNoNode) {
      throw Error(ErrorCode::kTryAgain, "no live node holds the writes at position {}",
                  entry.first_position());
    }
    byte_counts[reader] += entry.segment().size();
    pb::StepRequest::Scatter::Input* input = requests[reader].mutable_scatter()->add_inputs();
    *input->mutable_entry() = entry;
    *input->mutable_location() = std::move(location);
    if (range.slice && &entry == &range.entries.back()) {
      *input->mutable_slice() = *range.slice;
    } else {
      round.sample.match.row_count += entry.item_count();
    }
    if (input->slice().first_row() == 0) item_delivery_count += entry.item_delivery_count();
  }
  round.counters.mutable_record()->set_item_delivery_count(item_delivery_count);
  std::optional<uint64_t> next_row;
  for (const auto& [node, reply] : (co_await RunStep(round, Phase::kScatter, std::move(requests))).replies) {
    round.sample.match.row_count += reply.scattered_slice().item_count();
    if (reply.scattered_slice().has_next_row()) next_row = reply.scattered_slice().next_row();
    if (const double load_bytes = reply.scattered_slice().load_bytes(); load_bytes > 0)
      round.size.set_log_bytes(std::ceil(load_bytes));
  }
  co_return next_row;
}

uint32_t RoundRunner::GetSearchLimit(const Round& round) const {
  const bool is_ahead_of_schedule =
      schedule_.GetNextDueTime() != Duration::max() && state_.FindPendingSnapshot() == nullptr;
  // No snapshot needs these searches yet, and later writes might invalidate them.
  if (!(round.cutoff_time_ms || is_ahead_of_schedule)) return 0;
  if (round.counters.expiring_shard_count() > 0) {
    CountProbe("expiry_split");
    return 0;
  }
  const uint64_t node_count = state_.topology->GetLiveNodes().size();
  const uint64_t quota = GetQueryQuota(node_count);
  if (replanner_.NeedsInitialPlan(round.counters.record()))
    return std::min(quota, 1 + replanner_.GetBallSampleSize() / node_count);
  // A verification cannot defer a user, because its position advances in the merge step.
  if (!GetListVerification(state_).is_complete()) return quota;
  return std::clamp<double>(term_.GetTuning().planned_quota_fraction * quota / busiest_region_fraction_,
                            quota, GetQueryQuota(1));
}

// The queries arrive at once, before any of them can spill, so their bytes are limited too.
uint32_t RoundRunner::GetQueryQuota(uint64_t sender_count) const {
  const Tuning& tuning = term_.GetTuning();
  const uint64_t query_bytes =
      sizeof(uint64_t) + sizeof(float) * term_.GetConfig().space.dimension + sizeof(Neighbor);
  return std::max<uint64_t>(1, std::min(tuning.searches_per_round * tuning.query_sender_count /
                                            std::max(sender_count, tuning.query_sender_count),
                                        2 * tuning.max_round_load_bytes / query_bytes / sender_count));
}

// If the new items would replace much of every list, one search per user costs less than their hits and their
// copies to all members of a group.
bool RoundRunner::NeedsFullRecompute(const pb::SnapshotRecord& old_gauges, uint64_t new_item_count) const {
  if (old_gauges.user_count() == 0) return true;
  const rpc::Topology& topology = *state_.topology;
  const double hit_count = static_cast<double>(old_gauges.user_count()) *
                           std::min<uint64_t>(new_item_count, GetListLength(term_.GetConfig()));
  const double copy_count = static_cast<double>(new_item_count) * topology.GetLiveNodes().size() /
                            topology.GetPlans().front()->groups_size();
  const bool is_cheaper = new_item_count > old_gauges.item_count() / 2 &&
                          hit_count + copy_count > term_.GetTuning().min_recompute_hit_count;
  if (is_cheaper) CountProbe("full_recompute");
  return is_cheaper;
}

Task<> RoundRunner::ApplyChanges(Round& round) {
  const pb::SnapshotRecord old_gauges = state_.head.totals();
  pb::StepRequest request;
  pb::StepRequest::Resolve& resolve = *request.mutable_resolve();
  if (round.cutoff_time_ms) resolve.set_cutoff_time_ms(*round.cutoff_time_ms);
  resolve.set_previous_cutoff_time_ms(state_.GetPublishedSnapshot().record().cutoff_time_ms());
  // Every node receives all removed IDs, so a mass expiry takes several rounds.
  const uint32_t shard_count = state_.topology->GetShardCount();
  resolve.set_expiry_limit(
      std::min(1 + term_.GetTuning().round_bytes_per_node / sizeof(uint64_t) / shard_count,
               limiter_.GetMaxExpiryCount()));
  const auto set_expiry_count = [&](uint64_t item_count) {
    if (round.cutoff_time_ms)
      round.size.set_expiry_count(
          std::min(resolve.expiry_limit(), (item_count + shard_count - 1) / shard_count));
  };
  resolve.set_ordinary_item_count(old_gauges.item_count() - old_gauges.hot_item_count());
  resolve.set_finds_hot_candidates(term_.GetConfig().hot_item_limit > 0 && old_gauges.item_count() > 0);
  if (scanned_pairs_per_search_ >= term_.GetTuning().min_seeded_pair_count) {
    resolve.set_seed_limit(1 + uint64_t{term_.GetTuning().searches_per_round} *
                                   state_.topology->GetLiveNodes().size() / shard_count);
  }
  set_expiry_count(old_gauges.item_count());
  const StepResult resolved = co_await RunStep(round, Phase::kResolve, request);
  set_expiry_count(resolved.counters.item_change_count() - resolved.counters.new_item_count());

  pb::SnapshotRecord& gauges = *round.counters.mutable_record();
  uint64_t hot_item_limit =
      GetHotItemLimit(term_.GetConfig(), gauges.item_count(), state_.topology->GetLiveNodes().size());
  // Every node keeps the codes of all hot items in memory.
  if (term_.GetConfig().hot_item_limit == kAutomaticHotItemLimit) {
    hot_item_limit = std::min(hot_item_limit, term_.GetTuning().max_hot_index_bytes /
                                                  partition::GetIndexRowBytes(term_.GetConfig().space));
  }
  const uint64_t hot_count = std::min(resolved.counters.hot_candidate_count(),
                                      hot_item_limit - std::min(hot_item_limit, gauges.hot_item_count()));
  if (hot_count > 0) CountProbe("hot_items");
  gauges.set_hot_item_count(gauges.hot_item_count() + hot_count);
  const uint64_t ordinary_count = resolved.counters.new_item_count() - hot_count;

  pb::JoinMode mode;
  mode.set_is_full_recompute(NeedsFullRecompute(old_gauges, ordinary_count));

  const Duration route_time = term_.GetTime();
  co_await RouteChanges(round, resolved, mode, hot_count);
  if (resolved.counters.item_change_count() > 0) {
    *request.mutable_match() = mode;
    replanner_.RecordRound(co_await RunStep(round, Phase::kMatch, request), ordinary_count);
  }
  *request.mutable_merge()->mutable_mode() = mode;
  request.mutable_merge()->set_search_limit(
      std::min<uint64_t>(GetSearchLimit(round), round.max_search_count));
  round.list_verification = GetListVerification(state_);
  if (const uint32_t quota = GetQueryQuota(state_.topology->GetLiveNodes().size());
      quota < GetQueryQuota(1) && round.list_verification.is_complete())
    request.mutable_merge()->set_region_query_quota(quota);
  const bool verifies_lists = !round.list_verification.is_complete() && request.merge().search_limit() > 0;
  if (verifies_lists)
    request.mutable_merge()->set_first_unverified_user_id(round.list_verification.next_user_id());
  const Duration merge_time = term_.GetTime();
  round.size.set_search_count(std::min<uint64_t>(request.merge().search_limit(), gauges.user_count()));
  StepResult merge = co_await RunStep(round, Phase::kMerge, request);
  round.size.clear_search_count();
  for (const auto& [node, reply] : merge.replies)
    round.size.set_search_count(std::max(round.size.search_count(), reply.counters().started_search_count()));
  if (verifies_lists) round.list_verification = AdvanceListVerification(merge);
  const Duration search_time = term_.GetTime();
  co_await SearchUsers(round, std::move(merge));

  const pb::Counters& counters = round.counters;
  const uint64_t item_count = round.sample.match.row_count;
  const uint64_t ball_count = mode.is_full_recompute() ? 0 : GetBallCount(state_.head);
  round.sample = {
      .match = {item_count, counters.new_item_count(), ball_count, merge_time - route_time},
      .merge = {item_count, counters.item_change_count(), ball_count, search_time - merge_time},
      .search = {counters.started_search_count(), counters.distinct_search_count(), gauges.item_count(),
                 term_.GetTime() - search_time},
      .refill_count = gauges.refill_count(),
      .lost_reserve_count = CountLostReserves(counters, term_.GetConfig()),
      .hot_item_growth = static_cast<int64_t>(gauges.hot_item_count() - old_gauges.hot_item_count())};
}

Task<> RoundRunner::RouteChanges(Round& round, const StepResult& resolved, const pb::JoinMode& mode,
                                 uint64_t hot_count) {
  std::map<rpc::NodeId, pb::StepRequest> requests;
  for (const auto& [node, reply] : resolved.replies) {
    if (reply.counters().item_change_count() == 0 && !std::ranges::binary_search(resolved.recipients, node))
      continue;
    pb::StepRequest::Route& route = *requests[node].mutable_route();
    *route.mutable_mode() = mode;
    const uint64_t quota = std::min(hot_count, reply.counters().hot_candidate_count());
    if (quota < reply.counters().hot_candidate_count()) route.set_hot_item_quota(quota);
    hot_count -= quota;
  }
  co_await RunStep(round, Phase::kRoute, std::move(requests));
}

Task<> RoundRunner::SearchUsers(Round& round, StepResult merge) {
  pb::StepRequest search;
  search.mutable_search();
  pb::StepRequest search_remote_regions;
  search_remote_regions.mutable_search_remote_regions();
  std::vector<rpc::NodeId> searching_nodes;
  for (const auto& [node, reply] : merge.replies) {
    if (reply.counters().started_search_count() > 0) searching_nodes.push_back(node);
  }
  const uint64_t earlier_pair_count = round.counters.record().scanned_pair_count();
  co_await RunStep(round, Phase::kSearch, search, merge.recipients);
  const StepResult sent =
      co_await RunStep(round, Phase::kSearchRemoteRegions, search_remote_regions, searching_nodes);
  co_await RunStep(round, Phase::kSearch, search, sent.recipients);
  if (const uint64_t search_count = merge.counters.started_search_count(); search_count > 0)
    scanned_pairs_per_search_ =
        (round.counters.record().scanned_pair_count() - earlier_pair_count) / search_count;
  if (const uint64_t query_count = round.counters.max_region_query_count(); query_count > 0)
    busiest_region_fraction_ = static_cast<double>(query_count) / round.counters.started_search_count();
}

Task<> RoundRunner::PrepareRound(Round& round) {
  round.publishes = round.cutoff_time_ms && round.counters.pending_search_count() == 0 &&
                    round.counters.expiring_shard_count() == 0 &&
                    !BlocksSnapshots(state_, round.list_verification) &&
                    !replanner_.NeedsInitialPlan(round.counters.record());
  round.has_deferred_work |=
      round.cutoff_time_ms ? !round.publishes : round.counters.pending_search_count() > 0;
  pb::StepRequest request;
  request.mutable_finish();
  if (round.publishes) {
    const int64_t window_ms = term_.GetConfig().window.count();
    const int64_t start_ms = state_.FindPendingSnapshot()->record().window_start_ms();
    request.mutable_finish()->set_window_end_ms(std::min(start_ms, INT64_MAX - window_ms) + window_ms);
    const uint64_t snapshot = state_.FindPendingSnapshot()->record().snapshot();
    request.mutable_finish()->set_snapshot(snapshot);
    request.mutable_finish()->set_min_table_snapshot(
        ChangeLog(state_).GetMinTableSnapshot(snapshot, term_.GetConfig().erase_timeout));
  }
  for (const auto& [node, reply] : (co_await RunStep(round, Phase::kFinish, request)).replies) {
    round.deltas.insert(round.deltas.end(), reply.deltas().begin(), reply.deltas().end());
    if (reply.has_changed_users()) round.changed_users.push_back(reply.changed_users());
    round.changed_user_ids.insert(reply.changed_user_ids().begin(), reply.changed_user_ids().end());
    AddIdTableUse(round.id_table_use, reply.id_table_use());
  }

  // A process outside the placement does not prepare, so it must not answer from its lease any more.
  if (round.publishes && membership_.GetEvictedNodeLeaseEnd() > term_.GetTime()) {
    CountProbe("lease_awaited");
    phases_.SetPhase(Phase::kPrepare, "the read leases of failed nodes to end");
    co_await SleepFor(term_.GetRuntime(), membership_.GetEvictedNodeLeaseEnd() - term_.GetTime(),
                      steps_.GetStopToken());
  }
  request.mutable_prepare()->set_publishes(round.publishes);
  co_await RunConcurrently(term_.GetRuntime(), 2, [&](size_t index) -> Task<> {
    if (index == 0) co_return co_await StoreChangedUsers(round);
    replanner_.RecordPartitionSizes(co_await RunStep(round, Phase::kPrepare, request));
  });
}

// The coordinator tracks each segment for kRetentionPeriod, so a node with few changes gets none of its own.
Task<> RoundRunner::StoreChangedUsers(Round& round) {
  // The reader of one section also reads the extents of all others.
  constexpr size_t kMaxSectionCount = 512;
  std::vector<std::vector<segments::Section>> segments;
  for (auto& [shard, user_ids] : round.changed_user_ids) {
    if (segments.empty() || segments.back().size() == kMaxSectionCount) segments.emplace_back();
    segments.back().push_back({shard, std::move(user_ids)});
  }
  co_await RunConcurrently(term_.GetRuntime(), segments.size(), [&](size_t index) -> Task<> {
    pb::StepReply::Deltas changes;
    for (const segments::Section& section : segments[index]) changes.add_shards(section.key);
    *changes.mutable_stored() = co_await segment_client_.WriteSegment(
        state_.head.gc_generation(), std::move(segments[index]), steps_.GetStopToken());
    round.changed_users.push_back(std::move(changes));
  });
}

Task<> RoundRunner::CommitRound(Round& round) {
  phases_.SetPhase(Phase::kPublish, "the metadata store");
  round.counters.mutable_record()->set_round_count(1);
  // The nodes still hold the labels and filters of the rows that this snapshot removes.
  if (pb::SnapshotRecord& record = *round.counters.mutable_record(); round.publishes) {
    const double live_bytes = record.label_bytes() + record.filter_bytes();
    record.set_label_memory_bytes(record.label_memory_bytes() * live_bytes /
                                  std::max<uint64_t>(round.counters.held_label_bytes(), 1));
  }
  round.counters.mutable_record()->set_region_count(state_.topology->GetPlans().front()->groups_size());
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::Head& head = transaction.head;
    head.mutable_round()->set_number(head.round().number() + 1);
    head.mutable_round()->set_epoch(state_.topology->GetEpoch());
    head.set_processed_position(round.log.processed_position);
    *head.mutable_record_progress() = round.log.record_progress;
    head.set_pending_search_count(round.counters.pending_search_count());
    head.set_list_entry_count(round.counters.list_entry_count());
    SetLabelBounds(head, round.counters);
    StoreListVerification(state_, round.list_verification, head);
    AddRecord(*head.mutable_totals(), round.counters.record());
    CopyGauges(*head.mutable_totals(), round.counters.record());
    if (!round.deltas.empty())
      transaction.PutRow(state_.rounds, head.round().number(), AdoptSegments(transaction, round.deltas));
    if (round.publishes) {
      ChangeLog(state_).AddSnapshot(transaction, state_.FindPendingSnapshot()->record().snapshot(),
                                    AdoptSegments(transaction, round.changed_users), round.id_table_use);
      schedule_.PublishSnapshot(transaction, phases_);
    }
    transaction.RunAfterCommit([&] {
      for (const pb::LogEntry& entry : round.log.finished_entries) sequencer_.RemoveFromBacklog(entry);
    });
  });

  CountProbe(round.publishes ? "published_round" : "unpublished_round");
}

}  // namespace snapknn::coordinator
