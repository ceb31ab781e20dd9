// Verifies the database of an etcd that is not running.
#pragma once

#include <filesystem>
#include <string>

#include "metadata/supervisor/supervisor.pb.h"

namespace snapknn::metadata {

struct DatabaseSummary {
  uint64_t head_position = 0;  // As in CommitReceipt.
  uint64_t head_cluster_id = 0;
  // If not empty, the file has this damage and must not be used, but etcd can rebuild it from the log.
  std::string damage;
};

// Verifies the structure of the file at `path`, the checksums of its current values, and that its head is not
// older than the entries of `log` that it has applied. Throws Error(kInvalid) if it is corrupt and `log`
// cannot replace it, and Error(kStorage) if it cannot be read.
DatabaseSummary VerifyDatabaseFile(const std::filesystem::path& path, const RaftLog& log);

// Checks the log and the database of a replica. Returns what is wrong, or an empty string.
std::string FindReplicaDamage(const std::filesystem::path& replica_path);

}  // namespace snapknn::metadata
