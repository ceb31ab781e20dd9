#include "engine/steps/owner_digest_sender.h"

namespace snapknn::engine {

OwnerDigestSender::OwnerDigestSender(const rpc::Topology& topology, rpc::NodeId self) {
  const pb::Plan& plan = topology.GetPlacement().plan();
  for (uint32_t region = 0; topology.HasStandbyOwners() && std::cmp_less(region, plan.groups_size());
       ++region) {
    if (std::ranges::count(topology.GetGroup(plan.id(), region), self) == 0) continue;
    for (uint32_t shard = 0; shard < topology.GetShardCount(); ++shard) {
      const rpc::NodeId standby_owner = topology.GetStandbyOwner(region, shard);
      if (standby_owner != rpc::kNoNode && topology.GetOwner(region, shard) == self)
        partitions_.push_back({region, shard, standby_owner});
    }
  }
}

void OwnerDigestSender::RecordDigests(absl::FunctionRef<RowDigest(uint32_t, uint32_t)> get_digest) {
  for (Partition& partition : partitions_) partition.digest = get_digest(partition.region, partition.shard);
}

void OwnerDigestSender::SendDigests(StepContext& context) {
  std::map<std::pair<rpc::NodeId, uint32_t>, Rows<RowDigest>> batches;
  for (Partition& partition : partitions_) {
    if (std::exchange(partition.sent_digest, partition.digest) != partition.digest)
      batches[{partition.standby_owner, partition.region}].AddRow(partition.shard, {}, partition.digest);
  }
  for (const auto& [key, rows] : batches) {
    const auto& [node, region] = key;
    context.outbox.SendRows<OwnerDigests>(rows.GetSpan(), node,
                                          {context.topology.GetPlacement().plan().id(), region});
  }
}

}  // namespace snapknn::engine
