#include "coordinator/log/log_range.h"

#include "coordinator/capacity/label_model.h"
#include "engine/rows/row_loads.h"

namespace snapknn::coordinator {
namespace {

// The bytes beside an entry's vectors, labels, filters and exclusions are taken for removed IDs.
uint64_t EstimateRemovalBytes(const pb::LogEntry& entry, Space space) {
  const uint64_t vector_count = entry.item_count() + entry.user_count();
  const uint64_t row_bytes = vector_count * sizeof(float) * space.dimension +
                             (vector_count + entry.exclusion_count()) * 2 * sizeof(uint64_t) +
                             entry.label_bytes();
  return entry.segment().size() - std::min(entry.segment().size(), row_bytes);
}

// Returns the bytes that all nodes together receive. Removed IDs reach every node. An exclusion may displace
// an older one, whose score request carries the user's vector.
uint64_t EstimateRoundBytes(const pb::LogEntry& entry, Space space, size_t node_count) {
  return entry.segment().size() + EstimateRemovalBytes(entry, space) * (node_count - 1) +
         entry.exclusion_count() * sizeof(float) * space.dimension;
}

double EstimateLoad(const pb::LogEntry& entry, Space space, const engine::RowLoads& loads) {
  return entry.item_count() * loads.item + entry.user_count() * loads.user +
         entry.exclusion_count() * loads.exclusion + entry.label_bytes() +
         EstimateRemovalBytes(entry, space) * loads.removal / sizeof(uint64_t);
}

// Returns the most partitions of `plan` that one node owns.
uint64_t CountMaxOwnedPartitions(const pb::Plan& plan, uint32_t shard_count) {
  std::map<rpc::NodeId, uint64_t> counts;
  uint64_t max_count = 0;
  for (const pb::Plan::Group& group : plan.groups()) {
    for (const auto [node, count] : rpc::ListOwnerRuns(group, shard_count))
      max_count = std::max(max_count, counts[node] += count);
  }
  return max_count;
}

// Returns the most shards whose new items may reach one node. Without users, an item goes only to its shard's
// primary and to the owner of its partition, and during a move also to the next owner.
uint64_t CountReceivedShards(const ClusterState& state) {
  const rpc::Topology& topology = *state.topology;
  if (state.head.totals().user_count() > 0) return topology.GetShardCount();
  // The group size is rounded.
  auto max_count = static_cast<uint64_t>(topology.GetShardCount() / (topology.GetMinGroupSize() - 0.5));
  std::map<rpc::NodeId, uint64_t> shard_counts;
  for (uint32_t shard = 0; shard < topology.GetShardCount(); ++shard)
    max_count = std::max(max_count, ++shard_counts[topology.GetPrimary(shard)]);
  return max_count + CountMaxOwnedPartitions(topology.GetPlacement().next_plan(), topology.GetShardCount());
}

// Returns the part of an entry's load that reaches no node with at most `shard_count` shards. The ID of a
// replaced item still reaches every node.
double EstimateSpreadLoad(const pb::LogEntry& entry, uint64_t shard_count, const engine::RowLoads& loads) {
  if (entry.max_shard_item_count() == 0) return 0;
  const uint64_t received_count = std::min(entry.item_count(), shard_count * entry.max_shard_item_count());
  return (entry.item_count() - received_count) * (loads.item - sizeof(uint64_t));
}

}  // namespace

LogRange ChooseLogRange(const ClusterState& state, const ClusterConfig& config, const Tuning& tuning,
                        uint64_t end_position) {
  const size_t node_count = state.topology->GetLiveNodes().size();
  const pb::SnapshotRecord& totals = state.head.totals();
  const double stored_label_bytes = 1.0 * totals.label_bytes() / std::max<uint64_t>(totals.item_count(), 1);
  const engine::RowLoads loads = engine::EstimateRowLoads(config.space, *state.topology, stored_label_bytes);
  const pb::RecordProgress& progress = state.head.record_progress();
  LogRange range;
  uint64_t byte_count = 0;
  double free_bytes = tuning.max_round_load_bytes;
  const uint64_t received_shard_count = CountReceivedShards(state);
  // A holder of an entry scatters all of its items, however they spread. The key is the first holder.
  std::map<rpc::NodeId, double> scattered_bytes;
  int first_entry = static_cast<int>(progress.entry_count());
  for (auto row = state.log.rows.upper_bound(state.head.processed_position());
       row != state.log.rows.end() && row->first <= end_position &&
       byte_count < tuning.round_bytes_per_node * node_count;
       ++row) {
    for (int index = std::exchange(first_entry, 0); index < row->second.entries_size(); ++index) {
      const pb::LogEntry& entry = row->second.entries(index);
      const uint64_t first_row = range.entries.empty() ? progress.row_count() : 0;
      // The updated items may be those with the most labels.
      const double excess_label_bytes =
          std::max(0.0, ComputeMaxKeptLabelBytes(state.head, entry.updated_item_count()) -
                            entry.updated_item_count() * stored_label_bytes);
      const double load = excess_label_bytes + EstimateLoad(entry, config.space, loads) -
                          EstimateSpreadLoad(entry, received_shard_count, loads);
      const pb::SegmentLocation location = state.segments.LocateSegment(entry.segment());
      double& holder_bytes = scattered_bytes[location.nodes().empty() ? rpc::kNoNode : location.nodes(0)];
      holder_bytes += entry.item_count() * loads.item;
      const bool fits = load <= free_bytes && holder_bytes <= tuning.max_round_load_bytes;
      if (!fits && !range.entries.empty()) return range;
      range.entries.push_back(entry);
      range.load_bytes = std::min<double>(
          tuning.max_round_load_bytes,
          std::max({range.load_bytes, tuning.max_round_load_bytes - free_bytes + load, holder_bytes}));
      if (!fits || first_row > 0) {
        range.slice.emplace().set_first_row(first_row);
        range.slice->set_max_bytes(free_bytes);
        range.slice->set_mean_label_bytes(
            stored_label_bytes + excess_label_bytes / std::max<uint64_t>(entry.updated_item_count(), 1));
        return range;
      }
      free_bytes -= load;
      byte_count += EstimateRoundBytes(entry, config.space, node_count);
    }
  }
  return range;
}

LogProgress AdvanceLog(const ClusterState& state, size_t entry_count, uint64_t next_row) {
  LogProgress progress{state.head.processed_position()};
  entry_count += state.head.record_progress().entry_count();
  while (entry_count > 0) {
    const auto& entries = state.log.rows.at(progress.processed_position + 1).entries();
    if (std::cmp_less(entry_count, entries.size())) break;
    entry_count -= entries.size();
    for (const pb::LogEntry& entry : entries) {
      SNAPKNN_CHECK(entry.first_position() == progress.processed_position + 1);
      progress.processed_position += entry.request_count();
      progress.finished_entries.push_back(entry);
    }
  }
  progress.record_progress.set_entry_count(entry_count);
  progress.record_progress.set_row_count(next_row);
  return progress;
}

}  // namespace snapknn::coordinator
