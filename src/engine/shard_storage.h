// Writes a shard's deltas to segments, and rebuilds a shard from them.
#pragma once

#include "engine/step_context.h"
#include "storage/segment_client.h"

namespace snapknn::engine {

// The section keys are part of the stored format.
constexpr uint64_t GetUserSection(uint32_t shard) { return uint64_t{shard} * 2; }
constexpr uint64_t GetItemSection(uint32_t shard) { return uint64_t{shard} * 2 + 1; }

// The contents of one future segment.
struct DeltaBundle {
  std::vector<uint32_t> shards;
  std::vector<storage::Section> sections;
  size_t byte_count = 0;
  uint64_t new_item_count = 0;
};

// Adds a shard's deltas, in order, to the last bundle and to new ones. A bundle is closed once it has
// `delta_bytes`. Shards must be added in ascending order.
void BundleDeltas(std::vector<DeltaBundle>& bundles, uint32_t shard, std::vector<std::string> user_deltas,
                  std::vector<std::string> item_deltas, size_t delta_bytes);

std::vector<DeltaBundle> CreateCheckpoint(const Shard& shard, size_t delta_bytes);

// Makes the bundles durable and lists their segments in `reply`, in order.
Task<> StoreBundles(Runtime& runtime, storage::SegmentClient& segments, std::vector<DeltaBundle> bundles,
                    uint64_t segment_epoch, std::stop_token stop, pb::StepReply& reply);

// Applies `chain` to whichever of shard.users and shard.items is not null. Both must be empty.
Task<> LoadShard(Runtime& runtime, storage::SegmentClient& segments, const pb::Chain& chain, Shard& shard,
                 std::stop_token stop);

// Returns the requested parts of a loaded shard, with lists cut to `k`.
pb::ExportReply ExportShard(const Shard& shard, const pb::ExportRequest& request, Metric metric, uint32_t k);

}  // namespace snapknn::engine
