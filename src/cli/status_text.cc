#include "cli/status_text.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/config_flags.h"
#include "cli/text_table.h"
#include "protocol/read_setting.h"

namespace snapknn::cli {
namespace {

constexpr uint64_t kLatenessThresholdMs = 1000;

std::string DescribeDuration(uint64_t duration_ms, std::string_view zero_text) {
  return duration_ms == 0 ? std::string(zero_text) : FormatDuration(std::chrono::milliseconds(duration_ms));
}

std::string FormatProgress(const pb::ClusterStatus::Progress& progress) {
  const auto completed_count = static_cast<double>(progress.completed_count());
  const auto total_count = static_cast<double>(progress.total_count());
  const std::string counts =
      progress.task() == "load"
          ? fmt::format("{} of {} of the acknowledged writes", FormatByteCount(completed_count),
                        FormatByteCount(total_count))
          : fmt::format("{} of {} {}", progress.completed_count(), progress.total_count(),
                        progress.task() == "join" ? "users" : "shards");
  const std::string text = fmt::format("{} {}%, {}", progress.task(),
                                       static_cast<int>(100 * completed_count / total_count), counts);
  if (!progress.has_remaining_ms()) return text;
  const uint64_t seconds = (progress.remaining_ms() + 999) / 1000;
  return fmt::format("{}, about {}:{:02}:{:02} left", text, seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string FormatCapacity(double used_share, int64_t headroom_bytes) {
  return fmt::format("{:.0f}% of the capacity used, {}", 100 * used_share,
                     headroom_bytes > 0
                         ? FormatByteCount(static_cast<double>(headroom_bytes)) + " of headroom"
                         : "so writes that add data are refused");
}

std::string FormatUsage(uint64_t used_bytes, uint64_t limit_bytes) {
  const std::string text = FormatByteCount(static_cast<double>(used_bytes));
  return limit_bytes == 0 ? text : text + " of " + FormatByteCount(static_cast<double>(limit_bytes));
}

std::string FormatClusterVersion(const pb::ClusterStatus& status) {
  const auto upgraded_count = std::ranges::count_if(status.nodes(), [&](const pb::NodeStatus& node) {
    return node.max_cluster_version() > status.cluster_version();
  });
  if (upgraded_count == 0) return std::to_string(status.cluster_version());
  return fmt::format(
      "{}; {} of {} nodes support the next one{}", status.cluster_version(), upgraded_count,
      status.nodes_size(),
      upgraded_count == status.nodes_size() ? ", so `snapknn upgrade finalize` can raise it" : "");
}

std::string FormatSummary(const pb::ClusterStatus& status) {
  const pb::SnapshotRecord& record = status.snapshot();
  const uint64_t interval_ms = status.snapshot_interval_ms();
  TableRows rows{
      {"Settings:",
       fmt::format("dimension {}, k {}, metric {}, snapshot interval {}, window {}", status.dimension(),
                   status.k(), status.metric(), DescribeDuration(interval_ms, "manual"),
                   DescribeDuration(status.window_ms(), "none"))},
      {"Snapshot:", fmt::format("{}, published {:.1f} s ago with a lag of {} ms", record.snapshot(),
                                static_cast<double>(status.snapshot_age_ms()) / 1000, record.lag_ms())},
      {"Contents:", fmt::format("{} users, {} items ({} hot), up to position {}", record.user_count(),
                                record.item_count(), record.hot_item_count(), record.cutoff_position())},
      {"Backlog:", fmt::format("{} up to position {}, {} pending searches",
                               FormatByteCount(static_cast<double>(status.backlog_bytes())),
                               status.last_position(), status.pending_search_count())},
      {"Nodes:",
       fmt::format("{} of {} live, {} shards, {} regions, {} under-replicated segments",
                   std::ranges::count(status.nodes(), "live", &pb::NodeStatus::state), status.nodes_size(),
                   status.shard_count(), record.region_count(), status.under_replicated_segment_count())},
      {"Coordinator:",
       fmt::format("{}, epoch {}, phase {}", status.coordinator(), status.epoch(), status.phase())},
      {"Cluster version:", FormatClusterVersion(status)}};
  if (!status.model().empty()) rows.push_back({"Model:", status.model()});
  if (const pb::ReadSetting reads = GetReadSetting(status); IsFenced(reads))
    rows.push_back({"Reads:", FormatReadSetting(reads)});
  if (status.has_memory_headroom_bytes())
    rows.push_back(
        {"Memory:", FormatCapacity(status.memory_capacity_used(), status.memory_headroom_bytes())});
  if (status.has_disk_headroom_bytes())
    rows.push_back({"Disk:", FormatCapacity(status.disk_capacity_used(), status.disk_headroom_bytes())});
  for (const pb::ClusterStatus::Progress& progress : status.progress())
    rows.push_back({"Progress:", FormatProgress(progress)});
  // The backlog omits the writes that a round has processed, although their join may take hours.
  if (status.last_position() > record.cutoff_position()) {
    rows.push_back({"Unpublished:", fmt::format("the writes at positions {} to {} are in no snapshot yet",
                                                record.cutoff_position() + 1, status.last_position())});
  }
  // An initial load pauses the schedule, and its join has no due time.
  const bool lacks_items = status.has_items() && record.item_count() == 0;
  if (lacks_items || (status.has_users() && record.user_count() == 0)) {
    rows.push_back({"Initial load:",
                    fmt::format("the first {} are not published yet", lacks_items ? "items" : "users")});
  } else if (interval_ms > 0 && status.snapshot_age_ms() > interval_ms + kLatenessThresholdMs) {
    rows.push_back(
        {"Late:", fmt::format("snapshot {} is overdue by at least {:.1f} s", record.snapshot() + 1,
                              static_cast<double>(status.snapshot_age_ms() - interval_ms) / 1000)});
  }
  if (!status.waiting_for().empty()) rows.push_back({"Waiting for:", status.waiting_for()});
  for (const std::string& problem : status.problems()) rows.push_back({"Problem:", problem});
  return FormatTable(rows, 2);
}

std::string FormatNodes(const pb::ClusterStatus& status) {
  TableRows rows{{"NODE", "STATE", "ENDPOINT", "DOMAIN", "VERSION", "SHARDS", "BALLS", "CPU", "MEMORY",
                  "DISK", "SPILLED", "SENT"}};
  for (const pb::NodeStatus& node : status.nodes()) {
    rows.push_back({node.name(), node.state(), node.endpoint(), node.failure_domain(), node.version(),
                    std::to_string(node.primary_shard_count()), std::to_string(node.ball_copy_count()),
                    FormatNumber(node.cpu_seconds()) + " s",
                    FormatUsage(node.resident_bytes(), node.memory_limit_bytes()),
                    FormatUsage(node.disk_bytes(), node.disk_limit_bytes()),
                    FormatByteCount(static_cast<double>(node.spilled_bytes())),
                    FormatByteCount(static_cast<double>(node.network_bytes()))});
  }
  return FormatTable(rows, 5);
}

std::string FormatMetadataMembers(const pb::ClusterStatus& status) {
  TableRows rows{{"METADATA MEMBER", "STATE"}};
  for (const pb::MetadataMemberStatus& member : status.metadata_members())
    rows.push_back({member.endpoint(), member.state()});
  return FormatTable(rows, 2);
}

}  // namespace

std::string FormatStatus(const pb::ClusterStatus& status) {
  return FormatSummary(status) + '\n' + FormatNodes(status) + '\n' + FormatMetadataMembers(status);
}

}  // namespace snapknn::cli
