#include "coordinator/segments/history_rewriter.h"

#include <algorithm>

#include "base/probe.h"
#include "coordinator/segments/delta_run_plan.h"
#include "coordinator/state/shard_history.h"
#include "engine/history/delta_run.h"

namespace snapknn::coordinator {

HistoryRewriter::ShardsByNode HistoryRewriter::GroupByPrimary(const std::vector<uint32_t>& shards) const {
  std::map<rpc::NodeId, std::vector<uint32_t>> groups;
  for (const uint32_t shard : shards) groups[state_.topology->GetPrimary(shard)].push_back(shard);
  return {groups.begin(), groups.end()};
}

BackgroundWork::Output HistoryRewriter::CreateOutput(uint32_t shard, uint64_t round,
                                                     const pb::StepReply& reply) const {
  BackgroundWork::Output output;
  pb::Checkpoint checkpoint;
  checkpoint.set_shard(shard);
  checkpoint.set_round(round);
  for (const pb::StepReply::Deltas& deltas : reply.deltas()) {
    if (deltas.shards(0) != shard) continue;
    output.segments.push_back(deltas.stored());
    *checkpoint.add_segments() = deltas.stored().segment();
  }
  output.put_row = [this, checkpoint](Transaction& transaction) {
    CountProbe("checkpoint");
    transaction.PutRow(state_.checkpoints, GetShardKey(checkpoint.shard(), checkpoint.round()), checkpoint);
  };
  return output;
}

Task<> HistoryRewriter::StoreCheckpoints(std::vector<uint32_t> shards) {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const ShardsByNode groups = GroupByPrimary(shards);
  const uint64_t round = state_.head.round().number();
  pb::StepRequest request;
  request.mutable_store_checkpoints();
  steps_.AddHeader(request);
  const rpc::CallOptions options{.stop = work_.GetStopToken()};

  // The failure of one primary does not discard the checkpoints of the others.
  std::vector<BackgroundWork::Output> outputs;
  const std::optional<Error> call_error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), groups.size(), [&](size_t index) -> Task<> {
        const auto reply = co_await rpc_.Call<pb::StepReply>(topology->GetDestination(groups[index].first),
                                                             rpc::Method::kRunStep, request, options);
        if (state_.topology->GetEpoch() != topology->GetEpoch()) CountProbe("checkpoint_across_epochs");
        for (const uint32_t shard : groups[index].second)
          outputs.push_back(CreateOutput(shard, round, reply));
      }));
  const std::optional<Error> commit_error = co_await CatchError(work_.CommitOutputs(std::move(outputs)));
  if (const std::optional<Error>& error = call_error ? call_error : commit_error) throw Error(*error);
}

// If snapshots are published regularly, the oldest readable one soon follows the pass's last round, and the
// request has no interval.
pb::CompactShardRequest HistoryRewriter::BuildCompactionRequest(uint32_t shard, uint64_t last_round) const {
  const uint64_t base_round = state_.head.retained_round();
  const ShardHistory history(state_, shard);
  // Merged deltas cannot be split at a round that is not readable.
  last_round = std::max({last_round, base_round, history.GetCoveredRound(base_round)});
  std::set<uint64_t> readable_rounds = {base_round, last_round};
  const auto& snapshots = state_.snapshots.rows;
  for (auto row = std::make_reverse_iterator(snapshots.upper_bound(state_.head.published_snapshot()));
       row != snapshots.rend() && row->second.round().number() > base_round; ++row) {
    readable_rounds.insert(std::min(row->second.round().number(), last_round));
  }

  pb::CompactShardRequest request;
  request.set_shard(shard);
  request.set_gc_generation(state_.head.gc_generation());
  *request.mutable_base() = history.BuildManifest(base_round, base_round);
  for (auto round = std::next(readable_rounds.begin()); round != readable_rounds.end(); ++round) {
    pb::RecoveryManifest& interval = *request.add_intervals();
    interval.set_last_round(*round);
    history.AddDeltas(interval, *std::prev(round));
  }
  return request;
}

Task<> HistoryRewriter::CompactShard(uint32_t shard, uint64_t last_round, net::Destination destination,
                                     std::stop_token stop) {
  co_await term_.GetTimeSlicer().WaitForSlice();
  const pb::CompactShardRequest request = BuildCompactionRequest(shard, last_round);
  const auto reply = co_await rpc_.Call<pb::RewrittenSegments>(
      std::move(destination), rpc::Method::kCompactShard, request, {.stop = std::move(stop)});
  std::vector<BackgroundWork::Output> outputs(1);
  pb::Checkpoint checkpoint;
  checkpoint.set_shard(shard);
  checkpoint.set_round(request.base().last_round());
  checkpoint.set_last_round(
      (request.intervals().empty() ? request.base() : *request.intervals().rbegin()).last_round());
  checkpoint.set_has_packed_deltas(engine::AreMergedDeltasPacked(request.intervals_size()));
  if (checkpoint.has_packed_deltas()) CountProbe("merged_deltas_packed");
  for (const pb::RewrittenSegments::Entry& entry : reply.entries()) {
    outputs[0].segments.push_back(entry.stored());
    *checkpoint.add_segments() = entry.stored().segment();
    if (entry.round() > checkpoint.round()) checkpoint.add_delta_rounds(entry.round());
  }
  outputs[0].replaces_segments = true;
  outputs[0].put_row = [&](Transaction& transaction) {
    // A checkpoint of a later round that is not readable may hold a user that was deleted since.
    const uint64_t key = GetShardKey(shard, checkpoint.round());
    transaction.DeleteRows(state_.checkpoints, GetShardKey(shard, 0), key);
    transaction.DeleteRows(state_.checkpoints, key + 1, GetShardKey(shard, checkpoint.last_round() + 1));
    transaction.PutRow(state_.checkpoints, key, std::move(checkpoint));
  };
  co_await work_.CommitOutputs(std::move(outputs));
  CountProbe("shard_compacted");
}

// A node compacts one shard at a time, which bounds its memory.
Task<> HistoryRewriter::CompactShards(std::vector<uint32_t> shards, uint64_t last_round) {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const ShardsByNode groups = GroupByPrimary(shards);
  const std::stop_token stop = work_.GetStopToken();
  co_await RunConcurrently(term_.GetRuntime(), groups.size(), [&](size_t index) -> Task<> {
    for (const uint32_t shard : groups[index].second)
      co_await CompactShard(shard, last_round, topology->GetDestination(groups[index].first), stop);
  });
}

// The primary wrote the deltas, so it usually has a copy of each.
Task<BackgroundWork::Output> HistoryRewriter::WriteRun(pb::DeltaRun run, std::stop_token stop) {
  const ShardHistory history(state_, run.shard());
  if (const pb::DeltaRun* previous = history.FindLastRun();
      previous && previous->last_round() > run.after_round())
    CountProbe("delta_run_extended");
  pb::DeltaRunRequest request;
  request.set_shard(run.shard());
  request.set_gc_generation(state_.head.gc_generation());
  request.mutable_deltas()->set_last_round(run.last_round());
  history.AddDeltas(*request.mutable_deltas(), run.after_round());
  const auto reply = co_await rpc_.Call<pb::RewrittenSegments>(
      state_.topology->GetDestination(state_.topology->GetPrimary(run.shard())), rpc::Method::kWriteDeltaRun,
      request, {.stop = std::move(stop)});

  BackgroundWork::Output output;
  for (const pb::RewrittenSegments::Entry& entry : reply.entries()) {
    output.segments.push_back(entry.stored());
    *run.add_segments() = entry.stored().segment();
    run.add_segment_rounds(entry.round());
    run.set_last_round(entry.round());
  }
  SNAPKNN_CHECK(!run.segments().empty());
  output.put_row = [this, run](Transaction& transaction) {
    CountProbe("delta_run_written");
    transaction.PutRow(state_.delta_runs, GetShardKey(run.shard(), run.last_round()), run);
  };
  co_return output;
}

Task<> HistoryRewriter::WriteDeltaRuns(std::vector<uint32_t> shards) {
  const std::stop_token stop = work_.GetStopToken();
  std::vector<BackgroundWork::Output> outputs;
  const std::optional<Error> call_error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), shards.size(), [&](size_t index) -> Task<> {
        co_await term_.GetTimeSlicer().WaitForSlice();
        // A checkpoint may have replaced the deltas meanwhile.
        std::optional<pb::DeltaRun> run = PlanDeltaRun(state_, term_.GetTuning(), shards[index]);
        if (!run) co_return;
        BackgroundWork::Output output = co_await WriteRun(*std::move(run), stop);
        outputs.push_back(std::move(output));
      }));
  const std::optional<Error> commit_error = co_await CatchError(work_.CommitOutputs(std::move(outputs)));
  if (const std::optional<Error>& error = call_error ? call_error : commit_error) throw Error(*error);
}

}  // namespace snapknn::coordinator
