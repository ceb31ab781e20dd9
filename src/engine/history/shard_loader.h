// Rebuilds a shard from its checkpoint and the deltas after it.
#pragma once

#include "engine/shard/shard.h"
#include "segments/segment_client.h"

namespace snapknn::engine {

// The sections of one shard in one delta.
struct LoadedDelta {
  const pb::RecoveryManifest::Entry* entry;
  uint64_t round;
  std::string user_section;
  std::string primary_section;
};

// Applies and clears the user sections of `batch`. Only the snapshots of `oldest_round` and
// `published_round`, and the newest round, stay readable.
void ApplyUserSections(std::span<LoadedDelta> batch, uint64_t oldest_round, uint64_t published_round,
                       UserShard& users);

struct ShardLoader {
  using BatchHandler = std::function<Task<>(std::span<LoadedDelta> batch)>;

  // Applies `manifest` to those parts of `shard` that exist, which must hold the rounds before it.
  // Sets `applied_count` to the number of entries that it has applied, also if `stop` makes it throw.
  Task<> LoadShard(const pb::RecoveryManifest& manifest, Shard& shard, int* applied_count = nullptr) const;
  // Reads the sections of those parts of `shard` that exist, and passes them to `handle_batch` in order.
  Task<> ReadDeltas(const pb::RecoveryManifest& manifest, const Shard& shard,
                    BatchHandler handle_batch) const;

  Runtime& runtime;
  segments::SegmentClient& client;
  std::stop_token stop;
  // These are the rounds of the oldest and the newest snapshot that the shard must serve.
  uint64_t oldest_round = 0;
  uint64_t published_round = 0;
  // The loader reads about this many bytes while it applies as many others.
  size_t batch_bytes;
  Pool pool = Pool::kCompute;
  segments::Priority priority = segments::Priority::kForeground;
  // If it is set, the loader adds the size of each section that it reads.
  uint64_t* read_byte_count = nullptr;
};

}  // namespace snapknn::engine
