#include "engine/shard_loader.h"

#include "engine/pending_segment.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

constexpr size_t kMaxBatchDeltaCount = 32;
// Smaller batches would only add round trips.
constexpr size_t kMinBatchBytes = 1 << 20;

void ApplyDelta(const ShardLoader& loader, LoadedDelta delta, Shard& shard) {
  if (shard.users) {
    shard.users->BeginRound(delta.entry->round(), loader.published_round);
    shard.users->ApplyDelta(delta.user_section);
  }
  if (shard.IsPrimary()) {
    const auto message = ParseMessage<pb::PrimaryDelta>(std::exchange(delta.primary_section, {}));
    shard.items->ApplyChanges(ItemChanges::DecodeDelta(message));
    shard.exclusions->ApplyDelta(message);
    shard.exclusions->CommitRound();
  }
  if (delta.entry->round() <= loader.published_round) shard.MarkPublished();
  shard.ReclaimVersions(loader.oldest_round);
}

}  // namespace

Task<> ShardLoader::LoadShard(const pb::RecoveryManifest& manifest, Shard& shard) const {
  co_await ReadDeltas(manifest, shard, [&](std::span<LoadedDelta> batch) -> Task<> {
    co_await RunJob(runtime, pool, [&] {
      for (LoadedDelta& delta : batch) ApplyDelta(*this, std::move(delta), shard);
    });
  });
}

Task<> ShardLoader::ReadDeltas(const pb::RecoveryManifest& manifest, const Shard& shard,
                               BatchHandler handle_batch) const {
  std::vector<LoadedDelta> read_batch;
  for (auto entry = manifest.entries().begin(); entry != manifest.entries().end() || !read_batch.empty();) {
    std::vector<LoadedDelta> applied_batch = std::exchange(read_batch, {});
    for (size_t byte_count = 0;
         entry != manifest.entries().end() && byte_count < std::max(batch_bytes, kMinBatchBytes) &&
         read_batch.size() < kMaxBatchDeltaCount;
         ++entry) {
      byte_count += entry->location().segment().size();
      read_batch.push_back({&*entry});
    }
    // Each delta has two reads. The last task applies the previous batch meanwhile.
    co_await RunConcurrently(
        runtime, 2 * read_batch.size() + !applied_batch.empty(), [&](size_t task) -> Task<> {
          if (task == 2 * read_batch.size()) co_return co_await handle_batch(applied_batch);
          LoadedDelta& delta = read_batch[task / 2];
          const pb::SegmentLocation& location = delta.entry->location();
          if (task % 2 == 0 && shard.users)
            delta.user_section =
                co_await client.ReadSegment(location, GetUserSection(shard.index), stop, priority);
          if (task % 2 == 1 && shard.IsPrimary())
            delta.primary_section =
                co_await client.ReadSegment(location, GetPrimarySection(shard.index), stop, priority);
        });
  }
}

}  // namespace snapknn::engine
