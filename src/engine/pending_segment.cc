#include "engine/pending_segment.h"

#include "protocol/records.h"

namespace snapknn::engine {

void PendingSegment::AddSection(uint32_t shard, uint64_t key, std::string contents) {
  if (contents.empty()) return;
  if (shards.empty() || shards.back() != shard) shards.push_back(shard);
  byte_count += contents.size();
  sections.push_back({key, std::move(contents)});
}

void PackDeltas(std::vector<PendingSegment>& segments, uint32_t shard, ShardDeltas deltas,
                size_t segment_bytes) {
  const size_t count = std::max(deltas.user_deltas.size(), deltas.primary_deltas.size());
  deltas.user_deltas.resize(count);
  deltas.primary_deltas.resize(count);
  for (size_t index = 0; index < count; ++index) {
    // A segment has one section per key.
    if (index > 0 || segments.empty() || segments.back().byte_count >= segment_bytes) segments.emplace_back();
    PendingSegment& segment = segments.back();
    segment.AddSection(shard, GetUserSection(shard), std::move(deltas.user_deltas[index]));
    segment.AddSection(shard, GetPrimarySection(shard), std::move(deltas.primary_deltas[index]));
    segment.new_item_count += std::exchange(deltas.new_item_count, 0);
  }
}

Task<> SegmentWriter::StoreSegments(std::vector<PendingSegment> segments, pb::StepReply& reply) const {
  // A node with more threads has larger rounds, which have more segments.
  const size_t concurrency = std::max<size_t>(2, runtime.GetParallelRunner().GetThreadCount() / 4);
  std::vector<pb::StepReply::Deltas*> entries;
  for (const PendingSegment& segment : segments) {
    entries.push_back(segment.has_changed_users ? reply.mutable_changed_users() : reply.add_deltas());
    entries.back()->mutable_shards()->Assign(segment.shards.begin(), segment.shards.end());
  }
  const auto store_segment = [&](size_t index) -> Task<> {
    const pb::StoredSegment stored =
        co_await client.WriteSegment(gc_generation, std::move(segments[index].sections), stop, priority);
    *entries[index]->mutable_stored() = stored;
    if (segments[index].has_changed_users) co_return;
    pb::Counters counters;
    counters.set_delta_bytes(stored.segment().size());
    counters.mutable_record()->set_item_delivery_count(segments[index].new_item_count *
                                                       client.CountRemoteCopies(stored));
    AddCounters(*reply.mutable_counters(), counters);
  };
  co_await RunConcurrently(runtime, segments.size(), store_segment, concurrency);
}

}  // namespace snapknn::engine
