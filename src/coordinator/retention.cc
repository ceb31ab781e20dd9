#include "coordinator/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "engine/size_estimates.h"

namespace snapknn::coordinator {
namespace {

constexpr Duration kExportLifetime = 10min;
constexpr size_t kMaxRowsPerTransaction = 64;
// An erasure pass makes hours of deltas obsolete at once. This bounds the event loop's time per transaction.
constexpr size_t kMaxSegmentsPerTrim = 4096;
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

uint64_t Retention::GetCoveredRound(uint32_t shard, uint64_t round) const {
  const pb::Checkpoint* checkpoint = FindCheckpoint(shard, round);
  return checkpoint == nullptr ? 0 : std::max(checkpoint->round(), checkpoint->last_round());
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

pb::RecoveryManifest Retention::BuildManifest(uint32_t shard, uint64_t first_round,
                                              uint64_t last_round) const {
  pb::RecoveryManifest manifest;
  manifest.set_last_round(last_round);
  if (const pb::Checkpoint* checkpoint = FindCheckpoint(shard, first_round)) {
    const int base_count = checkpoint->segments_size() - checkpoint->delta_rounds_size();
    for (int index = 0; index < checkpoint->segments_size(); ++index) {
      const uint64_t round =
          index < base_count ? checkpoint->round() : checkpoint->delta_rounds(index - base_count);
      if (round <= last_round) AddLink(manifest, round, checkpoint->segments(index));
    }
  }
  const auto& rows = state_.rounds.rows;
  for (auto row = rows.upper_bound(GetCoveredRound(shard, first_round));
       row != rows.end() && row->first <= last_round; ++row) {
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      if (std::ranges::binary_search(deltas.shards(), shard)) AddLink(manifest, row->first, deltas.segment());
    }
  }
  return manifest;
}

Task<pb::RecoveryManifest> Retention::GetManifest(pb::ManifestRequest request) {
  state_.RequireShard(request.shard());
  if (request.has_snapshot()) co_await PinSnapshot(request.snapshot());
  const uint64_t oldest_round = request.has_snapshot() ? GetSnapshotRound(request.snapshot())
                                                       : state_.GetOldestReadableSnapshot().round().number();
  co_return BuildManifest(request.shard(), oldest_round,
                          request.has_snapshot() ? oldest_round : state_.head.round().number());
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
        const uint64_t last_round = GetCoveredRound(shard, state_.head.round().number());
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

std::vector<uint32_t> Retention::ListUncompactedShards() const {
  const pb::ErasurePass& pass = state_.head.erasure_pass();
  const uint64_t retained_round = state_.head.retained_round();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const pb::Checkpoint* checkpoint = FindCheckpoint(shard, retained_round);
    if ((checkpoint == nullptr ? 0 : checkpoint->round()) < pass.first_round() ||
        GetCoveredRound(shard, retained_round) < pass.last_round()) {
      shards.push_back(shard);
    }
  }
  return shards;
}

// If snapshots are published regularly, the oldest readable one soon follows the pass's last round, and the
// request has no interval.
pb::CompactShardRequest Retention::BuildCompactionRequest(uint32_t shard) const {
  const uint64_t base_round = state_.head.retained_round();
  const uint64_t last_round = std::max(base_round, state_.head.erasure_pass().last_round());
  std::set<uint64_t> readable_rounds = {base_round, last_round};
  const auto& snapshots = state_.snapshots.rows;
  for (auto row = std::make_reverse_iterator(snapshots.upper_bound(state_.head.published_snapshot()));
       row != snapshots.rend() && row->second.round().number() > base_round; ++row) {
    readable_rounds.insert(std::min(row->second.round().number(), last_round));
  }

  pb::CompactShardRequest request;
  request.set_shard(shard);
  request.set_gc_generation(state_.head.gc_generation());
  const pb::RecoveryManifest manifest = BuildManifest(shard, base_round, last_round);
  auto entry = manifest.entries().begin();
  for (const uint64_t round : readable_rounds) {
    pb::RecoveryManifest& part = round == base_round ? *request.mutable_base() : *request.add_intervals();
    part.set_last_round(round);
    while (entry != manifest.entries().end() && entry->round() <= round) *part.add_entries() = *entry++;
  }
  return request;
}

Task<> Retention::CompactShard(uint32_t shard, std::stop_token stop) {
  const pb::CompactShardRequest request = BuildCompactionRequest(shard);
  const auto reply = co_await rpc_.Call<pb::CompactShardReply>(
      state_.topology->GetDestination(state_.topology->GetPrimary(shard)), rpc::Method::kCompactShard,
      request, {.stop = stop});
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    // The next epoch may be loading the old segments, and a holder of the new ones may have failed.
    if (stop.stop_requested()) throw Error(ErrorCode::kTryAgain, "the epoch has ended");
    pb::Checkpoint checkpoint;
    checkpoint.set_shard(shard);
    checkpoint.set_round(request.base().last_round());
    checkpoint.set_last_round(
        (request.intervals().empty() ? request.base() : *request.intervals().rbegin()).last_round());
    for (const pb::CompactShardReply::Entry& entry : reply.entries()) {
      *checkpoint.add_segments() = transaction.AdoptSegment(entry.stored());
      if (entry.round() > checkpoint.round()) checkpoint.add_delta_rounds(entry.round());
    }
    // A checkpoint of a later round that is not readable may hold a user that was deleted since.
    const uint64_t key = GetCheckpointKey(shard, checkpoint.round());
    transaction.DeleteRows(state_.checkpoints, GetCheckpointKey(shard, 0), key);
    transaction.DeleteRows(state_.checkpoints, key + 1, GetCheckpointKey(shard, checkpoint.last_round() + 1));
    transaction.PutRow(state_.checkpoints, key, std::move(checkpoint));
  });
  CountProbe("shard_compacted");
}

// A node compacts one shard at a time, which bounds its memory.
Task<> Retention::CompactShards(std::vector<uint32_t> shards) {
  shards.resize(std::min(
      {shards.size(), kMaxRowsPerTransaction, std::max<size_t>(capacity_.CountAllowedCheckpoints(), 1)}));
  std::map<rpc::NodeId, std::vector<uint32_t>> shards_by_primary;
  for (const uint32_t shard : shards) shards_by_primary[state_.topology->GetPrimary(shard)].push_back(shard);
  const std::stop_token stop = steps_.GetStopToken();
  is_storing_ = true;
  const std::optional<Error> error = co_await CatchError(
      RunConcurrently(term_.GetRuntime(), shards_by_primary.size(), [&](size_t index) -> Task<> {
        for (const uint32_t shard :
             std::next(shards_by_primary.begin(), static_cast<ptrdiff_t>(index))->second)
          co_await CompactShard(shard, stop);
      }));
  is_storing_ = false;
  if (error) throw Error(*error);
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
  return std::ranges::all_of(deltas.shards(),
                             [&](uint32_t shard) { return GetCoveredRound(shard, retained_round) >= round; });
}

bool Retention::TrimDeltas(Transaction& transaction) {
  AdvanceRetainedRound(transaction.head);
  if (!DeleteOldCheckpoints(transaction)) return false;
  uint64_t obsolete_end = 0;
  size_t segment_count = 0;
  for (const auto& [round, record] : state_.rounds.rows) {
    const auto is_obsolete = [&](const pb::RoundRecord::Deltas& deltas) {
      return IsObsolete(round, deltas, transaction.head.retained_round());
    };
    if (!std::ranges::all_of(record.deltas(), is_obsolete)) break;
    obsolete_end = round + 1;
    segment_count += record.deltas_size();
    if (segment_count >= kMaxSegmentsPerTrim) break;
  }
  transaction.DeleteRows(state_.rounds, 0, obsolete_end);
  if (segment_count >= kMaxSegmentsPerTrim) return false;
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
  size_t byte_count = 0;
  for (auto row = state_.rounds.rows.lower_bound(first_round); row != state_.rounds.rows.end(); ++row) {
    if (transaction.GetOperationCount() >= kMaxRowsPerTransaction || byte_count >= kMaxBytesPerTransaction)
      return false;
    std::vector<const pb::RoundRecord::Deltas*> kept_deltas;
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      if (!IsObsolete(row->first, deltas, transaction.head.retained_round())) kept_deltas.push_back(&deltas);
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
