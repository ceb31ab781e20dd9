#include "coordinator/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "engine/size_estimates.h"

namespace snapknn::coordinator {
namespace {

constexpr Duration kExportLifetime = 10min;
constexpr size_t kMaxRowsPerTransaction = 64;
// What a checkpoint costs beyond its bytes, in syncs and metadata.
constexpr double kCheckpointOverheadBytes = 256 << 10;
// A recovery reads a delta of a few bytes in about the time of this many bytes of a checkpoint.
constexpr double kDeltaOverheadBytes = 64 << 10;
// Bounds the metadata of large shards: every round adds about one delta per node.
constexpr double kMaxDeltaCount = 1 << 20;

}  // namespace

const pb::Checkpoint* Retention::FindCheckpoint(uint32_t shard, uint64_t round) const {
  const auto& rows = state_.checkpoints.rows;
  const auto next = rows.upper_bound(GetCheckpointKey(shard, round));
  return next != rows.begin() && std::prev(next)->second.shard() == shard ? &std::prev(next)->second
                                                                          : nullptr;
}

uint64_t Retention::GetCheckpointRound(uint32_t shard, uint64_t round) const {
  const pb::Checkpoint* checkpoint = FindCheckpoint(shard, round);
  return checkpoint == nullptr ? 0 : checkpoint->round();
}

void Retention::InheritExports() {
  const pb::Head& head = state_.head;
  if (head.has_export_round()) export_deadlines_[head.export_round()] = term_.GetTime() + kExportLifetime;
}

uint64_t Retention::GetSnapshotRound(uint64_t snapshot) const {
  state_.RequirePublished(snapshot);
  const auto row = state_.snapshots.rows.find(snapshot);
  if (row == state_.snapshots.rows.end() || row->second.round().number() < state_.head.retained_round())
    throw Error(ErrorCode::kGone, "snapshot {} is no longer retained", snapshot);
  return row->second.round().number();
}

// The transaction ensures that no trim is in flight, and that the next coordinator knows of the export.
Task<> Retention::PinSnapshot(uint64_t snapshot) {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    export_deadlines_[GetSnapshotRound(snapshot)] = term_.GetTime() + kExportLifetime;
    transaction.head.set_export_round(export_deadlines_.begin()->first);
  });
}

void Retention::AddLink(pb::RecoveryManifest& manifest, uint64_t round, const pb::Segment& segment) const {
  pb::RecoveryManifest::Entry* entry = manifest.add_entries();
  entry->set_round(round);
  *entry->mutable_location() = state_.segments.LocateSegment(segment);
}

void Retention::AddDeltas(pb::RecoveryManifest& manifest, uint32_t shard, uint64_t previous_round) const {
  const auto end = state_.rounds.rows.upper_bound(manifest.last_round());
  for (auto row = state_.rounds.rows.upper_bound(previous_round); row != end; ++row) {
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      if (std::ranges::binary_search(deltas.shards(), shard)) AddLink(manifest, row->first, deltas.segment());
    }
  }
}

Task<pb::RecoveryManifest> Retention::GetManifest(pb::ManifestRequest request) {
  state_.RequireShard(request.shard());
  if (request.has_snapshot()) co_await PinSnapshot(request.snapshot());
  const uint64_t oldest_round = request.has_snapshot() ? GetSnapshotRound(request.snapshot())
                                                       : state_.GetOldestReadableSnapshot().round().number();
  pb::RecoveryManifest manifest;
  manifest.set_last_round(request.has_snapshot() ? oldest_round : state_.head.round().number());
  if (const pb::Checkpoint* checkpoint = FindCheckpoint(request.shard(), oldest_round)) {
    for (const pb::Segment& segment : checkpoint->segments()) AddLink(manifest, checkpoint->round(), segment);
  }
  AddDeltas(manifest, request.shard(), GetCheckpointRound(request.shard(), oldest_round));
  co_return manifest;
}

pb::RecoveryManifest Retention::ListAllSegments(uint32_t shard) const {
  pb::RecoveryManifest manifest;
  manifest.set_last_round(state_.head.round().number());
  AddDeltas(manifest, shard, 0);
  const auto& rows = state_.checkpoints.rows;
  const auto end = rows.lower_bound(GetCheckpointKey(shard + 1, 0));
  for (auto row = rows.lower_bound(GetCheckpointKey(shard, 0)); row != end; ++row) {
    for (const pb::Segment& segment : row->second.segments()) AddLink(manifest, row->second.round(), segment);
  }
  std::stable_sort(manifest.mutable_entries()->pointer_begin(), manifest.mutable_entries()->pointer_end(),
                   [](const auto* left, const auto* right) { return left->round() < right->round(); });
  return manifest;
}

void Retention::RecordRound(double garbage_bytes) {
  const double shard_count = state_.topology->GetShardCount();
  const double shard_bytes = engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head) / shard_count;
  const double max_age = std::max<double>(
      term_.GetTuning().max_checkpoint_age,
      std::min(shard_bytes / kDeltaOverheadBytes, kMaxDeltaCount / state_.topology->GetLiveNodes().size()));
  checkpoint_credit_ +=
      std::max(garbage_bytes / (shard_bytes + kCheckpointOverheadBytes), shard_count / max_age);
  checkpoint_credit_ = capacity_.IsCompactionDue() ? shard_count : std::min(checkpoint_credit_, shard_count);
}

bool Retention::AreCheckpointsOverdue() const {
  return checkpoint_credit_ >=
         std::min<double>(kMaxRowsPerTransaction, state_.topology->GetShardCount() / 2.0);
}

std::vector<uint32_t> Retention::ChooseCheckpoints() {
  if (is_storing_) return {};
  // The shards that keep the oldest deltas alive go first.
  const size_t limit = std::min(
      {kMaxRowsPerTransaction, static_cast<size_t>(checkpoint_credit_), capacity_.CountAllowedCheckpoints()});
  std::vector<uint32_t> shards;
  for (auto row = state_.rounds.rows.begin(); row != state_.rounds.rows.end() && shards.size() < limit;
       ++row) {
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      for (const uint32_t shard : deltas.shards()) {
        const uint64_t last_round = GetCheckpointRound(shard, state_.head.round().number());
        const bool is_useful = last_round < row->first && last_round <= state_.head.retained_round();
        if (is_useful && shards.size() < limit && std::ranges::count(shards, shard) == 0)
          shards.push_back(shard);
      }
    }
  }
  checkpoint_credit_ -= static_cast<double>(shards.size());
  return shards;
}

Task<> Retention::StoreCheckpoints(std::vector<uint32_t> shards) {
  is_storing_ = true;
  std::map<uint32_t, pb::Checkpoint> checkpoints;
  std::vector<net::Destination> primaries;
  for (const uint32_t shard : shards) {
    checkpoints[shard].set_shard(shard);
    checkpoints[shard].set_round(state_.head.round().number());
    const net::Destination& primary = state_.topology->GetDestination(state_.topology->GetPrimary(shard));
    if (std::ranges::count(primaries, primary) == 0) primaries.push_back(primary);
  }
  pb::StepRequest request;
  request.mutable_store_checkpoints();
  steps_.AddHeader(request);
  const rpc::CallOptions options{.stop = steps_.GetStopToken()};

  std::vector<pb::StepReply> replies(primaries.size());
  std::optional<Error> error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), primaries.size(), [&](size_t index) -> Task<> {
        replies[index] =
            co_await rpc_.Call<pb::StepReply>(primaries[index], rpc::Method::kRunStep, request, options);
      }));
  if (!error) {
    error = co_await CatchError(term_.CommitTransaction([&](Transaction& transaction) {
      for (const pb::StepReply& reply : replies) {
        for (const pb::StepReply::Deltas& deltas : reply.deltas()) {
          *checkpoints.at(deltas.shards(0)).add_segments() = transaction.AdoptSegment(deltas.stored());
        }
      }
      for (const auto& [shard, checkpoint] : checkpoints) {
        transaction.PutRow(state_.checkpoints, GetCheckpointKey(shard, checkpoint.round()), checkpoint);
      }
    }));
  }
  if (error) spdlog::warn("abandoned {} checkpoints: {}", shards.size(), error->what());
  CountProbe(error ? "checkpoint_abandoned" : "checkpoint");
  is_storing_ = false;
  term_.GetChangeSignal().NotifyAll();
}

void Retention::AdvanceRetainedRound(pb::Head& head) {
  std::erase_if(export_deadlines_, [&](const auto& entry) { return entry.second < term_.GetTime(); });
  uint64_t retained_round = state_.GetOldestReadableSnapshot().round().number();
  head.clear_export_round();
  if (!export_deadlines_.empty()) {
    head.set_export_round(export_deadlines_.begin()->first);
    retained_round = std::min(retained_round, export_deadlines_.begin()->first);
  }
  head.set_retained_round(std::max(retained_round, head.retained_round()));
}

bool Retention::IsObsolete(uint64_t round, const pb::RoundRecord::Deltas& deltas,
                           uint64_t retained_round) const {
  return std::ranges::all_of(
      deltas.shards(), [&](uint32_t shard) { return GetCheckpointRound(shard, retained_round) >= round; });
}

bool Retention::TrimDeltas(Transaction& transaction) {
  AdvanceRetainedRound(transaction.head);
  // A shard's segments are deleted oldest first, because Erasure finds a user's vectors through the later
  // delta that deletes the user.
  if (!DeleteOldCheckpoints(transaction)) return false;
  uint64_t obsolete_end = 0;
  for (const auto& [round, record] : state_.rounds.rows) {
    const auto is_obsolete = [&](const pb::RoundRecord::Deltas& deltas) {
      return IsObsolete(round, deltas, transaction.head.retained_round());
    };
    if (!std::ranges::all_of(record.deltas(), is_obsolete)) break;
    obsolete_end = round + 1;
  }
  transaction.DeleteRows(state_.rounds, 0, obsolete_end);
  return !capacity_.IsCompactionDue() || DeleteSingleDeltas(transaction, obsolete_end);
}

bool Retention::DeleteOldCheckpoints(Transaction& transaction) const {
  const pb::Checkpoint* previous = nullptr;
  for (const auto& [key, checkpoint] : state_.checkpoints.rows) {
    if (transaction.GetOperationCount() >= kMaxRowsPerTransaction) return false;
    if (previous != nullptr && previous->shard() == checkpoint.shard() &&
        checkpoint.round() <= transaction.head.retained_round()) {
      transaction.DeleteRows(state_.checkpoints, GetCheckpointKey(previous->shard(), previous->round()), key);
    }
    previous = &checkpoint;
  }
  return true;
}

// A whole round becomes obsolete only once every shard has a checkpoint, and the disks may lack the room for
// that. Rewriting the rounds' rows frees a primary's deltas as soon as its own shards have checkpoints.
bool Retention::DeleteSingleDeltas(Transaction& transaction, uint64_t first_round) const {
  constexpr size_t kMaxBytesPerTransaction = 256 << 10;
  std::vector<bool> has_older_delta(state_.topology->GetShardCount());
  size_t byte_count = 0;
  for (auto row = state_.rounds.rows.lower_bound(first_round); row != state_.rounds.rows.end(); ++row) {
    if (transaction.GetOperationCount() >= kMaxRowsPerTransaction || byte_count >= kMaxBytesPerTransaction)
      return false;
    std::vector<const pb::RoundRecord::Deltas*> kept_deltas;
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      if (std::ranges::none_of(deltas.shards(), [&](uint32_t shard) { return has_older_delta[shard]; }) &&
          IsObsolete(row->first, deltas, transaction.head.retained_round())) {
        continue;
      }
      kept_deltas.push_back(&deltas);
      for (const uint32_t shard : deltas.shards()) has_older_delta[shard] = true;
    }
    if (std::ssize(kept_deltas) == row->second.deltas_size()) continue;
    pb::RoundRecord record;
    for (const pb::RoundRecord::Deltas* deltas : kept_deltas) *record.add_deltas() = *deltas;
    byte_count += record.ByteSizeLong();
    transaction.PutRow(state_.rounds, row->first, std::move(record));
  }
  return true;
}

}  // namespace snapknn::coordinator
