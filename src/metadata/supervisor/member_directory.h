// The data directory of one metadata member.
//
//   cluster-<id>       an empty file that names the cluster, once the member has joined one
//   member.json        the format version and the recovery terms
//   replica-<id>/      the data directory of the etcd member with that ID. etcd runs on it once, never again.
//   replica-<id>.tmp/  a replica that is being created or removed
//   diverged-<id>/     a replica that differed from those of a majority. Only an operator removes it.
//
// An ID has 16 hexadecimal digits. Entries with other names are left alone.
#pragma once

#include <filesystem>
#include <optional>

#include "base/directory_lock.h"
#include "metadata/supervisor/supervisor.pb.h"

namespace snapknn::metadata {

// Methods block, and throw Error or std::filesystem::filesystem_error.
class MemberDirectory {
 public:
  // Creates the directory if it is missing, and locks it. Throws Error(kInvalid) if another program's
  // files have the names above.
  explicit MemberDirectory(std::filesystem::path path);

  // etcd inherits this descriptor, so that the lock outlasts both processes.
  int GetLockDescriptor() const { return lock_->GetDescriptor(); }

  // Returns 0 if the directory belongs to no cluster yet.
  uint64_t GetClusterId() const { return cluster_id_; }
  // Returns once the directory durably belongs to the cluster. It must not belong to another one.
  void JoinCluster(uint64_t cluster_id);

  const MemberFile& GetMemberFile() const { return file_; }
  // Returns once both terms are durable.
  void WriteMemberFile(uint64_t recovery_term, uint64_t full_recovery_term);

  std::filesystem::path GetReplicaPath(uint64_t replica_id) const;

  // Verifies the replicas, finds the most advanced intact one, and removes the other intact ones that have
  // never served. etcd must not be running.
  DiskSummary InspectReplicas();

  // Begins a new replica. Returns the path at which the caller may put its database.
  std::filesystem::path BeginReplica(uint64_t member_id);
  // Makes the new replica appear atomically and durably.
  void CommitReplica(const RaftLog& log, uint64_t member_id, uint64_t generation_id, ReplicaFile file);

  // Records that the replica is verified and serves, and removes all others.
  void AcceptReplica(uint64_t replica_id);
  void RemoveReplica(uint64_t replica_id);
  // Takes every other replica out of use, and keeps its files.
  void MarkReplicasDiverged(uint64_t excepted_id = 0);

 private:
  void LoadFiles();
  uint64_t DeriveClusterId() const;
  DiskSummary SummarizeReplicas() const;
  std::vector<uint64_t> ListIds(std::string_view prefix, std::string_view suffix = "") const;
  std::filesystem::path GetTemporaryPath(uint64_t replica_id) const;
  void SummarizeReplica(uint64_t replica_id, const RaftLog& log, const LogPosition& committed,
                        DiskSummary& summary) const;

  std::filesystem::path path_;
  std::optional<DirectoryLock> lock_;
  uint64_t cluster_id_ = 0;
  MemberFile file_;
};

}  // namespace snapknn::metadata
