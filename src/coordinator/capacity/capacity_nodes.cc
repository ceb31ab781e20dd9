// The methods of Capacity that decide on joins, restarts, drains and small disks.
#include <algorithm>
#include <limits>

#include "base/byte_size.h"
#include "base/error.h"
#include "base/probe.h"
#include "coordinator/capacity/capacity.h"
#include "coordinator/placement/partition_owners.h"
#include "coordinator/placement/placement.h"

namespace snapknn::coordinator {
namespace {

// A memory limit of at least this fraction of another counts as equal to it.
constexpr double kMinEqualLimitRatio = 0.99;
// The same for disks, whose default limits vary with the other files.
constexpr double kMinEqualDiskRatio = 0.95;
// A disk below this fraction of the median never limits the capacity, if the cluster can spare it.
constexpr double kSmallDiskRatio = 0.5;

uint64_t GetMedianLimit(const UsagesByName& usages, uint64_t (pb::NodeStatus::*get_limit)() const) {
  std::vector<uint64_t> limits;
  for (const auto& [name, usage] : usages) limits.push_back((usage->*get_limit)());
  const auto median = limits.begin() + limits.size() / 2;
  std::ranges::nth_element(limits, median);
  return *median;
}

bool IsSmallDisk(uint64_t limit_bytes, uint64_t median_bytes, double max_ratio = kSmallDiskRatio) {
  return limit_bytes > 0 && limit_bytes < max_ratio * median_bytes;
}

}  // namespace

rpc::NodeId Capacity::MarkSparedCoordinator(pb::Placement& placement) const {
  const rpc::NodeId node = model_.GetSparedCoordinator();
  // If too few nodes remain, the model follows with the next RecordUsage.
  if (!CanSpareCoordinator(placement, node)) return rpc::kNoNode;
  CountProbe("coordinator_spared");
  placement.mutable_members(static_cast<int>(node))->set_lacks_memory(true);
  return node;
}

void Capacity::RequireHeadroomForDrain(std::string_view name, const Backlog& backlog,
                                       const UsagesByName& absent_usages) const {
  // The data of a node that is down or draining has to fit on the others in any case.
  const rpc::NodeId node = state_.topology->FindNode(name);
  if (!state_.topology->IsLive(node) || state_.topology->GetMember(node).is_draining()) return;
  if (!model_.EnsureUsage()) throw Error(ErrorCode::kTryAgain, "{}", kNoUsageMessage);
  const Resources resources = model_.SumResources(name);
  std::string shortage = DescribeShortage(resources, backlog);
  // The copies would need the disks of the absent members, including those that are quarantined for their
  // size.
  if (shortage.empty() && resources.node_count < model_.GetCopyCount()) {
    const Resources all_resources = model_.SumResources(name, absent_usages);
    if (all_resources.node_count > 0 && model_.GetDiskDemand(all_resources, backlog).IsShort())
      shortage = DescribeShortage(all_resources, backlog);
  }
  if (!shortage.empty()) throw Error(ErrorCode::kInvalid, "draining '{}' would leave {}", name, shortage);
}

NodeUsage Capacity::PredictEnteringUsage(std::string_view name, uint64_t memory_limit_bytes) const {
  const pb::Placement& placement = state_.topology->GetPlacement();
  const size_t holder_count =
      1 + std::ranges::count_if(placement.members(), [&](const pb::Member& member) {
        return !member.is_draining() && !member.lacks_memory() && member.name() != name;
      });
  return PredictNodeUsage(model_.EstimateFutureLoad({}),
                          std::min(holder_count, CountSurvivingMembers(placement, {.entering_name = name})),
                          memory_limit_bytes);
}

std::string Capacity::DescribeSmallMemory(std::string_view name, uint64_t limit_bytes,
                                          uint64_t other_limit_bytes) const {
  if (limit_bytes == 0 || limit_bytes >= kMinEqualLimitRatio * other_limit_bytes) return "";
  const double share_bytes = PredictEnteringUsage(name, limit_bytes).GetMemoryBytes();
  if (share_bytes < ComputeRowMemoryLimit(limit_bytes)) return "";
  return fmt::format(
      "its share of the rows needs {}, but its --memory-limit of {} has room for {}. Raise it to the {} of "
      "the other nodes",
      FormatByteSize(share_bytes), FormatByteSize(limit_bytes),
      FormatByteSize(ComputeRowMemoryLimit(limit_bytes)), FormatByteSize(other_limit_bytes));
}

uint64_t Capacity::GetMinHolderMemoryLimit() const {
  uint64_t limit_bytes = std::numeric_limits<uint64_t>::max();
  for (const rpc::NodeId node : ListEligibleNodes(state_.topology->GetPlacement()))
    limit_bytes = std::min(limit_bytes, state_.topology->GetMember(node).memory_limit_bytes());
  return limit_bytes;
}

void Capacity::RequireMemoryToJoin(std::string_view name, uint64_t memory_limit_bytes) const {
  if (!state_.topology) return;
  // A member's disk may be needed, whatever its memory is.
  const rpc::NodeId node = state_.topology->FindNode(name);
  if (node != rpc::kNoNode && !state_.topology->GetMember(node).is_retired()) return;
  const std::string cause = DescribeSmallMemory(name, memory_limit_bytes, GetMinHolderMemoryLimit());
  if (!cause.empty()) throw Error(ErrorCode::kInvalid, "'{}' cannot join: {}", name, cause);
}

// The process stays live, so neither a quarantine nor `lacks_memory` would keep shards off it.
void Capacity::RequireMemoryToUndrain(std::string_view name, uint64_t memory_limit_bytes) const {
  RequireMemoryToJoin(name, memory_limit_bytes);
  const std::string cause = DescribeSmallMemory(name, memory_limit_bytes, GetMinHolderMemoryLimit());
  if (!cause.empty())
    throw Error(ErrorCode::kInvalid, "the drain of '{}' cannot be cancelled: {}", name, cause);
}

std::string Capacity::DescribeLowLimit(std::string_view name, const UsagesByName& usages) const {
  const uint64_t memory_bytes = usages.at(name)->memory_limit_bytes();
  if (const uint64_t disk_bytes = usages.at(name)->disk_limit_bytes();
      resources_.node_count > 0 &&
      IsSmallDisk(disk_bytes, GetMedianLimit(usages, &pb::NodeStatus::disk_limit_bytes))) {
    const double scratch_bytes = PredictEnteringUsage(name, memory_bytes).peak_scratch_bytes;
    if (scratch_bytes > kUsableDiskFraction * disk_bytes) {
      return fmt::format(
          "its spilled rows may need {}, but it has {} of disk space. Free space there, or raise its "
          "--disk-limit",
          FormatByteSize(scratch_bytes), FormatByteSize(disk_bytes));
    }
  }
  if (state_.topology->FindNode(name) == rpc::kNoNode) return "";  // RequireMemoryToJoin has checked it.
  return DescribeSmallMemory(name, memory_bytes, GetMedianLimit(usages, &pb::NodeStatus::memory_limit_bytes));
}

std::vector<std::string_view> Capacity::FindUndersizedDisks(const UsagesByName& usages,
                                                            const Backlog& backlog) {
  if (usages.empty() || resources_.node_count == 0) return {};
  const uint64_t median_bytes = GetMedianLimit(usages, &pb::NodeStatus::disk_limit_bytes);
  // Admission never leads there, so a disk has then arrived or shrunk. A cluster that fills keeps its nodes.
  const bool is_above_capacity = model_.DoStoredRowsExceedCapacity(model_.SumResources("", usages));
  std::vector<std::string_view> names;
  UsagesByName assumed_usages;
  for (const auto& [name, usage] : usages) {
    const uint64_t limit_bytes = usage->disk_limit_bytes();
    if (!IsSmallDisk(limit_bytes, median_bytes, is_above_capacity ? kMinEqualDiskRatio : kSmallDiskRatio))
      continue;
    const rpc::NodeId node = state_.topology->FindNode(name);
    if (node == rpc::kNoNode || state_.topology->GetMember(node).is_draining()) continue;
    names.push_back(name);
    assumed_usages[name] = usage;
  }
  std::ranges::stable_sort(names, {},
                           [&](std::string_view name) { return usages.at(name)->disk_limit_bytes(); });
  // Many small disks are a property of the machines, and no fault. The limit also bounds the time.
  constexpr size_t kMaxCount = 8;
  size_t best_count = 0;
  double initial_memory_bytes = 0;
  double best_share = std::numeric_limits<double>::infinity();
  for (size_t count = 0; !names.empty() && count <= std::min(names.size(), kMaxCount) && best_share >= 1;
       ++count) {
    if (count > 0) assumed_usages[names[count - 1]] = nullptr;
    const Resources resources = model_.SumResources("", assumed_usages);
    if (resources.node_count < model_.GetCopyCount()) break;
    // The memory capacity allows for some lost nodes, so only further ones can be the cause of a shortage.
    if (count == 0) initial_memory_bytes = resources.usable_memory_bytes;
    if (resources.usable_memory_bytes < 0.99 * initial_memory_bytes &&
        model_.GetMemoryDemand(resources, backlog).IsShort())
      break;
    // Refusals keep the stored data just below the capacity.
    const Demand demand = model_.GetDiskDemand(
        resources, std::ranges::max(backlog, refused_backlog_, {}, &Backlog::byte_count));
    if (demand.IsShort() && demand.needed_bytes >= 0.8 * best_share * demand.available_bytes) continue;
    best_count = count;
    best_share = demand.needed_bytes / demand.available_bytes;
  }
  names.resize(best_count);
  // Their sizes must not limit their failure domains either.
  for (const std::string_view name : names) model_.ForgetDiskLimit(name);
  return names;
}

}  // namespace snapknn::coordinator
