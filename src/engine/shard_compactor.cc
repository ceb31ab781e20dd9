#include "engine/shard_compactor.h"

#include "base/probe.h"
#include "engine/checkpoint_reader.h"
#include "engine/delta_merger.h"
#include "engine/delta_run.h"

namespace snapknn::engine {
namespace {

// A job in the compute pool would delay this node's steps.
constexpr Pool kPool = Pool::kStorage;
constexpr storage::Priority kPriority = storage::Priority::kBackground;

Task<> StoreSegments(const SegmentWriter& writer, std::vector<PendingSegment> segments, uint64_t round,
                     pb::RewrittenSegments& reply) {
  pb::StepReply stored;
  co_await writer.StoreSegments(std::move(segments), stored);
  for (const pb::StepReply::Deltas& deltas : stored.deltas()) {
    pb::RewrittenSegments::Entry& entry = *reply.add_entries();
    entry.set_round(round);
    *entry.mutable_stored() = deltas.stored();
  }
}

}  // namespace

ShardCompactor::ShardCompactor(Runtime& runtime, rpc::Rpc& rpc, storage::SegmentClient& segments,
                               store::RowCache& row_cache, const ClusterConfig& config, const Tuning& tuning)
    : runtime_(runtime),
      segments_(segments),
      row_cache_(row_cache),
      config_(config),
      segment_bytes_(GetCheckpointSegmentBytes(tuning)) {
  rpc.Serve<pb::CompactShardRequest>(rpc::Method::kCompactShard,
                                     std::bind_front(&ShardCompactor::CompactShard, this));
  rpc.Serve<pb::DeltaRunRequest>(rpc::Method::kWriteDeltaRun,
                                 std::bind_front(&ShardCompactor::WriteDeltaRun, this));
}

Task<pb::RewrittenSegments> ShardCompactor::CompactShard(pb::CompactShardRequest request) {
  std::exchange(compaction_stop_, {}).request_stop();
  Shard shard{request.shard()};
  shard.CreateUsers(row_cache_, config_, request.base().last_round());
  shard.CreatePrimaryState(row_cache_, config_);
  Result<pb::RewrittenSegments> reply =
      co_await CatchError(RewriteSegments(request, shard, compaction_stop_.get_token()));
  // Freeing a large shard would block the event loop.
  co_await RunJob(runtime_, kPool, [&] { shard = {}; });
  co_return std::move(reply.GetValue());
}

Task<pb::RewrittenSegments> ShardCompactor::RewriteSegments(const pb::CompactShardRequest& request,
                                                            Shard& shard, std::stop_token stop) {
  pb::RewrittenSegments reply;
  const SegmentWriter writer{runtime_, segments_, request.gc_generation(), stop, kPriority};

  const uint64_t base_round = request.base().last_round();
  const ShardLoader loader{runtime_,   segments_,      stop,  base_round,
                           base_round, segment_bytes_, kPool, kPriority};
  co_await loader.LoadShard(request.base(), shard);
  std::optional<CheckpointReader> reader;
  co_await RunJob(runtime_, kPool, [&] { reader.emplace(shard, base_round); });
  while (!reader->IsFinished()) {
    std::vector<PendingSegment> segments(1);
    co_await RunJob(runtime_, kPool, [&] { segments[0] = reader->ReadSegment(segment_bytes_); });
    if (segments[0].byte_count > 0) co_await StoreSegments(writer, std::move(segments), base_round, reply);
  }

  DeltaMerger merger(*shard.users, shard.index, config_.space.dimension, segment_bytes_);
  for (const pb::RecoveryManifest& interval : request.intervals()) {
    for (const auto visit_delta : {&DeltaMerger::ScanDelta, &DeltaMerger::AddDelta}) {
      co_await loader.ReadDeltas(interval, shard, [&](std::span<LoadedDelta> batch) -> Task<> {
        co_await RunJob(runtime_, kPool, [&] {
          for (const LoadedDelta& delta : batch) (merger.*visit_delta)(delta);
        });
        co_await StoreSegments(writer, merger.TakeSegments(), interval.last_round(), reply);
      });
    }
    co_await RunJob(runtime_, kPool, [&] { merger.EndInterval(); });
    co_await StoreSegments(writer, merger.TakeSegments(), interval.last_round(), reply);
    CountProbe("deltas_merged");
  }
  co_return reply;
}

Task<pb::RewrittenSegments> ShardCompactor::WriteDeltaRun(pb::DeltaRunRequest request) {
  std::exchange(delta_run_stop_, {}).request_stop();
  const std::stop_token stop = delta_run_stop_.get_token();
  pb::RewrittenSegments reply;
  const SegmentWriter writer{runtime_, segments_, request.gc_generation(), stop, kPriority};
  DeltaRunEncoder encoder;
  const auto store_segment = [&]() -> Task<> {
    const uint64_t round = encoder.GetLastRound();
    std::vector<PendingSegment> segments(1);
    co_await RunJob(runtime_, kPool,
                    [&] { segments[0] = std::exchange(encoder, {}).EncodeSegment(request.shard()); });
    co_await StoreSegments(writer, std::move(segments), round, reply);
  };

  // The shard stays empty. It only makes the loader read both sections.
  Shard shard{request.shard()};
  shard.CreateUsers(row_cache_, config_, 0);
  shard.CreatePrimaryState(row_cache_, config_);
  const ShardLoader loader{runtime_, segments_, stop, 0, 0, segment_bytes_, kPool, kPriority};
  co_await loader.ReadDeltas(request.deltas(), shard, [&](std::span<LoadedDelta> batch) -> Task<> {
    for (LoadedDelta& delta : batch) {
      encoder.AddDelta(std::move(delta));
      if (encoder.GetByteCount() >= segment_bytes_) co_await store_segment();
    }
  });
  if (!encoder.IsEmpty()) co_await store_segment();
  co_return reply;
}

}  // namespace snapknn::engine
