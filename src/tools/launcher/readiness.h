// Checks whether the processes of a local cluster answer, and explains why one has exited.
#pragma once

#include <optional>
#include <string>

#include "tools/launcher/cluster_file.h"

namespace snapknn::launcher {

// Returns the reason if a node does not answer KNN.INFO and a default KNN.GET, or a metadata member is not a
// voter in a quorum.
std::optional<std::string> ProbeProcess(const ClusterFile& cluster, const ProcessEntry& entry);

// Returns whether the node reports that a drain has removed it.
bool IsNodeDrained(const ClusterFile& cluster, const ProcessEntry& entry);

// Returns the last lines of the process's log after byte `offset`, indented.
std::string ReadLogTail(const ProcessEntry& entry, uint64_t offset);

}  // namespace snapknn::launcher
