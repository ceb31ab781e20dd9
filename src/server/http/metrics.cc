#include "server/http/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "base/clock.h"

namespace snapknn::server {
namespace {

using prometheus::MetricType;

double DivideOrZero(double total, double count) { return count > 0 ? total / count : 0; }

class MetricList {
 public:
  prometheus::MetricFamily& AddFamily(const std::string& name, std::string help, MetricType type) {
    return families_.emplace_back(prometheus::MetricFamily{"snapknn_" + name, std::move(help), type});
  }

  void AddValue(const std::string& name, std::string help, double value,
                MetricType type = MetricType::Gauge) {
    prometheus::ClientMetric& metric = AddFamily(name, std::move(help), type).metric.emplace_back();
    metric.gauge.value = metric.counter.value = value;
  }

  // Adds one series for each entry of `values`, whose key is the value of `label`.
  void AddValues(const std::string& name, std::string help, const std::string& label, const auto& values,
                 MetricType type = MetricType::Gauge) {
    prometheus::MetricFamily& family = AddFamily(name, std::move(help), type);
    for (const auto& [key, value] : std::map<std::string, double>(values.begin(), values.end()))
      family.metric.push_back({.label = {{label, key}}, .counter = {value}, .gauge = {value}});
  }

  std::string Serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void AddNodeMetrics(MetricList& list, const FrontEnd& front_end, const node::Readiness& readiness) {
  const ResourceUsage usage = front_end.runtime.GetResourceUsage();
  list.AddValue("ready", "Whether /readyz?standby=1 passes", readiness.is_ready);
  list.AddValue("reads_on", "Whether the cluster's reads are ON, as far as this node knows",
                !readiness.is_fenced);
  list.AddValue("default_lookups_ready", "Whether /readyz?standby=1&default_lookups=1 passes",
                readiness.answers_default_lookups);
  list.AddValue("cpu_seconds_total", "CPU time of this node", usage.cpu_seconds, MetricType::Counter);
  list.AddValue("resident_bytes", "Memory of this node", usage.resident_bytes);
  list.AddValue("connections", "Client connections of this node", front_end.connection_count);
  list.AddValue("buffered_bytes", "Requests and replies that this node buffers",
                front_end.buffered_byte_count);
  list.AddValues("certificate_expiry_timestamp_seconds",
                 "Unix time at which a certificate of this node expires", "file",
                 front_end.certificate_expiry_times);
}

void AddTrafficMetrics(MetricList& list, const FrontEnd& front_end) {
  using enum MetricType;
  const TrafficCounters& counters = front_end.counters;
  list.AddValue("writes_total", "Acknowledged write requests", counters.write_count, Counter);
  list.AddValue("searches_total", "Answered search requests", counters.search_count, Counter);
  list.AddValue("lookup_users_total", "Users in answered lookups", counters.looked_up_user_count, Counter);
  list.AddValue("absent_users_total", "Users that a lookup's snapshot lacked", counters.absent_user_count,
                Counter);
  list.AddValues("errors_total", "Error replies", "code", counters.error_counts, Counter);
  auto& histogram =
      list.AddFamily("lookup_seconds", "Time from a lookup's parsing to its reply", MetricType::Histogram)
          .metric.emplace_back()
          .histogram;
  const node::LookupHistogram& latencies = front_end.lookup_latencies;
  histogram.sample_sum = ConvertToSeconds(latencies.sum);
  for (size_t index = 0; index < latencies.counts.size(); ++index) {
    histogram.sample_count += latencies.counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < node::LookupHistogram::kBounds.size()
                                     ? ConvertToSeconds(node::LookupHistogram::kBounds[index])
                                     : INFINITY});
  }
}

void AddClusterMetrics(MetricList& list, const pb::ClusterStatus& status) {
  const pb::SnapshotRecord& record = status.snapshot();
  list.AddValue("snapshot", "The newest published snapshot", record.snapshot());
  list.AddValue("snapshot_age_seconds", "Time since it was published", status.snapshot_age_ms() / 1e3);
  list.AddValue("snapshot_interval_seconds", "The configured interval", status.snapshot_interval_ms() / 1e3);
  list.AddValue("snapshot_lag_seconds", "Its time from due to published", record.lag_ms() / 1e3);
  list.AddValue("snapshot_network_bytes", "Its bytes between nodes", record.network_bytes());
  list.AddValue("snapshot_searches", "Its searched users", record.search_count());
  list.AddValue("users", "Live users", record.user_count());
  list.AddValue("items", "Live items", record.item_count());
  list.AddValue("exclusions", "Stored pairs of a user and an excluded item", record.exclusion_count());
  list.AddValue("label_bytes", "Encoded size of the labels of all items", record.label_bytes());
  list.AddValue("filter_bytes", "Encoded size of the filters of all users", record.filter_bytes());
  list.AddValue("label_memory_bytes", "Memory of all nodes for labels and filters",
                record.label_memory_bytes());
  list.AddValue("hot_items", "Items that every node holds", record.hot_item_count());
  list.AddValue("item_fan_out", "Copies sent per new item",
                DivideOrZero(record.item_delivery_count(), record.inserted_item_count()));
  list.AddValue("ball_copies_per_user", "Resident ball copies per user",
                DivideOrZero(record.ball_copy_count(), record.user_count()));
  list.AddValue("backlog_bytes", "Acknowledged writes that no round has processed", status.backlog_bytes());
  list.AddValue("pending_searches", "Users that await a search", status.pending_search_count());
  list.AddValue("under_replicated_segments", "Segments with too few live copies",
                status.under_replicated_segment_count());
  list.AddValue("unavailable_segments", "Segments that no live node holds",
                status.unavailable_segment_count());
  list.AddValue("quarantined_nodes", "Nodes that respond, but are slow or faulty",
                std::ranges::count(status.nodes(), "quarantined", &pb::NodeStatus::state));
  list.AddValue("down_nodes", "Members that do not respond",
                std::ranges::count(status.nodes(), "down", &pb::NodeStatus::state));
  list.AddValue("problems", "Entries of the status that need an operator's attention",
                status.problems_size());
  list.AddValue("switch_blocked", "Whether a switch that cannot end keeps the reads fenced",
                status.switch_state().is_blocked());
  double max_ball_count = 0;
  double total_ball_count = 0;
  for (const pb::NodeStatus& node : status.nodes()) {
    max_ball_count = std::max<double>(max_ball_count, node.ball_copy_count());
    total_ball_count += node.ball_copy_count();
  }
  list.AddValue("ball_skew", "Ball copies of the fullest node, divided by the mean",
                DivideOrZero(max_ball_count * status.nodes_size(), total_ball_count));
  list.AddValues("phase_seconds_total", "The coordinator's wall time by phase", "phase",
                 status.phase_seconds(), MetricType::Counter);
}

void AddCapacityMetrics(MetricList& list, const pb::ClusterStatus& status) {
  using Values = std::map<std::string, double>;
  list.AddValues("capacity_used_ratio", "Share of the capacity at which writes that add data get BUSY",
                 "resource",
                 Values{{"memory", status.memory_capacity_used()}, {"disk", status.disk_capacity_used()}});
  list.AddValue("image_capacity_used_ratio", "Share of the disk space at which standby images are omitted",
                status.image_capacity_used());
  Values headroom;
  if (status.has_memory_headroom_bytes()) headroom["memory"] = status.memory_headroom_bytes();
  if (status.has_disk_headroom_bytes()) headroom["disk"] = status.disk_headroom_bytes();
  list.AddValues("headroom_bytes", "Bytes that remain of that capacity", "resource", headroom);
}

void AddProgressMetrics(MetricList& list, const pb::ClusterStatus& status) {
  std::map<std::string, double> ratios;
  std::map<std::string, double> remaining_seconds;
  for (const pb::ClusterStatus::Progress& progress : status.progress()) {
    ratios[progress.task()] = DivideOrZero(progress.completed_count(), progress.total_count());
    if (progress.has_remaining_ms()) remaining_seconds[progress.task()] = progress.remaining_ms() / 1e3;
  }
  list.AddValues("progress_ratio", "Completed share of a running load, join or replan", "task", ratios);
  list.AddValues("progress_remaining_seconds", "Its estimated remaining time", "task", remaining_seconds);
}

void AddMetadataMetrics(MetricList& list, const pb::ClusterStatus& status) {
  std::map<std::string, double> live_flags;
  for (const pb::MetadataMemberStatus& member : status.metadata_members())
    live_flags[member.endpoint()] = member.state() == "live";
  list.AddValues("metadata_member_live", "Whether this node finds the member in a quorum", "member",
                 live_flags);
}

// Each node exports only its own entry of the status, so the series grow with the node count, not its square.
void AddMemberMetrics(MetricList& list, const pb::NodeStatus& node) {
  list.AddValue("clock_offset_seconds", "This node's clock minus the cluster's time",
                node.clock_offset_ms() / 1e3);
  list.AddValue("memory_limit_bytes", "This node's memory limit", node.memory_limit_bytes());
  list.AddValue("required_memory_bytes", "Its memory that cannot be spilled", node.required_memory_bytes());
  list.AddValue("disk_bytes", "The size of this node's files", node.disk_bytes());
  list.AddValue("spilled_bytes", "The part of them that holds spilled rows", node.spilled_bytes());
  list.AddValue("image_bytes", "The size of this node's index images", node.image_bytes());
  list.AddValue("moved_bytes_total", "Loaded shards, sent partitions and repaired segments",
                node.moved_bytes(), MetricType::Counter);
  list.AddValues("version_info", "Always 1, with the release of this node's binary", "version",
                 std::map<std::string, double>{{node.version(), 1}});
  list.AddValue("disk_limit_bytes", "This node's disk limit", node.disk_limit_bytes());
}

}  // namespace

std::string FormatMetrics(const FrontEnd& front_end, const node::Readiness& readiness,
                          const pb::ClusterStatus* status) {
  MetricList list;
  AddNodeMetrics(list, front_end, readiness);
  AddTrafficMetrics(list, front_end);
  if (status == nullptr) return list.Serialize();
  AddClusterMetrics(list, *status);
  AddCapacityMetrics(list, *status);
  AddProgressMetrics(list, *status);
  AddMetadataMetrics(list, *status);
  const auto member = std::ranges::find(status->nodes(), front_end.service.GetName(), &pb::NodeStatus::name);
  if (member != status->nodes().end()) AddMemberMetrics(list, *member);
  return list.Serialize();
}

}  // namespace snapknn::server
