#include "engine/shard_exporter.h"

#include "base/probe.h"

namespace snapknn::engine {
namespace {

constexpr Pool kPool = Pool::kBackground;
// The event loop encodes a page in about a millisecond.
constexpr size_t kMaxPageBytes = 2 << 20;
constexpr Duration kMaxIdleTimeout = 1min;

}  // namespace

ShardExporter::ShardExporter(Runtime& runtime, storage::SegmentClient& segments, store::RowCache& row_cache,
                             ManifestFetcher fetch_manifest, const ClusterConfig& config,
                             const Tuning& tuning)
    : runtime_(runtime),
      segments_(segments),
      row_cache_(row_cache),
      fetch_manifest_(std::move(fetch_manifest)),
      config_(config),
      tuning_(tuning),
      idle_timeout_(std::min<Duration>(kMaxIdleTimeout, config.erase_timeout / 4)),
      load_lock_(runtime) {}

Task<std::shared_ptr<const ExportBuckets>> ShardExporter::LoadBuckets(const pb::ExportRequest& request) {
  pb::ManifestRequest manifest_request;
  manifest_request.set_shard(request.shard());
  manifest_request.set_snapshot(request.snapshot());
  const pb::RecoveryManifest manifest = co_await fetch_manifest_(manifest_request, {});
  size_t total_bytes = 0;
  for (const pb::RecoveryManifest::Entry& entry : manifest.entries())
    total_bytes += entry.location().segment().size();
  auto buckets = std::make_shared<ExportBuckets>(row_cache_, config_, request, total_bytes,
                                                 std::min(kMaxPageBytes, tuning_.round_buffer_bytes / 4),
                                                 tuning_.round_buffer_bytes);

  // The parts of this shard stay empty. They select the sections that the loader reads.
  Shard shard{request.shard()};
  if (request.with_users() || request.with_lists()) shard.CreateUsers(row_cache_, config_, 0);
  if (request.with_users() || request.with_items()) shard.CreatePrimaryState(row_cache_, config_);
  const ShardLoader loader{.runtime = runtime_,
                           .client = segments_,
                           .batch_bytes = tuning_.delta_bytes,
                           .priority = storage::Priority::kBackground};
  const std::optional<Error> error =
      co_await CatchError(loader.ReadDeltas(manifest, shard, [&](std::span<LoadedDelta> batch) -> Task<> {
        co_await RunJob(runtime_, kPool, [&] {
          for (LoadedDelta& delta : batch) buckets->AddDelta(LoadedDelta(std::move(delta)));
        });
      }));
  // Freeing the buckets of a large shard would block the event loop.
  co_await RunJob(runtime_, kPool, [&] { error ? buckets.reset() : buckets->Finish(); });
  if (error) throw Error(*error);
  co_return buckets;
}

Task<pb::ExportReply> ShardExporter::ReadAllPages(const pb::ExportRequest& request) {
  pb::ExportReply reply;
  co_await load_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    std::shared_ptr<const ExportBuckets> buckets = co_await LoadBuckets(request);
    co_await RunJob(runtime_, kPool, [&] {
      const std::shared_ptr<const ExportBuckets> owned_buckets = std::move(buckets);
      do {
        owned_buckets->AppendPage(reply.next_cursor(), reply);
        if (reply.ByteSizeLong() > tuning_.max_export_reply_bytes) {
          reply = {};
          throw Error(ErrorCode::kInvalid,
                      "the export of shard {} exceeds the limit of {} bytes per reply, a sixteenth of "
                      "--memory-limit. Read it in pages, with CURSOR 0",
                      request.shard(), tuning_.max_export_reply_bytes);
        }
      } while (reply.next_cursor() != 0);
    });
  });
  co_return reply;
}

Task<pb::ExportReply> ShardExporter::ExportShard(pb::ExportRequest request) {
  if (!request.has_cursor()) co_return co_await ReadAllPages(request);
  const Key key{request.snapshot(), request.shard(), request.with_users(), request.with_lists(),
                request.with_items()};
  std::shared_ptr<const ExportBuckets> buckets;
  const auto find_buckets = [&] {
    const auto cached = cached_shards_.find(key);
    if (cached == cached_shards_.end() || !cached->second.buckets) return false;
    cached->second.expire_time = runtime_.GetMonotonicTime() + idle_timeout_;
    buckets = cached->second.buckets;
    return true;
  };
  if (!find_buckets()) {
    co_await load_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
      // A retry may have waited for the load of its first attempt.
      if (find_buckets()) co_return;
      if (request.cursor() != 0) CountProbe("export_resumed");
      buckets = co_await LoadBuckets(request);
      const CachedShard cached{buckets, runtime_.GetMonotonicTime() + idle_timeout_};
      if (cached_shards_.insert_or_assign(key, cached).second)
        SpawnTask(runtime_, [this, key] { return DropWhenIdle(key); });
    });
  }

  pb::ExportReply reply;
  const std::optional<Error> error =
      co_await CatchError(RunJob(runtime_, kPool, [&] { buckets->AppendPage(request.cursor(), reply); }));
  // After an unreadable row, the retry must load the shard again.
  if (error || reply.next_cursor() == 0) {
    const auto cached = cached_shards_.find(key);
    if (cached != cached_shards_.end() && cached->second.buckets == buckets) cached->second.buckets.reset();
  }
  if (buckets.use_count() == 1) co_await RunJob(runtime_, kPool, [&] { buckets.reset(); });
  if (error) throw Error(*error);
  co_return reply;
}

Task<> ShardExporter::DropWhenIdle(Key key) {
  const CachedShard& cached = cached_shards_.at(key);
  while (cached.expire_time > runtime_.GetMonotonicTime())
    co_await SleepFor(runtime_, cached.expire_time - runtime_.GetMonotonicTime());
  auto entry = cached_shards_.extract(key);
  co_await RunJob(runtime_, kPool, [&] { entry.mapped().buckets.reset(); });
}

}  // namespace snapknn::engine
