// Decides whether the cluster can take more data, and still have the memory and the disk space to lose a
// node. docs/limits.md describes the rules.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "coordinator/cluster_state.h"
#include "protocol/cluster_config.h"

namespace snapknn::coordinator {

// The writes that no round has processed yet.
struct DataGrowth {
  uint64_t byte_count = 0;
  uint64_t item_count = 0;
  uint64_t user_count = 0;
};

// The rest of a memory limit is for the buffers of a round, the row cache, and the monitor's margin.
constexpr double kRequiredMemoryShare = 0.65;
// The rest of a disk limit is for removals, and for segments that await their deletion.
constexpr double kUsableDiskShare = 0.95;

// Estimated sizes of all rows.
struct RowBytes {
  double required_memory = 0;
  double spillable_memory = 0;
  double checkpoints = 0;  // One copy.
};

RowBytes EstimateRowBytes(const ClusterConfig& config, const pb::Head& head);

// Returns the disk space that `rows` take during a compaction, if the row caches hold `cache_bytes` of them.
double EstimatePeakDiskBytes(const RowBytes& rows, double cache_bytes, size_t node_count, double copy_count);

class Capacity {
 public:
  // Both arguments must outlive this object.
  Capacity(const ClusterConfig& config, const ClusterState& state) : config_(config), state_(state) {}

  // Takes the name and the latest reported usage of each live node. Call it several times per second.
  void RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes);

  // Throws Error(kBusy), naming the resource, if the cluster has no room for `growth`. Takes constant time.
  void RequireHeadroom(const DataGrowth& growth);
  // Also adds the problems of a full cluster, and of disk space that cannot be reclaimed.
  void DescribeHeadroom(const DataGrowth& growth, pb::ClusterStatus& status) const;

  // Returns how far all rows, spillable ones included, are below half of the memory capacity. The planner may
  // spend this on ball copies. It may be negative, and is 0 if no node has reported a limit.
  double EstimateSpareMemory() const;

  // Returns whether disk space is short, and obsolete rows take up a good part of it. Only checkpoints free
  // their space.
  bool IsCompactionDue() const;
  // Returns whether little more than the nodes' reserves is free.
  bool AreDisksFull() const { return 6 * free_disk_bytes_ < used_disk_bytes_; }
  // Returns how many more shards have room for a checkpoint beside the segments that it will replace.
  size_t CountAllowedCheckpoints() const;

 private:
  // Both values are for the whole cluster, after it has lost a node.
  struct Demand {
    double needed_bytes;
    double available_bytes;
  };

  double GetCopyCount() const;
  double CountSurvivors(size_t live_node_count) const;
  void RecordMemoryUsage(const std::vector<pb::NodeStatus>& nodes);
  void RecordDiskUsage(const std::vector<pb::NodeStatus>& nodes);

  // Returns the size of all copies of one shard's checkpoint.
  double EstimateShardDiskBytes() const;
  // Assumes that `growth` has only new IDs, and that every user has been searched and has a full list.
  RowBytes EstimateFutureBytes(const DataGrowth& growth) const;

  // These return nothing if no node has reported a limit.
  std::optional<Demand> GetMemoryDemand(const DataGrowth& growth) const;
  std::optional<Demand> GetDiskDemand(const DataGrowth& growth) const;

  // Names the resource that has no room for `growth`, and the remedy. The result is empty if all have room.
  std::string DescribeShortage(const DataGrowth& growth) const;
  // Returns why a compaction that is due frees no space, or an empty string.
  std::string DescribeBlockedReclamation() const;

  const ClusterConfig& config_;
  const ClusterState& state_;

  std::optional<Demand> measured_memory_;
  std::string fullest_node_name_;
  // RowBytes::required_memory at each recent RecordUsage. The nodes' reports include only the oldest for
  // certain.
  std::deque<std::pair<Duration, double>> required_memory_history_;
  double disk_bytes_ = 0;  // What the disks can hold after the loss of a node.
  double free_disk_bytes_ = 0;
  double used_disk_bytes_ = 0;
  Duration usage_time_{};  // Of the last RecordUsage.
  // Why the last write that adds data was refused. It is empty if that write was accepted, or is long past.
  std::string last_shortage_;
  Duration last_shortage_time_{};
};

}  // namespace snapknn::coordinator
