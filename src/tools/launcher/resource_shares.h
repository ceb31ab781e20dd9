// Divides this machine's memory and disks among the nodes of a local cluster.
#pragma once

#include "tools/launcher/cluster_file.h"

namespace snapknn::launcher {

uint64_t GetMemoryUtilization(const ClusterFile& cluster);

// Returns the size of the node's files, plus an equal share of the free space among the nodes that use the
// same file system.
uint64_t GetDiskUtilization(const ClusterFile& cluster, const ProcessEntry& node);

}  // namespace snapknn::launcher
