#include "metadata/etcd_files/database_file.h"

#include <absl/strings/escaping.h>

#include <map>

#include "base/bytes.h"
#include "metadata/checksums.h"
#include "metadata/etcd_files/bolt_file.h"
#include "metadata/etcd_files/raft_log.h"

namespace snapknn::metadata {
namespace {

// The bucket "key" has a record for each change. A record's ID is its big-endian revision, '_', its
// big-endian index within the revision, and 't' for a deletion.
constexpr size_t kRecordIdBytes = 17;

uint64_t LoadBigEndian(std::string_view bytes) {
  if (bytes.size() < sizeof(uint64_t))
    throw Error(ErrorCode::kInvalid, "the database has a truncated number");
  return __builtin_bswap64(LoadValue<uint64_t>(bytes.substr(0, sizeof(uint64_t))));
}

uint64_t ReadMetaNumber(BoltFile& file, std::string_view name) {
  uint64_t number = 0;
  file.VisitBucket("meta", [&](std::string_view key, std::string_view value) {
    if (key == name) number = LoadBigEndian(value);
  });
  return number;
}

etcd::KeyValue ParseRecord(std::string_view id, std::string_view bytes) {
  etcd::KeyValue record;
  const bool is_deletion = id.size() == kRecordIdBytes + 1 && id.back() == 't';
  if ((id.size() != kRecordIdBytes && !is_deletion) ||
      !record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error(ErrorCode::kInvalid, "the database has a malformed record at revision {}", LoadBigEndian(id));
  }
  return record;
}

// Adds the newest version of every key to `verifier`, and returns the newest revision.
uint64_t ReadCurrentPairs(BoltFile& file, ContentVerifier& verifier) {
  struct Version {
    std::string record_id;
    bool has_predecessor;
  };
  std::map<std::string, Version> newest_versions;
  const uint64_t compacted_revision = ReadMetaNumber(file, "scheduledCompactRev");
  uint64_t revision = 0;
  file.VisitBucket("key", [&](std::string_view id, std::string_view bytes) {
    const std::string key = ParseRecord(id, bytes).key();
    revision = LoadBigEndian(id);
    const bool has_predecessor = newest_versions.erase(key) > 0;
    if (id.size() == kRecordIdBytes) newest_versions[key] = {std::string(id), has_predecessor};
  });
  file.VisitBucket("key", [&](std::string_view id, std::string_view bytes) {
    const etcd::KeyValue record = ParseRecord(id, bytes);
    const auto newest = newest_versions.find(record.key());
    if (newest == newest_versions.end() || newest->second.record_id != id) return;
    // A damaged key looks like another program's key, and uncovers the previous version of the right one.
    const bool lacks_predecessor =
        record.version() > 1 && record.mod_revision() > compacted_revision && !newest->second.has_predecessor;
    if (lacks_predecessor || record.mod_revision() != LoadBigEndian(id)) {
      throw Error(ErrorCode::kInvalid, "key '{:.100}' at revision {} contradicts the database's history",
                  absl::CEscape(record.key()), LoadBigEndian(id));
    }
    verifier.AddPair(record.key(), record.value());
  });
  return revision;
}

// etcd raises its revision to these numbers. Both exceed that of the newest record if that was a deletion.
void RequirePlausibleCompaction(BoltFile& file, uint64_t newest_revision) {
  const uint64_t scheduled = ReadMetaNumber(file, "scheduledCompactRev");
  const uint64_t finished = ReadMetaNumber(file, "finishedCompactRev");
  if (finished == scheduled || (finished < scheduled && scheduled <= std::max<uint64_t>(newest_revision, 1)))
    return;
  throw Error(ErrorCode::kInvalid,
              "the database ends at revision {}, but has compactions at revisions {} and {}", newest_revision,
              finished, scheduled);
}

// No head recurs, so a transaction that expects a head is the end of that head, unless etcd refused it during
// an alarm. Such an alarm is still in the database, or a later entry has deactivated it.
void RequireCurrentHead(BoltFile& file, const std::string& stored_head, uint64_t applied_index,
                        const RaftLog& log) {
  bool has_alarm = false;
  file.VisitBucket("alarm", [&](std::string_view, std::string_view) { has_alarm = true; });
  if (stored_head.empty() || has_alarm) return;
  uint64_t missed_index = 0;
  for (const auto* entries : {&log.covered_entries(), &log.entries()}) {
    for (const etcd::Entry& entry : *entries) {
      etcd::Request request;
      if (!request.ParseFromString(entry.data())) continue;
      // The database may lack the alarm before its applied index has reached this entry.
      if (request.alarm().action() == etcd::Request::Alarm::DEACTIVATE) missed_index = 0;
      if (entry.index() > applied_index) continue;
      if (std::ranges::count(request.transaction().comparisons(), stored_head,
                             &etcd::Request::Comparison::value) > 0) {
        missed_index = entry.index();
      }
    }
  }
  if (missed_index > 0) {
    throw Error(ErrorCode::kInvalid, "the database has applied entry {}, but lacks the head of entry {}",
                applied_index, missed_index);
  }
}

// For a log that starts at its first entry: the second transaction of a cluster expects its first head.
uint64_t FindHeadClusterId(const RaftLog& log) {
  for (const etcd::Entry& entry : log.entries()) {
    etcd::Request request;
    if (!request.ParseFromString(entry.data())) continue;
    for (const etcd::Request::Comparison& comparison : request.transaction().comparisons()) {
      if (HasValidChecksum(GetDefaultHeadKey(), comparison.value()))
        return GetHeadClusterId(comparison.value());
    }
  }
  return 0;
}

}  // namespace

DatabaseSummary VerifyDatabaseFile(const std::filesystem::path& path, const RaftLog& log) {
  const uint64_t snapshot_index = log.snapshot_position().index();
  const uint64_t last_index = GetLastPosition(log).index();
  if (snapshot_index == 0 && (!std::filesystem::exists(path) || std::filesystem::is_empty(path)))
    return {.head_cluster_id = FindHeadClusterId(log)};
  uint64_t applied_index = 0;
  try {
    BoltFile file(path);
    applied_index = ReadMetaNumber(file, "consistent_index");
    if (applied_index < snapshot_index || applied_index > last_index) {
      throw Error(ErrorCode::kInvalid, "the database has applied entry {}, but the log has entries {} to {}",
                  applied_index, snapshot_index, last_index);
    }
    if (applied_index > 0 && !file.HasBucket("key"))
      throw Error(ErrorCode::kInvalid, "the database lacks the bucket of the keys");
    ContentVerifier verifier;
    RequirePlausibleCompaction(file, ReadCurrentPairs(file, verifier));
    verifier.VerifyRows();
    RequireCurrentHead(file, verifier.GetStoredHead(), applied_index, log);
    const std::string& head = verifier.GetStoredHead();
    return {.head_position = GetHeadPosition(head),
            .head_cluster_id = head.empty() ? FindHeadClusterId(log) : GetHeadClusterId(head)};
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kInvalid || snapshot_index > 0 || applied_index > last_index) throw;
    return {.head_cluster_id = FindHeadClusterId(log), .damage = error.what()};
  }
}

std::string FindReplicaDamage(const std::filesystem::path& replica_path) {
  try {
    const RaftLog log = ReadRaftLog(replica_path);
    return VerifyDatabaseFile(GetDatabasePath(replica_path, log), log).damage;
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace snapknn::metadata
