// Decides the settings, endpoints and command lines of a local cluster's processes.
#pragma once

#include "tools/launcher/local_cluster.h"

namespace snapknn::launcher {

constexpr const char* kLocalHost = "127.0.0.1";

// Returns `existing`, or a new cluster, with `options` applied and an entry for every process. `directory` is
// absolute. Throws Error(kInvalid), naming the flag, if the options contradict `existing`.
ClusterFile PlanCluster(const std::filesystem::path& directory, const LaunchOptions& options,
                        const std::optional<ClusterFile>& existing);

// Returns the arguments that follow the executable.
std::vector<std::string> CreateProcessArguments(const ClusterFile& cluster, const ProcessEntry& entry);

// Returns the directory that GenerateCertificates fills, or an empty path if the cluster is not secured.
std::filesystem::path GetSecurityDirectory(const ClusterFile& cluster);

}  // namespace snapknn::launcher
