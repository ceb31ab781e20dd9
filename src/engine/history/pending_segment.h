// Packs the deltas of shards into segments, and makes those durable.
#pragma once

#include "engine/rows/buffer_store.h"
#include "engine/rows/exchange.h"
#include "protocol/step.pb.h"
#include "segments/segment_client.h"

namespace snapknn::engine {

// The section keys are part of the stored format. A user section holds concatenated UserEdit values, and a
// primary section holds a pb::PrimaryDelta.
constexpr uint64_t GetUserSection(uint32_t shard) { return uint64_t{shard} * 2; }
constexpr uint64_t GetPrimarySection(uint32_t shard) { return uint64_t{shard} * 2 + 1; }

// The contents of one future segment.
struct PendingSegment {
  // Ignores empty contents. Shards must be added in ascending order.
  void AddSection(uint32_t shard, uint64_t key, std::string contents);
  // Adds the concatenation of `parts`, which is read only when the segment is stored.
  void AddSection(uint32_t shard, uint64_t key, std::vector<Buffer> parts);
  // Moves those parts into `sections`. May wait for the disk.
  void LoadSections();
  bool HasReader() const { return reader.has_value(); }

  // The segment serves KNN.CHANGES. Its key for a shard is the shard's index.
  bool has_changed_users = false;
  std::vector<uint32_t> shards;
  std::vector<segments::Section> sections;
  std::map<size_t, std::vector<Buffer>> section_parts;  // The key is an index into `sections`.
  size_t byte_count = 0;
  uint64_t new_item_count = 0;
  std::optional<rpc::NodeId> reader;  // See ShardDeltas.
};

// The changes of one shard in one round. The deltas of each kind apply in order.
struct ShardDeltas {
  std::vector<Buffer> user_deltas;
  std::vector<std::string> primary_deltas;
  uint64_t new_item_count = 0;
  // This node, the shard's backup, will read the user deltas from their segments.
  std::optional<rpc::NodeId> reader = {};
};

// Adds a shard's deltas to the last segment with their reader and to new ones. Consecutive user deltas share
// a section of at most `segment_bytes`, and a segment is closed once it has that size.
void PackDeltas(std::vector<PendingSegment>& segments, uint32_t shard, ShardDeltas deltas,
                size_t segment_bytes);

// Writes the segments of one step.
struct SegmentWriter {
  // Makes the segments durable and appends them to `reply`, in order. The segments' readers get their
  // StoredUserDelta rows through `outbox`.
  Task<> StoreSegments(std::vector<PendingSegment> segments, pb::StepReply& reply,
                       Outbox* outbox = nullptr) const;

  Runtime& runtime;
  segments::SegmentClient& client;
  uint64_t gc_generation;
  std::stop_token stop;
  segments::Priority priority = segments::Priority::kForeground;
};

}  // namespace snapknn::engine
