// Measures the resources that a cluster consumes.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "protocol/api.pb.h"
#include "tools/benchmarking/local_cluster_control.h"
#include "tools/benchmarking/timing.h"

namespace snapknn::benchmarking {

struct Usage {
  // These amounts were consumed during a period of `seconds`.
  double seconds = 0;
  double core_seconds = 0;
  double mean_node_core_seconds = 0;
  double busiest_node_core_seconds = 0;
  uint64_t loopback_bytes = 0;
  uint64_t moved_bytes = 0;
  std::map<std::string, double> phase_seconds;
  // These three are the levels at the end of the period.
  uint64_t resident_bytes = 0;
  uint32_t live_node_count = 0;
  double disk_skew = 0;  // The bytes on the fullest live node's disk over the mean.
  // These two are the sum and the largest of the processes' peaks since they started. Only a local cluster
  // has them.
  uint64_t peak_resident_bytes = 0;
  uint64_t peak_node_resident_bytes = 0;
};

// For a local cluster, CPU time and memory are the kernel's counts for every process in the cluster's process
// groups, supervisors and etcd included. Otherwise they are those of the engine nodes in the status.
// Thread-safe.
class UsageMeter {
 public:
  explicit UsageMeter(std::optional<LocalClusterControl> local_cluster);

  // Returns the usage since the previous call. `status` is current.
  Usage TakeUsage(const pb::ClusterStatus& status);

  // Records the counters now, so that a process that is about to be killed is charged in full.
  void ReadProcessCounters();

  // Returns the sum of all periods so far.
  uint64_t GetTotalMovedBytes() const { return total_moved_bytes_; }

  uint64_t MeasureDiskBytes(const pb::ClusterStatus& status) const;

 private:
  void ReadNodeCounters(const pb::ClusterStatus& status);
  // Adds the increase of the counter `key` to the period's total of `owner`.
  void UpdateCpuCounter(const std::string& key, double seconds, const std::string& owner, bool is_node);

  std::optional<LocalClusterControl> local_cluster_;
  std::recursive_mutex mutex_;
  Usage usage_;  // Of the current period.
  std::map<std::string, double> node_core_seconds_;
  std::atomic<uint64_t> total_moved_bytes_ = 0;

  // These are the last readings.
  Clock::time_point time_ = Clock::now();
  std::map<std::string, double> cpu_counters_;
  std::map<std::string, pb::NodeStatus> node_counters_;
  uint64_t loopback_counter_ = 0;
  pb::ClusterStatus status_;
};

}  // namespace snapknn::benchmarking
