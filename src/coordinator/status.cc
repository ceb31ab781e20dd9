#include "coordinator/status.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

std::string DescribeWait(const CoordinatorContext& context, const std::set<rpc::NodeId>& busy_nodes) {
  constexpr size_t kMaxNameCount = 4;
  std::string text = context.waiting_for;
  size_t name_count = 0;
  for (const rpc::NodeId node : busy_nodes) {
    if (text.empty()) break;
    if (name_count == kMaxNameCount)
      return fmt::format("{} and {} more", text, busy_nodes.size() - name_count);
    text += (name_count++ == 0 ? " on " : ", ") + context.GetTopology().GetMember(node).name();
  }
  return text;
}

void DescribeNodes(const CoordinatorContext& context, const Membership& membership,
                   pb::ClusterStatus& status) {
  const rpc::Topology* topology = context.state.topology.get();
  std::map<rpc::NodeId, uint64_t> shard_counts;
  for (uint32_t shard = 0; topology != nullptr && shard < topology->GetShardCount(); ++shard) {
    ++shard_counts[topology->GetPrimary(shard)];
  }
  std::set<std::string> responsive_names;
  for (const pb::Member& process : membership.ListResponsiveMembers())
    responsive_names.insert(process.name());

  for (const auto& [name, record] : membership.GetRecords()) {
    const rpc::NodeId node = topology != nullptr ? topology->FindNode(name) : rpc::kNoNode;
    const pb::Member& placed =
        node != rpc::kNoNode ? topology->GetMember(node) : pb::Member::default_instance();
    const bool is_responsive = responsive_names.contains(name);
    if (!is_responsive && (node == rpc::kNoNode || placed.is_retired())) continue;
    pb::NodeStatus& entry = *status.add_nodes() = record.usage;
    entry.set_name(name);
    entry.set_endpoint(record.member.endpoint());
    entry.set_http_endpoint(record.member.http_endpoint());
    entry.set_failure_domain(record.member.failure_domain());
    entry.set_primary_shard_count(shard_counts[node]);
    const bool is_joining =
        placed.incarnation() != record.member.incarnation() || placed.withheld_shard_count() > 0;
    entry.set_state(!is_responsive         ? "down"
                    : is_joining           ? "joining"
                    : placed.is_draining() ? "draining"
                                           : "live");
    if (record.member.peer_address() == context.rpc.GetOwnAddress()) status.set_coordinator(name);
  }
}

}  // namespace

pb::ClusterStatus DescribeCluster(const CoordinatorContext& context, const Membership& membership,
                                  const std::set<rpc::NodeId>& busy_nodes) {
  const ClusterState& state = context.state;
  pb::ClusterStatus status;
  status.set_dimension(context.config.space.dimension);
  status.set_k(context.config.k);
  status.set_metric(std::string(GetMetricName(context.config.space.metric)));
  status.set_snapshot_interval_ms(context.config.snapshot_interval.count());
  status.set_window_ms(context.config.window.count());
  if (state.topology) {
    status.set_shard_count(state.topology->GetShardCount());
    status.set_epoch(state.topology->GetEpoch());
  }
  const pb::StoredSnapshot& published = state.GetPublishedSnapshot();
  *status.mutable_snapshot() = published.record();
  if (published.due_time_ms() > 0) {
    const int64_t publication_time_ms =
        published.due_time_ms() + static_cast<int64_t>(published.record().lag_ms());
    status.set_snapshot_age_ms(std::max<int64_t>(0, membership.GetClusterTimeMs() - publication_time_ms));
  }
  status.set_cluster_id(fmt::format("{:016x}", state.head.revision().cluster_id()));
  status.set_phase(context.phase);
  status.set_waiting_for(DescribeWait(context, busy_nodes));
  status.set_last_position(state.head.last_position());
  status.set_pending_search_count(state.head.pending_search_count());
  status.mutable_phase_seconds()->insert(context.phase_seconds.begin(), context.phase_seconds.end());
  DescribeNodes(context, membership, status);
  return status;
}

}  // namespace snapknn::coordinator
