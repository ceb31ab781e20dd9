#include "metadata/raft_log.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <deque>
#include <fstream>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::metadata {
namespace {

using etcd::ConfigurationChange;
using etcd::WalRecord;
using std::filesystem::path;

// A WAL frame is a little-endian uint64, the record, and padding to a multiple of 8 bytes. The low 56 bits
// are the record's size. The high byte is 0, or 0x80 plus the size of the padding.
constexpr uint64_t kFrameAlignment = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;

uint32_t ExtendChecksum(uint32_t checksum, std::string_view bytes) {
  boost::crc_optimal<32, 0x1EDC6F41, UINT32_MAX, UINT32_MAX, true, true> crc32c(
      __builtin_bitreverse32(~checksum));
  crc32c.process_bytes(bytes.data(), bytes.size());
  return crc32c.checksum();
}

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

// Distinguishes a failed read, which says nothing about the contents, from the end of the file.
class InputFile {
 public:
  explicit InputFile(const path& file)
      : path_(file), stream_(file, std::ios::binary), remaining_bytes_(std::filesystem::file_size(file)) {}

  uint64_t GetRemainingBytes() const { return remaining_bytes_; }

  std::string ReadBytes(uint64_t size) {
    std::string bytes(size, '\0');
    if (!stream_.read(bytes.data(), size)) {
      throw Error(ErrorCode::kStorage, "cannot read {}: {}", path_.string(),
                  std::system_category().message(errno));
    }
    remaining_bytes_ -= size;
    return bytes;
  }

 private:
  path path_;
  std::ifstream stream_;
  uint64_t remaining_bytes_;
};

void WriteFile(const path& file, std::string_view contents) {
  std::filesystem::create_directories(file.parent_path());
  if (!std::ofstream(file, std::ios::binary).write(contents.data(), contents.size()).flush()) {
    throw Error(ErrorCode::kStorage, "cannot write {}: {}", file.string(),
                std::system_category().message(errno));
  }
}

// Replays WAL records in the order in which Raft wrote them.
class WalReader {
 public:
  // Returns false if the file ends in an invalid record.
  bool ReadFile(const path& wal_file) {
    InputFile file(wal_file);
    while (file.GetRemainingBytes() >= sizeof(uint64_t)) {
      const auto header = LoadValue<uint64_t>(file.ReadBytes(sizeof(uint64_t)));
      if (header == 0) return true;  // The preallocated rest of the file.
      const uint64_t size = header & ((uint64_t{1} << kPaddingShift) - 1);
      const uint64_t padding = (header >> kPaddingShift) % kFrameAlignment;
      WalRecord record;
      if (size + padding > file.GetRemainingBytes() ||
          !record.ParseFromArray(file.ReadBytes(size + padding).data(), size)) {
        return false;
      }
      // The first record of the oldest file continues the checksum of the files that etcd has purged.
      checksum_ = ExtendChecksum(checksum_.value_or(record.checksum()), record.data());
      if (checksum_ != record.checksum()) return false;
      ApplyRecord(record);
    }
    return file.GetRemainingBytes() == 0;
  }

  RaftLog TakeLog() {
    for (etcd::Entry& entry : entries_) {
      if (const uint64_t index = GetLastPosition(log_).index() + 1; entry.index() != index) {
        throw Error(ErrorCode::kInvalid, "the WAL lacks entry {}", index);
      }
      *log_.add_entries() = std::move(entry);
    }
    log_.set_current_term(std::max(log_.current_term(), GetLastPosition(log_).term()));
    return std::move(log_);
  }

 private:
  void ApplyRecord(const WalRecord& record) {
    if (record.type() == WalRecord::ENTRY) {
      auto entry = ParseMessage<etcd::Entry>(record.data());
      while (!entries_.empty() && entries_.back().index() >= entry.index()) entries_.pop_back();
      if (entry.index() > log_.snapshot_position().index()) entries_.push_back(std::move(entry));
    } else if (record.type() == WalRecord::HARD_STATE) {
      log_.set_current_term(ParseMessage<etcd::HardState>(record.data()).term());
    } else if (record.type() == WalRecord::SNAPSHOT) {
      ApplySnapshot(ParseMessage<etcd::WalSnapshot>(record.data()));
    }
  }

  void ApplySnapshot(const etcd::WalSnapshot& snapshot) {
    if (snapshot.index() <= log_.snapshot_position().index()) return;
    log_.mutable_snapshot_position()->set_index(snapshot.index());
    log_.mutable_snapshot_position()->set_term(snapshot.term());
    for (; !entries_.empty() && entries_.front().index() <= snapshot.index(); entries_.pop_front()) {
      // A leader's snapshot that contradicts the log replaces all of it.
      if (entries_.front().index() == snapshot.index() && entries_.front().term() != snapshot.term()) {
        return entries_.clear();
      }
    }
  }

  std::optional<uint32_t> checksum_;
  std::deque<etcd::Entry> entries_;
  RaftLog log_;
};

std::string ReadSnapshotFile(const path& etcd_directory, const RaftLog& log) {
  const path snapshot_path = GetSnapshotPath(etcd_directory, log.snapshot_position());
  for (const path& file : {snapshot_path, GetDatabasePath(etcd_directory, log)}) {
    if (!std::filesystem::exists(file)) throw Error(ErrorCode::kInvalid, "{} is missing", file.string());
  }
  InputFile file(snapshot_path);
  std::string contents = file.ReadBytes(file.GetRemainingBytes());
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

RaftLog ReadRaftLog(const path& etcd_directory) {
  const path wal_directory = etcd_directory / "member/wal";
  if (!std::filesystem::exists(wal_directory)) {
    throw Error(ErrorCode::kInvalid, "{} is missing", wal_directory.string());
  }
  std::set<path> files;  // The names start with a hexadecimal sequence number of fixed width.
  for (const path& file : std::filesystem::directory_iterator(wal_directory)) {
    if (file.extension() == ".wal") files.insert(file);
  }
  WalReader reader;
  for (const path& file : files) {
    if (!reader.ReadFile(file) && file != *files.rbegin()) {
      throw Error(ErrorCode::kInvalid, "{} has an invalid record", file.string());
    }
  }
  RaftLog log = reader.TakeLog();
  if (log.snapshot_position().index() > 0) log.set_snapshot_file(ReadSnapshotFile(etcd_directory, log));
  return log;
}

void WriteRaftLog(const path& etcd_directory, const RaftLog& log, uint64_t member_id, uint64_t cluster_id) {
  std::string wal;
  WalRecord record;
  const auto append_record = [&](WalRecord::Type type, std::string data) {
    record.set_type(type);
    record.set_checksum(ExtendChecksum(record.checksum(), data));
    record.set_data(std::move(data));
    const uint64_t size = record.ByteSizeLong();
    const uint64_t padding = -size % kFrameAlignment;
    AppendValue(wal, size | (padding == 0 ? 0 : (kPaddingFlag | padding) << kPaddingShift));
    record.AppendToString(&wal);
    wal.append(padding, '\0');
  };

  etcd::WalMetadata metadata;
  metadata.set_member_id(member_id);
  metadata.set_cluster_id(cluster_id);
  etcd::WalSnapshot snapshot;
  snapshot.set_index(log.snapshot_position().index());
  snapshot.set_term(log.snapshot_position().term());
  etcd::HardState state;
  state.set_term(log.current_term());
  state.set_commit_index(GetLastPosition(log).index());

  append_record(WalRecord::CHECKSUM, "");
  append_record(WalRecord::METADATA, metadata.SerializeAsString());
  append_record(WalRecord::SNAPSHOT, snapshot.SerializeAsString());
  for (const etcd::Entry& entry : log.entries()) append_record(WalRecord::ENTRY, entry.SerializeAsString());
  append_record(WalRecord::HARD_STATE, state.SerializeAsString());
  WriteFile(etcd_directory / fmt::format("member/wal/{0:016x}-{0:016x}.wal", 0), wal);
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

LogPosition GetLastPosition(const RaftLog& log) {
  if (log.entries().empty()) return log.snapshot_position();
  LogPosition position;
  position.set_term(log.entries().rbegin()->term());
  position.set_index(log.entries().rbegin()->index());
  return position;
}

bool IsBehind(const LogPosition& left, const LogPosition& right) {
  return std::pair(left.term(), left.index()) < std::pair(right.term(), right.index());
}

bool ExtendPrefix(RaftLog& prefix, const RaftLog& log) {
  const LogPosition end = GetLastPosition(prefix);
  const uint64_t snapshot_index = log.snapshot_position().index();
  if (end.index() < snapshot_index || end.index() > GetLastPosition(log).index()) return false;
  const auto rest = log.entries().begin() + static_cast<int>(end.index() - snapshot_index);
  const bool ends_at_snapshot = rest == log.entries().begin();
  if (end.term() != (ends_at_snapshot ? log.snapshot_position().term() : std::prev(rest)->term()))
    return false;
  // Equal positions imply equal entries only within one cluster, and the disk may come from another.
  const auto overlap_count = std::min<ptrdiff_t>(prefix.entries_size(), rest - log.entries().begin());
  if (!std::ranges::equal(prefix.entries().end() - overlap_count, prefix.entries().end(),
                          rest - overlap_count, rest, {}, &etcd::Entry::data, &etcd::Entry::data)) {
    return false;
  }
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
  const uint64_t placeholder_id = plan.cluster_id();
  append_change(ConfigurationChange::ADD_VOTER, placeholder_id, fmt::format("unix://{:x}:0", placeholder_id));
  for (const uint64_t id : old_ids) append_change(ConfigurationChange::REMOVE_MEMBER, id, "");
  for (const RecoveryPlan::Member& member : plan.members()) {
    append_change(ConfigurationChange::ADD_VOTER, member.id(), member.peer_url());
  }
  append_change(ConfigurationChange::REMOVE_MEMBER, placeholder_id, "");
  log.set_current_term(plan.term());
}

}  // namespace snapknn::metadata
