#include "metadata/member_directory.h"

#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>

#include "base/directories.h"
#include "base/error.h"
#include "metadata/raft_log.h"

namespace snapknn::metadata {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 2;  // Version 1 lacks the file that names the cluster.
constexpr std::string_view kMemberFileName = "member.json";
constexpr std::string_view kReplicaPrefix = "replica-";
constexpr std::string_view kClusterPrefix = "cluster-";
constexpr std::string_view kTemporarySuffix = ".tmp";

std::string FormatName(std::string_view prefix, uint64_t id, std::string_view suffix = "") {
  return fmt::format("{}{:016x}{}", prefix, id, suffix);
}

// Returns version 0 if the file is missing or malformed.
MemberFile ReadMemberFile(const fs::path& path) {
  std::ifstream stream(path);
  const std::string text(std::istreambuf_iterator<char>(stream), {});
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
  const fs::path temporary_path = path_ / ".snapknn-member.tmp";
  if (!(std::ofstream(temporary_path) << text << '\n').flush()) ThrowSystemError("write", temporary_path);
  SyncPath(temporary_path);
  fs::rename(temporary_path, path_ / kMemberFileName);
  SyncPath(path_);
  file_ = file;
}

fs::path MemberDirectory::GetReplicaPath(uint64_t replica_id) const {
  return path_ / FormatName(kReplicaPrefix, replica_id);
}

fs::path MemberDirectory::GetTemporaryPath(uint64_t replica_id) const {
  return path_ / FormatName(kReplicaPrefix, replica_id, kTemporarySuffix);
}

DiskSummary MemberDirectory::SummarizeReplicas() const {
  DiskSummary summary;
  for (const uint64_t id : ListIds(kReplicaPrefix)) {
    try {
      const RaftLog log = ReadRaftLog(GetReplicaPath(id));
      summary.set_current_term(std::max(summary.current_term(), log.current_term()));
      if (const LogPosition position = GetLastPosition(log); IsBehind(summary.position(), position)) {
        summary.set_replica_id(id);
        summary.set_generation_id(log.generation_id());
        *summary.mutable_position() = position;
      }
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kInvalid) throw;
      spdlog::error("{} is corrupt: {}", GetReplicaPath(id).string(), error.what());
      summary.add_corrupt_replica_ids(id);
    }
  }
  return summary;
}

DiskSummary MemberDirectory::InspectReplicas() {
  for (const uint64_t id : ListIds(kReplicaPrefix, kTemporarySuffix)) fs::remove_all(GetTemporaryPath(id));
  const DiskSummary summary = SummarizeReplicas();
  std::vector<uint64_t> obsolete_ids = ListIds(kReplicaPrefix);
  std::erase_if(obsolete_ids, [&](uint64_t id) {
    return id == summary.replica_id() || std::ranges::count(summary.corrupt_replica_ids(), id) > 0;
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

void MemberDirectory::CommitReplica(const RaftLog& log, uint64_t member_id, uint64_t generation_id) {
  const fs::path temporary_path = GetTemporaryPath(member_id);
  WriteRaftLog(temporary_path, log, member_id, generation_id);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(temporary_path)) {
    if (entry.is_directory()) fs::permissions(entry, fs::perms::owner_all);  // etcd warns about other modes.
    SyncPath(entry);
  }
  SyncPath(temporary_path);
  fs::rename(temporary_path, GetReplicaPath(member_id));
  SyncPath(path_);
}

void MemberDirectory::RemoveReplicasExcept(uint64_t replica_id) {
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
