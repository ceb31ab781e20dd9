#include "metadata/member_directory.h"

#include <fcntl.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <thread>

#include "base/directories.h"
#include "base/error.h"
#include "base/runtime.h"
#include "metadata/raft_log.h"

namespace snapknn::metadata {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kMemberFileName = "member.json";
constexpr std::string_view kReplicaPrefix = "replica-";

// The etcd of a killed supervisor holds the lock until the kernel has ended it too.
constexpr Duration kLockTimeout = 5s;
constexpr Duration kLockRetryDelay = 10ms;

int LockDirectory(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) ThrowSystemError("open", path);
  for (Duration waited{}; flock(descriptor, LOCK_EX | LOCK_NB) != 0; waited += kLockRetryDelay) {
    if (waited >= kLockTimeout) {
      close(descriptor);
      throw Error(ErrorCode::kInvalid, "--data-directory {} is in use by another process", path.string());
    }
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return descriptor;
}

MemberFile ReadMemberFile(const fs::path& path) {
  MemberFile file;
  if (!fs::exists(path)) return file;
  std::ifstream stream(path);
  const std::string text(std::istreambuf_iterator<char>(stream), {});
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  if (!google::protobuf::util::JsonStringToMessage(text, &file, options).ok()) {
    // The result is that of an old disk, which recovery tolerates.
    spdlog::error("{} is unreadable or malformed; replacing it", path.string());
    return {};
  }
  if (file.version() != kFormatVersion) {
    throw Error(ErrorCode::kInvalid, "{} has format version {}, but this program reads version {}",
                path.string(), file.version(), kFormatVersion);
  }
  return file;
}

}  // namespace

MemberDirectory::MemberDirectory(fs::path path) : path_(std::move(path)), scratch_path_(path_ / "scratch") {
  CreateDurableDirectory(path_);
  lock_descriptor_ = LockDirectory(path_);
  try {
    file_ = ReadMemberFile(path_ / kMemberFileName);
    if (file_.version() == 0) SetRecoveryTerm(0);
  } catch (...) {
    close(lock_descriptor_);
    throw;
  }
}

MemberDirectory::~MemberDirectory() { close(lock_descriptor_); }

void MemberDirectory::SetRecoveryTerm(uint64_t term) {
  MemberFile file;
  file.set_version(kFormatVersion);
  file.set_recovery_term(term);
  std::string text;
  SNAPKNN_CHECK(google::protobuf::util::MessageToJsonString(file, &text).ok());
  const fs::path temporary_path = (path_ / kMemberFileName) += ".tmp";
  if (!(std::ofstream(temporary_path) << text << '\n').flush()) ThrowSystemError("write", temporary_path);
  SyncPath(temporary_path);
  fs::rename(temporary_path, path_ / kMemberFileName);
  SyncPath(path_);
  file_ = file;
}

fs::path MemberDirectory::GetReplicaPath(uint64_t replica_id) const {
  return path_ / fmt::format("{}{:016x}", kReplicaPrefix, replica_id);
}

DiskSummary MemberDirectory::InspectReplicas() {
  DiskSummary summary;
  std::vector<uint64_t> intact_ids;
  for (const uint64_t id : ListReplicas()) {
    try {
      const RaftLog log = ReadRaftLog(GetReplicaPath(id));
      intact_ids.push_back(id);
      summary.set_current_term(std::max(summary.current_term(), log.current_term()));
      if (const LogPosition position = GetLastPosition(log); IsBehind(summary.position(), position)) {
        summary.set_replica_id(id);
        *summary.mutable_position() = position;
      }
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kInvalid) throw;
      spdlog::error("{} is corrupt: {}", GetReplicaPath(id).string(), error.what());
      summary.set_has_corrupt_replica(true);
    }
  }
  std::erase(intact_ids, summary.replica_id());
  if (!intact_ids.empty() && summary.replica_id() != 0) {
    // After a crash of etcd alone, the entries that make this replica the best may not be on the disk yet.
    for (const fs::path& path : fs::recursive_directory_iterator(GetReplicaPath(summary.replica_id()))) {
      SyncPath(path);
    }
  }
  for (const uint64_t id : intact_ids) RemoveReplica(id);
  return summary;
}

fs::path MemberDirectory::BeginReplica() {
  fs::remove_all(scratch_path_);
  fs::path database_path = GetDatabasePath(scratch_path_, RaftLog());
  fs::create_directories(database_path.parent_path());
  fs::permissions(scratch_path_, fs::perms::owner_all);
  return database_path;
}

void MemberDirectory::CommitReplica(const RaftLog& log, uint64_t member_id, uint64_t cluster_id) {
  WriteRaftLog(scratch_path_, log, member_id, cluster_id);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(scratch_path_)) {
    if (entry.is_directory()) fs::permissions(entry, fs::perms::owner_all);  // etcd warns about other modes.
    SyncPath(entry);
  }
  SyncPath(scratch_path_);
  fs::rename(scratch_path_, GetReplicaPath(member_id));
  SyncPath(path_);
}

void MemberDirectory::RemoveReplicasExcept(uint64_t replica_id) {
  for (const uint64_t id : ListReplicas()) {
    if (id != replica_id) RemoveReplica(id);
  }
}

std::vector<uint64_t> MemberDirectory::ListReplicas() const {
  std::vector<uint64_t> ids;
  for (const fs::path& path : fs::directory_iterator(path_)) {
    const std::string name = path.filename();
    if (!name.starts_with(kReplicaPrefix)) continue;
    uint64_t id = 0;
    std::from_chars(name.data() + kReplicaPrefix.size(), name.data() + name.size(), id, 16);
    if (GetReplicaPath(id).filename() == name) ids.push_back(id);
  }
  return ids;
}

// The rename keeps a crash from leaving a partial replica.
void MemberDirectory::RemoveReplica(uint64_t replica_id) {
  fs::remove_all(scratch_path_);
  fs::rename(GetReplicaPath(replica_id), scratch_path_);
  SyncPath(path_);
  fs::remove_all(scratch_path_);
}

}  // namespace snapknn::metadata
