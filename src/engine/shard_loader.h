// Rebuilds a shard from its checkpoint and the deltas after it.
#pragma once

#include "engine/shard.h"
#include "storage/segment_client.h"

namespace snapknn::engine {

struct ShardLoader {
  // Applies `manifest` to those parts of `shard` that exist, which must be empty.
  Task<> LoadShard(const pb::RecoveryManifest& manifest, Shard& shard) const;

  Runtime& runtime;
  storage::SegmentClient& client;
  std::stop_token stop;
  // These are the rounds of the oldest and the newest snapshot that the shard must serve.
  uint64_t oldest_round;
  uint64_t published_round;
  // The loader reads about this many bytes while it applies as many others.
  size_t batch_bytes;
};

}  // namespace snapknn::engine
