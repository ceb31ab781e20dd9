// Serves the pages of KNN.EXPORT from a snapshot's segments, beside the rounds.
#pragma once

#include "engine/export_buckets.h"
#include "engine/state_lock.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

// The first request for a shard reads its segments into ExportBuckets. Those serve the following pages, and
// are dropped after the last page or an idle timeout. They are only a cache, so any node serves any cursor.
// The methods run on the event loop.
class ShardExporter {
 public:
  using ManifestFetcher = std::function<Task<pb::RecoveryManifest>(pb::ManifestRequest, std::stop_token)>;

  ShardExporter(Runtime& runtime, storage::SegmentClient& segments, store::RowCache& row_cache,
                ManifestFetcher fetch_manifest, const ClusterConfig& config, const Tuning& tuning);

  // The snapshot must be pinned. Throws Error(kInvalid) if a request without a cursor exceeds
  // Tuning::max_export_reply_bytes.
  Task<pb::ExportReply> ExportShard(pb::ExportRequest request);

 private:
  // The key has the snapshot, the shard and the three selections.
  using Key = std::tuple<uint64_t, uint32_t, bool, bool, bool>;
  struct CachedShard {
    std::shared_ptr<const ExportBuckets> buckets;
    Duration expire_time;
  };

  Task<std::shared_ptr<const ExportBuckets>> LoadBuckets(const pb::ExportRequest& request);
  Task<pb::ExportReply> ReadAllPages(const pb::ExportRequest& request);
  Task<> DropWhenIdle(Key key);

  Runtime& runtime_;
  storage::SegmentClient& segments_;
  store::RowCache& row_cache_;
  const ManifestFetcher fetch_manifest_;
  const ClusterConfig config_;
  const Tuning tuning_;
  // The buckets may be spilled and may hold deleted users, so this is shorter than config.erase_timeout.
  const Duration idle_timeout_;
  // One shard loads at a time, which bounds the memory and the threads that exports take.
  StateLock load_lock_;
  std::map<Key, CachedShard> cached_shards_;
};

}  // namespace snapknn::engine
