#include "coordinator/capacity.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/byte_size.h"
#include "base/disk_quota.h"
#include "base/error.h"
#include "engine/size_estimates.h"

namespace snapknn::coordinator {
namespace {

// Obsolete rows may always amount to this share of the live ones, which bounds the rate of checkpoints.
constexpr double kMinGarbageShare = 0.125;
// Compaction starts before the usable disk space is exhausted, because writes continue while it runs.
constexpr double kCompactionStartShare = 0.8;
// A heartbeat reports growth after the node's window, and after its own delay.
constexpr Duration kReportDelay = kRequiredMemoryWindow + 1s;
// A refused write may need more than the headroom that remains, so a refusal alone marks the cluster as full.
constexpr Duration kShortageReportTime = 30s;

// Returns how many bytes of segments, all copies included, fit on disks of the ascending `sizes`. A segment
// goes to any nodes that have space, so the sizes add up. But its copies need distinct nodes: if the largest
// disks each hold a copy of everything, the other disks must hold the remaining copies.
double ComputeStorableBytes(const std::vector<double>& sizes, size_t copy_count) {
  double remaining_bytes = std::reduce(sizes.begin(), sizes.end());
  double bytes_per_copy = remaining_bytes;
  auto largest_size = sizes.rbegin();
  for (size_t remaining_count = std::min(copy_count, sizes.size()); remaining_count > 0; --remaining_count) {
    bytes_per_copy = std::min(bytes_per_copy, remaining_bytes / remaining_count);
    remaining_bytes -= *largest_size++;
  }
  return bytes_per_copy * copy_count;
}

// A segment holds deltas of several shards of one primary, so it is deleted only once all of those have new
// checkpoints. A step has room for the shards of two nodes, because shards move.
double GetCompactionStepShare(size_t node_count) {
  constexpr double kMinShare = 0.125;
  return std::clamp(2.0 / node_count, kMinShare, 1.0);
}

}  // namespace

// journal/limits.md compares these sizes with measurements.
RowBytes EstimateRowBytes(const ClusterConfig& config, const pb::Head& head) {
  constexpr double kShardRowBytes = 40;  // An item's ID, expire time and hash table entry.
  constexpr double kIndexRowBytes = 60;  // The same in an index, where a row also has one code per component.
  constexpr double kUserBytes = 300;     // A user's fields on the primary and the backup.
  constexpr double kReverseEntryBytes = 5;
  const pb::SnapshotRecord& totals = head.totals();
  const double dimension = config.space.dimension;
  const double entry_count = (totals.user_count() - head.pending_search_count()) *
                             std::min<double>(GetListLength(config), totals.item_count());
  const double checkpoint_bytes = engine::EstimateCheckpointBytes(config, head);
  return {.required_memory = totals.item_count() * kShardRowBytes +
                             (totals.item_count() + totals.ball_copy_count()) * (kIndexRowBytes + dimension) +
                             totals.user_count() * kUserBytes + entry_count * kReverseEntryBytes,
          .spillable_memory = 2 * checkpoint_bytes + totals.ball_copy_count() * sizeof(float) * dimension,
          .checkpoints = checkpoint_bytes};
}

double EstimatePeakDiskBytes(const RowBytes& rows, double cache_bytes, size_t node_count, double copy_count) {
  const double scratch_bytes = std::max(0.0, rows.spillable_memory - cache_bytes);
  return (1 + kMinGarbageShare + GetCompactionStepShare(node_count)) * rows.checkpoints * copy_count +
         scratch_bytes;
}

void Capacity::RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes) {
  if (!state_.topology) return;
  usage_time_ = now;
  if (now - last_shortage_time_ > kShortageReportTime) last_shortage_.clear();
  required_memory_history_.emplace_back(now, EstimateRowBytes(config_, state_.head).required_memory);
  while (now - required_memory_history_.front().first > kReportDelay) required_memory_history_.pop_front();

  // A node that has not reported to this coordinator yet is assumed to resemble one that has.
  const auto has_reported = [](const pb::NodeStatus& node) { return node.memory_limit_bytes() > 0; };
  const auto reporter = std::ranges::find_if(live_nodes, has_reported);
  if (reporter == live_nodes.end()) return;
  std::ranges::replace_if(live_nodes, std::not_fn(has_reported), *reporter);
  RecordMemoryUsage(live_nodes);
  RecordDiskUsage(live_nodes);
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

void Capacity::RecordDiskUsage(const std::vector<pb::NodeStatus>& nodes) {
  used_disk_bytes_ = 0;
  std::vector<double> limits;
  std::vector<double> free_sizes;
  for (const pb::NodeStatus& node : nodes) {
    used_disk_bytes_ += node.disk_bytes();
    limits.push_back(node.disk_limit_bytes());
    free_sizes.push_back(std::max(0.0, limits.back() - node.disk_bytes()));
  }
  std::ranges::sort(limits);
  std::ranges::sort(free_sizes);
  if (limits.size() > std::max(CountSurvivors(nodes.size()), GetCopyCount())) limits.pop_back();
  disk_bytes_ = ComputeStorableBytes(limits, GetCopyCount());
  free_disk_bytes_ = ComputeStorableBytes(free_sizes, GetCopyCount());
}

RowBytes Capacity::EstimateFutureBytes(const DataGrowth& growth) const {
  pb::Head future;
  pb::SnapshotRecord& totals = *future.mutable_totals() = state_.head.totals();
  const double list_count = totals.user_count() - state_.head.pending_search_count();
  const double balls_per_user = list_count > 0 && totals.item_count() > 0
                                    ? totals.ball_copy_count() / list_count
                                    : std::sqrt(state_.topology->GetLiveNodes().size());
  totals.set_user_count(totals.user_count() + growth.user_count);
  totals.set_item_count(std::max<uint64_t>(totals.item_count() + growth.item_count, GetListLength(config_)));
  totals.set_ball_copy_count(static_cast<uint64_t>(totals.user_count() * balls_per_user));
  return EstimateRowBytes(config_, future);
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
  if (!memory || disk_bytes_ == 0) return std::nullopt;
  const RowBytes rows = EstimateFutureBytes(growth);
  const double cache_bytes = std::max(0.0, memory->available_bytes - memory->needed_bytes);
  const double peak_bytes =
      EstimatePeakDiskBytes(rows, cache_bytes, state_.topology->GetLiveNodes().size(), GetCopyCount());
  // New data must leave the reserves alone. It exists twice, since a round writes its deltas before it
  // deletes the log.
  const double measured_bytes =
      (1 + kDiskReserveShare) * used_disk_bytes_ + 2 * growth.byte_count * GetCopyCount();
  return Demand{.needed_bytes = std::max(peak_bytes, measured_bytes),
                .available_bytes = kUsableDiskShare * disk_bytes_};
}

std::string Capacity::DescribeShortage(const DataGrowth& growth) const {
  const auto is_short = [](const std::optional<Demand>& demand) {
    return demand && demand->needed_bytes >= demand->available_bytes;
  };
  const auto describe_demand = [](const Demand& demand, std::string_view resource, std::string_view flag) {
    return fmt::format(
        "not enough {}: the data needs {}, but {} is usable if the cluster is to survive the loss of a node. "
        "Remove items or users, add nodes, or raise {}",
        resource, FormatByteSize(demand.needed_bytes), FormatByteSize(demand.available_bytes), flag);
  };
  if (const std::optional<Demand> memory = GetMemoryDemand(growth); is_short(memory))
    return describe_demand(*memory, "memory on " + fullest_node_name_, "--memory-limit");
  const std::optional<Demand> disk = GetDiskDemand(growth);
  return is_short(disk) ? describe_demand(*disk, "disk space", "--disk-limit") : "";
}

void Capacity::RequireHeadroom(const DataGrowth& growth) {
  last_shortage_ = DescribeShortage(growth);
  last_shortage_time_ = usage_time_;
  if (!last_shortage_.empty()) throw Error(ErrorCode::kBusy, "{}", last_shortage_);
}

std::string Capacity::DescribeBlockedReclamation() const {
  if (!IsCompactionDue()) return "";
  const pb::Head& head = state_.head;
  if (head.has_export_round() && head.export_round() < state_.GetOldestReadableSnapshot().round().number())
    return "an export, a backup or a verification keeps the segments of an old snapshot";
  if (free_disk_bytes_ < 2 * EstimateShardDiskBytes())
    return "the disks have no room for a checkpoint. Free disk space, add nodes, or raise --disk-limit";
  if (state_.GetSnapshotInterval(config_) == 0s)
    return "obsolete segments are deleted two snapshots later, and the interval is 0. Request snapshots";
  return "";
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
  const std::string shortage = last_shortage_.empty() ? DescribeShortage(growth) : last_shortage_;
  if (!shortage.empty()) status.add_problems("the cluster is full, and has " + shortage);
  if (const std::string cause = DescribeBlockedReclamation(); !cause.empty())
    status.add_problems("the reclamation of disk space is blocked, because " + cause);
}

double Capacity::EstimateSpareMemory() const {
  if (!measured_memory_) return 0;
  const RowBytes rows = EstimateFutureBytes({});
  return measured_memory_->available_bytes / 2 - rows.required_memory - rows.spillable_memory;
}

bool Capacity::IsCompactionDue() const {
  if (disk_bytes_ == 0) return false;
  const double live_bytes = EstimateRowBytes(config_, state_.head).checkpoints;
  const double step_bytes =
      GetCompactionStepShare(state_.topology->GetLiveNodes().size()) * live_bytes * GetCopyCount();
  if (used_disk_bytes_ + step_bytes < kCompactionStartShare * disk_bytes_) return false;
  double stored_bytes = 0;
  for (const auto& [round, record] : state_.rounds.rows) {
    for (const pb::RoundRecord::Deltas& deltas : record.deltas()) stored_bytes += deltas.segment().size();
  }
  for (const auto& [key, checkpoint] : state_.checkpoints.rows) {
    for (const pb::Segment& segment : checkpoint.segments()) stored_bytes += segment.size();
  }
  return stored_bytes > (1 + kMinGarbageShare) * live_bytes && !state_.rounds.rows.empty();
}

double Capacity::EstimateShardDiskBytes() const {
  return std::max(1.0, EstimateRowBytes(config_, state_.head).checkpoints * GetCopyCount() /
                           state_.topology->GetShardCount());
}

size_t Capacity::CountAllowedCheckpoints() const {
  const double shard_count = state_.topology->GetShardCount();
  if (disk_bytes_ == 0) return shard_count;
  const double shard_bytes = EstimateShardDiskBytes();
  // A checkpoint replaces nothing while an older snapshot is readable.
  const double pending_count = std::ranges::count_if(state_.checkpoints.rows, [&](const auto& row) {
    return row.second.round() > state_.head.retained_round();
  });
  // The nodes report their usage with a delay, so one call takes only half of any space.
  const double spare_count = (kCompactionStartShare * disk_bytes_ - used_disk_bytes_) / 2 / shard_bytes;
  const double count = std::max(
      spare_count, std::ceil(GetCompactionStepShare(state_.topology->GetLiveNodes().size()) * shard_count) -
                       pending_count);
  return static_cast<size_t>(
      std::clamp(count, 0.0, std::min(shard_count, free_disk_bytes_ / 2 / shard_bytes)));
}

}  // namespace snapknn::coordinator
