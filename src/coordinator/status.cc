#include "coordinator/status.h"

#include <algorithm>

#include "coordinator/placement/placement.h"
#include "coordinator/rounds/list_verification.h"

namespace snapknn::coordinator {
namespace {

// A smaller offset may come from a delayed heartbeat.
constexpr int64_t kMaxClockOffsetMs = 5000;

const char* GetNodeState(const pb::Member& process, const pb::Member& placed) {
  if (placed.incarnation() != process.incarnation() || placed.is_joining()) return "joining";
  return placed.is_draining() ? "draining" : "live";
}

}  // namespace

void StatusReporter::RecordProgress(uint64_t backlog_bytes) {
  const Duration now = term_.GetTime();
  uint64_t accepted_bytes = std::exchange(sampled_backlog_bytes_, backlog_bytes);
  for (auto row = state_.log.rows.upper_bound(sampled_position_); row != state_.log.rows.end(); ++row) {
    for (const pb::LogEntry& entry : row->second.entries()) accepted_bytes += entry.segment().size();
  }
  sampled_position_ = state_.head.last_position();
  // Paced writes are no load that could be completed: their backlog is small, and rarely empty.
  const bool is_paced = state_.ServesLists() && state_.GetSnapshotInterval(term_.GetConfig()) > 0s;
  load_progress_.RecordWork(now, accepted_bytes - std::min(accepted_bytes, backlog_bytes),
                            is_paced ? 0 : backlog_bytes);
  join_progress_.RecordRemainingWork(now, CountPendingSearches(state_));
  if (!state_.topology) return;
  const pb::Placement& placement = state_.topology->GetPlacement();
  replan_progress_.RecordRemainingWork(
      now, placement.has_next_plan() ? placement.schema().shard_count() - placement.moved_shard_count() : 0);
}

std::string StatusReporter::DescribeWait() const {
  if (recovery_.IsBlockedBySegments()) return repair_.DescribeUnavailableSegments();
  std::string text = phases_.GetWaitingFor();
  if (text.empty()) return text;
  const std::set<rpc::NodeId>& busy_nodes = steps_.GetBusyNodes();
  if (!busy_nodes.empty())
    text += " on " + state_.topology->FormatNames({busy_nodes.begin(), busy_nodes.end()});
  return phases_.GetFailure().empty() ? text : fmt::format("{}, after {}", text, phases_.GetFailure());
}

pb::ClusterStatus StatusReporter::DescribeCluster() const {
  pb::ClusterStatus status;
  DescribeSettings(status);
  DescribeSnapshot(status);
  DescribeWork(status);
  if (state_.topology) DescribeSegments(status);
  DescribeNodes(status);
  return status;
}

void StatusReporter::DescribeSettings(pb::ClusterStatus& status) const {
  const ClusterConfig& config = term_.GetConfig();
  status.set_cluster_id(fmt::format("{:016x}", state_.head.revision().cluster_id()));
  status.set_cluster_version(state_.head.format_version());
  status.set_model(config.model);
  status.set_reads(pb::ReadSetting::Mode_Name(state_.head.reads().mode()));
  *status.mutable_read_destinations() = state_.head.reads().destinations();
  *status.mutable_switch_lock() = state_.head.switch_lock();
  status.set_dimension(config.space.dimension);
  status.set_k(config.k);
  status.set_metric(std::string(GetMetricName(config.space.metric)));
  status.set_snapshot_interval_ms(state_.GetSnapshotInterval(term_.GetConfig()).count());
  status.set_window_ms(config.window.count());
  status.set_exclusion_limit(config.exclusion_limit);
  if (!state_.topology) return;
  status.set_shard_count(state_.topology->GetShardCount());
  status.set_shard_hash(std::string(GetShardHashName(state_.topology->GetShardMap().GetHash())));
  status.set_epoch(state_.topology->GetEpoch());
}

void StatusReporter::DescribeSnapshot(pb::ClusterStatus& status) const {
  const pb::StoredSnapshot& published = state_.GetPublishedSnapshot();
  *status.mutable_snapshot() = published.record();
  if (membership_.GetMajorityTimeMs()) status.set_cluster_time_ms(membership_.GetClusterTimeMs());
  if (published.due_time_ms() <= 0) return;
  const int64_t publication_time_ms =
      published.due_time_ms() + static_cast<int64_t>(published.record().lag_ms());
  // Without a majority the cluster has no time, but the age must still grow.
  const int64_t now_ms =
      status.cluster_time_ms() > 0 ? status.cluster_time_ms() : term_.GetRuntime().GetUnixTimeMs();
  status.set_snapshot_age_ms(std::max<int64_t>(0, now_ms - publication_time_ms));
}

void StatusReporter::DescribeWork(pb::ClusterStatus& status) const {
  status.set_phase(std::string(GetPhaseName(phases_.GetPhase())));
  status.set_waiting_for(DescribeWait());
  recovery_.DescribeStandbys(status);
  if (!phases_.GetFailure().empty()) status.add_problems(phases_.GetFailure());
  status.set_last_position(state_.head.last_position());
  status.set_pending_search_count(CountPendingSearches(state_));
  for (const auto& [phase, duration] : phases_.GetPhaseDurations())
    (*status.mutable_phase_seconds())[std::string(GetPhaseName(phase))] = duration / 1.0s;
  for (const ProgressMeter* meter : {&load_progress_, &join_progress_, &replan_progress_})
    meter->DescribeProgress(term_.GetTime(), status);
}

void StatusReporter::DescribeSegments(pb::ClusterStatus& status) const {
  status.set_under_replicated_segment_count(repair_.CountUnderReplicatedSegments());
  if (const uint64_t count = repair_.GetBlockedSegmentCount(); count > 0) {
    status.add_problems(fmt::format(
        "{} segments lack a copy or a failure domain, and no working disk there has room for them: add nodes "
        "to the fullest failure domain, raise --disk-limit, or remove items or users",
        count));
  }
  for (const rpc::NodeId node : recovery_.ListBlockedDrains()) {
    status.add_problems(fmt::format(
        "the drain of {} waits, because no majority of the other members is live: start or drain the nodes "
        "that are down",
        state_.topology->GetMember(node).name()));
  }
  const SegmentRepair::Availability& availability = repair_.GetAvailability();
  if (availability.unavailable_count == 0 || !availability.has_all_inventories) return;
  status.set_unavailable_segment_count(availability.unavailable_count);
  status.add_problems("the cluster lacks " + repair_.DescribeUnavailableSegments());
}

void StatusReporter::DescribeNodes(pb::ClusterStatus& status) const {
  const rpc::Topology* topology = state_.topology.get();
  std::map<rpc::NodeId, uint64_t> shard_counts;
  for (uint32_t shard = 0; topology != nullptr && shard < topology->GetShardCount(); ++shard)
    ++shard_counts[topology->GetPrimary(shard)];
  const size_t missing_backup_count = recovery_.CountMissingBackups();
  status.set_missing_backup_count(missing_backup_count);
  if (missing_backup_count > 0)
    status.add_problems(
        fmt::format("{} of the shards have no backup until a new one is loaded", missing_backup_count));
  std::map<std::string, int64_t> clock_offsets_ms = membership_.GetClockOffsetsMs();
  std::vector<rpc::NodeId> down_nodes;
  std::string new_node_name;

  for (const auto& [name, record] : membership_.GetRecords()) {
    if (record.has_heartbeat && membership_.IsCoordinator(record.member)) status.set_coordinator(name);
    const rpc::NodeId node = topology != nullptr ? topology->FindNode(name) : rpc::kNoNode;
    const pb::Member& placed =
        node != rpc::kNoNode ? topology->GetMember(node) : pb::Member::default_instance();
    const bool is_running = record.has_heartbeat && membership_.IsSendingHeartbeats(record);
    if (membership_.HasAddressConflict(record)) status.add_problems(record.address_conflict);
    if (membership_.IsRetired(record.member)) {
      status.add_drained_nodes(name);
      continue;
    }
    if (!is_running && (node == rpc::kNoNode || placed.is_retired())) continue;

    pb::NodeStatus& entry = *status.add_nodes() = record.usage;
    entry.set_name(name);
    entry.set_endpoint(record.member.endpoint());
    entry.set_http_endpoint(record.member.http_endpoint());
    entry.set_failure_domain(record.member.failure_domain());
    entry.set_max_cluster_version(record.member.max_cluster_version());
    entry.set_primary_shard_count(shard_counts[node]);
    entry.set_state(is_running ? GetNodeState(record.member, placed) : "down");
    if (entry.state() == "live" && state_.topology->AwaitsPartitions(node)) entry.set_state("joining");
    if (is_running && record.is_stopping) entry.set_state("stopping");
    if (!is_running) {
      down_nodes.push_back(node);
      continue;
    }
    if (node == rpc::kNoNode && new_node_name.empty()) new_node_name = name;
    if (const std::string fault = membership_.GetFault(record); !fault.empty()) {
      if (record.quarantine) entry.set_state("quarantined");
      status.add_problems(
          fmt::format("{} is {}, because {}", name,
                      record.quarantine ? "quarantined" : "faulty but " + record.eviction_obstacle, fault));
    }
    if (placed.lacks_memory() && membership_.IsLive(record.member) &&
        !(membership_.IsCoordinator(record.member) && CanSpareCoordinator(topology->GetPlacement(), node))) {
      status.add_problems(fmt::format(
          "{} holds no shards, because its share of the rows exceeds its memory: raise its --memory-limit",
          name));
    }
    if (const std::string& error = record.load.disk_test().write_error(); !error.empty())
      status.add_problems(fmt::format("the disk of {} fails writes: {}", name, error));
    const int64_t offset_ms = clock_offsets_ms[name];
    entry.set_clock_offset_ms(offset_ms);
    if (std::abs(offset_ms) > kMaxClockOffsetMs) {
      status.add_problems(fmt::format("the clock of {} is {} s {} the cluster's time", name,
                                      std::abs(offset_ms) / 1000, offset_ms > 0 ? "ahead of" : "behind"));
    }
  }
  DescribeDownNodes(down_nodes, status);
  if (down_nodes.empty() || new_node_name.empty() || membership_.HasQuorum()) return;
  status.add_problems(fmt::format(
      "new nodes such as {} cannot join until a majority of the members is live. If a member has a new "
      "--advertise-host or --peer-listen, its default name has changed: restart it with its former name, "
      "such as "
      "--name {}",
      new_node_name, topology->GetMember(down_nodes.front()).name()));
}

// Each node is in one problem: its own with the cause, or else one that all nodes without a known cause
// share.
void StatusReporter::DescribeDownNodes(std::span<const rpc::NodeId> nodes, pb::ClusterStatus& status) const {
  std::vector<rpc::NodeId> unprobed_nodes;
  for (const rpc::NodeId node : nodes) {
    const std::string problem = down_nodes_.DescribeDownNode(state_.topology->GetMember(node).name());
    problem.empty() ? unprobed_nodes.push_back(node) : status.add_problems(problem);
  }
  if (unprobed_nodes.empty()) return;
  status.add_problems(fmt::format("{} {} down", state_.topology->FormatNames(unprobed_nodes),
                                  unprobed_nodes.size() == 1 ? "is" : "are"));
}

}  // namespace snapknn::coordinator
