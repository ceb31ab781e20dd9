#include "base/system_limits.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <set>
#include <thread>

namespace snapknn {
namespace {

using std::filesystem::path;

// Returns the word at `index` in `file`, or infinity if the file is missing or the word is "max" or "-1".
double ReadLimit(const path& file, size_t index = 0) {
  std::ifstream stream(file);
  std::string word;
  for (size_t count = 0; count <= index; ++count) stream >> word;
  double value = 0;
  return absl::SimpleAtod(word, &value) && value > 0 ? value : std::numeric_limits<double>::infinity();
}

void ApplyLimits(const path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"})
    limits.memory_bytes = std::min(limits.memory_bytes, ReadLimit(directory / name));
  const auto apply_quota = [&](double quota, double period) {
    if (std::isfinite(period)) limits.core_count = std::min(limits.core_count, quota / period);
  };
  apply_quota(ReadLimit(directory / "cpu.max"), ReadLimit(directory / "cpu.max", 1));
  apply_quota(ReadLimit(directory / "cpu.cfs_quota_us"), ReadLimit(directory / "cpu.cfs_period_us"));
}

// A hierarchy of version 1 is mounted under the names of some or all of its controllers, in any order.
std::vector<path> FindMountPoints(const path& cgroup_root, const std::string& controller_list) {
  if (controller_list.empty()) return {cgroup_root};
  const std::set<std::string> controllers = absl::StrSplit(controller_list, ',');
  std::vector<path> mount_points;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(cgroup_root, ignored)) {
    const std::set<std::string> names = absl::StrSplit(entry.path().filename().string(), ',');
    if (std::ranges::includes(controllers, names)) mount_points.push_back(entry.path());
  }
  return mount_points;
}

}  // namespace

CgroupLimits ReadCgroupLimits(const path& root) {
  CgroupLimits limits;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // A line is ID:CONTROLLERS:PATH, where version 2 has no controllers. See cgroups(7).
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    // In a container, the mount point may be the cgroup itself, and the directories of PATH are then missing.
    for (path& directory : FindMountPoints(root / "sys/fs/cgroup", fields.at(1))) {
      ApplyLimits(directory, limits);
      for (const path& name : path(fields.at(2)).relative_path()) ApplyLimits(directory /= name, limits);
    }
  }
  return limits;
}

uint32_t CountUsableCores() {
  cpu_set_t cores;
  const double core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0
                                ? CPU_COUNT(&cores)
                                : std::max(std::thread::hardware_concurrency(), 1U);
  return static_cast<uint32_t>(std::min(core_count, std::ceil(ReadCgroupLimits().core_count)));
}

uint64_t GetUsableMemoryBytes() {
  const double machine_bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  return static_cast<uint64_t>(std::min(0.9 * machine_bytes, ReadCgroupLimits().memory_bytes));
}

uint32_t LimitThreadCount(uint32_t thread_count, uint64_t memory_limit_bytes) {
  constexpr uint64_t kLimitBytesPerThread = 50'000'000;
  return std::min<uint64_t>(thread_count, std::max<uint64_t>(1, memory_limit_bytes / kLimitBytesPerThread));
}

}  // namespace snapknn
