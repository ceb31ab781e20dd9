#include "coordinator/state/witness_client.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "base/system_runtime.h"
#include "coordinator/state/metadata_session.h"

namespace snapknn::coordinator::witness_client_test {
namespace {

TEST(WitnessSetTest, QuorumsOverlapAndEveryMajorityOfTheNodesCanCommit) {
  for (size_t member_count = 1; member_count <= 40; ++member_count) {
    const size_t majority_size = member_count / 2 + 1;
    for (size_t live_count = majority_size; live_count <= member_count; ++live_count) {
      SCOPED_TRACE(fmt::format("{} of {} nodes are live", live_count, member_count));
      pb::Placement placement;
      for (size_t node = 0; node < member_count; ++node) {
        placement.add_members()->set_incarnation(node < live_count ? node + 1 : 0);
      }
      const metadata::WitnessSet set = CreateWitnessSet(placement);
      EXPECT_GT(2 * set.quorum_size(), live_count);
      EXPECT_GT(GetRecordCount(set) + set.quorum_size(), live_count);
      EXPECT_LE(GetRecordCount(set), std::min<size_t>(3, live_count + majority_size - member_count));
    }
  }
}

// Delivers each call to the witness whose ID is the incarnation. A witness that is cut off never answers.
class WitnessTransport : public net::Transport {
 public:
  explicit WitnessTransport(Runtime& runtime) : runtime_(runtime) {}

  CallId StartCall(const net::Destination& destination, net::Channel, uint8_t, SharedBytes request,
                   Callback<std::string> callback) override {
    if (const uint64_t id = destination.incarnation; !cut_ids.contains(id)) {
      GetWitness(id).RecordCommit(ParseMessage<metadata::RecordCommitRequest>(*request));
      boost::asio::post(runtime_.GetExecutor(), [callback] { callback(std::string()); });
    }
    return 0;
  }
  void SetHandler(Handler) override {}
  void CancelCall(CallId) override {}
  void CloseIdleConnections(const net::Destination&) override {}
  uint64_t GetSentByteCount() const override { return 0; }

  metadata::CommitWitness& GetWitness(uint64_t id) {
    witnesses_[id].SetId(id);
    return witnesses_[id];
  }

  std::set<uint64_t> cut_ids;

 private:
  Runtime& runtime_;
  std::map<uint64_t, metadata::CommitWitness> witnesses_;
};

pb::Placement CreateLivePlacement(const std::vector<uint64_t>& incarnations) {
  pb::Placement placement;
  for (const uint64_t incarnation : incarnations) {
    pb::Member& member = *placement.add_members();
    member.set_incarnation(incarnation);
    member.set_peer_address(std::to_string(incarnation));
  }
  return placement;
}

class WitnessClientTest : public testing::Test {
 protected:
  bool RunCall(Task<bool> call) {
    auto result = boost::asio::co_spawn(context_, std::move(call), boost::asio::use_future);
    context_.restart();
    while (result.wait_for(0s) != std::future_status::ready) context_.run_one();
    return result.get();
  }

  bool RecordCommit(uint64_t revision, const pb::Placement& placement, Duration timeout = kTimeout) {
    metadata::CommitReceipt receipt;
    receipt.set_revision(revision);
    return RunCall(client_.RecordCommit(receipt, placement, timeout));
  }

  // Returns 0 if the reports of the witnesses `ids` prove nothing.
  uint64_t FindLastRevision(const std::vector<uint64_t>& ids) {
    metadata::WitnessTally tally((metadata::WitnessQuery()));
    for (const uint64_t id : ids) tally.AddReport(transport_.GetWitness(id).AnswerQuery(tally.GetQuery()));
    return tally.FindLastCommit().value_or(metadata::CommitReceipt()).revision();
  }

  // The calls that nobody answers refer to the members below until they time out.
  void TearDown() override { context_.run(); }

  static constexpr Duration kTimeout = 5s;
  const pb::Placement placement_ = CreateLivePlacement({1, 2, 3, 4, 5});
  boost::asio::io_context context_;
  SystemRuntime runtime_{context_, 1};
  WitnessTransport transport_{runtime_};
  rpc::Rpc rpc_{runtime_, transport_, {"coordinator"}, kTimeout};
  WitnessClient client_{runtime_, rpc_};
};

TEST_F(WitnessClientTest, AsksOtherWitnessesWhenSomeAreSilent) {
  transport_.cut_ids = {1, 2};
  ASSERT_TRUE(RecordCommit(10, placement_));
  EXPECT_EQ(FindLastRevision({1, 2, 5}), 10);
  transport_.cut_ids = {1, 2, 3};
  EXPECT_FALSE(RecordCommit(11, placement_, 100ms));
}

TEST_F(WitnessClientTest, EvictedWitnessesCannotProveAnOldCommit) {
  ASSERT_TRUE(RecordCommit(10, placement_));
  transport_.cut_ids = {1, 2};
  const pb::Placement next = CreateLivePlacement({0, 0, 3, 4, 5});
  ASSERT_TRUE(RunCall(client_.AnnouncePlacement(placement_, next, kTimeout)));
  ASSERT_TRUE(RecordCommit(11, next));
  for (const uint64_t id : {3, 4, 5}) EXPECT_EQ(FindLastRevision({1, 2, id}), 0);
  EXPECT_EQ(FindLastRevision({3, 4, 5}), 11);
}

class AcceptingStore : public metadata::MetadataStore {
 public:
  Task<std::string> ReadHead() override { co_return ""; }
  Task<std::string> ReadCurrentHead() override { return ReadHead(); }
  Task<std::vector<metadata::KeyValue>> ReadAll() override { co_return std::vector<metadata::KeyValue>(); }
  Task<std::optional<metadata::CommitReceipt>> TryCommit(metadata::MetadataTransaction) override {
    co_return metadata::CommitReceipt();
  }
};

class DiscardingFileSystem : public FileSystem {
 public:
  void WriteFile(const std::string&, std::string_view) override {}
  std::string ReadFile(const std::string&, uint64_t, uint64_t) override { return {}; }
  void RemoveFile(const std::string&) override {}
  std::vector<std::string> ListFiles() override { return {}; }
};

TEST_F(WitnessClientTest, SessionNeitherRevealsNorPersistsAnUnwitnessedTermStart) {
  AcceptingStore store;
  DiscardingFileSystem file_system;
  segments::RevisionFile revision_file(runtime_, file_system);
  ClusterState state;
  state.head.set_failure_timeout_ms(2 * kTimeout / 1ms);
  pb::Placement placement = CreateLivePlacement({1});
  placement.mutable_plan()->add_groups()->add_nodes(0);
  state.topology = std::make_shared<rpc::Topology>(placement);
  MetadataSession session(runtime_, rpc_, store, revision_file, state, "");

  const auto renew_lease = [&]() -> Task<bool> {
    co_await session.RenewLease();
    co_return session.HasWitnessedLease();
  };
  const auto start_term = [&]() -> Task<bool> {
    co_await session.CommitTransaction(
        [](Transaction& transaction) { transaction.head.mutable_revision()->set_term_nonce(1); });
    co_return session.HasWitnessedLease();
  };
  EXPECT_TRUE(RunCall(renew_lease()));
  transport_.cut_ids = {1};
  EXPECT_FALSE(RunCall(start_term()));
  EXPECT_EQ(revision_file.GetRevision().sequence(), 0);
}

}  // namespace
}  // namespace snapknn::coordinator::witness_client_test
