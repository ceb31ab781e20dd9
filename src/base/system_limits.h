// The memory and the CPU time that the machine and the cgroups of this process allow.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace snapknn {

struct CgroupLimits {
  double memory_bytes = std::numeric_limits<double>::infinity();
  double core_count = std::numeric_limits<double>::infinity();
};

// Returns the smallest limits of this process's cgroups, of version 1 or 2, and of their ancestors. `root`
// contains /proc and /sys.
CgroupLimits ReadCgroupLimits(const std::filesystem::path& root = "/");

// Returns the number of cores in this process's affinity mask, or its CPU quota, rounded up, if that is less.
uint32_t CountUsableCores();

// Returns 90% of the machine's memory, or the cgroup's limit if that is less.
uint64_t GetUsableMemoryBytes();

// Returns `thread_count`, or fewer if the buffers of that many compute threads, which take a few megabytes
// each, would not fit into the margin of `memory_limit_bytes`.
uint32_t LimitThreadCount(uint32_t thread_count, uint64_t memory_limit_bytes);

}  // namespace snapknn
