#include "coordinator/state/shard_history.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

// Returns the shard's last row before `end_key`, or null.
template <typename Message>
const Message* FindLastRow(const Table<Message>& table, uint32_t shard, uint64_t end_key) {
  const auto next = table.rows.lower_bound(end_key);
  return next != table.rows.begin() && std::prev(next)->second.shard() == shard ? &std::prev(next)->second
                                                                                : nullptr;
}

// Returns the ascending rows of the shard's runs that have a delta after `after_round`.
auto ViewRuns(const ClusterState& state, uint32_t shard, uint64_t after_round) {
  const auto& rows = state.delta_runs.rows;
  return std::ranges::subrange(rows.upper_bound(GetShardKey(shard, after_round)),
                               rows.lower_bound(GetShardKey(shard + 1, 0)));
}

}  // namespace

const pb::Checkpoint* ShardHistory::FindCheckpoint(uint64_t round) const {
  return FindLastRow(state_.checkpoints, shard_, GetShardKey(shard_, round + 1));
}

uint64_t ShardHistory::GetCoveredRound(uint64_t round) const {
  const pb::Checkpoint* checkpoint = FindCheckpoint(round);
  return checkpoint == nullptr ? 0 : std::max(checkpoint->round(), checkpoint->last_round());
}

const pb::DeltaRun* ShardHistory::FindLastRun() const {
  return FindLastRow(state_.delta_runs, shard_, GetShardKey(shard_ + 1, 0));
}

uint64_t ShardHistory::GetReplacedRound(uint64_t retained_round) const {
  const pb::DeltaRun* run = FindLastRun();
  return std::max(GetCoveredRound(retained_round), run == nullptr ? 0 : run->last_round());
}

std::optional<DeltaPosition> ShardHistory::FindUnpackedDelta(uint64_t after_round) const {
  auto positions = state_.delta_index.ViewDeltas(shard_, after_round);
  return positions.empty() ? std::nullopt : std::optional(positions.front());
}

std::optional<DeltaPosition> ShardHistory::FindDelta(uint64_t after_round) const {
  const auto runs = ViewRuns(state_, shard_, after_round);
  if (runs.empty()) return FindUnpackedDelta(after_round);
  return DeltaPosition{std::max(after_round, runs.front().second.after_round()) + 1};
}

std::optional<DeltaPosition> ShardHistory::FindOldestDelta(uint64_t round) const {
  const pb::Checkpoint* checkpoint = FindCheckpoint(round);
  if (checkpoint == nullptr || checkpoint->delta_rounds().empty()) return FindDelta(GetCoveredRound(round));
  return DeltaPosition{checkpoint->has_packed_deltas() ? checkpoint->round() + 1
                                                       : checkpoint->delta_rounds(0)};
}

pb::RecoveryManifest::Entry& ShardHistory::AddEntry(pb::RecoveryManifest& manifest, uint64_t round,
                                                    const pb::Segment& segment) const {
  pb::RecoveryManifest::Entry& entry = *manifest.add_entries();
  entry.set_round(round);
  *entry.mutable_location() = state_.segments.LocateSegment(segment);
  return entry;
}

pb::RecoveryManifest ShardHistory::BuildManifest(uint64_t first_round, uint64_t last_round) const {
  pb::RecoveryManifest manifest;
  manifest.set_last_round(last_round);
  const pb::Checkpoint* checkpoint = FindCheckpoint(first_round);
  if (checkpoint != nullptr) {
    for (int index = 0; index < checkpoint->segments_size() - checkpoint->delta_rounds_size(); ++index)
      AddEntry(manifest, checkpoint->round(), checkpoint->segments(index));
  }
  AddDeltas(manifest, checkpoint == nullptr ? 0 : checkpoint->round());
  return manifest;
}

template <typename Record>
void ShardHistory::AddPackedDeltas(pb::RecoveryManifest& manifest, uint64_t after_round, const Record& record,
                                   const google::protobuf::RepeatedField<uint64_t>& segment_rounds) const {
  if (after_round >= manifest.last_round()) return;
  for (int index = record.segments_size() - segment_rounds.size(); const uint64_t round : segment_rounds) {
    const pb::Segment& segment = record.segments(index++);
    if (round > after_round)
      AddEntry(manifest, std::min(round, manifest.last_round()), segment).set_after_round(after_round);
    // The deltas of one round may continue in the next segment.
    if (round > manifest.last_round()) return;
  }
}

void ShardHistory::AddDeltas(pb::RecoveryManifest& manifest, uint64_t after_round) const {
  const uint64_t last_round = manifest.last_round();
  if (const pb::Checkpoint* checkpoint = FindCheckpoint(after_round)) {
    if (checkpoint->has_packed_deltas()) {
      AddPackedDeltas(manifest, after_round, *checkpoint, checkpoint->delta_rounds());
    } else {
      int index = checkpoint->segments_size() - checkpoint->delta_rounds_size();
      for (const uint64_t round : checkpoint->delta_rounds()) {
        if (after_round < round && round <= last_round)
          AddEntry(manifest, round, checkpoint->segments(index));
        ++index;
      }
    }
    after_round = std::max(after_round, checkpoint->last_round());
  }
  for (const auto& [key, run] : ViewRuns(state_, shard_, after_round)) {
    if (after_round >= last_round) return;
    if (run.after_round() < last_round) AddPackedDeltas(manifest, after_round, run, run.segment_rounds());
    after_round = run.last_round();
  }
  for (const auto [round, index] : state_.delta_index.ViewDeltas(shard_, after_round)) {
    if (round > last_round) return;
    AddEntry(manifest, round, state_.rounds.rows.at(round).deltas(index).segment());
  }
}

}  // namespace snapknn::coordinator
