// The context of the steps on a cluster of one node, for tests and benchmarks.
#pragma once

#include "engine/steps/node_round.h"

namespace snapknn::engine {

struct SingleNode {
  // Node 0 is the primary of every shard. The rows for node `self` stay local.
  SingleNode(Space space, ListPolicy policy, uint32_t shard_count, rpc::NodeId self = 0)
      : topology(CreatePlacement(shard_count, self)),
        primaries(shard_count),
        outbox(topology, self, false),
        context{topology, region_maps, space, policy, primaries, runner, {}, inbox, outbox, reply} {
    const ClusterConfig config{.space = space, .k = policy.k};
    region_maps.emplace(0, partition::RegionMap(space));
    for (uint32_t index = 0; index < shard_count; ++index) {
      Shard& shard = shards[index] = {index};
      shard.CreateUsers(cache, config, 0);
      shard.CreatePrimaryState(cache, config);
      primaries[index] = &shard;
      changes.try_emplace(index);
    }
  }

  static pb::Placement CreatePlacement(uint32_t shard_count, rpc::NodeId backup) {
    pb::Placement placement;
    placement.mutable_schema()->set_shard_count(shard_count);
    for (rpc::NodeId node = 0; node <= backup; ++node) placement.add_members()->set_incarnation(1);
    placement.mutable_primaries()->Resize(static_cast<int>(shard_count), 0);
    placement.mutable_backups()->Resize(static_cast<int>(shard_count), backup);
    placement.mutable_plan()->add_groups()->add_nodes(0);
    return placement;
  }

  // Puts `rows` into the inbox of node 0.
  template <typename Type>
  void DeliverRows(const Rows<typename Type::Attribute>& rows, BatchTarget target = {}) {
    outbox.SendRows<Type>(rows.GetSpan(), rpc::NodeId{0}, target);
    inbox.AddMessages(outbox.TakeLocalMessages());
  }

  row_store::RowCache cache;
  const rpc::Topology topology;
  RegionMaps region_maps;
  Shards shards;
  std::vector<Shard*> primaries;
  RoundChanges changes;
  ParallelRunner runner;
  Inbox inbox;
  Outbox outbox;
  pb::StepReply reply;
  StepContext context;
};

}  // namespace snapknn::engine
