#include "tools/client/client.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <thread>

#include "base/async.h"
#include "base/bytes.h"
#include "tools/client/resp_reply.h"
#include "tools/client/snapshot_lease.h"

namespace snapknn::client::client_test {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::ElementsAre;

using Arguments = std::vector<std::string>;

constexpr const char* kDisconnect = "disconnect";
constexpr const char* kNoReply = "";

// Records commands and answers them from a script, whose last reply repeats. INFO gets the cluster ID.
class ScriptedServer {
 public:
  // The server reads the rest of a large command only from `resume_time` on.
  explicit ScriptedServer(std::deque<std::string> replies,
                          std::chrono::system_clock::time_point resume_time = {})
      : replies_(std::move(replies)), resume_time_(resume_time) {
    asio::co_spawn(event_loop_, AcceptConnections(), asio::detached);
    thread_ = std::jthread([this] { event_loop_.run(); });
  }
  ~ScriptedServer() { event_loop_.stop(); }

  const std::string& GetEndpoint() const { return endpoint_; }
  void SetClusterId(std::string cluster_id) {
    const std::lock_guard lock(mutex_);
    cluster_id_ = std::move(cluster_id);
  }
  std::vector<Arguments> GetCommands() {
    const std::lock_guard lock(mutex_);
    return commands_;
  }

 private:
  Task<> AcceptConnections() {
    while (true) {
      tcp::socket socket = co_await acceptor_.async_accept(asio::use_awaitable);
      asio::co_spawn(event_loop_, ServeConnection(std::move(socket)), asio::detached);
    }
  }

  Task<> ServeConnection(tcp::socket socket) {
    RespReplyParser parser;
    for (size_t partial_read_count = 0;;) {
      const std::span<char> space = parser.GetFreeSpace();
      parser.CommitBytes(
          co_await socket.async_read_some(asio::buffer(space.data(), space.size()), asio::use_awaitable));
      const std::optional<RespReply> command = parser.TakeReply();
      if (!command) {
        if (++partial_read_count == 2) std::this_thread::sleep_until(resume_time_);
        continue;
      }
      const std::string reply = RecordCommand(*command);
      if (reply == kDisconnect) co_return;
      asio::write(socket, asio::buffer(reply));
    }
  }

  std::string RecordCommand(const RespReply& command) {
    const std::lock_guard lock(mutex_);
    if (command.elements[0].text == "INFO") {
      const std::string text = fmt::format("# Server\r\ncluster_id:{}\r\n", cluster_id_);
      return fmt::format("${}\r\n{}\r\n", text.size(), text);
    }
    commands_.emplace_back();
    for (const RespReply& argument : command.elements) commands_.back().push_back(argument.text);
    std::string reply = replies_.front();
    if (replies_.size() > 1) replies_.pop_front();
    return reply;
  }

  asio::io_context event_loop_;
  tcp::acceptor acceptor_{event_loop_, {asio::ip::address_v4::loopback(), 0}};
  std::string endpoint_ = fmt::format("127.0.0.1:{}", acceptor_.local_endpoint().port());
  std::deque<std::string> replies_;
  std::chrono::system_clock::time_point resume_time_;
  std::mutex mutex_;
  std::string cluster_id_ = "a";
  std::vector<Arguments> commands_;
  std::jthread thread_;
};

pb::WriteRequest CreateWrite() {
  pb::WriteRequest request;
  request.set_expired_item_ids("12345678");
  return request;
}

std::optional<ErrorCode> GetWriteError(const ClientOptions& options) {
  try {
    Client(options).SendWrite(CreateWrite());
    return std::nullopt;
  } catch (const Error& error) {
    return error.GetCode();
  }
}

TEST(ClientTest, RetriesBusyBeyondTheTimeoutOnlyWhileAJoinAdvances) {
  const auto get_error = [](std::string_view task, int first_count, int second_count,
                            bool waits_for_join = true) {
    const auto format_status = [task](int completed_count) {
      const std::string json =
          fmt::format(R"({{"progress":[{{"task":"{}","completed_count":{}}}]}})", task, completed_count);
      return fmt::format("${}\r\n{}\r\n", json.size(), json);
    };
    ScriptedServer server(
        {"-BUSY x\r\n", format_status(first_count), "-BUSY x\r\n", format_status(second_count), ":7\r\n"});
    return GetWriteError(
        {.endpoints = {server.GetEndpoint()}, .retry_timeout = 0ms, .waits_for_join = waits_for_join});
  };
  EXPECT_EQ(get_error("join", 5, 6), std::nullopt);
  EXPECT_EQ(get_error("join", 5, 6, /*waits_for_join=*/false), ErrorCode::kBusy);
  EXPECT_EQ(get_error("join", 5, 5), ErrorCode::kBusy);
  EXPECT_EQ(get_error("load", 5, 6), ErrorCode::kBusy);
}

TEST(ClientTest, RetriesAWriteWithTheSameToken) {
  ScriptedServer server({"-BUSY x\r\n", "-UNKNOWN x\r\n", kDisconnect, "-TRYAGAIN x\r\n", ":7\r\n"});
  Client client({.endpoints = {server.GetEndpoint()}});
  EXPECT_EQ(client.SendWrite(CreateWrite()), 7);
  client.SendWrite(CreateWrite());
  const std::vector<Arguments> commands = server.GetCommands();
  ASSERT_EQ(commands.size(), 6);
  EXPECT_THAT(commands[0], ElementsAre("KNN.WRITE", "FORMAT", "BLOB", "REQUEST", testing::SizeIs(32),
                                       "EXPIRE", "12345678"));
  EXPECT_THAT(std::span(commands).first(5), testing::Each(commands[0]));
  EXPECT_NE(commands[5], commands[0]);
}

TEST(ClientTest, FailsOverFromASilentEndpoint) {
  ScriptedServer silent_server({kNoReply});
  ScriptedServer server({":7\r\n"});
  Client client({.endpoints = {silent_server.GetEndpoint(), server.GetEndpoint()}, .request_timeout = 200ms});
  EXPECT_EQ(client.SendWrite(CreateWrite()), 7);
}

TEST(ClientTest, ReportsUnknownIfAnyAttemptMayHaveBeenApplied) {
  ScriptedServer busy_server({"-BUSY x\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {busy_server.GetEndpoint()}, .retry_timeout = 20ms}),
            ErrorCode::kBusy);
  ScriptedServer server({kDisconnect, "-BUSY x\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}, .retry_timeout = 20ms}), ErrorCode::kUnknown);
}

TEST(ClientTest, DoesNotRetryAWriteWhoseTokenMayHaveExpired) {
  ScriptedServer server({"-BUSY x\r\n", "-UNKNOWN x\r\n", ":7\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}, .unknown_write_retry_timeout = 0ms}),
            ErrorCode::kUnknown);
  EXPECT_EQ(server.GetCommands().size(), 2);
}

TEST(ClientTest, ReportsUnknownIfTheRetryOfAWriteReachesAnotherCluster) {
  ScriptedServer server({"-UNKNOWN x\r\n"});
  ScriptedServer other_server({":7\r\n"});
  other_server.SetClusterId("b");
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint(), other_server.GetEndpoint()}}),
            ErrorCode::kUnknown);
}

TEST(ClientTest, DoesNotRetryAnInvalidRequestOrAWrongPassword) {
  ScriptedServer server({"+OK\r\n", "-INVALID x\r\n", "-WRONGPASS x\r\n"});
  const ClientOptions options{.endpoints = {server.GetEndpoint()}, .password = "secret"};
  EXPECT_EQ(GetWriteError(options), ErrorCode::kInvalid);
  EXPECT_EQ(GetWriteError(options), ErrorCode::kInvalid);
  EXPECT_THAT(server.GetCommands(),
              ElementsAre(ElementsAre("AUTH", "secret"), testing::_, ElementsAre("AUTH", "secret")));
}

TEST(ClientTest, DoesNotRetryAConflict) {
  ScriptedServer server({"-CONFLICT 5 x\r\n", ":7\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}}), ErrorCode::kConflict);
}

TEST(ClientTest, SendsNothingToAnotherCluster) {
  ScriptedServer server({"-BUSY x\r\n"});
  ScriptedServer other_server({":7\r\n"});
  other_server.SetClusterId("b");
  const ClientOptions options{.endpoints = {server.GetEndpoint(), other_server.GetEndpoint()}};
  EXPECT_EQ(GetWriteError(options), ErrorCode::kInvalid);
  EXPECT_EQ(GetWriteError(RotateEndpoints(options, 1)), ErrorCode::kInvalid);
  EXPECT_THAT(other_server.GetCommands(), testing::IsEmpty());
}

TEST(ClientTest, ComparesTheClusterIdOnAReconnection) {
  ScriptedServer server({":7\r\n", kDisconnect, ":8\r\n"});
  Client client({.endpoints = {server.GetEndpoint()}});
  client.SendWrite(CreateWrite());
  server.SetClusterId("b");
  EXPECT_THAT([&] { client.SendWrite(CreateWrite()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("belongs to cluster b")));
}

constexpr const char* kRecord = "*2\r\n+snapshot\r\n:4\r\n";

TEST(ClientTest, WaitsForASnapshotInBoundedCallsAndTakesOneCutoff) {
  const std::string unpublished = "-TRYAGAIN snapshot 4 is not published; the newest snapshot is 3\r\n";
  ScriptedServer server(
      {unpublished, unpublished, kRecord, "-TRYAGAIN position 9 is not published\r\n", kRecord});
  Client client({.endpoints = {server.GetEndpoint()}, .retry_timeout = 0ms});
  EXPECT_EQ(client.TakeSnapshot().snapshot(), 4);
  pb::RecordRequest request;
  request.set_position(9);
  EXPECT_EQ(client.GetRecord(request).snapshot(), 4);
  const Arguments by_snapshot{"KNN.INFO", "SNAPSHOT", "4"};
  const Arguments by_position{"KNN.INFO", "POSITION", "9", "TIMEOUT", "15000"};
  EXPECT_THAT(server.GetCommands(), ElementsAre(ElementsAre("KNN.SNAPSHOT", "TIMEOUT", "15000"), by_snapshot,
                                                by_snapshot, by_position, by_position));
}

TEST(ClientTest, EndsAWaitAfterTheRetryTimeoutWithoutACoordinator) {
  ScriptedServer server({"-TRYAGAIN no coordinator\r\n"});
  EXPECT_THROW(Client({.endpoints = {server.GetEndpoint()}, .retry_timeout = 20ms}).TakeSnapshot(), Error);
}

TEST(ClientTest, RetriesOnANewConnectionToItsOnlyEndpoint) {
  ScriptedServer server({"+OK\r\n", "-BUSY cut off\r\n", ":7\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}, .password = "secret"}), std::nullopt);
  EXPECT_EQ(std::ranges::count(server.GetCommands(), Arguments{"AUTH", "secret"}), 2);
}

TEST(ClientTest, ReportsUnknownIfTheRetryOfAWriteIsInvalid) {
  ScriptedServer server({kDisconnect, "-INVALID too large\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}}), ErrorCode::kUnknown);
}

TEST(ClientTest, RetriesARefusedConnectionOnceAnyClientOfTheJobHasConnected) {
  auto server = std::make_unique<ScriptedServer>(std::deque<std::string>{":7\r\n"});
  const ClientOptions options{.endpoints = {server->GetEndpoint()}, .retry_timeout = 100ms};
  Client(options).GetOffset("events");
  server.reset();
  EXPECT_THAT([&] { Client(options).GetOffset("events"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("KNN.OFFSET failed after")));
}

TEST(ClientTest, RepeatsItsFirstConnectionToALoadBalancer) {
  ScriptedServer server({kDisconnect, kDisconnect, "+OK\r\n", ":7\r\n"});
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}, .password = "secret"}), std::nullopt);
}

TEST(ClientTest, DoesNotResendAWriteIfItsTokenMayHaveExpiredDuringTheBackoff) {
  // After seven failures, the backoff is at least 160 ms.
  std::deque<std::string> replies(6, "-BUSY x\r\n");
  replies.insert(replies.end(), {"-UNKNOWN x\r\n", ":7\r\n"});
  ScriptedServer server(replies);
  EXPECT_EQ(GetWriteError({.endpoints = {server.GetEndpoint()}, .unknown_write_retry_timeout = 100ms}),
            ErrorCode::kUnknown);
  EXPECT_EQ(server.GetCommands().size(), 7);
}

TEST(ClientTest, DoesNotCompleteAResentWriteAfterItsTokenMayHaveExpired) {
  const auto deadline = std::chrono::system_clock::now() + 1s;
  ScriptedServer server({":7\r\n"}, deadline);
  pb::WriteRequest request;
  request.mutable_expired_item_ids()->resize(48 << 20);  // More than the sockets buffer.
  EXPECT_THROW(Client({.endpoints = {server.GetEndpoint()}, .resend_deadline = deadline}).SendWrite(request),
               Error);
  EXPECT_EQ(server.GetCommands().size(), 0);
}

TEST(ClientTest, CallAfterAFailedCallUsesTheNextEndpointUnlessTheNodeWasBusy) {
  ScriptedServer first({"-BUSY x\r\n", kDisconnect});
  ScriptedServer second({":7\r\n"});
  Client client({.endpoints = {first.GetEndpoint(), second.GetEndpoint()}, .retry_timeout = 0ms});
  EXPECT_THROW(client.GetOffset("a"), Error);
  EXPECT_THROW(client.GetOffset("a"), Error);
  EXPECT_EQ(client.GetOffset("a"), 7);
}

// Renewals and the release share their failover, and only the release has ended at a known time.
TEST(SnapshotLeaseTest, ReachesTheLastEndpointIfAllOthersAreSilent) {
  ScriptedServer first({"$2\r\n{}\r\n", "*2\r\n+snapshot\r\n:4\r\n", "*0\r\n", kNoReply});
  ScriptedServer silent({kNoReply});
  ScriptedServer last({"+OK\r\n"});
  ClientOptions options{.endpoints = std::vector(11, silent.GetEndpoint())};
  options.endpoints.front() = first.GetEndpoint();
  options.endpoints.back() = last.GetEndpoint();
  EXPECT_EQ(SnapshotLease(options).GetRecord().snapshot(), 4);
  EXPECT_THAT(last.GetCommands(),
              testing::Contains(ElementsAre("KNN.EXPORT", "SNAPSHOT", "4", "LEASE", testing::_, "RELEASE")));
}

TEST(SnapshotLeaseTest, ContinuesAnExportThroughTheFinalization) {
  const auto format_status = [](int version) {
    const std::string json = fmt::format(R"({{"cluster_version": {}}})", version);
    return fmt::format("${}\r\n{}\r\n", json.size(), json);
  };
  ScriptedServer lease_server({format_status(8), "*2\r\n+snapshot\r\n:4\r\n", "*0\r\n", "+OK\r\n"});
  ScriptedServer page_server({"-INVALID labels\r\n", format_status(9), "*0\r\n"});
  Client client({.endpoints = {page_server.GetEndpoint()}});
  SnapshotLease({.endpoints = {lease_server.GetEndpoint()}}).ReadPages(client, {}, [](pb::ExportReply) {});
  const std::vector<Arguments> commands = page_server.GetCommands();
  EXPECT_THAT(commands.front(), testing::Not(testing::Contains("WITHLABELS")));
  EXPECT_THAT(commands.back(), testing::Contains("WITHLABELS"));
}

TEST(ClientTest, SplitLookupReadsOneSnapshot) {
  const auto format_reply = [](int snapshot, size_t user_count) {
    return fmt::format("*2\r\n:{}\r\n*{}\r\n{}", snapshot, user_count,
                       fmt::join(std::vector<std::string>(user_count, "$-1\r\n"), ""));
  };
  const std::vector<uint64_t> user_ids(4097);
  ScriptedServer server(
      {format_reply(3, 4096), "-GONE 3\r\n", format_reply(5, 4096), format_reply(5, 1), "-GONE 5\r\n"});
  Client client({.endpoints = {server.GetEndpoint()}});
  const NeighborLists result = client.GetLists(user_ids);
  EXPECT_EQ(result.snapshot, 5);
  EXPECT_EQ(result.lists.size(), user_ids.size());
  EXPECT_THROW(client.GetLists(user_ids, 5), Error);
  const std::vector<Arguments> commands = server.GetCommands();
  ASSERT_EQ(commands.size(), 5);
  EXPECT_THAT(commands[1], ElementsAre("KNN.GET", "SNAPSHOT", "3", "WITHSCORES", "USERS", "0"));
  EXPECT_EQ(commands[2][1], "WITHSCORES");
  EXPECT_THAT(commands[3], ElementsAre("KNN.GET", "SNAPSHOT", "5", "WITHSCORES", "USERS", "0"));
}

TEST(ClientTest, ConvertsListsAndRecords) {
  const UserList expected{{UINT64_MAX}, {-0.5}};
  ScriptedServer server({fmt::format("*2\r\n:3\r\n*2\r\n$-1\r\n*2\r\n$8\r\n{}\r\n$8\r\n{}\r\n",
                                     ViewBytes(expected.item_ids), ViewBytes(expected.scores)),
                         "*6\r\n+snapshot\r\n:4\r\n+new_name\r\n+x\r\n+cutoff_time_ms\r\n:-1\r\n"});
  Client client({.endpoints = {server.GetEndpoint()}});
  const NeighborLists result = client.GetLists(std::vector<uint64_t>{0, UINT64_MAX}, 3);
  EXPECT_EQ(result.snapshot, 3);
  EXPECT_THAT(result.lists, ElementsAre(std::nullopt, expected));
  EXPECT_THAT(server.GetCommands()[0],
              ElementsAre("KNN.GET", "SNAPSHOT", "3", "WITHSCORES", "USERS", "0", "18446744073709551615"));
  const pb::SnapshotRecord record = client.GetRecord();
  EXPECT_EQ(record.snapshot(), 4);
  EXPECT_EQ(record.cutoff_time_ms(), -1);
}

}  // namespace
}  // namespace snapknn::client::client_test
