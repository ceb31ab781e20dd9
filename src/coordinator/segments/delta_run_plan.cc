#include "coordinator/segments/delta_run_plan.h"

#include <algorithm>

#include "coordinator/state/shard_history.h"
#include "engine/history/checkpoint_reader.h"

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

std::vector<uint32_t> ChooseDeltaRunShards(const ClusterState& state, const Tuning& tuning) {
  std::map<rpc::NodeId, std::pair<uint64_t, uint32_t>> oldest_by_primary;  // A round and its shard.
  for (uint32_t shard = 0; shard < state.topology->GetShardCount(); ++shard) {
    const std::optional<uint64_t> round = FindDueRound(state, tuning, shard);
    if (!round) continue;
    auto& oldest =
        oldest_by_primary.try_emplace(state.topology->GetPrimary(shard), *round, shard).first->second;
    oldest = std::min(oldest, {*round, shard});
  }
  std::vector<uint32_t> shards;
  for (const auto& [primary, oldest] : oldest_by_primary) shards.push_back(oldest.second);
  return shards;
}

}  // namespace snapknn::coordinator
