#include "coordinator/segments/delta_packer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "coordinator/state/shard_history.h"
#include "engine/history/checkpoint_reader.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {
namespace {

// Returns the round of the shard's first unpacked delta, if that has reached the maximum age.
std::optional<uint64_t> FindDueRound(const ClusterState& state, const Tuning& tuning, uint32_t shard) {
  const ShardHistory history(state, shard);
  const auto first = history.FindUnpackedDelta(history.GetReplacedRound(state.head.retained_round()));
  const uint64_t max_age = GetMaxUnpackedAge(tuning, *state.topology, shard);
  if (!first || first->round + max_age > state.head.round().number() + 1) return std::nullopt;
  return first->round;
}

// Assumes that the shards of a segment have equal parts of it.
uint64_t EstimateDeltaBytes(const ClusterState& state, const pb::DeltaRun& run) {
  uint64_t byte_count = 0;
  for (const auto [round, index] : state.delta_index.ViewDeltas(run.shard(), run.after_round())) {
    if (round > run.last_round()) break;
    const pb::RoundRecord::Deltas& deltas = state.rounds.rows.at(round).deltas(index);
    byte_count += deltas.segment().size() / deltas.shards_size();
  }
  return byte_count;
}

// A new run includes a small predecessor, so the number of runs follows their bytes, and not their age.
// Unless the predecessor is tiny, the new deltas must be a good part of what is written.
bool IsExtensible(const ClusterState& state, const Tuning& tuning, const pb::DeltaRun& previous,
                  const pb::DeltaRun& run) {
  constexpr uint64_t kMaxRewriteFactor = 8;
  const uint64_t segment_bytes = engine::GetCheckpointSegmentBytes(tuning);
  const uint64_t byte_count = previous.segments(0).size();
  return previous.segments_size() == 1 && byte_count < segment_bytes / 2 &&
         (byte_count < segment_bytes / 128 ||
          byte_count <= kMaxRewriteFactor * EstimateDeltaBytes(state, run));
}

}  // namespace

uint64_t GetMaxUnpackedAge(const Tuning& tuning, const rpc::Topology& topology, uint32_t shard) {
  // A smaller cluster gets the age of this one, which bounds the reads of a shard's load.
  constexpr size_t kMinNodeCount = 8;
  const uint64_t age = std::max<uint64_t>(
      1, tuning.max_unpacked_segment_count / std::max(topology.GetLiveNodes().size(), kMinNodeCount));
  return age - age * shard / (4 * uint64_t{topology.GetShardCount()});
}

std::optional<pb::DeltaRun> PlanDeltaRun(const ClusterState& state, const Tuning& tuning, uint32_t shard) {
  const std::optional<uint64_t> first_round = FindDueRound(state, tuning, shard);
  if (!first_round) return std::nullopt;
  // A late run also takes the later rounds, so packing catches up. This bounds the size of its request.
  constexpr uint64_t kMaxLateRoundCount = 1024;
  const uint64_t round_count = GetMaxUnpackedAge(tuning, *state.topology, shard) + kMaxLateRoundCount;
  pb::DeltaRun run;
  run.set_shard(shard);
  run.set_after_round(*first_round - 1);
  run.set_last_round(std::min(state.head.round().number(), run.after_round() + round_count));
  // An erasure pass must make every delta up to its last round obsolete, so no run continues beyond that.
  const uint64_t erased_round = state.head.erasure_pass().last_round();
  if (*first_round <= erased_round) run.set_last_round(std::min(run.last_round(), erased_round));

  const ShardHistory history(state, shard);
  const pb::DeltaRun* previous = history.FindLastRun();
  const uint64_t covered_round = history.GetCoveredRound(state.head.retained_round());
  if (previous == nullptr || previous->last_round() <= covered_round ||
      !IsExtensible(state, tuning, *previous, run))
    return run;
  const uint64_t after_round = std::max(previous->after_round(), covered_round);
  if (after_round >= erased_round || run.last_round() <= erased_round) run.set_after_round(after_round);
  return run;
}

std::vector<uint32_t> DeltaPacker::ChooseShards() {
  if (is_packing_ || !std::exchange(may_have_due_runs_, false)) return {};
  // If disk space is short, checkpoints replace the deltas, and need the space.
  if (capacity_.AreDisksFull() || capacity_.IsCompactionDue()) return {};
  std::map<rpc::NodeId, std::pair<uint64_t, uint32_t>> oldest_by_primary;  // A round and its shard.
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const std::optional<uint64_t> round = FindDueRound(state_, term_.GetTuning(), shard);
    if (!round) continue;
    auto& oldest =
        oldest_by_primary.try_emplace(state_.topology->GetPrimary(shard), *round, shard).first->second;
    oldest = std::min(oldest, {*round, shard});
  }
  std::vector<uint32_t> shards;
  for (const auto& [primary, oldest] : oldest_by_primary) shards.push_back(oldest.second);
  is_packing_ = !shards.empty();
  return shards;
}

// The primary wrote the deltas, so it usually has a copy of each.
Task<BackgroundWork::Output> DeltaPacker::WriteRun(pb::DeltaRun run, std::stop_token stop) {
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

Task<> DeltaPacker::WriteRuns(std::vector<uint32_t> shards) {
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
  const std::optional<Error>& error = call_error ? call_error : commit_error;
  if (error && !term_.IsStopped()) spdlog::warn("cannot pack old deltas yet: {}", error->what());
  may_have_due_runs_ |= !error;
  is_packing_ = false;
  term_.GetChangeSignal().NotifyAll();
}

}  // namespace snapknn::coordinator
