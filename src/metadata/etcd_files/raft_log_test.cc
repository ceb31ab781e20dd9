#include "metadata/etcd_files/raft_log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "metadata/etcd_files/wal_file.h"

namespace snapknn::metadata::raft_log_test {
namespace {

using etcd::WalRecord;

constexpr size_t kSectorBytes = 512;
constexpr uint64_t kTerm = 7;

class RaftLogTest : public testing::Test {
 protected:
  RaftLogTest() {
    std::filesystem::create_directories(directory_ / "member/wal");
    etcd::WalMetadata metadata;
    metadata.set_member_id(0x1234'5678'9abc);
    metadata.set_cluster_id(0xfedc'ba98'7654);
    wal_.AppendRecord(WalRecord::CHECKSUM, "");
    wal_.AppendRecord(WalRecord::METADATA, metadata.SerializeAsString());
  }
  ~RaftLogTest() override { std::filesystem::remove_all(directory_); }

  // Appends what etcd writes before one sync.
  void AppendBatch(const std::string& data) {
    etcd::Entry entry;
    entry.set_term(kTerm);
    entry.set_index(++last_index_);
    entry.set_data(data);
    etcd::HardState state;
    state.set_term(kTerm);
    state.set_commit_index(last_index_);
    wal_.AppendRecord(WalRecord::ENTRY, entry.SerializeAsString());
    wal_.AppendRecord(WalRecord::HARD_STATE, state.SerializeAsString());
  }

  // Returns nothing if the log is reported as corrupt.
  std::optional<RaftLog> ReadLog(const std::string& contents) {
    const std::filesystem::path file = directory_ / "member/wal/0.wal";
    std::filesystem::remove(file);  // ext4 would flush a file that is truncated and written again.
    std::ofstream(file, std::ios::binary) << contents;
    try {
      return ReadRaftLog(directory_);
    } catch (const Error& error) {
      EXPECT_EQ(error.GetCode(), ErrorCode::kInvalid);
      return std::nullopt;
    }
  }

  const std::filesystem::path directory_ = testing::TempDir() + "raft_log_test." + std::to_string(getpid());
  WalEncoder wal_;
  uint64_t last_index_ = 0;
};

TEST_F(RaftLogTest, NoFlippedBitLosesAnEntrySilently) {
  AppendBatch("first");
  AppendBatch(std::string(2 * kSectorBytes, '\0'));  // It resembles a sector whose write is missing.
  for (size_t size = 1; size <= 16; ++size) AppendBatch(std::string(size, 'x'));
  for (const size_t preallocated_bytes : {0, 4096}) {
    const std::string contents = wal_.GetContents() + std::string(preallocated_bytes, '\0');
    const RaftLog expected = ReadLog(contents).value();
    ASSERT_EQ(expected.entries_size(), 18);
    for (size_t bit = 0; bit < 8 * wal_.GetContents().size(); ++bit) {
      std::string damaged = contents;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
      ASSERT_EQ(ReadLog(damaged).value_or(expected).SerializeAsString(), expected.SerializeAsString()) << bit;
    }
  }
}

TEST_F(RaftLogTest, InterruptedWriteLosesOnlyItsOwnEntries) {
  AppendBatch("synced");
  const size_t synced_bytes = wal_.GetContents().size();
  AppendBatch(std::string(3 * kSectorBytes, 'x'));
  const std::string& contents = wal_.GetContents();
  for (size_t size = synced_bytes; size < contents.size(); ++size) {
    EXPECT_GE(ReadLog(contents.substr(0, size)).value_or(RaftLog()).entries_size(), 1) << size;
  }
  // The disk may have written any subset of the four sectors.
  for (unsigned written_mask = 0; written_mask < 15; ++written_mask) {
    std::string torn = contents;
    for (size_t offset = synced_bytes; offset < torn.size(); ++offset) {
      if ((written_mask >> offset / kSectorBytes & 1) == 0) torn[offset] = '\0';
    }
    EXPECT_EQ(ReadLog(torn).value_or(RaftLog()).entries_size(), 1) << written_mask;
  }
}

TEST_F(RaftLogTest, ContainsCommitNeedsItsFingerprintOrALaterTerm) {
  AppendBatch("a covered entry");
  etcd::WalSnapshot snapshot;
  snapshot.set_term(kTerm);
  snapshot.set_index(1);
  wal_.AppendRecord(WalRecord::SNAPSHOT, snapshot.SerializeAsString());
  AppendBatch("the last entry");
  etcd::SnapshotFile file;
  file.set_data("contents");
  file.set_checksum(ExtendChecksum(0, file.data()));
  std::filesystem::create_directory(directory_ / "member/snap");
  for (const char* name : {"db", "0000000000000007-0000000000000001.snap"}) {
    std::ofstream(directory_ / "member/snap" / name) << file.SerializeAsString();
  }

  const RaftLog log = ReadLog(wal_.GetContents()).value();
  const auto contains_commit = [&](uint64_t term, const std::string& fingerprint) {
    CommitReceipt receipt;
    receipt.set_term(term);
    receipt.set_fingerprint(fingerprint);
    return ContainsCommit(log, receipt);
  };
  EXPECT_TRUE(contains_commit(kTerm, "last"));
  EXPECT_TRUE(contains_commit(kTerm, "covered"));
  EXPECT_FALSE(contains_commit(kTerm, "absent"));
  EXPECT_TRUE(contains_commit(kTerm - 1, "absent"));
  // A deposed leader may have logged a duplicate of the request without the entries before it.
  EXPECT_FALSE(contains_commit(kTerm + 1, "last"));
}

RaftLog CreateLog(size_t entry_count, size_t entry_bytes) {
  RaftLog log;
  log.set_current_term(kTerm);
  for (size_t index = 1; index <= entry_count; ++index) {
    etcd::Entry& entry = *log.add_entries();
    entry.set_index(index);
    entry.mutable_data()->resize(entry_bytes, 'x');
  }
  return log;
}

TEST(RaftLogTransferTest, HasTheWireFormatOfOlderReleases) {
  const RaftLog log = CreateLog(3, 200);
  const std::string expected = log.SerializeAsString();
  RaftLog parsed;
  ASSERT_TRUE(parsed.ParseFromString(SerializeRaftLog(log)));
  EXPECT_EQ(parsed.SerializeAsString(), expected);
  EXPECT_EQ(ParseRaftLog(expected).SerializeAsString(), expected);
  EXPECT_THROW(ParseRaftLog(expected.substr(0, 300)), Error);
}

TEST(RaftLogTransferTest, KeepsALogAbove2GiB) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "a sanitizer multiplies the 4 GiB that this test needs";
#endif
  const std::string bytes = SerializeRaftLog(CreateLog(33, 64 << 20));
  const RaftLog log = ParseRaftLog(bytes);
  EXPECT_EQ(GetLastPosition(log).index(), 33);
  EXPECT_EQ(log.current_term(), kTerm);
}

}  // namespace
}  // namespace snapknn::metadata::raft_log_test
