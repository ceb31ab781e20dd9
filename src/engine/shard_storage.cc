#include "engine/shard_storage.h"

namespace snapknn::engine {

void BundleDeltas(std::vector<DeltaBundle>& bundles, uint32_t shard, std::vector<std::string> user_deltas,
                  std::vector<std::string> item_deltas, size_t delta_bytes) {
  for (size_t index = 0; index < std::max(user_deltas.size(), item_deltas.size()); ++index) {
    // A segment has one section per key.
    if (index > 0 || bundles.empty() || bundles.back().byte_count >= delta_bytes) bundles.emplace_back();
    DeltaBundle& bundle = bundles.back();
    bundle.shards.push_back(shard);
    const auto add_section = [&](uint64_t key, std::vector<std::string>& deltas) {
      if (index >= deltas.size()) return;
      bundle.byte_count += deltas[index].size();
      bundle.sections.push_back({key, std::move(deltas[index])});
    };
    add_section(GetUserSection(shard), user_deltas);
    add_section(GetItemSection(shard), item_deltas);
  }
}

std::vector<DeltaBundle> CreateCheckpoint(const Shard& shard, size_t delta_bytes) {
  std::vector<DeltaBundle> bundles;
  BundleDeltas(bundles, shard.index, shard.users->CreateCheckpoint(delta_bytes),
               shard.items->CreateCheckpoint(delta_bytes), delta_bytes);
  return bundles;
}

Task<> StoreBundles(Runtime& runtime, storage::SegmentClient& segments, std::vector<DeltaBundle> bundles,
                    uint64_t segment_epoch, std::stop_token stop, pb::StepReply& reply) {
  constexpr size_t kConcurrency = 2;
  for (const DeltaBundle& bundle : bundles) {
    reply.add_deltas()->mutable_shards()->Assign(bundle.shards.begin(), bundle.shards.end());
  }
  const auto store_bundle = [&](size_t index) -> Task<> {
    pb::StoredSegment stored =
        co_await segments.WriteSegment(segment_epoch, std::move(bundles[index].sections), stop);
    pb::Counters counters;
    counters.set_delta_bytes(stored.segment().size());
    counters.mutable_record()->set_item_delivery_count(bundles[index].new_item_count *
                                                       segments.CountRemoteCopies(stored));
    AddCounters(*reply.mutable_counters(), counters);
    *reply.mutable_deltas(static_cast<int>(index))->mutable_stored() = std::move(stored);
  };
  co_await RunConcurrently(runtime, bundles.size(), store_bundle, kConcurrency);
}

Task<> LoadShard(Runtime& runtime, storage::SegmentClient& segments, const pb::Chain& chain, Shard& shard,
                 std::stop_token stop) {
  constexpr int kLinksPerBatch = 32;
  for (int first = 0; first < chain.links_size(); first += kLinksPerBatch) {
    const int count = std::min(kLinksPerBatch, chain.links_size() - first);
    std::vector<std::string> user_deltas(count);
    std::vector<std::string> item_deltas(count);
    co_await RunConcurrently(runtime, count, [&](size_t index) -> Task<> {
      const pb::SegmentLocation& location = chain.links(first + static_cast<int>(index)).location();
      if (shard.users)
        user_deltas[index] = co_await segments.ReadSegment(location, GetUserSection(shard.index), stop);
      if (shard.items)
        item_deltas[index] = co_await segments.ReadSegment(location, GetItemSection(shard.index), stop);
    });
    co_await RunJob(runtime, Pool::kCompute, [&] {
      for (int index = 0; index < count; ++index) {
        if (shard.users) {
          shard.users->BeginRound(chain.links(first + index).round());
          shard.users->ApplyDelta(std::exchange(user_deltas[index], {}));
        }
        if (shard.items)
          shard.items->ApplyChanges(ItemChanges::DecodeDelta(std::exchange(item_deltas[index], {})));
      }
    });
  }
}

pb::ExportReply ExportShard(const Shard& shard, const pb::ExportRequest& request, Metric metric, uint32_t k) {
  pb::ExportReply reply;
  for (UserShard::Slot slot = 0; shard.users && slot < shard.users->GetUsers().size(); ++slot) {
    const User& user = shard.users->GetUsers()[slot];
    if (user.state == UserState::kAbsent) continue;
    AppendValue(*reply.mutable_user_ids(), user.id);
    if (request.with_users()) reply.mutable_user_vectors()->append(ViewBytes(shard.users->GetVector(slot)));
    for (size_t rank = 0; request.with_lists() && rank < std::min<size_t>(k, user.list.GetSize()); ++rank) {
      AppendValue(*reply.mutable_neighbor_ids(), user.list.GetIds()[rank]);
      AppendValue(*reply.mutable_neighbor_scores(),
                  ConvertDistanceToScore(metric, user.list.GetDistance(rank)));
    }
  }
  if (!shard.items) return reply;
  const Rows<ItemState>& items = shard.items->GetItems();
  reply.mutable_item_ids()->assign(ViewBytes(items.ids));
  reply.mutable_item_vectors()->assign(ViewBytes(items.vectors));
  for (const ItemState& state : items.attributes)
    AppendValue(*reply.mutable_expire_times(), state.expire_time_ms);
  return reply;
}

}  // namespace snapknn::engine
