#include "engine/history/pending_segment.h"

#include <ranges>

#include "base/bytes.h"
#include "base/probe.h"
#include "engine/rows/batch_types.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

// Sends a row for each user section. `section_sizes` has the key and the size of each section.
void SendLocation(Outbox& outbox, rpc::NodeId reader, uint64_t segment_index, const pb::StoredSegment& stored,
                  std::span<const std::pair<uint64_t, uint64_t>> section_sizes) {
  pb::SegmentLocation location;
  *location.mutable_segment() = stored.segment();
  for (const pb::Holder& holder : stored.holders()) location.add_nodes(holder.node());
  for (const auto& [key, size] : section_sizes) {
    const auto shard = static_cast<uint16_t>(key / 2);
    if (key != GetUserSection(shard)) continue;
    std::string row;
    AppendValue(row, size);
    row += location.SerializeAsString();
    outbox.SendRowsDirectly<StoredUserDelta>({{&segment_index, 1}, {}, row}, reader, {.shard = shard});
  }
}

}  // namespace

void PendingSegment::AddSection(uint32_t shard, uint64_t key, std::string contents) {
  if (contents.empty()) return;
  if (shards.empty() || shards.back() != shard) shards.push_back(shard);
  byte_count += contents.size();
  sections.push_back({key, std::move(contents)});
}

void PendingSegment::AddSection(uint32_t shard, uint64_t key, std::vector<Buffer> parts) {
  if (parts.empty()) return;
  if (shards.empty() || shards.back() != shard) shards.push_back(shard);
  for (const Buffer& part : parts) byte_count += part.GetSize();
  section_parts[sections.size()] = std::move(parts);
  sections.push_back({key});
}

void PendingSegment::LoadSections() {
  for (auto& [index, parts] : std::exchange(section_parts, {})) {
    size_t size = 0;
    for (const Buffer& part : parts) size += part.GetSize();
    sections[index].contents.reserve(size);
    for (Buffer& part : parts) sections[index].contents += *Buffer(std::move(part)).ReadBytes();
  }
}

void PackDeltas(std::vector<PendingSegment>& segments, uint32_t shard, ShardDeltas deltas,
                size_t segment_bytes) {
  std::vector<std::vector<Buffer>> user_sections;
  for (size_t section_bytes = 0; Buffer & delta : deltas.user_deltas) {
    section_bytes += delta.GetSize();
    if (user_sections.empty() || section_bytes > segment_bytes) {
      user_sections.emplace_back();
      section_bytes = delta.GetSize();
    }
    user_sections.back().push_back(std::move(delta));
  }
  if (user_sections.size() > 1) CountProbe("user_delta_split");
  const size_t count = std::max(user_sections.size(), deltas.primary_deltas.size());
  user_sections.resize(count);
  deltas.primary_deltas.resize(count);
  for (size_t index = 0; index < count; ++index) {
    // A segment has one section per key.
    const auto last =
        std::ranges::find(segments.rbegin(), segments.rend(), deltas.reader, &PendingSegment::reader);
    const bool is_new = index > 0 || last == segments.rend() || last->byte_count >= segment_bytes;
    PendingSegment& segment = is_new ? segments.emplace_back(PendingSegment{.reader = deltas.reader}) : *last;
    segment.AddSection(shard, GetUserSection(shard), std::move(user_sections[index]));
    segment.AddSection(shard, GetPrimarySection(shard), std::move(deltas.primary_deltas[index]));
    segment.new_item_count += std::exchange(deltas.new_item_count, 0);
  }
}

Task<> SegmentWriter::StoreSegments(std::vector<PendingSegment> segments, pb::StepReply& reply,
                                    Outbox* outbox) const {
  // A node with more threads has larger rounds, which have more segments.
  size_t concurrency = std::max<size_t>(2, runtime.GetParallelRunner().GetThreadCount() / 4);
  // Each reader has segments of its own, which are smaller.
  constexpr size_t kMaxSmallSegmentBytes = 4 << 20;
  if (std::ranges::any_of(segments, &PendingSegment::HasReader) &&
      std::ranges::max(segments | std::views::transform(&PendingSegment::byte_count)) <=
          kMaxSmallSegmentBytes)
    concurrency *= 2;
  std::vector<pb::StepReply::Deltas*> entries;
  for (const PendingSegment& segment : segments) {
    entries.push_back(segment.has_changed_users ? reply.mutable_changed_users() : reply.add_deltas());
    entries.back()->mutable_shards()->Assign(segment.shards.begin(), segment.shards.end());
  }
  const auto store_segment = [&](size_t index) -> Task<> {
    if (!segments[index].section_parts.empty())
      co_await RunJob(runtime, Pool::kStorage, [&] { segments[index].LoadSections(); });
    const std::optional<rpc::NodeId> reader = segments[index].reader;
    std::vector<std::pair<uint64_t, uint64_t>> section_sizes;
    for (const segments::Section& section : segments[index].sections)
      section_sizes.emplace_back(section.key, section.contents.size());
    const pb::StoredSegment stored = co_await client.WriteSegment(
        gc_generation, std::move(segments[index].sections), stop, priority, reader);
    if (reader) SendLocation(*outbox, *reader, index, stored, section_sizes);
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
