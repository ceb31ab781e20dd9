// Reads and writes the Raft state in the data directory of an etcd that is not running.
#pragma once

#include <filesystem>

#include "metadata/supervisor/supervisor.pb.h"
#include "metadata/witness.pb.h"

namespace snapknn::metadata {

// Returns the newest snapshot and every later entry, including those beyond the commit index. Throws
// Error(kInvalid) if the files are corrupt, and Error(kStorage) if they cannot be read. Sets `committed`,
// unless it is null, to the last entry that is stored as committed; later ones may be committed too.
RaftLog ReadRaftLog(const std::filesystem::path& etcd_directory, LogPosition* committed = nullptr);

// Creates the WAL and the snapshot file, with every entry committed, for a member with the given identity.
// Does not sync them. Throws Error(kStorage).
void WriteRaftLog(const std::filesystem::path& etcd_directory, const RaftLog& log, uint64_t member_id,
                  uint64_t generation_id);

// Returns the key-value database that belongs to `log`. The file may be absent if there is no snapshot.
std::filesystem::path GetDatabasePath(const std::filesystem::path& etcd_directory, const RaftLog& log);

// These use protobuf's wire format, but one entry at a time, since its library handles at most 2 GiB.
// ParseRaftLog throws Error(kInvalid).
std::string SerializeRaftLog(RaftLog log);
RaftLog ParseRaftLog(std::string_view bytes);

LogPosition GetLastPosition(const RaftLog& log);

// Returns the name that the etcd member has published, which is its supervisor's address, or an empty string.
std::string FindMemberName(const RaftLog& log, uint64_t member_id);

// Returns whether a log that ends at `left` is less advanced than one that ends at `right`.
bool IsBehind(const LogPosition& left, const LogPosition& right);

// Returns whether `log` provably holds the transaction of `receipt`.
bool ContainsCommit(const RaftLog& log, const CommitReceipt& receipt);

// If `prefix` is a prefix of `log` and reaches its snapshot, appends the rest of `log` and returns true.
bool ExtendPrefix(RaftLog& prefix, const RaftLog& log);

// Appends entries of the plan's term that replace all members and learners of `log` with the plan's members.
void AppendMembershipChange(RaftLog& log, const RecoveryPlan& plan);

}  // namespace snapknn::metadata
