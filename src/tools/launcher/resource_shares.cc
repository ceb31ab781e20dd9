#include "tools/launcher/resource_shares.h"

#include <algorithm>

#include "base/directories.h"
#include "base/system_limits.h"
#include "protocol/tuning.h"

namespace snapknn::launcher {
namespace {

namespace fs = std::filesystem;

// The rest is for the metadata members and the logs.
constexpr double kShareOfNodes = 0.95;

// A node creates its data directory when it first starts.
fs::path GetExistingDirectory(const ProcessEntry& node) {
  const fs::path directory = node.data_directory;
  return fs::exists(directory) ? directory : directory.parent_path();
}

}  // namespace

uint64_t GetMemoryUtilization(const ClusterFile& cluster) {
  return std::max<uint64_t>(kMinMemoryLimitBytes,
                            kShareOfNodes * GetUsableMemoryBytes() / cluster.node_count);
}

uint64_t GetDiskUtilization(const ClusterFile& cluster, const ProcessEntry& node) {
  const fs::path directory = GetExistingDirectory(node);
  const dev_t device = GetDevice(directory);
  const auto node_count = std::ranges::count_if(cluster.processes, [&](const ProcessEntry& entry) {
    return entry.role == kNodeRole && GetDevice(GetExistingDirectory(entry)) == device;
  });
  uint64_t share_bytes = kShareOfNodes * fs::space(directory).available / node_count;
  std::error_code missing_directory_error;
  for (const fs::directory_entry& file :
       fs::directory_iterator(node.data_directory, missing_directory_error)) {
    if (file.is_regular_file()) share_bytes += file.file_size();
  }
  return std::max(kMinDiskLimitBytes, share_bytes);
}

}  // namespace snapknn::launcher
