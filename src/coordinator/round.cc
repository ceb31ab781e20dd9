#include "coordinator/round.h"

#include <algorithm>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

// Returns the nodes whose reply has a nonzero counter.
template <typename Getter>
std::vector<rpc::NodeId> SelectNodes(const StepResult& result, Getter get_count) {
  std::vector<rpc::NodeId> nodes;
  for (const auto& [node, reply] : result.replies) {
    if (get_count(reply.counters()) > 0) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

bool IsBulkLoad(const ClusterState& state, const pb::SnapshotRecord& levels) {
  const pb::SnapshotRecord& published = state.GetPublishedSnapshot().record();
  return levels.item_count() > 2 * published.item_count() || levels.user_count() > 2 * published.user_count();
}

RoundRunner::Round RoundRunner::ChooseRange() const {
  const ClusterState& state = context_.state;
  const pb::StoredSnapshot* pending = state.FindPendingSnapshot();
  const uint64_t end_position =
      pending != nullptr ? pending->record().cutoff_position() : state.head.last_position();
  const uint64_t max_bytes =
      context_.tuning.round_bytes_per_node * context_.GetTopology().GetLiveNodes().size();
  Round round{.last_position = state.head.processed_position()};
  uint64_t byte_count = 0;
  for (auto row = state.log.rows.upper_bound(round.last_position);
       round.last_position < end_position && byte_count < max_bytes; ++row) {
    SNAPKNN_CHECK(row != state.log.rows.end());
    for (const pb::LogEntry& entry : row->second.entries()) {
      SNAPKNN_CHECK(entry.first_position() == round.last_position + 1);
      round.last_position += entry.request_count();
      byte_count += entry.segment().size();
      round.entries.push_back(entry);
    }
  }
  if (pending != nullptr && round.last_position == end_position)
    round.cutoff_time_ms = pending->record().cutoff_time_ms();
  return round;
}

Task<StepResult> RoundRunner::RunStep(Round& round, std::string phase, pb::StepRequest request,
                                      std::optional<std::vector<rpc::NodeId>> nodes) {
  context_.SetPhase(std::move(phase), "the step to finish");
  StepResult result = co_await steps_.RunStep(
      std::move(request), nodes ? *std::move(nodes) : context_.GetTopology().GetLiveNodes());
  AddCounters(round.counters, result.counters);
  co_return result;
}

Task<uint64_t> RoundRunner::RunRound() {
  Round round = ChooseRange();
  co_await ScatterLog(round);
  co_await ApplyChanges(round);
  co_await PrepareRound(round);
  co_await CommitRound(round);
  co_return round.counters.delta_bytes();
}

// Each segment is read by the least loaded of its live holders.
Task<> RoundRunner::ScatterLog(Round& round) {
  const rpc::Topology& topology = context_.GetTopology();
  std::map<rpc::NodeId, pb::StepRequest> requests;
  std::map<rpc::NodeId, uint64_t> byte_counts;
  uint64_t item_delivery_count = 0;
  for (const pb::LogEntry& entry : round.entries) {
    if (!entry.has_segment()) continue;
    pb::SegmentLocation location = context_.state.segments.LocateSegment(entry.segment());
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
    item_delivery_count += entry.item_delivery_count();
    pb::StepRequest::Scatter::Input* input = requests[reader].mutable_scatter()->add_inputs();
    *input->mutable_entry() = entry;
    *input->mutable_location() = std::move(location);
  }
  round.counters.mutable_record()->set_item_delivery_count(item_delivery_count);
  context_.SetPhase("scatter", "the step to finish");
  AddCounters(round.counters, (co_await steps_.RunStep(std::move(requests))).counters);
}

// A few items that many users share are hubs, and cheaper to treat as ordinary. A burst is at least k of
// them.
bool RoundRunner::AreCandidatesHot(const pb::Counters& counters) {
  recent_hot_candidate_count_ += static_cast<double>(counters.hot_candidate_count());
  return counters.hot_candidate_count() > 0 && recent_hot_candidate_count_ >= context_.config.k &&
         counters.record().hot_item_count() + counters.hot_candidate_count() <=
             context_.config.hot_item_limit;
}

uint32_t RoundRunner::GetSearchLimit(const Round& round) const {
  const pb::SnapshotRecord& levels = round.counters.record();
  const bool is_bulk_load = IsBulkLoad(context_.state, levels);
  const bool is_ahead_of_schedule = context_.config.snapshot_interval > 0s && !is_bulk_load &&
                                    context_.state.FindPendingSnapshot() == nullptr;
  if (!(round.cutoff_time_ms || is_ahead_of_schedule)) return 0;
  if (is_bulk_load && replanner_.IsOutgrown(levels.item_count(), 0)) return 0;
  // Where nothing prunes, each node receives the queries of all nodes. This bounds the copies in flight.
  constexpr uint64_t kMaxQueryCopies = 32 << 20;
  const uint64_t node_count = context_.GetTopology().GetLiveNodes().size();
  return std::clamp<uint64_t>(kMaxQueryCopies / (node_count * node_count), 1,
                              context_.tuning.searches_per_round);
}

// If the new items would replace much of every list, one search per user costs less than their hits and their
// copies to all members of a group.
bool RoundRunner::ShouldRejoin(const pb::SnapshotRecord& old_levels, uint64_t new_item_count) const {
  if (old_levels.user_count() == 0) return true;
  const rpc::Topology& topology = context_.GetTopology();
  const double hit_count = static_cast<double>(old_levels.user_count()) *
                           std::min<uint64_t>(new_item_count, GetListLength(context_.config));
  const double copy_count = static_cast<double>(new_item_count) * topology.GetLiveNodes().size() /
                            topology.GetPlans().front()->groups_size();
  const bool is_rejoin = new_item_count > old_levels.item_count() / 2 &&
                         hit_count + copy_count > context_.tuning.min_rejoin_hit_count;
  if (is_rejoin) CountProbe("rejoin");
  return is_rejoin;
}

Task<> RoundRunner::ApplyChanges(Round& round) {
  const pb::SnapshotRecord old_levels = context_.state.head.totals();
  pb::StepRequest request;
  pb::StepRequest::Resolve& resolve = *request.mutable_resolve();
  if (round.cutoff_time_ms) resolve.set_cutoff_time_ms(*round.cutoff_time_ms);
  resolve.set_previous_cutoff_time_ms(context_.state.GetPublishedSnapshot().record().cutoff_time_ms());
  resolve.set_item_count(old_levels.item_count());
  resolve.set_finds_hot_candidates(context_.config.hot_item_limit > 0 && old_levels.item_count() > 0);
  const StepResult resolved = co_await RunStep(round, "resolve", request);

  pb::SnapshotRecord& levels = *round.counters.mutable_record();
  uint64_t ordinary_count = resolved.counters.new_item_count();
  request.mutable_route()->set_are_candidates_hot(AreCandidatesHot(resolved.counters));
  if (request.route().are_candidates_hot()) {
    CountProbe("hot_items");
    levels.set_hot_item_count(levels.hot_item_count() + resolved.counters.hot_candidate_count());
    ordinary_count -= resolved.counters.hot_candidate_count();
  }
  const bool is_rejoin = ShouldRejoin(old_levels, ordinary_count);
  request.mutable_route()->set_is_rejoin(is_rejoin);
  co_await RunStep(round, "route", request,
                   SelectNodes(resolved, std::mem_fn(&pb::Counters::item_change_count)));
  if (resolved.counters.item_change_count() > 0) {
    request.mutable_match()->set_is_rejoin(is_rejoin);
    replanner_.RecordRound(co_await RunStep(round, "match", request), ordinary_count);
  }
  request.mutable_merge()->set_is_rejoin(is_rejoin);
  request.mutable_merge()->set_search_limit(GetSearchLimit(round));
  co_await SearchUsers(round, co_await RunStep(round, "merge", request));
}

Task<> RoundRunner::SearchUsers(Round& round, StepResult merge) {
  pb::StepRequest search;
  search.mutable_search();
  pb::StepRequest widen;
  widen.mutable_widen();
  co_await RunStep(round, "search", search, merge.recipients);
  const StepResult widened = co_await RunStep(
      round, "widen", widen,
      SelectNodes(merge, [](const pb::Counters& counters) { return counters.record().search_count(); }));
  co_await RunStep(round, "search", search, widened.recipients);
}

Task<> RoundRunner::PrepareRound(Round& round) {
  const pb::SnapshotRecord& levels = round.counters.record();
  round.publishes = round.cutoff_time_ms && round.counters.pending_search_count() == 0 &&
                    !(IsBulkLoad(context_.state, levels) &&
                      replanner_.IsOutgrown(levels.item_count(), levels.user_count()));
  pb::StepRequest request;
  request.mutable_finish();
  if (round.publishes) {
    const int64_t window_ms = context_.config.window.count();
    request.mutable_finish()->set_window_end_ms(std::min(*round.cutoff_time_ms, INT64_MAX - window_ms) +
                                                window_ms);
  }
  for (const auto& [node, reply] : (co_await RunStep(round, "finish", request)).replies) {
    for (const pb::StepReply::Deltas& deltas : reply.deltas()) {
      *round.record.add_deltas()->mutable_shards() = deltas.shards();
      round.segments.push_back(deltas.stored());
    }
  }

  // A process outside the placement does not prepare, so it must not answer from its lease any more.
  if (round.publishes && membership_.GetForeignLeaseEnd() > context_.GetTime()) {
    CountProbe("lease_awaited");
    context_.SetPhase("prepare", "the read leases of failed nodes to end");
    co_await SleepFor(context_.runtime, membership_.GetForeignLeaseEnd() - context_.GetTime(),
                      steps_.GetStopToken());
  }
  request.mutable_prepare()->set_publishes(round.publishes);
  co_await RunStep(round, "prepare", request);
}

Task<> RoundRunner::CommitRound(Round& round) {
  context_.SetPhase("publish", "the metadata store");
  round.counters.mutable_record()->set_round_count(1);
  round.counters.mutable_record()->set_region_count(context_.GetTopology().GetPlans().front()->groups_size());
  co_await context_.CommitTransaction([&](Transaction& transaction) {
    pb::Head& head = transaction.head;
    head.mutable_round()->set_number(head.round().number() + 1);
    head.mutable_round()->set_epoch(context_.GetTopology().GetEpoch());
    head.set_processed_position(round.last_position);
    head.set_pending_search_count(round.counters.pending_search_count());
    AddRecord(*head.mutable_totals(), round.counters.record());
    CopyLevels(*head.mutable_totals(), round.counters.record());
    for (int index = 0; index < round.record.deltas_size(); ++index) {
      *round.record.mutable_deltas(index)->mutable_segment() =
          transaction.AdoptSegment(round.segments[index]);
    }
    if (!round.segments.empty())
      transaction.PutRow(context_.state.rounds, head.round().number(), round.record);
    if (round.publishes) schedule_.PublishSnapshot(transaction);
    transaction.RunAfterCommit([&] {
      for (const pb::LogEntry& entry : round.entries) sequencer_.RemoveFromBacklog(entry);
    });
  });
  if (round.publishes) recent_hot_candidate_count_ *= 15.0 / 16;
  CountProbe(round.publishes ? "published_round" : "unpublished_round");
}

}  // namespace snapknn::coordinator
