#include "coordinator/erasure.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

// A call can fail because a trim has just deleted one of its segments.
constexpr int kAttemptCount = 3;
// This bounds the coordinator's memory after a mass deletion.
constexpr size_t kMaxRangeCount = 1 << 20;

}  // namespace

Task<> Erasure::RunPasses() {
  const Duration timeout = term_.GetConfig().erase_timeout;
  while (!term_.IsStopped()) {
    // Unix time includes the time for which the cluster was down. A clock that was set back also starts a
    // pass.
    if (std::abs(membership_.GetClusterTimeMs() - state_.head.erasure_time_ms()) >= timeout / 2 / 1ms) {
      const std::optional<Error> error = co_await CatchError(RunPass());
      if (error && !term_.IsStopped()) spdlog::warn("cannot erase deleted users yet: {}", error->what());
    }
    co_await SleepFor(term_.GetRuntime(), timeout / 32, term_.GetStopToken());
  }
}

std::vector<const pb::StoredSnapshot*> Erasure::ListReadableSnapshots() const {
  std::vector<const pb::StoredSnapshot*> snapshots;
  const auto& rows = state_.snapshots.rows;
  for (auto row = std::make_reverse_iterator(rows.upper_bound(state_.head.published_snapshot()));
       row != rows.rend() && row->second.round().number() >= state_.head.retained_round(); ++row) {
    snapshots.push_back(&row->second);
  }
  std::ranges::reverse(snapshots);
  return snapshots;
}

Task<> Erasure::RunPass() {
  // A checkpoint that is not committed yet may hold a user that a later round has deleted.
  co_await term_.GetChangeSignal().WaitUntil(
      [&] { return !retention_.IsStoringCheckpoints() || term_.IsStopped(); });
  const int64_t start_time_ms = membership_.GetClusterTimeMs();
  const uint64_t erased_position = ListReadableSnapshots().front()->record().cutoff_position();
  const std::pair rounds(state_.head.round().number(), state_.head.retained_round());
  if (state_.GetLastDeletionPosition() > state_.head.erased_position() && rounds != erased_rounds_)
    co_await EraseVectors();
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    transaction.head.set_last_deletion_position(state_.GetLastDeletionPosition());
    transaction.head.set_erased_position(erased_position);
    transaction.head.set_erasure_time_ms(start_time_ms);
  });
  erased_rounds_ = rounds;
}

// A shard or segment that keeps failing does not prevent the erasure of the others.
Task<> Erasure::EraseVectors() {
  std::optional<Error> failure;
  const auto run_attempts = [&](std::function<Task<>()> action) -> Task<> {
    std::optional<Error> error;
    for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
      if (!(error = co_await CatchError(action()))) co_return;
      if (term_.IsStopped()) throw Error(*error);
    }
    failure = error;
  };
  const size_t concurrency = state_.topology->GetLiveNodes().size();
  Targets targets;
  const auto rewrite_next_segment = [&](size_t) -> Task<> {
    const auto target = targets.extract(targets.begin());
    co_await run_attempts([&] { return RewriteSegment(target.mapped()); });
  };
  // Several shards share a segment, so the rewriting waits until many have been searched.
  const size_t shard_count = state_.topology->GetShardCount();
  for (size_t first_shard = 0, range_count = 0; first_shard < shard_count; first_shard += concurrency) {
    const auto search_shard = [&](size_t index) -> Task<> {
      co_await run_attempts([&] { return FindTargets(first_shard + index, targets, range_count); });
    };
    co_await RunConcurrently(term_.GetRuntime(), std::min(concurrency, shard_count - first_shard),
                             search_shard);
    if (range_count < kMaxRangeCount && first_shard + concurrency < shard_count) continue;
    co_await RunConcurrently(term_.GetRuntime(), targets.size(), rewrite_next_segment, concurrency);
    range_count = 0;
  }
  if (failure) throw Error(*failure);
}

Task<> Erasure::FindTargets(uint32_t shard, Targets& targets, size_t& range_count) {
  pb::FindErasableRequest request;
  request.set_shard(shard);
  *request.mutable_entries() = retention_.ListAllSegments(shard).entries();
  for (const pb::StoredSnapshot* snapshot : ListReadableSnapshots())
    request.add_readable_rounds(snapshot->round().number());
  uint64_t byte_count = 0;
  for (const pb::RecoveryManifest::Entry& link : request.entries())
    byte_count += link.location().segment().size();
  const Duration timeout = 4 * rpc_.GetTransferTimeout(byte_count) + request.entries_size() * 100ms;

  const auto vectors = co_await rpc_.Call<pb::ErasableVectors>(
      state_.topology->GetDestination(state_.topology->GetPrimary(shard)), rpc::Method::kFindErasableVectors,
      request, {timeout, term_.GetStopToken()});
  for (int index = 0; index < vectors.sections_size(); ++index) {
    if (vectors.sections(index).offsets().empty()) continue;
    range_count += vectors.sections(index).offsets_size();
    const pb::RecoveryManifest::Entry& link = request.entries(index);
    const Target target{link.location().segment(), link.round(), shard};
    targets.try_emplace(storage::SegmentId::FromMessage(target.segment.id()), target)
        .first->second.sections.push_back(vectors.sections(index));
  }
}

Task<> Erasure::RewriteSegment(const Target& target) {
  if (!state_.segments.GetEntries().contains(storage::SegmentId::FromMessage(target.segment.id()))) co_return;
  pb::EraseVectorsRequest request;
  *request.mutable_location() = state_.segments.LocateSegment(target.segment);
  request.mutable_sections()->Assign(target.sections.begin(), target.sections.end());
  request.set_gc_generation(state_.head.gc_generation());
  const auto replacement = co_await rpc_.Call<pb::StoredSegment>(
      state_.topology->GetDestination(state_.topology->GetPrimary(target.shard)), rpc::Method::kEraseVectors,
      request, {4 * rpc_.GetTransferTimeout(target.segment.size()), term_.GetStopToken()});
  // The deletion of the old segment would make a shard's load fail, and restart the recovery.
  co_await term_.GetChangeSignal().WaitUntil(
      [&] { return phases_.GetPhase() == Phase::kIdle || phases_.IsInRound() || term_.IsStopped(); });
  co_await term_.CommitTransaction(
      [&](Transaction& transaction) { ReplaceSegment(transaction, target, replacement); });
  CountProbe("vectors_erased");
}

// If the segment's row has been trimmed in the meantime, the replacement becomes an orphan.
void Erasure::ReplaceSegment(Transaction& transaction, const Target& target,
                             const pb::StoredSegment& replacement) {
  // A holder that has restarted may have another disk, and the old segment has the only certain copies.
  for (const pb::Holder& holder : replacement.holders()) {
    const pb::Member& member = state_.topology->GetMember(holder.node());
    if (member.incarnation() != holder.incarnation())
      throw Error(ErrorCode::kTryAgain, "{} has failed since it stored a rewritten segment", member.name());
  }
  const auto replace_if_target = [&](pb::Segment& segment) {
    if (storage::SegmentId::FromMessage(segment.id()) != storage::SegmentId::FromMessage(target.segment.id()))
      return false;
    segment = transaction.AdoptSegment(replacement);
    return true;
  };
  if (const auto row = state_.rounds.rows.find(target.round); row != state_.rounds.rows.end()) {
    pb::RoundRecord record = row->second;
    for (pb::RoundRecord::Deltas& deltas : *record.mutable_deltas()) {
      if (replace_if_target(*deltas.mutable_segment())) transaction.PutRow(state_.rounds, row->first, record);
    }
  }
  const auto row = state_.checkpoints.rows.find(GetCheckpointKey(target.shard, target.round));
  if (row == state_.checkpoints.rows.end()) return;
  pb::Checkpoint checkpoint = row->second;
  for (pb::Segment& segment : *checkpoint.mutable_segments()) {
    if (replace_if_target(segment)) transaction.PutRow(state_.checkpoints, row->first, checkpoint);
  }
}

}  // namespace snapknn::coordinator
