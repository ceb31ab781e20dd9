#include "engine/history/shard_exporter.h"

#include <ranges>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

constexpr Pool kExportPool = Pool::kBackground;
// The event loop encodes a page in about a millisecond.
constexpr size_t kMaxPageBytes = 2 << 20;
constexpr Duration kMaxIdleTimeout = 1min;

bool HaveSamePrefix(const pb::RecoveryManifest& first, const pb::RecoveryManifest& second, int entry_count) {
  const auto get_key = [](const pb::RecoveryManifest::Entry& entry) {
    return std::tuple(segments::SegmentId::FromMessage(entry.location().segment().id()), entry.round(),
                      entry.after_round());
  };
  return std::ranges::equal(first.entries() | std::views::take(entry_count),
                            second.entries() | std::views::take(entry_count), {}, get_key, get_key);
}

}  // namespace

ShardExporter::ShardExporter(Runtime& runtime, segments::SegmentClient& segments,
                             row_store::RowCache& row_cache, ManifestFetcher fetch_manifest,
                             const ClusterConfig& config, const Tuning& tuning)
    : runtime_(runtime),
      segments_(segments),
      row_cache_(row_cache),
      fetch_manifest_(std::move(fetch_manifest)),
      config_(config),
      tuning_(tuning),
      max_age_(config.erase_timeout / 4),
      idle_timeout_(std::min(kMaxIdleTimeout, max_age_)),
      load_lock_(runtime) {}

Task<> ShardExporter::AddEntries(const pb::ExportRequest& request, pb::RecoveryManifest manifest,
                                 ExportBuckets& buckets, int& added_count) {
  manifest.mutable_entries()->DeleteSubrange(0, added_count);
  // The parts of this shard stay empty. They select the sections that the loader reads.
  Shard shard{request.shard()};
  if (request.with_users() || request.with_lists()) shard.CreateUsers(row_cache_, config_, 0);
  if (request.with_users() || request.with_items()) shard.CreatePrimaryState(row_cache_, config_);
  const ShardLoader loader{.runtime = runtime_,
                           .client = segments_,
                           .batch_bytes = tuning_.delta_bytes,
                           .priority = segments::Priority::kBackground};
  co_await loader.ReadDeltas(manifest, shard, [&](std::span<LoadedDelta> batch) -> Task<> {
    // If the job fails, the buckets are unusable, and the count says that they hold nothing.
    int entry_count = std::exchange(added_count, 0);
    for (size_t index = 0; index < batch.size(); ++index)
      entry_count += index == 0 || batch[index].entry != batch[index - 1].entry;
    co_await RunJob(runtime_, kExportPool, [&] {
      for (LoadedDelta& delta : batch) buckets.AddDelta(LoadedDelta(std::move(delta)));
    });
    added_count = entry_count;
  });
}

// A pin keeps a snapshot's data, but a delta run or a compaction may replace its segments during the load.
// The load then continues by the new manifest, or starts again if segments that it has read were replaced
// too.
Task<std::unique_ptr<ExportBuckets>> ShardExporter::LoadBuckets(const pb::ExportRequest& request) {
  pb::ManifestRequest manifest_request;
  manifest_request.set_shard(request.shard());
  manifest_request.set_snapshot(request.snapshot());
  pb::RecoveryManifest manifest = co_await fetch_manifest_(manifest_request, {});
  std::unique_ptr<ExportBuckets> buckets;
  std::optional<Error> error;
  for (int added_count = 0;;) {
    if (added_count == 0) {
      if (buckets) co_await RunJob(runtime_, kExportPool, [&] { buckets.reset(); });
      size_t total_bytes = 0;
      for (const pb::RecoveryManifest::Entry& entry : manifest.entries())
        total_bytes += entry.location().segment().size();
      buckets = std::make_unique<ExportBuckets>(row_cache_, config_, request, total_bytes,
                                                std::min(kMaxPageBytes, tuning_.round_buffer_bytes / 4),
                                                tuning_.round_buffer_bytes);
    }
    error = co_await CatchError(AddEntries(request, manifest, *buckets, added_count));
    if (!error) break;
    Result<pb::RecoveryManifest> next = co_await CatchError(fetch_manifest_(manifest_request, {}));
    if (!next.IsOk()) error = next.GetError();
    if (!next.IsOk() || HaveSamePrefix(manifest, next.GetValue(), manifest.entries_size())) break;
    CountProbe("export_segments_replaced");
    if (!HaveSamePrefix(manifest, next.GetValue(), added_count)) added_count = 0;
    manifest = std::move(next.GetValue());
  }
  // Freeing the buckets of a large shard would block the event loop.
  co_await RunJob(runtime_, kExportPool, [&] { error ? buckets.reset() : buckets->Finish(); });
  if (error) throw Error(*error);
  co_return buckets;
}

Task<pb::ExportReply> ShardExporter::ReadPages(const pb::ExportRequest& request, CachedShard& cached) {
  if (!cached.buckets) {
    co_await load_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
      // A retry may have waited for the load of its first attempt.
      if (cached.buckets) co_return;
      if (request.cursor() != 0) CountProbe("export_resumed");
      cached.buckets = co_await LoadBuckets(request);
      cached.max_expire_time = runtime_.GetMonotonicTime() + max_age_;
    });
  }
  pb::ExportReply reply;
  const auto append_pages = [&] {
    if (request.has_cursor()) return cached.buckets->AppendPage(request.cursor(), reply);
    do {
      cached.buckets->AppendPage(reply.next_cursor(), reply);
      if (reply.ByteSizeLong() > tuning_.max_export_reply_bytes) {
        reply = {};
        throw Error(ErrorCode::kInvalid,
                    "the export of shard {} exceeds the limit of {} bytes per reply, a sixteenth of "
                    "--memory-limit. Read it in pages, with CURSOR 0",
                    request.shard(), tuning_.max_export_reply_bytes);
      }
    } while (reply.next_cursor() != 0);
  };
  const auto run_job = [&] { return RunJob(runtime_, kExportPool, append_pages); };
  if (request.has_cursor()) {
    co_await run_job();
  } else {
    co_await whole_reply_lock_.RunExclusively(StateLock::Priority::kBackground, run_job);
  }
  co_return reply;
}

Task<pb::ExportReply> ShardExporter::ExportShard(pb::ExportRequest request) {
  const Key key{request.snapshot(), request.shard(), request.with_users(), request.with_lists(),
                request.with_items()};
  const auto [entry, is_new] = cached_shards_.try_emplace(key, std::make_shared<CachedShard>());
  const std::shared_ptr<CachedShard> cached = entry->second;
  ++cached->call_count;
  if (is_new) SpawnTask(runtime_, [this, key, cached] { return DropWhenIdle(key, cached); });

  const Duration start_time = runtime_.GetMonotonicTime();
  Result<pb::ExportReply> reply = co_await CatchError(ReadPages(request, *cached));
  const Duration now = runtime_.GetMonotonicTime();
  --cached->call_count;
  call_ended_.NotifyAll();
  if (!reply.IsOk() || now >= cached->max_expire_time) {
    // After an unreadable row, the retry must load the shard again.
    ForgetShard(key, *cached);
    cached->expire_time = now;
  } else if (reply.GetValue().next_cursor() != 0) {
    cached->expire_time = now + idle_timeout_;
  } else {
    // The longer the call took, the likelier has its client timed out, and will repeat it.
    cached->expire_time = now + std::min(now - start_time, idle_timeout_);
  }
  cached->expire_time = std::min(cached->expire_time, cached->max_expire_time);
  co_return std::move(reply.GetValue());
}

void ShardExporter::ForgetShard(const Key& key, const CachedShard& cached) {
  const auto entry = cached_shards_.find(key);
  if (entry != cached_shards_.end() && entry->second.get() == &cached) cached_shards_.erase(entry);
}

Task<> ShardExporter::DropWhenIdle(Key key, std::shared_ptr<CachedShard> cached) {
  while (cached->call_count > 0 || cached->expire_time > runtime_.GetMonotonicTime()) {
    co_await call_ended_.Wait(cached->call_count > 0 ? kNoTimeout
                                                     : cached->expire_time - runtime_.GetMonotonicTime());
  }
  ForgetShard(key, *cached);
  if (cached->buckets) co_await RunJob(runtime_, kExportPool, [&] { cached->buckets.reset(); });
}

}  // namespace snapknn::engine
