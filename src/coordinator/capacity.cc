#include "coordinator/capacity.h"

#include <algorithm>
#include <cmath>

#include "base/byte_size.h"
#include "base/error.h"

namespace snapknn::coordinator {
namespace {

// The rest of a memory limit is for the buffers of a round, the row cache, and the monitor's margin.
constexpr double kRequiredMemoryShare = 0.65;
// The rest of a disk limit is for removals, and for segments that await their deletion.
constexpr double kUsableDiskShare = 0.9;
// Obsolete rows may always amount to this share of the live ones, which bounds the rate of checkpoints.
constexpr double kMinGarbageShare = 0.25;
// Compaction starts before the usable disk space is exhausted, because writes continue while it runs.
constexpr double kCompactionStartShare = 0.9;
// A heartbeat reports growth after the node's window, and after its own delay.
constexpr Duration kReportDelay = kRequiredMemoryWindow + 1s;

}  // namespace

void Capacity::RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes) {
  if (!state_.topology) return;
  required_memory_history_.emplace_back(now, EstimateCurrentBytes().required_memory);
  while (now - required_memory_history_.front().first > kReportDelay) required_memory_history_.pop_front();

  // A node that has not reported to this coordinator yet is assumed to resemble one that has.
  const auto has_reported = [](const pb::NodeStatus& node) { return node.memory_limit_bytes() > 0; };
  const auto reporter = std::ranges::find_if(live_nodes, has_reported);
  if (reporter == live_nodes.end()) return;
  std::ranges::replace_if(live_nodes, std::not_fn(has_reported), *reporter);
  RecordMemoryUsage(live_nodes);
  RecordDiskUsage(std::move(live_nodes));
}

double Capacity::GetCopyCount() const { return state_.topology->GetPlacement().schema().copy_count(); }

// A cluster that already lacks a node keeps no room for a second loss, so that the first stops no writes. A
// cluster of two nodes cannot continue without one.
double Capacity::CountSurvivors(size_t live_node_count) const {
  const size_t member_count =
      std::ranges::count(state_.topology->GetPlacement().members(), false, &pb::Member::is_draining);
  return std::min(live_node_count, member_count > 2 ? member_count - 1 : member_count);
}

// Shards are spread evenly, so the node that is closest to its limit decides for all.
void Capacity::RecordMemoryUsage(const std::vector<pb::NodeStatus>& nodes) {
  const double survivor_count = CountSurvivors(nodes.size());
  const auto get_demand = [&](const pb::NodeStatus& node) {
    return Demand{.needed_bytes = static_cast<double>(node.required_memory_bytes()) * nodes.size(),
                  .available_bytes = kRequiredMemoryShare * node.memory_limit_bytes() * survivor_count};
  };
  const pb::NodeStatus& fullest_node = *std::ranges::min_element(nodes, {}, [&](const pb::NodeStatus& node) {
    const Demand demand = get_demand(node);
    return demand.available_bytes - demand.needed_bytes;
  });
  measured_memory_ = get_demand(fullest_node);
  fullest_node_name_ = fullest_node.name();
}

// A segment goes to any nodes that have space, so the disks add up. But its copies need distinct nodes: if
// the largest disks each hold a copy of everything, the other disks must hold the remaining copies.
void Capacity::RecordDiskUsage(std::vector<pb::NodeStatus> nodes) {
  used_disk_bytes_ = 0;
  for (const pb::NodeStatus& node : nodes) used_disk_bytes_ += node.disk_bytes();
  std::ranges::sort(nodes, {}, &pb::NodeStatus::disk_limit_bytes);
  nodes.resize(std::min<size_t>(nodes.size(), std::max(CountSurvivors(nodes.size()), GetCopyCount())));
  double remaining_bytes = 0;
  for (const pb::NodeStatus& node : nodes) remaining_bytes += node.disk_limit_bytes();
  double bytes_per_copy = remaining_bytes;
  for (auto copy_count = std::min<size_t>(GetCopyCount(), nodes.size()); copy_count > 0; --copy_count) {
    bytes_per_copy = std::min(bytes_per_copy, remaining_bytes / copy_count);
    remaining_bytes -= nodes.back().disk_limit_bytes();
    nodes.pop_back();
  }
  usable_disk_bytes_ = kUsableDiskShare * bytes_per_copy * GetCopyCount();
}

// journal/limits.md compares these sizes with measurements.
Capacity::RowBytes Capacity::EstimateRowBytes(double item_count, double user_count, double entry_count,
                                              double ball_count) const {
  constexpr double kShardRowBytes = 40;  // An item's ID, expire time and hash table entry.
  constexpr double kIndexRowBytes = 60;  // The same in an index, where a row also has one code per component.
  constexpr double kUserBytes = 300;     // A user's fields on the primary and the backup.
  constexpr double kReverseEntryBytes = 5;
  constexpr double kListEntryBytes = 16;
  constexpr double kStoredItemHeaderBytes = 17;
  constexpr double kStoredUserHeaderBytes = 45;
  const double dimension = config_.space.dimension;
  const double vector_bytes = sizeof(float) * dimension;
  const double payload_bytes = (item_count + user_count) * vector_bytes + entry_count * kListEntryBytes;
  return {.required_memory = item_count * kShardRowBytes +
                             (item_count + ball_count) * (kIndexRowBytes + dimension) +
                             user_count * kUserBytes + entry_count * kReverseEntryBytes,
          .spillable_memory = 2 * payload_bytes + ball_count * vector_bytes,
          .checkpoints =
              payload_bytes + item_count * kStoredItemHeaderBytes + user_count * kStoredUserHeaderBytes};
}

Capacity::RowBytes Capacity::EstimateCurrentBytes() const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double list_count = totals.user_count() - state_.head.pending_search_count();
  const double list_length = std::min<double>(GetListLength(config_), totals.item_count());
  return EstimateRowBytes(totals.item_count(), totals.user_count(), list_count * list_length,
                          totals.ball_copy_count());
}

Capacity::RowBytes Capacity::EstimateFutureBytes(const DataGrowth& growth) const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double user_count = totals.user_count() + growth.user_count;
  const double list_count = totals.user_count() - state_.head.pending_search_count();
  const double balls_per_user = list_count > 0 && totals.item_count() > 0
                                    ? totals.ball_copy_count() / list_count
                                    : std::sqrt(state_.topology->GetLiveNodes().size());
  return EstimateRowBytes(totals.item_count() + growth.item_count, user_count,
                          user_count * GetListLength(config_), user_count * balls_per_user);
}

std::optional<Capacity::Demand> Capacity::GetMemoryDemand(const DataGrowth& growth) const {
  std::optional<Demand> demand = measured_memory_;
  if (!demand) return demand;
  const double reported_bytes = required_memory_history_.front().second;
  demand->needed_bytes += std::max(0.0, EstimateFutureBytes(growth).required_memory - reported_bytes);
  return demand;
}

std::optional<Capacity::Demand> Capacity::GetDiskDemand(const DataGrowth& growth) const {
  const std::optional<Demand> memory = GetMemoryDemand(growth);
  if (!memory || usable_disk_bytes_ == 0) return std::nullopt;
  const RowBytes rows = EstimateFutureBytes(growth);
  const double cache_bytes = std::max(0.0, memory->available_bytes - memory->needed_bytes);
  const double scratch_bytes = std::max(0.0, rows.spillable_memory - cache_bytes);
  // The old segments can be deleted only once every shard has a new checkpoint beside them.
  const double peak_bytes = (2 + kMinGarbageShare) * rows.checkpoints * GetCopyCount() + scratch_bytes;
  // A round writes its deltas before it deletes the log.
  const double measured_bytes = used_disk_bytes_ + growth.byte_count * GetCopyCount();
  return Demand{.needed_bytes = std::max(peak_bytes, measured_bytes), .available_bytes = usable_disk_bytes_};
}

void Capacity::RequireHeadroom(const DataGrowth& growth) const {
  const auto require = [](const std::optional<Demand>& demand, const auto& describe_resource,
                          std::string_view flag) {
    if (!demand || demand->needed_bytes < demand->available_bytes) return;
    throw Error(
        ErrorCode::kBusy,
        "not enough {}: with this write the data needs {}, but {} is usable if the cluster is to survive "
        "the loss of a node. Remove items or users, add nodes, or raise {}",
        describe_resource(), FormatByteSize(demand->needed_bytes), FormatByteSize(demand->available_bytes),
        flag);
  };
  require(GetMemoryDemand(growth), [&] { return "memory on " + fullest_node_name_; }, "--memory-limit");
  require(GetDiskDemand(growth), [] { return "disk space"; }, "--disk-limit");
}

void Capacity::DescribeHeadroom(const DataGrowth& growth, pb::ClusterStatus& status) const {
  if (const std::optional<Demand> memory = GetMemoryDemand(growth)) {
    status.set_memory_headroom_bytes(static_cast<int64_t>(memory->available_bytes - memory->needed_bytes));
    status.set_memory_capacity_used(memory->needed_bytes / memory->available_bytes);
  }
  if (const std::optional<Demand> disk = GetDiskDemand(growth)) {
    status.set_disk_headroom_bytes(static_cast<int64_t>(disk->available_bytes - disk->needed_bytes));
    status.set_disk_capacity_used(disk->needed_bytes / disk->available_bytes);
  }
}

bool Capacity::IsCompactionDue() const {
  if (usable_disk_bytes_ == 0) return false;
  const double live_bytes = EstimateCurrentBytes().checkpoints;
  if (used_disk_bytes_ + live_bytes * GetCopyCount() < kCompactionStartShare * usable_disk_bytes_)
    return false;
  double stored_bytes = 0;
  for (const auto& [round, record] : state_.rounds.rows) {
    for (const pb::RoundRecord::Deltas& deltas : record.deltas()) stored_bytes += deltas.segment().size();
  }
  for (const auto& [key, checkpoint] : state_.checkpoints.rows) {
    for (const pb::Segment& segment : checkpoint.segments()) stored_bytes += segment.size();
  }
  return stored_bytes > (1 + kMinGarbageShare) * live_bytes && !state_.rounds.rows.empty();
}

}  // namespace snapknn::coordinator
