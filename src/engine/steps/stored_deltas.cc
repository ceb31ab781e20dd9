#include "engine/steps/stored_deltas.h"

#include "base/bytes.h"
#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::engine {

bool ReadsStoredDeltas(const rpc::Topology& topology, uint32_t shard, const UserShard::Changes& changes,
                       size_t segment_bytes) {
  constexpr size_t kMaxDeltasPerSegment = 64;
  size_t byte_count = 0;
  for (const Buffer& delta : changes.deltas) byte_count += delta.GetSize();
  return topology.GetBackup(shard) != topology.GetPrimary(shard) && 2 * changes.hot_edit_bytes > byte_count &&
         byte_count >= segment_bytes / kMaxDeltasPerSegment;
}

StoredDeltaReader::StoredDeltaReader(Inbox& inbox) {
  for (const RowBatch<char>& batch : inbox.TakeBatches<StoredUserDelta>()) {
    const std::string_view bytes = ViewBytes(batch.attributes);
    deltas_.try_emplace({batch.ids[0], batch.target.shard},
                        Delta{batch.target.shard, LoadValue<uint64_t>(bytes),
                              ParseMessage<pb::SegmentLocation>(bytes.substr(sizeof(uint64_t)))});
  }
}

Task<> StoredDeltaReader::ReadPage(Runtime& runtime, segments::SegmentClient& client, size_t page_bytes,
                                   std::stop_token stop) {
  constexpr size_t kConcurrency = 8;
  CountProbe("backup_read_stored_delta");
  for (size_t byte_count = 0; HasDeltas() && byte_count <= page_bytes; byte_count += page_.back().byte_count)
    page_.push_back(std::move(deltas_.extract(deltas_.begin()).mapped()));
  const auto read_delta = [&](size_t index) -> Task<> {
    Delta& delta = page_[index];
    delta.bytes = co_await client.ReadSegment(delta.location, GetUserSection(delta.shard), stop);
  };
  co_await RunConcurrently(runtime, page_.size(), read_delta, kConcurrency);
}

void StoredDeltaReader::ApplyPage(Shards& shards, ParallelRunner& runner) {
  VisitShards(shards, runner, [&](const Shard& shard) {
    for (Delta& delta : page_) {
      if (delta.shard != shard.index) continue;
      SNAPKNN_CHECK(delta.bytes.size() == delta.byte_count);
      shard.users->ApplyDelta(std::exchange(delta.bytes, {}));
    }
  });
  page_.clear();
}

}  // namespace snapknn::engine
