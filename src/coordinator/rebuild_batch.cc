#include "coordinator/rebuild_batch.h"

#include <algorithm>

namespace snapknn::coordinator {

std::vector<pb::Partitions> TakeRebuildBatch(const rpc::Topology& topology, uint32_t shard_limit,
                                             std::map<uint32_t, pb::Partitions>& missing) {
  // In shards, by node.
  std::vector<double> sent_sizes(topology.GetPlacement().members_size());
  std::vector<double> received_sizes(sent_sizes.size());
  std::vector<pb::Partitions> batch;
  std::erase_if(missing, [&](const auto& entry) {
    const uint32_t shard = entry.first;
    const auto& regions = entry.second.regions();
    const double region_count = topology.GetPlan(shard).groups_size();
    double& sent_size = sent_sizes[topology.GetPrimary(shard)];
    const auto is_owner_full = [&](uint32_t region) {
      return received_sizes[topology.GetOwner(region, shard)] + 1 / region_count > 2.0 * shard_limit;
    };
    if (sent_size + regions.size() / region_count > shard_limit ||
        std::ranges::any_of(regions, is_owner_full))
      return false;
    sent_size += regions.size() / region_count;
    for (const uint32_t region : regions)
      received_sizes[topology.GetOwner(region, shard)] += 1 / region_count;
    batch.push_back(entry.second);
    return true;
  });
  return batch;
}

}  // namespace snapknn::coordinator
