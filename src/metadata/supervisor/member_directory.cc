#include "metadata/supervisor/member_directory.h"

#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>

#include "base/directories.h"
#include "base/error.h"
#include "metadata/checksums.h"
#include "metadata/etcd_files/database_file.h"
#include "metadata/etcd_files/raft_log.h"
#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 2;  // Version 1 lacks the file that names the cluster.
constexpr std::string_view kMemberFileName = "member.json";
constexpr std::string_view kReplicaPrefix = "replica-";
constexpr std::string_view kClusterPrefix = "cluster-";
constexpr std::string_view kDivergedPrefix = "diverged-";
constexpr std::string_view kReplicaFileName = "member/supervisor";
constexpr std::string_view kTemporarySuffix = ".tmp";

std::string FormatName(std::string_view prefix, uint64_t id, std::string_view suffix = "") {
  return fmt::format("{}{:016x}{}", prefix, id, suffix);
}

// Returns an empty string if the file is missing.
std::string ReadSmallFile(const fs::path& path) {
  std::ifstream stream(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

void ReplaceFile(const fs::path& path, std::string_view contents) {
  const fs::path temporary_path = path.parent_path() / ".snapknn-member.tmp";
  if (!(std::ofstream(temporary_path) << contents).flush()) ThrowSystemError("write", temporary_path);
  SyncPath(temporary_path);
  fs::rename(temporary_path, path);
  SyncPath(path.parent_path());
}

// A replica whose file is missing or damaged counts as one of an older release.
ReplicaFile ReadReplicaFile(const fs::path& replica_path) {
  const std::string stored = ReadSmallFile(replica_path / kReplicaFileName);
  ReplicaFile file;
  if (HasValidChecksum(kReplicaFileName, stored) && file.ParseFromString(RemoveChecksum(stored))) return file;
  if (!stored.empty()) spdlog::error("{} has a wrong checksum", (replica_path / kReplicaFileName).string());
  return {};
}

void WriteReplicaFile(const fs::path& replica_path, const ReplicaFile& file) {
  ReplaceFile(replica_path / kReplicaFileName, AppendChecksum(kReplicaFileName, file.SerializeAsString()));
}

// Returns version 0 if the file is missing or malformed.
MemberFile ReadMemberFile(const fs::path& path) {
  const std::string text = ReadSmallFile(path);
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  MemberFile file;
  if (!google::protobuf::util::JsonStringToMessage(text, &file, options).ok()) return {};
  if (file.version() > kFormatVersion) {
    throw Error(ErrorCode::kInvalid, "{} has format version {}, but this program reads versions 1 to {}",
                path.string(), file.version(), kFormatVersion);
  }
  return google::protobuf::util::JsonStringToMessage(text, &file).ok() ? file : MemberFile();
}

}  // namespace

MemberDirectory::MemberDirectory(fs::path path) : path_(std::move(path)) {
  CreateDurableDirectory(path_);
  lock_.emplace(path_);
  LoadFiles();
}

void MemberDirectory::LoadFiles() {
  const std::vector<uint64_t> cluster_ids = ListIds(kClusterPrefix);
  if (cluster_ids.size() > 1) {
    throw Error(ErrorCode::kInvalid, "--data-directory {} holds files of the clusters {:016x} and {:016x}",
                path_.string(), cluster_ids[0], cluster_ids[1]);
  }
  const fs::path file_path = path_ / kMemberFileName;
  file_ = ReadMemberFile(file_path);
  if (!cluster_ids.empty()) {
    cluster_id_ = cluster_ids[0];
  } else if (const uint64_t id = DeriveClusterId(); id != 0) {
    JoinCluster(id);
  }
  // A member that has lost only member.json has in effect an old disk, which recovery tolerates.
  const bool has_replica = !ListIds(kReplicaPrefix).empty();
  const bool is_member = file_.version() != 0 || (cluster_id_ != 0 && has_replica);
  if (!is_member && (fs::exists(file_path) || cluster_id_ != 0 || has_replica)) {
    throw Error(ErrorCode::kInvalid,
                "--data-directory {} holds a {}, {}* or {}* that `snapknn metadata` did not create: use "
                "another directory",
                path_.string(), kMemberFileName, kClusterPrefix, kReplicaPrefix);
  }
  if (file_.version() != kFormatVersion) WriteMemberFile(file_.recovery_term(), 0);
}

// The members of a cluster of format version 1 share the ID of their last generation, which becomes the
// cluster's ID. Returns 0 if there is no intact replica.
uint64_t MemberDirectory::DeriveClusterId() const {
  const uint64_t replica_id = SummarizeReplicas().replica_id();
  return replica_id == 0 ? 0 : ReadRaftLog(GetReplicaPath(replica_id)).generation_id();
}

void MemberDirectory::JoinCluster(uint64_t cluster_id) {
  if (cluster_id == cluster_id_) return;
  SNAPKNN_CHECK(cluster_id_ == 0);
  const fs::path marker_path = path_ / FormatName(kClusterPrefix, cluster_id);
  if (!std::ofstream(marker_path)) ThrowSystemError("create", marker_path);
  cluster_id_ = cluster_id;
  SyncPath(marker_path);
  SyncPath(path_);
}

void MemberDirectory::WriteMemberFile(uint64_t recovery_term, uint64_t full_recovery_term) {
  MemberFile file;
  file.set_version(kFormatVersion);
  file.set_recovery_term(recovery_term);
  file.set_full_recovery_term(full_recovery_term);
  std::string text;
  SNAPKNN_CHECK(google::protobuf::util::MessageToJsonString(file, &text).ok());
  ReplaceFile(path_ / kMemberFileName, text + '\n');
  file_ = file;
}

fs::path MemberDirectory::GetReplicaPath(uint64_t replica_id) const {
  return path_ / FormatName(kReplicaPrefix, replica_id);
}

fs::path MemberDirectory::GetTemporaryPath(uint64_t replica_id) const {
  return path_ / FormatName(kReplicaPrefix, replica_id, kTemporarySuffix);
}

void MemberDirectory::SummarizeReplica(uint64_t replica_id, const RaftLog& log, const LogPosition& committed,
                                       DiskSummary& summary) const {
  const fs::path path = GetReplicaPath(replica_id);
  const DatabaseSummary database = VerifyDatabaseFile(GetDatabasePath(path, log), log);
  if (!database.damage.empty()) {
    spdlog::error("the database of {} is corrupt, but its log has every entry: {}", path.string(),
                  database.damage);
    summary.set_damage(database.damage);
  }
  const LogPosition position = GetLastPosition(log);
  ReplicaFile file = ReadReplicaFile(path);
  if (file.address().empty()) file.set_address(FindMemberName(log, replica_id));
  if (!file.is_unverified() && IsBehind(summary.served_end_position(), position)) {
    *summary.mutable_served_position() = committed;
    *summary.mutable_served_end_position() = position;
    *summary.mutable_served_recovery() =
        file.full_recoveries().empty() ? FullRecovery() : *file.full_recoveries().rbegin();
  }
  if (!IsBehind(summary.position(), position)) return;
  summary.set_replica_id(replica_id);
  const bool is_learner = (file.began_as_learner() && file.is_unverified()) ||
                          position.term() / kTermsPerGeneration < log.current_term() / kTermsPerGeneration;
  summary.set_generation_id(log.generation_id());
  summary.set_is_learner(is_learner);
  summary.set_head_cluster_id(database.head_cluster_id);
  *summary.mutable_position() = position;
  *summary.mutable_replica_file() = file;
  summary.set_head_position(database.head_position);
  summary.set_is_database_damaged(!database.damage.empty());
}

DiskSummary MemberDirectory::SummarizeReplicas() const {
  DiskSummary summary;
  bool has_damaged_log = false;
  for (const uint64_t id : ListIds(kReplicaPrefix)) {
    std::optional<LogPosition> position;
    try {
      LogPosition committed;
      const RaftLog log = ReadRaftLog(GetReplicaPath(id), &committed);
      summary.set_current_term(std::max(summary.current_term(), log.current_term()));
      position = GetLastPosition(log);
      SummarizeReplica(id, log, committed, summary);
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kInvalid) throw;
      spdlog::error("{} is corrupt: {}", GetReplicaPath(id).string(), error.what());
      summary.add_corrupt_replica_ids(id);
      summary.set_damage(error.what());
      has_damaged_log |= !position;
      if (position && !IsBehind(*position, summary.corrupt_position()))
        *summary.mutable_corrupt_position() = *position;
    }
  }
  if (has_damaged_log) summary.clear_corrupt_position();
  return summary;
}

DiskSummary MemberDirectory::InspectReplicas() {
  for (const uint64_t id : ListIds(kReplicaPrefix, kTemporarySuffix)) fs::remove_all(GetTemporaryPath(id));
  const DiskSummary summary = SummarizeReplicas();
  std::vector<uint64_t> obsolete_ids = ListIds(kReplicaPrefix);
  std::erase_if(obsolete_ids, [&](uint64_t id) {
    return id == summary.replica_id() || std::ranges::count(summary.corrupt_replica_ids(), id) > 0 ||
           !ReadReplicaFile(GetReplicaPath(id)).is_unverified();
  });
  if (!obsolete_ids.empty() && summary.replica_id() != 0) {
    // After a crash of etcd alone, the entries that make this replica the best may not be on the disk yet.
    for (const fs::path& path : fs::recursive_directory_iterator(GetReplicaPath(summary.replica_id()))) {
      SyncPath(path);
    }
  }
  for (const uint64_t id : obsolete_ids) RemoveReplica(id);
  return summary;
}

fs::path MemberDirectory::BeginReplica(uint64_t member_id) {
  fs::path database_path = GetDatabasePath(GetTemporaryPath(member_id), RaftLog());
  fs::create_directories(database_path.parent_path());
  fs::permissions(GetTemporaryPath(member_id), fs::perms::owner_all);
  return database_path;
}

void MemberDirectory::CommitReplica(const RaftLog& log, uint64_t member_id, uint64_t generation_id,
                                    ReplicaFile file) {
  const fs::path temporary_path = GetTemporaryPath(member_id);
  WriteRaftLog(temporary_path, log, member_id, generation_id);
  file.set_is_unverified(true);
  WriteReplicaFile(temporary_path, file);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(temporary_path)) {
    if (entry.is_directory()) fs::permissions(entry, fs::perms::owner_all);  // etcd warns about other modes.
    SyncPath(entry);
  }
  SyncPath(temporary_path);
  fs::rename(temporary_path, GetReplicaPath(member_id));
  SyncPath(path_);
}

void MemberDirectory::MarkReplicasDiverged(uint64_t excepted_id) {
  for (const uint64_t id : ListIds(kReplicaPrefix)) {
    if (id != excepted_id) fs::rename(GetReplicaPath(id), path_ / FormatName(kDivergedPrefix, id));
  }
  SyncPath(path_);
}

void MemberDirectory::AcceptReplica(uint64_t replica_id) {
  if (ReplicaFile file = ReadReplicaFile(GetReplicaPath(replica_id)); file.is_unverified()) {
    file.set_is_unverified(false);
    WriteReplicaFile(GetReplicaPath(replica_id), file);
  }
  for (const uint64_t id : ListIds(kReplicaPrefix)) {
    if (id != replica_id) RemoveReplica(id);
  }
}

std::vector<uint64_t> MemberDirectory::ListIds(std::string_view prefix, std::string_view suffix) const {
  std::vector<uint64_t> ids;
  for (const fs::path& path : fs::directory_iterator(path_)) {
    const std::string name = path.filename();
    if (!name.starts_with(prefix)) continue;
    uint64_t id = 0;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), id, 16);
    if (FormatName(prefix, id, suffix) == name) ids.push_back(id);
  }
  return ids;
}

// The rename keeps a crash from leaving a partial replica.
void MemberDirectory::RemoveReplica(uint64_t replica_id) {
  fs::rename(GetReplicaPath(replica_id), GetTemporaryPath(replica_id));
  SyncPath(path_);
  fs::remove_all(GetTemporaryPath(replica_id));
}

}  // namespace snapknn::metadata
