#include "engine/history/shard_compactor.h"

#include "base/probe.h"
#include "engine/history/checkpoint_reader.h"
#include "engine/history/delta_merger.h"
#include "engine/history/delta_run.h"

namespace snapknn::engine {
namespace {

// A job in the compute pool would delay this node's steps.
constexpr Pool kPool = Pool::kStorage;
constexpr segments::Priority kPriority = segments::Priority::kBackground;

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

// Stores the deltas of `encoder` as one segment, and clears it.
Task<> StoreRunSegment(Runtime& runtime, const SegmentWriter& writer, DeltaRunEncoder& encoder,
                       uint32_t shard, pb::RewrittenSegments& reply) {
  if (encoder.IsEmpty()) co_return;
  const uint64_t round = encoder.GetLastRound();
  std::vector<PendingSegment> segments(1);
  co_await RunJob(runtime, kPool, [&] { segments[0] = std::exchange(encoder, {}).EncodeSegment(shard); });
  co_await StoreSegments(writer, std::move(segments), round, reply);
}

// Applies the deltas of `interval`, which follows `previous_round`. The readable rounds from `oldest_round`
// on stay readable.
Task<> ApplyUserEdits(const ShardLoader& loader, const pb::RecoveryManifest& interval,
                      uint64_t previous_round, uint64_t oldest_round, const Shard& user_part) {
  co_await loader.ReadDeltas(interval, user_part, [&](std::span<LoadedDelta> batch) -> Task<> {
    co_await RunJob(loader.runtime, kPool, [&] {
      for (const LoadedDelta& delta : batch) {
        user_part.users->BeginRound(delta.round, previous_round);
        user_part.users->ApplyDelta(delta.user_section);
        user_part.users->ReclaimVersions(oldest_round);
      }
    });
  });
}

}  // namespace

ShardCompactor::ShardCompactor(Runtime& runtime, rpc::Rpc& rpc, segments::SegmentClient& segments,
                               row_store::RowCache& row_cache, const ClusterConfig& config,
                               const Tuning& tuning)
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
  Shard user_part{request.shard()};
  Result<pb::RewrittenSegments> reply =
      co_await CatchError(RewriteSegments(request, shard, user_part, compaction_stop_.get_token()));
  // Freeing a large shard would block the event loop.
  co_await RunJob(runtime_, kPool, [&] {
    shard = {};
    user_part = {};
  });
  co_return std::move(reply.GetValue());
}

Task<pb::RewrittenSegments> ShardCompactor::RewriteSegments(const pb::CompactShardRequest& request,
                                                            Shard& shard, Shard& user_part,
                                                            std::stop_token stop) {
  pb::RewrittenSegments reply;
  const SegmentWriter writer{runtime_, segments_, request.gc_generation(), stop, kPriority};

  const uint64_t base_round = request.base().last_round();
  const ShardLoader loader{runtime_,   segments_,      stop,  base_round,
                           base_round, segment_bytes_, kPool, kPriority};
  co_await loader.LoadShard(request.base(), shard);
  user_part.users = std::move(shard.users);
  std::vector<uint64_t> rounds = {base_round};
  for (const pb::RecoveryManifest& interval : request.intervals()) rounds.push_back(interval.last_round());
  DeltaMerger merger(*user_part.users, rounds, shard.index, config_.k, segment_bytes_);
  DeltaRunEncoder encoder;
  size_t stored_version = 0;  // Of the last segment that `encoder` has stored.

  for (size_t version = 0, loaded_version = 0; version < rounds.size(); ++version) {
    const auto run_and_store = [&](std::function<void()> job) -> Task<> {
      co_await RunJob(runtime_, kPool, std::move(job));
      if (version == 0 || !AreMergedDeltasPacked(request.intervals_size()))
        co_return co_await StoreSegments(writer, merger.TakeSegments(), rounds[version], reply);
      for (PendingSegment& segment : merger.TakeSegments()) {
        encoder.AddSegment(std::move(segment), shard.index, rounds[version]);
        // A later compaction reads a segment once per interval, so only a small one may have many.
        const bool has_many_intervals = version >= stored_version + 8;
        if (encoder.GetByteCount() <
            (has_many_intervals ? std::min<size_t>(segment_bytes_, 64 << 10) : segment_bytes_))
          continue;
        stored_version = version;
        co_await StoreRunSegment(runtime_, writer, encoder, shard.index, reply);
      }
    };
    for (; loaded_version < merger.GetLastRequiredVersion(); ++loaded_version) {
      co_await ApplyUserEdits(loader, request.intervals(loaded_version), rounds[loaded_version],
                              rounds[std::max<size_t>(version, 1) - 1], user_part);
    }
    for (bool has_all_users = false; !has_all_users;)
      co_await run_and_store([&] { has_all_users = merger.AddUsers(); });

    if (version == 0) {
      shard.CreateUsers(row_cache_, config_, base_round);
      std::optional<CheckpointReader> reader;
      co_await RunJob(runtime_, kPool, [&] { reader.emplace(shard, base_round); });
      while (!reader->IsFinished()) co_await run_and_store([&] { merger.AddCheckpointPart(*reader); });
      shard.users.reset();
    } else {
      for (const auto visit_delta : {&DeltaMerger::ScanDelta, &DeltaMerger::AddDelta}) {
        co_await loader.ReadDeltas(request.intervals(version - 1), shard, [&](std::span<LoadedDelta> batch) {
          return run_and_store([&merger, visit_delta, batch] {
            for (const LoadedDelta& delta : batch) (merger.*visit_delta)(delta);
          });
        });
      }
      CountProbe("deltas_merged");
    }
    co_await run_and_store([&] { merger.EndVersion(); });
  }
  co_await StoreRunSegment(runtime_, writer, encoder, shard.index, reply);
  co_return reply;
}

Task<pb::RewrittenSegments> ShardCompactor::WriteDeltaRun(pb::DeltaRunRequest request) {
  std::exchange(delta_run_stop_, {}).request_stop();
  const std::stop_token stop = delta_run_stop_.get_token();
  pb::RewrittenSegments reply;
  const SegmentWriter writer{runtime_, segments_, request.gc_generation(), stop, kPriority};
  DeltaRunEncoder encoder;

  // The shard stays empty. It only makes the loader read both sections.
  Shard shard{request.shard()};
  shard.CreateUsers(row_cache_, config_, 0);
  shard.CreatePrimaryState(row_cache_, config_);
  const ShardLoader loader{runtime_, segments_, stop, 0, 0, segment_bytes_, kPool, kPriority};
  co_await loader.ReadDeltas(request.deltas(), shard, [&](std::span<LoadedDelta> batch) -> Task<> {
    for (LoadedDelta& delta : batch) {
      encoder.AddDelta(std::move(delta));
      if (encoder.GetByteCount() >= segment_bytes_)
        co_await StoreRunSegment(runtime_, writer, encoder, shard.index, reply);
    }
  });
  co_await StoreRunSegment(runtime_, writer, encoder, shard.index, reply);
  co_return reply;
}

}  // namespace snapknn::engine
