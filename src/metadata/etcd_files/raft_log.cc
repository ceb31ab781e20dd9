#include "metadata/etcd_files/raft_log.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <deque>
#include <fstream>
#include <set>

#include "base/directories.h"
#include "base/error.h"
#include "metadata/etcd_files/wal_file.h"

namespace snapknn::metadata {
namespace {

using etcd::ConfigurationChange;
using etcd::WalRecord;
using std::filesystem::path;

// Witnesses name one of the last few entries, and a snapshot may have covered it just then.
constexpr size_t kMaxCoveredEntryCount = 16;

path GetSnapshotPath(const path& etcd_directory, const LogPosition& position) {
  return etcd_directory / fmt::format("member/snap/{:016x}-{:016x}.snap", position.term(), position.index());
}

template <typename Message>
Message ParseMessage(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes))
    throw Error(ErrorCode::kInvalid, "malformed {}", message.GetTypeName());
  return message;
}

// A failed read says nothing about the contents, so it is Error(kStorage) and not corruption.
std::string ReadFile(const path& file) {
  std::string contents(std::filesystem::file_size(file), '\0');
  if (!std::ifstream(file, std::ios::binary).read(contents.data(), contents.size())) {
    ThrowSystemError("read", file);
  }
  return contents;
}

void WriteFile(const path& file, std::string_view contents) {
  std::filesystem::create_directories(file.parent_path());
  if (!std::ofstream(file, std::ios::binary).write(contents.data(), contents.size()).flush()) {
    ThrowSystemError("write", file);
  }
}

// Replays WAL records in the order in which Raft wrote them.
class RaftLogBuilder {
 public:
  // The checksum does not cover a record's type, so its data must also be plausible for that type.
  void ApplyRecord(const WalRecord& record) {
    const auto require_plausible = [&](bool condition) {
      if (condition) return;
      throw Error(ErrorCode::kInvalid, "the WAL has a record whose data contradicts its type {}",
                  static_cast<int>(record.type()));
    };
    if (record.type() == WalRecord::ENTRY) {
      auto entry = ParseMessage<etcd::Entry>(record.data());
      require_plausible(etcd::Entry::Type_IsValid(entry.type()));
      while (!entries_.empty() && entries_.back().index() >= entry.index()) entries_.pop_back();
      if (entry.index() > log_.snapshot_position().index()) entries_.push_back(std::move(entry));
    } else if (record.type() == WalRecord::HARD_STATE) {
      const auto state = ParseMessage<etcd::HardState>(record.data());
      require_plausible(state.term() >= log_.current_term());
      log_.set_current_term(state.term());
      commit_index_ = state.commit_index();
    } else if (record.type() == WalRecord::SNAPSHOT) {
      ApplySnapshot(ParseMessage<etcd::WalSnapshot>(record.data()));
    } else if (record.type() == WalRecord::METADATA) {
      const uint64_t id = ParseMessage<etcd::WalMetadata>(record.data()).cluster_id();
      require_plausible(log_.generation_id() == 0 || log_.generation_id() == id);
      log_.set_generation_id(id);
    } else {
      require_plausible(record.type() == WalRecord::CHECKSUM && record.data().empty());
    }
  }

  uint64_t GetCommitIndex() const { return commit_index_; }

  RaftLog TakeLog() {
    if (log_.generation_id() == 0) throw Error(ErrorCode::kInvalid, "the WAL is missing or empty");
    for (etcd::Entry& entry : entries_) {
      if (const uint64_t index = GetLastPosition(log_).index() + 1; entry.index() != index) {
        throw Error(ErrorCode::kInvalid, "the WAL lacks entry {}", index);
      }
      *log_.add_entries() = std::move(entry);
    }
    log_.mutable_covered_entries()->Assign(covered_entries_.begin(), covered_entries_.end());
    log_.set_current_term(std::max(log_.current_term(), GetLastPosition(log_).term()));
    return std::move(log_);
  }

 private:
  void ApplySnapshot(const etcd::WalSnapshot& snapshot) {
    if (snapshot.index() <= log_.snapshot_position().index()) return;
    log_.mutable_snapshot_position()->set_index(snapshot.index());
    log_.mutable_snapshot_position()->set_term(snapshot.term());
    for (; !entries_.empty() && entries_.front().index() <= snapshot.index(); entries_.pop_front()) {
      // A leader's snapshot that contradicts the log replaces all of it.
      if (entries_.front().index() == snapshot.index() && entries_.front().term() != snapshot.term()) {
        covered_entries_.clear();
        return entries_.clear();
      }
      covered_entries_.push_back(std::move(entries_.front()));
      if (covered_entries_.size() > kMaxCoveredEntryCount) covered_entries_.pop_front();
    }
  }

  std::deque<etcd::Entry> covered_entries_;
  std::deque<etcd::Entry> entries_;
  RaftLog log_;
  uint64_t commit_index_ = 0;
};

std::string ReadSnapshotFile(const path& etcd_directory, const RaftLog& log) {
  const path snapshot_path = GetSnapshotPath(etcd_directory, log.snapshot_position());
  for (const path& file : {snapshot_path, GetDatabasePath(etcd_directory, log)}) {
    if (!std::filesystem::exists(file)) throw Error(ErrorCode::kInvalid, "{} is missing", file.string());
  }
  std::string contents = ReadFile(snapshot_path);
  const auto snapshot = ParseMessage<etcd::SnapshotFile>(contents);
  if (snapshot.data().empty() || ExtendChecksum(0, snapshot.data()) != snapshot.checksum()) {
    throw Error(ErrorCode::kInvalid, "{} has a wrong checksum", snapshot_path.string());
  }
  return contents;
}

// The result may include IDs whose addition etcd rejected. It rejects their removal too.
std::set<uint64_t> ListMemberIds(const RaftLog& log) {
  const auto snapshot =
      ParseMessage<etcd::Snapshot>(ParseMessage<etcd::SnapshotFile>(log.snapshot_file()).data());
  const auto& configuration = snapshot.metadata().configuration();
  std::set<uint64_t> ids(configuration.voters().begin(), configuration.voters().end());
  ids.insert(configuration.learners().begin(), configuration.learners().end());
  for (const etcd::Entry& entry : log.entries()) {
    if (entry.type() != etcd::Entry::CONFIGURATION_CHANGE) continue;
    const auto change = ParseMessage<ConfigurationChange>(entry.data());
    if (change.type() == ConfigurationChange::REMOVE_MEMBER) {
      ids.erase(change.member_id());
    } else {
      ids.insert(change.member_id());
    }
  }
  return ids;
}

}  // namespace

RaftLog ReadRaftLog(const path& etcd_directory, LogPosition* committed) {
  const path wal_directory = etcd_directory / "member/wal";
  if (!std::filesystem::exists(wal_directory)) {
    throw Error(ErrorCode::kInvalid, "{} is missing", wal_directory.string());
  }
  std::set<path> files;  // The names start with a hexadecimal sequence number of fixed width.
  for (const path& file : std::filesystem::directory_iterator(wal_directory)) {
    if (file.extension() == ".wal") files.insert(file);
  }
  WalDecoder decoder;
  RaftLogBuilder builder;
  for (const path& file : files) {
    decoder.DecodeFile(ReadFile(file), file == *files.rbegin(),
                       [&](const WalRecord& record) { builder.ApplyRecord(record); });
  }
  RaftLog log = builder.TakeLog();
  if (log.snapshot_position().index() > 0) log.set_snapshot_file(ReadSnapshotFile(etcd_directory, log));
  if (committed == nullptr) return log;
  *committed = log.snapshot_position();
  for (const etcd::Entry& entry : log.entries()) {
    if (entry.index() > builder.GetCommitIndex()) break;
    committed->set_term(entry.term());
    committed->set_index(entry.index());
  }
  return log;
}

void WriteRaftLog(const path& etcd_directory, const RaftLog& log, uint64_t member_id,
                  uint64_t generation_id) {
  etcd::WalMetadata metadata;
  metadata.set_member_id(member_id);
  metadata.set_cluster_id(generation_id);
  etcd::WalSnapshot snapshot;
  snapshot.set_index(log.snapshot_position().index());
  snapshot.set_term(log.snapshot_position().term());
  etcd::HardState state;
  state.set_term(log.current_term());
  state.set_commit_index(GetLastPosition(log).index());

  WalEncoder wal;
  wal.AppendRecord(WalRecord::CHECKSUM, "");
  wal.AppendRecord(WalRecord::METADATA, metadata.SerializeAsString());
  wal.AppendRecord(WalRecord::SNAPSHOT, snapshot.SerializeAsString());
  for (const etcd::Entry& entry : log.entries())
    wal.AppendRecord(WalRecord::ENTRY, entry.SerializeAsString());
  wal.AppendRecord(WalRecord::HARD_STATE, state.SerializeAsString());
  WriteFile(etcd_directory / fmt::format("member/wal/{0:016x}-{0:016x}.wal", 0), wal.GetContents());
  if (snapshot.index() > 0) {
    WriteFile(GetSnapshotPath(etcd_directory, log.snapshot_position()), log.snapshot_file());
  }
}

path GetDatabasePath(const path& etcd_directory, const RaftLog& log) {
  // etcd logs a leader's snapshot before it renames the database that came with it.
  const path received =
      etcd_directory / fmt::format("member/snap/{:016x}.snap.db", log.snapshot_position().index());
  return std::filesystem::exists(received) ? received : etcd_directory / "member/snap/db";
}

std::string SerializeRaftLog(RaftLog log) {
  std::string bytes;
  bytes.reserve(log.ByteSizeLong());
  for (etcd::Entry& entry : *log.mutable_entries()) {
    RaftLog part;
    *part.add_entries() = std::move(entry);
    SNAPKNN_CHECK(part.AppendToString(&bytes));
  }
  log.clear_entries();
  SNAPKNN_CHECK(log.AppendToString(&bytes));
  return bytes;
}

RaftLog ParseRaftLog(std::string_view bytes) {
  RaftLog log;
  while (!bytes.empty()) {
    google::protobuf::io::CodedInputStream stream(reinterpret_cast<const uint8_t*>(bytes.data()),
                                                  static_cast<int>(std::min<size_t>(bytes.size(), INT_MAX)));
    if (!google::protobuf::internal::WireFormatLite::SkipField(&stream, stream.ReadTag()) ||
        !log.MergeFromString(std::string(bytes.substr(0, stream.CurrentPosition())))) {
      throw Error(ErrorCode::kInvalid, "the Raft log is malformed after {} entries", log.entries_size());
    }
    bytes.remove_prefix(stream.CurrentPosition());
  }
  return log;
}

LogPosition GetLastPosition(const RaftLog& log) {
  if (log.entries().empty()) return log.snapshot_position();
  LogPosition position;
  position.set_term(log.entries().rbegin()->term());
  position.set_index(log.entries().rbegin()->index());
  return position;
}

// An entry has the key and then {"name":"NAME",...}. A snapshot has the same with escaped quotes.
std::string FindMemberName(const RaftLog& log, uint64_t member_id) {
  const std::string key = fmt::format("/0/members/{:x}/attributes", member_id);
  const auto find_name = [&](const std::string& bytes) -> std::string {
    const size_t start =
        bytes.find_first_not_of(R"(:\")", bytes.find(':', bytes.find("\"name", bytes.find(key))));
    return start == std::string::npos ? "" : bytes.substr(start, bytes.find_first_of(R"(\")", start) - start);
  };
  for (const etcd::Entry& entry : log.entries()) {
    if (std::string name = find_name(entry.data()); !name.empty()) return name;
  }
  return find_name(log.snapshot_file());
}

bool IsBehind(const LogPosition& left, const LogPosition& right) {
  return std::pair(left.term(), left.index()) < std::pair(right.term(), right.index());
}

// A log that ends in the receipt's term is a prefix of the log of that term's leader. Every later leader has
// all commits of the earlier terms.
bool ContainsCommit(const RaftLog& log, const CommitReceipt& receipt) {
  if (const uint64_t term = GetLastPosition(log).term(); term != receipt.term()) return term > receipt.term();
  const auto has_fingerprint = [&](const etcd::Entry& entry) {
    return entry.data().find(receipt.fingerprint()) != std::string::npos;
  };
  return std::ranges::any_of(log.entries(), has_fingerprint) ||
         std::ranges::any_of(log.covered_entries(), has_fingerprint);
}

bool ExtendPrefix(RaftLog& prefix, const RaftLog& log) {
  const LogPosition end = GetLastPosition(prefix);
  const uint64_t snapshot_index = log.snapshot_position().index();
  if (end.index() < snapshot_index || end.index() > GetLastPosition(log).index()) return false;
  const auto rest = log.entries().begin() + static_cast<int>(end.index() - snapshot_index);
  const bool ends_at_snapshot = rest == log.entries().begin();
  if (end.term() != (ends_at_snapshot ? log.snapshot_position().term() : std::prev(rest)->term()))
    return false;
  prefix.mutable_entries()->Add(rest, log.entries().end());
  prefix.set_current_term(log.current_term());
  return true;
}

void AppendMembershipChange(RaftLog& log, const RecoveryPlan& plan) {
  SNAPKNN_CHECK(plan.term() > log.current_term());
  const auto append_change = [&](ConfigurationChange::Type type, uint64_t id, const std::string& peer_url) {
    ConfigurationChange change;
    change.set_type(type);
    change.set_member_id(id);
    if (type == ConfigurationChange::ADD_VOTER) {
      change.set_context(
          serialize(boost::json::object{{"id", id}, {"peerURLs", boost::json::array{peer_url}}}));
    }
    const uint64_t index = GetLastPosition(log).index() + 1;
    etcd::Entry& entry = *log.add_entries();
    entry.set_type(etcd::Entry::CONFIGURATION_CHANGE);
    entry.set_term(plan.term());
    entry.set_index(index);
    entry.set_data(change.SerializeAsString());
  };

  // etcd refuses two members with one URL, and a cluster without voters. So a placeholder, at a socket that
  // does not exist, is the only voter between the old members and the new ones.
  const std::set<uint64_t> old_ids = ListMemberIds(log);
  const uint64_t placeholder_id = plan.generation_id();
  append_change(ConfigurationChange::ADD_VOTER, placeholder_id, fmt::format("unix://{:x}:0", placeholder_id));
  for (const uint64_t id : old_ids) append_change(ConfigurationChange::REMOVE_MEMBER, id, "");
  for (const RecoveryPlan::Member& member : plan.members()) {
    append_change(ConfigurationChange::ADD_VOTER, member.id(), member.peer_url());
  }
  append_change(ConfigurationChange::REMOVE_MEMBER, placeholder_id, "");
  log.set_current_term(plan.term());
}

}  // namespace snapknn::metadata
