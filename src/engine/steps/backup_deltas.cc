#include "engine/steps/backup_deltas.h"

#include "protocol/records.h"

namespace snapknn::engine {
namespace {

// Calls `apply` for each delta of `Type`, in the order of its shard. The deltas may arrive out of order, so
// one may have to wait for a later page.
template <typename Type>
void VisitBackupDeltas(StepContext& context, Shards& shards,
                       absl::FunctionRef<void(const Shard&, std::string_view)> apply) {
  struct DeltaQueue {
    uint64_t next_index = 0;
    std::map<uint64_t, RowBatch<char>> deltas;
  };
  std::map<uint32_t, DeltaQueue> queues;
  for (auto& page : context.inbox.TakePages<Type>(context.buffers.GetPageBytes())) {
    if (page.messages.empty()) continue;
    for (const RowBatch<char>& delta : page.TakeBatches())
      queues[delta.target.shard].deltas.emplace(delta.ids[0], delta);
    VisitShards(shards, context.runner, [&](const Shard& shard) {
      const auto queue = queues.find(shard.index);
      if (queue == queues.end()) return;
      for (auto& [next_index, deltas] = queue->second; const auto delta = deltas.extract(next_index);
           ++next_index)
        apply(shard, ViewBytes(delta.mapped().attributes));
    });
  }
}

}  // namespace

void SendBackupDeltas(StepContext& context, uint32_t shard, const ShardDeltas& deltas) {
  const rpc::NodeId backup = context.topology.GetBackup(shard);
  if (backup == context.topology.GetPrimary(shard)) return;
  const BatchTarget target{.shard = static_cast<uint16_t>(shard)};
  for (uint64_t index = 0; !deltas.reader && index < deltas.user_deltas.size(); ++index)
    context.outbox.SendRowsDirectly<UserDelta>({{&index, 1}, {}, *deltas.user_deltas[index].ReadBytes()},
                                               backup, target);
  for (uint64_t index = 0; index < deltas.primary_deltas.size(); ++index)
    context.outbox.SendRowsDirectly<ItemDelta>({{&index, 1}, {}, deltas.primary_deltas[index]}, backup,
                                               target);
  if (deltas.new_item_count == 0) return;
  pb::Counters counters;
  counters.mutable_record()->set_item_delivery_count(deltas.new_item_count);
  context.AddCounters(counters);
}

void ApplyUserDeltas(StepContext& context, Shards& shards) {
  VisitBackupDeltas<UserDelta>(
      context, shards, [](const Shard& shard, std::string_view delta) { shard.users->ApplyDelta(delta); });
}

std::map<uint32_t, std::vector<ItemChanges>> StageItemDeltas(StepContext& context, Shards& shards) {
  std::map<uint32_t, std::vector<ItemChanges>> item_changes;
  for (const auto& [index, shard] : shards) {
    if (shard.IsStandby()) item_changes.try_emplace(index);
  }
  VisitBackupDeltas<ItemDelta>(context, shards, [&](const Shard& shard, std::string_view bytes) {
    if (!shard.IsStandby()) return;
    const auto delta = ParseMessage<pb::PrimaryDelta>(bytes);
    shard.exclusions->ApplyDelta(delta);
    item_changes.at(shard.index).push_back(ItemChanges::DecodeDelta(delta));
  });
  return item_changes;
}

}  // namespace snapknn::engine
