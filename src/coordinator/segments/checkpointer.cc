#include "coordinator/segments/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "coordinator/state/shard_history.h"
#include "engine/history/delta_run.h"
#include "engine/shard/size_estimates.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kMaxShardsPerBatch = 64;
// What a checkpoint costs beyond its bytes, in syncs and metadata.
constexpr double kCheckpointOverheadBytes = 256 << 10;
// A recovery reads and applies a delta of a few bytes in at most the time of this many bytes of a checkpoint.
constexpr double kDeltaOverheadBytes = 64 << 10;

}  // namespace

void Checkpointer::RecordRound(double garbage_bytes) {
  const double shard_count = state_.topology->GetShardCount();
  const double shard_bytes = engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head) / shard_count;
  const double max_age =
      std::max<double>(term_.GetTuning().max_checkpoint_age, shard_bytes / kDeltaOverheadBytes);
  checkpoint_credit_ +=
      std::max(garbage_bytes / (shard_bytes + kCheckpointOverheadBytes), shard_count / max_age);
  checkpoint_credit_ = capacity_.IsCompactionDue() ? shard_count : std::min(checkpoint_credit_, shard_count);
}

bool Checkpointer::AreCheckpointsOverdue() const {
  return checkpoint_credit_ >= std::min<double>(kMaxShardsPerBatch, state_.topology->GetShardCount() / 2.0);
}

std::vector<uint32_t> Checkpointer::ChooseCheckpoints() {
  if (is_storing_ || checkpoint_credit_ < 1) return {};
  // The shards that keep the oldest deltas alive go first.
  std::vector<std::pair<DeltaPosition, uint32_t>> candidates;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    const uint64_t covered_round = history.GetCoveredRound(state_.head.round().number());
    if (covered_round > state_.head.retained_round()) continue;
    if (const auto position = history.FindOldestDelta(state_.head.round().number()))
      candidates.emplace_back(*position, shard);
  }
  std::ranges::sort(candidates);
  std::vector<uint32_t> shards(
      std::min({candidates.size(), kMaxShardsPerBatch, static_cast<size_t>(checkpoint_credit_),
                capacity_.CountAllowedCheckpoints()}));
  for (size_t index = 0; index < shards.size(); ++index) shards[index] = candidates[index].second;
  checkpoint_credit_ -= static_cast<double>(shards.size());
  return shards;
}

Checkpointer::ShardsByNode Checkpointer::GroupByPrimary(const std::vector<uint32_t>& shards) const {
  std::map<rpc::NodeId, std::vector<uint32_t>> groups;
  for (const uint32_t shard : shards) groups[state_.topology->GetPrimary(shard)].push_back(shard);
  return {groups.begin(), groups.end()};
}

BackgroundWork::Output Checkpointer::CreateOutput(uint32_t shard, uint64_t round,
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

Task<> Checkpointer::StoreCheckpoints(std::vector<uint32_t> shards) {
  SNAPKNN_CHECK(!is_storing_);
  is_storing_ = true;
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
  if (const std::optional<Error>& error = call_error ? call_error : commit_error) {
    spdlog::warn("abandoned checkpoints of round {}: {}", round, error->what());
    CountProbe("checkpoint_abandoned");
  }
  is_storing_ = false;
  term_.GetChangeSignal().NotifyAll();
}

std::vector<uint32_t> Checkpointer::ListUncompactedShards() const {
  const pb::ErasurePass& pass = state_.head.erasure_pass();
  const uint64_t retained_round = state_.head.retained_round();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    const pb::Checkpoint* checkpoint = history.FindCheckpoint(retained_round);
    if ((checkpoint == nullptr ? 0 : checkpoint->round()) < pass.first_round() ||
        history.GetCoveredRound(retained_round) < pass.last_round()) {
      shards.push_back(shard);
    }
  }
  return shards;
}

// If snapshots are published regularly, the oldest readable one soon follows the pass's last round, and the
// request has no interval.
pb::CompactShardRequest Checkpointer::BuildCompactionRequest(uint32_t shard, uint64_t last_round) const {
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

Task<> Checkpointer::CompactShard(uint32_t shard, uint64_t last_round, net::Destination destination,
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

CompactionLimits Checkpointer::GetCompactionLimits(uint64_t last_round, double free_bytes,
                                                   size_t max_count) const {
  const uint64_t base_round = state_.head.retained_round();
  return {.last_round = std::max(last_round, base_round),
          .shard_bytes = EstimateCompactedBytes(term_.GetConfig(), state_, base_round) /
                         state_.topology->GetShardCount(),
          .free_bytes = free_bytes,
          .max_shard_count = max_count};
}

Task<> Checkpointer::CompactForErasure(std::vector<uint32_t> shards, size_t max_count) {
  const uint64_t last_round = state_.head.erasure_pass().last_round();
  max_count = std::min({max_count, shards.size(), kMaxShardsPerBatch});
  if (capacity_.HasRoomForAllShards()) {
    // Consecutive shards have different primaries, which work in parallel.
    shards.resize(max_count);
  } else {
    shards = PlanCompactions(state_, std::move(shards),
                             GetCompactionLimits(last_round, capacity_.GetFreeSegmentBytes(), max_count));
  }
  if (shards.empty())
    throw Error(ErrorCode::kStorage,
                "the disks have no room for a compaction. Add nodes, or raise --disk-limit");
  co_await CompactShards(std::move(shards), last_round);
}

std::vector<uint32_t> Checkpointer::PlanReclamation(double free_bytes) const {
  if (!capacity_.HasGarbage()) return {};
  const uint64_t retained_round = state_.head.retained_round();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    const bool has_unmerged_deltas = history.FindDelta(history.GetCoveredRound(retained_round)).has_value();
    const std::optional<DeltaPosition> oldest = history.FindOldestDelta(retained_round);
    if (has_unmerged_deltas || (oldest && oldest->round <= retained_round)) shards.push_back(shard);
  }
  return PlanCompactions(state_, std::move(shards),
                         GetCompactionLimits(state_.head.round().number(), free_bytes, kMaxShardsPerBatch));
}

// A node compacts one shard at a time, which bounds its memory.
Task<> Checkpointer::CompactShards(std::vector<uint32_t> shards, uint64_t last_round) {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const ShardsByNode groups = GroupByPrimary(shards);
  const std::stop_token stop = work_.GetStopToken();
  SNAPKNN_CHECK(!is_storing_);
  is_storing_ = true;
  const std::optional<Error> error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), groups.size(), [&](size_t index) -> Task<> {
        for (const uint32_t shard : groups[index].second)
          co_await CompactShard(shard, last_round, topology->GetDestination(groups[index].first), stop);
      }));
  is_storing_ = false;
  ++compaction_count_;
  if (error) throw Error(*error);
}

}  // namespace snapknn::coordinator
