#include "server/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace snapknn::server {
namespace {

using prometheus::MetricType;

double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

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

  std::string Serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void AddNodeMetrics(MetricList& list, const FrontEnd& front_end) {
  const ResourceUsage usage = front_end.runtime.GetResourceUsage();
  list.AddValue("ready", "Whether this node can answer default lookups", front_end.service.IsReady());
  list.AddValue("cpu_seconds_total", "CPU time of this node", usage.cpu_seconds, MetricType::Counter);
  list.AddValue("resident_bytes", "Memory of this node", usage.resident_bytes);
  list.AddValue("connections", "Client connections of this node", front_end.connection_count);
  list.AddValue("buffered_bytes", "Requests and replies that this node buffers",
                front_end.buffered_byte_count);
  auto& histogram =
      list.AddFamily("lookup_seconds", "Time from a lookup's parsing to its reply", MetricType::Histogram)
          .metric.emplace_back()
          .histogram;
  const LookupHistogram& latencies = front_end.lookup_latencies;
  histogram.sample_sum = ConvertToSeconds(latencies.sum);
  for (size_t index = 0; index < latencies.counts.size(); ++index) {
    histogram.sample_count += latencies.counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < LookupHistogram::kBounds.size()
                                     ? ConvertToSeconds(LookupHistogram::kBounds[index])
                                     : INFINITY});
  }
}

void AddClusterMetrics(MetricList& list, const pb::ClusterStatus& status) {
  const pb::SnapshotRecord& record = status.snapshot();
  const auto divide = [](double total, double count) { return count > 0 ? total / count : 0; };
  list.AddValue("snapshot", "The newest published snapshot", record.snapshot());
  list.AddValue("snapshot_age_seconds", "Time since it was published", status.snapshot_age_ms() / 1e3);
  list.AddValue("snapshot_interval_seconds", "The configured interval", status.snapshot_interval_ms() / 1e3);
  list.AddValue("snapshot_lag_seconds", "Its time from due to published", record.lag_ms() / 1e3);
  list.AddValue("snapshot_network_bytes", "Its bytes between nodes", record.network_bytes());
  list.AddValue("snapshot_searches", "Its searched users", record.search_count());
  list.AddValue("users", "Live users", record.user_count());
  list.AddValue("items", "Live items", record.item_count());
  list.AddValue("hot_items", "Items that every node holds", record.hot_item_count());
  list.AddValue("item_fan_out", "Copies sent per new item",
                divide(record.item_delivery_count(), record.inserted_item_count()));
  list.AddValue("ball_copies_per_user", "Resident ball copies per user",
                divide(record.ball_copy_count(), record.user_count()));
  list.AddValue("backlog_bytes", "Acknowledged writes that no round has processed", status.backlog_bytes());
  list.AddValue("pending_searches", "Users that await a search", status.pending_search_count());
  list.AddValue("under_replicated_segments", "Segments with too few live copies",
                status.under_replicated_segment_count());
  list.AddValue("down_nodes", "Members that do not respond",
                std::ranges::count(status.nodes(), "down", &pb::NodeStatus::state));
  double max_ball_count = 0;
  double total_ball_count = 0;
  for (const pb::NodeStatus& node : status.nodes()) {
    max_ball_count = std::max<double>(max_ball_count, node.ball_copy_count());
    total_ball_count += node.ball_copy_count();
  }
  list.AddValue("ball_skew", "Ball copies of the fullest node, divided by the mean",
                divide(max_ball_count * status.nodes_size(), total_ball_count));
  auto& phases =
      list.AddFamily("phase_seconds_total", "The coordinator's wall time by phase", MetricType::Counter);
  for (const auto& [phase, seconds] :
       std::map<std::string, double>(status.phase_seconds().begin(), status.phase_seconds().end())) {
    phases.metric.push_back({.label = {{"phase", phase}}, .counter = {seconds}});
  }
}

}  // namespace

std::string FormatMetrics(const FrontEnd& front_end, const pb::ClusterStatus* status) {
  MetricList list;
  AddNodeMetrics(list, front_end);
  if (status != nullptr) AddClusterMetrics(list, *status);
  return list.Serialize();
}

}  // namespace snapknn::server
