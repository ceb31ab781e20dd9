#include "coordinator/segments/retention_policy.h"

#include <algorithm>

#include "base/probe.h"
#include "coordinator/state/shard_history.h"

namespace snapknn::coordinator {

Duration RetentionPolicy::GetPinTime() const {
  return pin_time_ +
         std::min<Duration>(term_.GetTime() - pin_advance_time_, term_.GetConfig().failure_timeout / 2);
}

void RetentionPolicy::AdvancePinTime() {
  pin_time_ = GetPinTime();
  pin_advance_time_ = term_.GetTime();
}

// The uptime that dated a pin may have lagged by one step of 10 s.
void RetentionPolicy::InheritExports() {
  AdvancePinTime();
  pins_.InheritPins(state_.head, pin_time_);
  pins_.ExtendPins(10s);
}

uint64_t RetentionPolicy::GetSnapshotRound(uint64_t snapshot) const {
  state_.RequirePublished(snapshot);
  const auto row = state_.snapshots.rows.find(snapshot);
  if (row != state_.snapshots.rows.end() && row->second.round().number() < revoked_end_round_) {
    throw Error(ErrorCode::kGone,
                "snapshot {} is no longer retained, because later snapshots needed its disk space. "
                "Add nodes, or raise --disk-limit",
                snapshot);
  }
  if (row == state_.snapshots.rows.end() || row->second.round().number() < state_.head.retained_round())
    throw Error(ErrorCode::kGone, "snapshot {} is no longer retained", snapshot);
  return row->second.round().number();
}

// The transaction ensures that no trim is in flight, and that the next coordinator knows of the export.
Task<> RetentionPolicy::PinSnapshot(pb::PinRequest request) {
  const uint64_t snapshot = request.snapshot();
  if (!request.releases() &&
      pins_.TryRenewPin(GetSnapshotRound(snapshot), request.lease(), state_.head, GetPinTime()))
    co_return;
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    if (!request.releases()) {
      pins_.AddPin(GetSnapshotRound(snapshot), request.lease(), GetPinTime());
    } else if (const auto row = state_.snapshots.rows.find(snapshot); row != state_.snapshots.rows.end()) {
      pins_.RemovePin(row->second.round().number(), request.lease());
    }
    pins_.UpdateHead(transaction.head, GetPinTime());
  });
}

Task<pb::RecoveryManifest> RetentionPolicy::GetManifest(pb::ManifestRequest request) {
  state_.RequireShard(request.shard());
  // After a restart, all nodes ask at once. If the queue kept the calls that time out, their retries would
  // time out behind them.
  const Duration request_time = term_.GetTime();
  co_await term_.GetTimeSlicer().WaitForSlice();
  if (term_.GetTime() - request_time > 2 * term_.GetConfig().failure_timeout)
    throw Error(ErrorCode::kTryAgain, "the coordinator is busy with the manifests of other shards");
  const uint64_t oldest_round = request.has_snapshot() ? GetSnapshotRound(request.snapshot())
                                                       : state_.GetOldestReadableSnapshot().round().number();
  const ShardHistory history(state_, request.shard());
  const uint64_t last_round = request.has_snapshot() ? oldest_round : state_.head.round().number();
  pb::RecoveryManifest manifest;
  if (!request.has_after_round()) {
    manifest = history.BuildManifest(oldest_round, last_round);
  } else if (request.after_round() >= history.GetCoveredRound(state_.head.retained_round())) {
    manifest.set_last_round(last_round);
    history.AddDeltas(manifest, request.after_round());
  } else {
    throw Error(ErrorCode::kGone, "a checkpoint has replaced deltas of shard {} after round {}",
                request.shard(), request.after_round());
  }
  // A pin delays the erasure of the users that are deleted meanwhile.
  const Duration pin_lifetime =
      std::min<Duration>(SnapshotPins::kSharedLifetime, term_.GetConfig().erase_timeout / 16);
  if (!request.has_snapshot() && state_.topology->IsShardMoving(request.shard()))
    load_pins_[request.shard()] = {oldest_round, term_.GetTime() + pin_lifetime};
  manifest.set_oldest_round(oldest_round);
  manifest.set_published_round(state_.GetPublishedSnapshot().round().number());
  co_return manifest;
}

void RetentionPolicy::AdvanceRetainedRound(pb::Head& head) {
  pins_.UpdateHead(head, GetPinTime());
  uint64_t retained_round = state_.GetOldestReadableSnapshot().round().number();
  std::erase_if(load_pins_, [&](const auto& entry) {
    return entry.second.deadline < term_.GetTime() || !state_.topology->IsShardMoving(entry.first);
  });
  for (const auto& [shard, pin] : load_pins_) retained_round = std::min(retained_round, pin.round);
  if (head.has_export_round()) retained_round = std::min(retained_round, head.export_round());
  head.set_retained_round(std::max(retained_round, head.retained_round()));
}

void RetentionPolicy::RevokeOldPins() {
  const uint64_t readable_round = state_.GetOldestReadableSnapshot().round().number();
  std::erase_if(load_pins_, [&](const auto& entry) { return entry.second.round < readable_round; });
  if (!pins_.RemovePinsBefore(readable_round)) return;
  CountProbe("export_pin_revoked");
  revoked_end_round_ = readable_round;
}

bool RetentionPolicy::DeletePendingCheckpoints(Transaction& transaction) const {
  for (const auto& [key, checkpoint] : state_.checkpoints.rows) {
    if (transaction.IsFull()) return false;
    if (checkpoint.round() > transaction.head.retained_round())
      transaction.DeleteRows(state_.checkpoints, key, key + 1);
  }
  return true;
}

bool RetentionPolicy::TrimDeltas(Transaction& transaction) {
  AdvanceRetainedRound(transaction.head);
  DeleteOldCheckpoints(transaction);
  DeleteOldRuns(transaction);
  DeleteOldRounds(transaction);
  return !transaction.IsFull();
}

void RetentionPolicy::DeleteOldCheckpoints(Transaction& transaction) const {
  const pb::Checkpoint* previous = nullptr;
  for (const auto& [key, checkpoint] : state_.checkpoints.rows) {
    if (transaction.IsFull()) return;
    if (previous != nullptr && previous->shard() == checkpoint.shard() &&
        checkpoint.round() <= transaction.head.retained_round()) {
      transaction.DeleteRows(state_.checkpoints, GetShardKey(previous->shard(), previous->round()), key);
    }
    previous = &checkpoint;
  }
}

// A run is obsolete if a checkpoint or the shard's next run has all of its deltas.
void RetentionPolicy::DeleteOldRuns(Transaction& transaction) const {
  const auto& rows = state_.delta_runs.rows;
  for (auto row = rows.begin(); row != rows.end() && !transaction.IsFull(); ++row) {
    const pb::DeltaRun& run = row->second;
    const auto next = std::next(row);
    const bool is_extended = next != rows.end() && next->second.shard() == run.shard() &&
                             next->second.after_round() < run.last_round();
    if (is_extended ||
        run.last_round() <=
            ShardHistory(state_, run.shard()).GetCoveredRound(transaction.head.retained_round())) {
      transaction.DeleteRows(state_.delta_runs, row->first, row->first + 1);
    }
  }
}

void RetentionPolicy::DeleteOldRounds(Transaction& transaction) const {
  std::vector<uint64_t> replaced_rounds;
  uint64_t first_needed_round = UINT64_MAX;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    replaced_rounds.push_back(history.GetReplacedRound(transaction.head.retained_round()));
    if (const auto position = history.FindUnpackedDelta(replaced_rounds.back()))
      first_needed_round = std::min(first_needed_round, position->round);
  }
  const auto& rows = state_.rounds.rows;
  auto row = rows.begin();
  uint64_t end_round = 0;
  for (size_t segment_count = 0;
       row != rows.end() && row->first < first_needed_round && segment_count < Transaction::kMaxSegmentCount;
       ++row) {
    segment_count += row->second.deltas_size();
    end_round = row->first + 1;
  }
  transaction.DeleteRows(state_.rounds, 0, end_round);

  // A whole round becomes obsolete only once every shard has a checkpoint, and the disks may lack the room
  // for that. Rewriting the rounds' rows frees a primary's deltas as soon as its own shards have checkpoints.
  if (space_.HasRoomForAllShards()) return;
  for (; row != rows.end() && !transaction.IsFull(); ++row) {
    const auto is_needed = [&](const pb::RoundRecord::Deltas& deltas) {
      return std::ranges::any_of(deltas.shards(),
                                 [&](uint32_t shard) { return replaced_rounds[shard] < row->first; });
    };
    if (std::ranges::all_of(row->second.deltas(), is_needed)) continue;
    pb::RoundRecord record;
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      if (is_needed(deltas)) *record.add_deltas() = deltas;
    }
    transaction.PutRow(state_.rounds, row->first, std::move(record));
  }
}

}  // namespace snapknn::coordinator
