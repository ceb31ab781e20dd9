// Starts and stops a cluster of detached processes on this machine.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tools/client/client_options.h"
#include "tools/launcher/cluster_file.h"

namespace snapknn::launcher {

// A field that is 0, false or empty takes its value from an existing cluster, or else its default.
struct LaunchOptions {
  std::filesystem::path directory;
  uint32_t node_count = 0;          // Default: 3. A larger count than an existing cluster's adds nodes.
  uint32_t threads_per_node = 0;    // Default: the cores divided by the nodes, at least 1.
  uint64_t memory_limit_bytes = 0;  // Per node. Default: an equal share of the machine's memory.
  uint64_t disk_limit_bytes = 0;    // Per node. Default: an equal share of the free space.
  // Generates certificates and passwords, and uses TLS on every port. Off because every client would
  // then need both, and the ports are on loopback. Turn it on if other users share the machine.
  bool is_secure = false;
  // Settings of the nodes, each "--name=value" as FormatConfigArguments writes it.
  std::vector<std::string> config_arguments;
  // In the same form: the settings that apply where neither config_arguments nor the cluster has one.
  std::vector<std::string> default_config_arguments;

  bool waits_for_answers = true;
  std::chrono::milliseconds timeout{300'000};
  // Called about every ten seconds with what the launcher is waiting for. May be empty.
  std::function<void(const std::string&)> report_progress;
};

// Creates the cluster, or starts whichever of its processes are not running, with the calling executable.
// Returns once every process that is neither paused nor drained answers. Throws Error if `options` contradict
// the existing cluster, a process exits, or the timeout passes.
ClusterFile StartLocalCluster(const LaunchOptions& options);

// Ends every process, paused or not, and keeps the data. Throws Error if `directory` holds no cluster.
void StopLocalCluster(const std::filesystem::path& directory);

// Returns the options that reach every node, with the admin role if the cluster is secured.
client::ClientOptions GetClientOptions(const ClusterFile& cluster);

}  // namespace snapknn::launcher
