// The data directory of one metadata member.
//
//   member.json    the format version and the recovery term
//   replica-<id>/  the data directory of the etcd member with that ID. etcd runs on it once, never again.
//   scratch/       a replica that is being created or removed
#pragma once

#include <filesystem>

#include "metadata/supervisor.pb.h"

namespace snapknn::metadata {

// Methods block, and throw Error or std::filesystem::filesystem_error.
class MemberDirectory {
 public:
  // Creates the directory if it is missing, and locks it.
  explicit MemberDirectory(std::filesystem::path path);
  MemberDirectory(const MemberDirectory&) = delete;
  MemberDirectory& operator=(const MemberDirectory&) = delete;
  ~MemberDirectory();

  // etcd inherits this descriptor, so that the lock outlasts both processes.
  int GetLockDescriptor() const { return lock_descriptor_; }

  uint64_t GetRecoveryTerm() const { return file_.recovery_term(); }
  // Returns once `term` is durable.
  void SetRecoveryTerm(uint64_t term);

  std::filesystem::path GetReplicaPath(uint64_t replica_id) const;

  // Finds the most advanced replica and removes the other intact ones. etcd must not be running.
  DiskSummary InspectReplicas();

  // Begins a new replica. Returns the path at which the caller may put its database.
  std::filesystem::path BeginReplica();
  // Makes the new replica appear atomically and durably.
  void CommitReplica(const RaftLog& log, uint64_t member_id, uint64_t cluster_id);

  void RemoveReplicasExcept(uint64_t replica_id);

 private:
  std::vector<uint64_t> ListReplicas() const;
  void RemoveReplica(uint64_t replica_id);

  std::filesystem::path path_;
  std::filesystem::path scratch_path_;
  int lock_descriptor_ = -1;
  MemberFile file_;
};

}  // namespace snapknn::metadata
