// Serves the pages of KNN.EXPORT from a snapshot's segments, beside the rounds.
#pragma once

#include "engine/history/export_buckets.h"
#include "engine/rows/state_lock.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

// The first request for a shard reads its segments into ExportBuckets. Those serve the following pages, and
// are dropped soon after the last page, after an idle timeout, or at a maximum age. They are only a cache, so
// any node serves any cursor. The methods run on the event loop.
class ShardExporter {
 public:
  using ManifestFetcher = std::function<Task<pb::RecoveryManifest>(pb::ManifestRequest, std::stop_token)>;

  ShardExporter(Runtime& runtime, segments::SegmentClient& segments, row_store::RowCache& row_cache,
                ManifestFetcher fetch_manifest, const ClusterConfig& config, const Tuning& tuning);

  // The snapshot must be pinned. Throws Error(kInvalid) if a request without a cursor exceeds
  // Tuning::max_export_reply_bytes.
  Task<pb::ExportReply> ExportShard(pb::ExportRequest request);

 private:
  // The key has the snapshot, the shard and the three selections.
  using Key = std::tuple<uint64_t, uint32_t, bool, bool, bool>;
  // All calls for one key share this, so a retry takes over the load of a call whose client has gone.
  struct CachedShard {
    std::unique_ptr<ExportBuckets> buckets;
    size_t call_count = 0;
    Duration expire_time{};
    Duration max_expire_time = Duration::max();  // It is set once the buckets are loaded.
  };

  Task<std::unique_ptr<ExportBuckets>> LoadBuckets(const pb::ExportRequest& request);
  // Adds the entries of `manifest` from `added_count` on to `buckets`, and counts them there.
  Task<> AddEntries(const pb::ExportRequest& request, pb::RecoveryManifest manifest, ExportBuckets& buckets,
                    int& added_count);
  Task<pb::ExportReply> ReadPages(const pb::ExportRequest& request, CachedShard& cached);
  Task<> DropWhenIdle(Key key, std::shared_ptr<CachedShard> cached);
  void ForgetShard(const Key& key, const CachedShard& cached);

  Runtime& runtime_;
  segments::SegmentClient& segments_;
  row_store::RowCache& row_cache_;
  const ManifestFetcher fetch_manifest_;
  const ClusterConfig config_;
  const Tuning tuning_;
  // The buckets may be spilled and may hold deleted users, so both are shorter than config.erase_timeout.
  const Duration max_age_;
  const Duration idle_timeout_;
  // One shard loads at a time, which bounds the memory and the threads that exports take.
  StateLock load_lock_;
  StateLock whole_reply_lock_{runtime_};  // The same for the replies without a cursor.
  std::map<Key, std::shared_ptr<CachedShard>> cached_shards_;
  Signal call_ended_{runtime_};
};

}  // namespace snapknn::engine
