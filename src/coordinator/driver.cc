// The coordinator's loop: it starts epochs, and within each one runs rounds, replans and trims.
#include <spdlog/spdlog.h>

#include "coordinator/coordinator.h"

namespace snapknn::coordinator {

// Returns when a new placement is due, and throws when the epoch has failed.
Task<> Coordinator::DriveRounds() {
  if (last_round_time_ == 0ns) SpawnWork([this] { return sequencer_.RunTrimming(); });
  last_round_time_ = std::max(last_round_time_, 1ns);
  while (true) {
    if (steps_.HasEpochEnded()) throw Error(ErrorCode::kTryAgain, "a node has failed");
    // A round replaces log segments by deltas, which must be as durable.
    const uint32_t copy_count = state_.topology->GetPlacement().schema().copy_count();
    const bool can_store = state_.topology->GetLiveNodes().size() >= copy_count;
    if (can_store && replanner_.IsPlanDue()) {
      phases_.SetPhase(Phase::kReplan, "a sample of the data");
      SpawnWork([this, sample = co_await replanner_.TakeSample()]() mutable {
        return replanner_.ComputePlan(std::move(sample));
      });
    }
    // At most one round runs between two placements, so that neither starves the other.
    const bool awaits_plan = replanner_.IsBusy() && IsBulkLoad(state_, state_.head.totals());
    const bool awaits_nodes = !can_store && sequencer_.GetBacklog().entry_count > 0;
    const Duration round_time = awaits_plan || awaits_nodes ? Duration::max() : GetNextRoundTime();
    const bool runs_round = round_time <= term_.GetTime();
    if (runs_round) {
      last_round_time_ = term_.GetTime();
      const double old_live_bytes = engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head);
      const uint64_t delta_bytes = co_await rounds_.RunRound();
      recovery_.RecordSuccessfulRound();
      co_await FinishRound(
          static_cast<double>(delta_bytes) -
          (engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head) - old_live_bytes));
    }
    const bool is_collection_due =
        term_.GetTime() - segment_epoch_time_ >= term_.GetTuning().collection_interval;
    const bool trims = runs_round || (is_collection_due && !retention_.IsStoringCheckpoints());
    if (trims) co_await TrimMetadata();
    if (recovery_.IsPlacementOutdated() && !steps_.HasEpochEnded()) co_return;
    if (trims) continue;
    if (awaits_nodes) {
      phases_.SetPhase(Phase::kRecover, fmt::format("{} live nodes, to store the next round", copy_count));
    } else {
      replanner_.IsBusy() ? phases_.SetPhase(Phase::kReplan, "the planner") : phases_.SetPhase(Phase::kIdle);
    }
    co_await term_.GetChangeSignal().Wait(std::min<Duration>(round_time - term_.GetTime(), 1s));
  }
}

// No round runs while shards move to a new plan. A bulk load waits for the whole move anyway; otherwise a
// move may take half of the time until the next scheduled cutoff.
Duration Coordinator::GetMoveTimeLimit() const {
  if (!state_.topology) return 0s;
  if (IsBulkLoad(state_, state_.head.totals())) return Duration::max();
  if (schedule_.GetNextDueTime() == Duration::max() || state_.FindPendingSnapshot() != nullptr) return 0s;
  return std::max<Duration>(0s, schedule_.GetNextDueTime() - term_.GetTime()) / 2;
}

Duration Coordinator::GetNextRoundTime() const {
  constexpr Duration kDrainDelay = 1s;
  constexpr Duration kMaxRoundGap = 30s;
  const Backlog& backlog = sequencer_.GetBacklog();
  if (state_.FindPendingSnapshot() != nullptr || sequencer_.GetBacklogShare() >= 0.25) return term_.GetTime();
  if (backlog.entry_count == 0) return Duration::max();
  const Duration interval = term_.GetConfig().snapshot_interval;
  if (interval == 0s) return sequencer_.GetLastWriteTime() + kDrainDelay;
  // Each round costs a pass over the lists, so a few rounds that close in on the cutoff leave it the least
  // work.
  for (const double remaining_share : {0.5, 0.15, 0.04}) {
    const auto lead_time = std::chrono::duration_cast<Duration>(interval * remaining_share);
    const Duration time = schedule_.GetNextDueTime() - lead_time;
    if (time > last_round_time_ && lead_time >= 1s) return std::min(time, last_round_time_ + kMaxRoundGap);
  }
  return Duration::max();
}

// Tells the nodes of the commit, which also has some primaries take checkpoints.
Task<> Coordinator::FinishRound(double garbage_bytes) {
  // A running checkpoint holds back the segment epoch, so the epoch gets its turn first.
  const bool is_collection_due =
      term_.GetTime() - segment_epoch_time_ >= term_.GetTuning().collection_interval;
  if (is_collection_due) co_await TrimMetadata();
  retention_.RecordRound(garbage_bytes);
  std::vector<uint32_t> shards = retention_.ChooseCheckpoints();
  std::map<rpc::NodeId, pb::StepRequest> requests;
  for (const rpc::NodeId node : state_.topology->GetLiveNodes()) requests[node].mutable_commit();
  for (const uint32_t shard : shards) {
    requests[state_.topology->GetPrimary(shard)].mutable_commit()->add_checkpoint_shards(shard);
  }
  phases_.SetWaitingFor("the nodes to apply the commit");
  co_await steps_.RunStep(std::move(requests));
  if (!shards.empty()) SpawnWork([this, shards] { return retention_.StoreCheckpoints(shards); });
}

Task<> Coordinator::TrimMetadata() {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    retention_.TrimChains(transaction);
    // The epoch advances only between rounds and checkpoints, so that no slow one loses its segments.
    if (term_.GetTime() - segment_epoch_time_ < term_.GetTuning().collection_interval) return;
    if (retention_.IsStoringCheckpoints()) return;
    transaction.head.set_segment_epoch(transaction.head.segment_epoch() + 1);
    segment_epoch_time_ = term_.GetTime();
  });
}

}  // namespace snapknn::coordinator
