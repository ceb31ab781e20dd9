#include "coordinator/delta_packer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "coordinator/shard_history.h"
#include "engine/checkpoint_reader.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

uint64_t GetMaxUnpackedAge(const Tuning& tuning, const rpc::Topology& topology, uint32_t shard) {
  // A smaller cluster gets the age of this one, which bounds the reads of a shard's load.
  constexpr size_t kMinNodeCount = 8;
  const uint64_t age = std::max<uint64_t>(
      1, tuning.max_unpacked_segment_count / std::max(topology.GetLiveNodes().size(), kMinNodeCount));
  return age - age * shard / (4 * uint64_t{topology.GetShardCount()});
}

std::optional<pb::DeltaRun> PlanDeltaRun(const ClusterState& state, const Tuning& tuning, uint32_t shard) {
  const ShardHistory history(state, shard);
  const uint64_t retained_round = state.head.retained_round();
  const std::optional<DeltaPosition> first =
      history.FindUnpackedDelta(history.GetReplacedRound(retained_round));
  const uint64_t max_age = GetMaxUnpackedAge(tuning, *state.topology, shard);
  if (!first || first->round + max_age > state.head.round().number() + 1) return std::nullopt;

  pb::DeltaRun run;
  run.set_shard(shard);
  run.set_after_round(first->round - 1);
  run.set_last_round(first->round + max_age - 1);
  // An erasure pass must make every delta up to its last round obsolete, so no run continues beyond that.
  const uint64_t erased_round = state.head.erasure_pass().last_round();
  if (first->round <= erased_round) run.set_last_round(std::min(run.last_round(), erased_round));

  // The new run includes a small predecessor. So the number of runs follows their bytes, and not their age.
  const pb::DeltaRun* previous = history.FindLastRun();
  const uint64_t covered_round = history.GetCoveredRound(retained_round);
  if (previous == nullptr || previous->last_round() <= covered_round || previous->segments_size() > 1)
    return run;
  const uint64_t after_round = std::max(previous->after_round(), covered_round);
  const bool is_small = 2 * previous->segments(0).size() < engine::GetCheckpointSegmentBytes(tuning);
  if (is_small && (after_round >= erased_round || run.last_round() <= erased_round))
    run.set_after_round(after_round);
  return run;
}

std::vector<pb::DeltaRun> DeltaPacker::ChooseRuns() {
  if (is_packing_ || !std::exchange(may_have_due_runs_, false)) return {};
  // If disk space is short, checkpoints replace the deltas, and need the space.
  if (capacity_.AreDisksFull() || capacity_.IsCompactionDue()) return {};
  std::vector<pb::DeltaRun> due_runs;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    if (auto run = PlanDeltaRun(state_, term_.GetTuning(), shard)) due_runs.push_back(*std::move(run));
  }
  std::ranges::stable_sort(due_runs, {}, &pb::DeltaRun::last_round);
  std::vector<pb::DeltaRun> runs;
  std::set<rpc::NodeId> primaries;
  for (pb::DeltaRun& run : due_runs) {
    if (runs.size() == BackgroundWork::kMaxOutputCount) break;
    if (primaries.insert(state_.topology->GetPrimary(run.shard())).second) runs.push_back(std::move(run));
  }
  is_packing_ = !runs.empty();
  return runs;
}

// The primary wrote the deltas, so it usually has a copy of each.
Task<BackgroundWork::Output> DeltaPacker::WriteRun(pb::DeltaRun run, std::stop_token stop) {
  co_await term_.GetTimeSlicer().WaitForSlice();
  const ShardHistory history(state_, run.shard());
  if (history.GetCoveredRound(state_.head.retained_round()) > run.after_round())
    throw Error(ErrorCode::kTryAgain, "a checkpoint has replaced deltas of shard {}", run.shard());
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

Task<> DeltaPacker::WriteRuns(std::vector<pb::DeltaRun> runs) {
  const std::stop_token stop = work_.GetStopToken();
  std::vector<BackgroundWork::Output> outputs;
  const std::optional<Error> call_error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), runs.size(), [&](size_t index) -> Task<> {
        BackgroundWork::Output output = co_await WriteRun(runs[index], stop);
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
