#include "tools/benchmarking/usage_meter.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <utility>

namespace snapknn::benchmarking {
namespace {

namespace fs = std::filesystem;

std::optional<double> ReadCpuSeconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// Returns the number that follows `label` in a file of /proc, or 0 if the process has exited.
uint64_t ReadLabeledNumber(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  uint64_t number = 0;
  for (std::string word; file >> word;) {
    if (word == label) file >> number;
  }
  return number;
}

uint64_t ReadMemoryBytes(pid_t pid, std::string_view label) {
  return 1024 * ReadLabeledNumber(fmt::format("/proc/{}/status", pid), label);
}

// Unlike /sys/class/net, this file always describes the reader's network namespace.
uint64_t ReadLoopbackBytes() { return ReadLabeledNumber("/proc/net/dev", "lo:"); }

// A counter that has decreased was restarted from 0.
double GetIncrease(double old_value, double value) { return value >= old_value ? value - old_value : value; }

}  // namespace

UsageMeter::UsageMeter(std::optional<LocalClusterControl> local_cluster)
    : local_cluster_(std::move(local_cluster)) {}

Usage UsageMeter::TakeUsage(const pb::ClusterStatus& status) {
  const std::lock_guard lock(mutex_);
  ReadNodeCounters(status);
  if (local_cluster_) ReadProcessCounters();
  for (const auto& [name, seconds] : node_core_seconds_) {
    usage_.mean_node_core_seconds += seconds / static_cast<double>(node_core_seconds_.size());
    usage_.busiest_node_core_seconds = std::max(usage_.busiest_node_core_seconds, seconds);
  }
  node_core_seconds_.clear();

  const uint64_t old_loopback_counter = std::exchange(loopback_counter_, ReadLoopbackBytes());
  usage_.loopback_bytes = loopback_counter_ - old_loopback_counter;
  if (status.coordinator() != status_.coordinator()) status_.clear_phase_seconds();
  for (const auto& [phase, seconds] : status.phase_seconds()) {
    usage_.phase_seconds[phase] = GetIncrease((*status_.mutable_phase_seconds())[phase], seconds);
  }
  status_ = status;
  usage_.seconds = GetSecondsSince(std::exchange(time_, Clock::now()));
  return std::exchange(usage_, {});
}

void UsageMeter::ReadNodeCounters(const pb::ClusterStatus& status) {
  uint64_t total_disk_bytes = 0;
  uint64_t max_disk_bytes = 0;
  for (const pb::NodeStatus& node : status.nodes()) {
    // A new coordinator reports zeros for a node until its first heartbeat, which must not pass for a
    // restart.
    if (node.state() == "down" || node.cpu_seconds() == 0) continue;
    const pb::NodeStatus old_node = std::exchange(node_counters_[node.name()], node);
    const bool has_restarted = node.cpu_seconds() < old_node.cpu_seconds();
    usage_.moved_bytes += GetIncrease(has_restarted ? 0 : old_node.moved_bytes(), node.moved_bytes());
    if (!local_cluster_) {
      UpdateCpuCounter(node.name(), node.cpu_seconds(), node.name(), true);
      usage_.resident_bytes += node.resident_bytes();
    }
    if (node.state() != "live") continue;
    ++usage_.live_node_count;
    total_disk_bytes += node.disk_bytes();
    max_disk_bytes = std::max(max_disk_bytes, node.disk_bytes());
  }
  total_moved_bytes_ += usage_.moved_bytes;
  if (total_disk_bytes > 0)
    usage_.disk_skew = 1.0 * max_disk_bytes * usage_.live_node_count / total_disk_bytes;
}

void UsageMeter::ReadProcessCounters() {
  const std::lock_guard lock(mutex_);
  std::map<pid_t, ProcessGroup> groups;
  for (const ProcessGroup& group : local_cluster_->list_process_groups()) groups[group.id] = group;
  usage_.resident_bytes = usage_.peak_resident_bytes = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    pid_t pid = 0;
    if (!absl::SimpleAtoi(name, &pid)) continue;
    const auto group = groups.find(getpgid(pid));
    if (group == groups.end()) continue;
    if (const std::optional<double> seconds = ReadCpuSeconds(pid)) {
      UpdateCpuCounter(name, *seconds, group->second.name, group->second.is_node);
      usage_.resident_bytes += ReadMemoryBytes(pid, "VmRSS:");
      const uint64_t peak_bytes = ReadMemoryBytes(pid, "VmHWM:");
      usage_.peak_resident_bytes += peak_bytes;
      if (group->second.is_node)
        usage_.peak_node_resident_bytes = std::max(usage_.peak_node_resident_bytes, peak_bytes);
    }
  }
}

void UsageMeter::UpdateCpuCounter(const std::string& key, double seconds, const std::string& owner,
                                  bool is_node) {
  const double increase = GetIncrease(std::exchange(cpu_counters_[key], seconds), seconds);
  usage_.core_seconds += increase;
  if (is_node) node_core_seconds_[owner] += increase;
}

uint64_t UsageMeter::MeasureDiskBytes(const pb::ClusterStatus& status) const {
  uint64_t byte_count = 0;
  if (!local_cluster_) {
    for (const pb::NodeStatus& node : status.nodes()) byte_count += node.disk_bytes();
    return byte_count;
  }
  for (const ProcessGroup& group : local_cluster_->list_process_groups()) {
    std::error_code error;  // Files may be deleted during the walk.
    for (fs::recursive_directory_iterator entry(group.data_directory, error); entry != fs::end(entry);
         entry.increment(error)) {
      const uint64_t size = entry->file_size(error);
      if (!error) byte_count += size;
    }
  }
  return byte_count;
}

}  // namespace snapknn::benchmarking
