#include "server/resp/resp_connection.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "base/system_runtime.h"
#include "net/listener.h"
#include "net/socket_memory.h"
#include "testing/fake_service.h"

namespace snapknn::server::resp_connection_test {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;
using testing::StartsWith;

std::string FormatEcho(size_t size) {
  return fmt::format("*2\r\n$4\r\nECHO\r\n${}\r\n{}\r\n", size, std::string(size, 'x'));
}

std::string FormatLookup(size_t user_count) {
  return fmt::format("KNN.GET WITHSCORES USERS {}\r\n", fmt::join(std::vector<int>(user_count, 1), " "));
}

class RespConnectionTest : public testing::Test {
 protected:
  void SetUp() override { client.connect({asio::ip::address_v4::loopback(), listener.GetPort()}); }

  void TearDown() override {
    client.close();
    RunUntil([&] { return accepted_count > 0 && front_end.connections.open_slots.empty(); });
    service.writes.clear();
    service.lookups.clear();
    context.poll();
    EXPECT_EQ(front_end.buffered_byte_count, 0);
  }

  void RunUntil(const std::function<bool()>& predicate) {
    while (!predicate()) context.run_one();
  }

  void Send(std::string_view bytes) {
    bool is_sent = false;
    asio::async_write(client, asio::buffer(bytes),
                      [&](boost::system::error_code, size_t) { is_sent = true; });
    RunUntil([&] { return is_sent; });
  }

  // Ends the client's output and returns everything that the server sends until it closes.
  std::string ReceiveAll() {
    client.shutdown(net::TcpSocket::shutdown_send);
    return ReceiveUntilClosed();
  }

  std::string ReceiveUntilClosed() {
    std::string bytes;
    bool is_closed = false;
    asio::async_read(client, asio::dynamic_buffer(bytes),
                     [&](boost::system::error_code, size_t) { is_closed = true; });
    RunUntil([&] { return is_closed; });
    return bytes;
  }

  // Without spare memory, an inspection resets a connection whose kernel buffers exceed max_buffered_bytes.
  void ProvideSpareMemory() {
    runtime.SetMemoryLimit(1 << 30, [] { return 0; });
  }

  FakeService service;
  asio::io_context context;
  SystemRuntime runtime{context, 1};
  FrontEnd front_end{runtime, service};
  size_t accepted_count = 0;
  int accepted_descriptor = -1;
  net::Listener listener{context.get_executor(), {"127.0.0.1", 0}, [this](net::TcpSocket socket) {
                           ++accepted_count;
                           accepted_descriptor = socket.native_handle();
                           RespConnection::AcceptClient(front_end, std::move(socket));
                         }};
  net::TcpSocket client{context};
};

TEST_F(RespConnectionTest, RunsWritesTogetherAndRepliesInOrder) {
  Send("KNN.WRITE\r\nKNN.WRITE\r\nKNN.GET USERS 1\r\nKNN.GET MINSNAPSHOT 1 USERS 1\r\nPING\r\n");
  RunUntil([&] { return service.writes.size() == 2; });
  service.writes[1](uint64_t{8});
  context.poll();
  ASSERT_EQ(service.lookups.size(), 1);
  service.writes[0](Error(ErrorCode::kBusy, "full"));
  context.poll();
  EXPECT_EQ(service.lookups.size(), 1);
  service.lookups[0](node::LookupReply{.snapshot = 3});
  RunUntil([&] { return service.lookups.size() == 2; });
  service.lookups[1](node::LookupReply{.snapshot = 4});
  EXPECT_EQ(ReceiveAll(), "-BUSY full\r\n:8\r\n*2\r\n:3\r\n*0\r\n*2\r\n:4\r\n*0\r\n+PONG\r\n");
}

TEST_F(RespConnectionTest, OverlapsInterleavedWritesAndLookups) {
  service.chooses_snapshots_at_once = true;
  Send(
      "KNN.WRITE\r\nKNN.GET USERS 1\r\nKNN.WRITE\r\nKNN.GET MINSNAPSHOT 1 USERS 1\r\nKNN.OFFSET "
      "a\r\nKNN.WRITE\r\n");
  RunUntil([&] { return !service.writes.empty(); });
  context.poll();
  ASSERT_EQ(service.writes.size(), 2);
  ASSERT_EQ(service.lookups.size(), 2);
  service.lookups[1](node::LookupReply{.snapshot = 4});
  service.lookups[0](node::LookupReply{.snapshot = 3});
  service.writes[0](uint64_t{7});
  context.poll();
  ASSERT_EQ(service.writes.size(), 2);  // KNN.OFFSET waits for the second write.
  service.writes[1](uint64_t{8});
  RunUntil([&] { return service.writes.size() == 3; });
  service.writes[2](uint64_t{9});
  EXPECT_EQ(ReceiveAll(), ":7\r\n*2\r\n:3\r\n*0\r\n:8\r\n*2\r\n:4\r\n*0\r\n:0\r\n:9\r\n");
}

TEST_F(RespConnectionTest, WriteWaitsOnlyUntilAnEarlierReadHasItsSnapshot) {
  for (const std::string& read : {FormatLookup(1), FormatLookup(300), std::string("KNN.SEARCH USER 1\r\n")}) {
    service.writes.clear();
    service.lookups.clear();
    Send("KNN.WRITE\r\n" + read + "KNN.WRITE\r\n");
    RunUntil([&] { return !service.lookups.empty(); });
    context.poll();
    ASSERT_EQ(service.writes.size(), 1);
    service.lookups[0](node::LookupReply{.entries = {{}}});
    RunUntil([&] { return service.writes.size() == 2; });
    for (const auto& complete_write : service.writes) complete_write(uint64_t{1});
  }
}

TEST_F(RespConnectionTest, DatesAWriteByItsArrivalInTheListenBacklog) {
  asio::write(client, asio::buffer(std::string("KNN.WRITE\r\n")));
  const Duration send_time = runtime.GetMonotonicTime();
  std::this_thread::sleep_for(300ms);
  RunUntil([&] { return !service.writes.empty(); });
  // The kernel measures the age of a connection in ticks of up to 10 ms.
  EXPECT_LE(service.origins[0].arrival_time, send_time + 20ms);
  service.writes[0](uint64_t{1});
}

TEST_F(RespConnectionTest, DatesWritesThatWaitBehindAnotherCommandByTheirArrival) {
  Send("KNN.GET USERS 1\r\nKNN.WRITE\r\nKNN.WRITE\r\n");
  RunUntil([&] { return !service.lookups.empty(); });
  Send("KNN.WRITE\r\n");
  const Duration send_time = runtime.GetMonotonicTime();
  RunUntil([&] { return front_end.arrival_clock.GetEarliestArrivalTime() > send_time + 20ms; });
  service.lookups[0](node::LookupReply());
  RunUntil([&] { return service.writes.size() == 3; });
  context.poll();
  Send("KNN.WRITE\r\n");
  RunUntil([&] { return service.writes.size() == 4; });
  for (size_t index = 0; index < 3; ++index) EXPECT_LE(service.origins[index].arrival_time, send_time + 20ms);
  EXPECT_GT(service.origins[3].arrival_time, send_time + 20ms);
  client.shutdown(net::TcpSocket::shutdown_send);
  RunUntil(service.origins[3].may_be_abandoned);
  for (const auto& complete_write : service.writes) complete_write(uint64_t{1});
}

TEST_F(RespConnectionTest, RaisesMinSnapshotToTheSnapshotOfAnEarlierStatus) {
  Send("KNN.STATUS\r\nKNN.GET MINSNAPSHOT 0 USERS 1\r\nKNN.GET MINSNAPSHOT 9 USERS 1\r\n");
  RunUntil([&] { return service.lookups.size() == 2; });
  EXPECT_THAT(service.lookup_snapshots, testing::ElementsAre(7, 9));
  for (const auto& complete_lookup : service.lookups) complete_lookup(node::LookupReply());
}

TEST_F(RespConnectionTest, OutlivesItsSocketUntilItsLookupsComplete) {
  Send("KNN.GET USERS 1\r\nKNN.GET USERS 2\r\n");
  RunUntil([&] { return service.lookups.size() == 2; });
  client.set_option(net::TcpSocket::linger(true, 0));
  client.close();
  RunUntil([&] { return front_end.connection_count == 0; });
  context.poll();
  service.lookups[1](node::LookupReply());
  EXPECT_GT(front_end.buffered_byte_count, 0);
  service.lookups[0](node::LookupReply());
  EXPECT_EQ(front_end.buffered_byte_count, 0);
}

TEST_F(RespConnectionTest, ParsesACommandThatArrivesByteByByte) {
  client.set_option(asio::ip::tcp::no_delay(true));
  for (const char byte : FormatEcho(0) + FormatEcho(3) + "\r\nping\n") {
    Send({&byte, 1});
    context.poll();
  }
  EXPECT_EQ(ReceiveAll(), "$0\r\n\r\n$3\r\nxxx\r\n+PONG\r\n");
}

TEST_F(RespConnectionTest, RunsNothingAfterTheHandshakeOfAnotherProtocol) {
  using namespace std::string_literals;
  for (const std::string& handshake :
       {"PROXY TCP4 10.0.0.1 10.0.0.2 50000 6379\r\n"s, "PROXY TCP6 ::1 ::1 50000 6379\r\n"s,
        "PROXY UNKNOWN\r\n"s, "\r\n\r\n\0\r\nQUIT\n\x20\0\0\0"s, "GET / HTTP/1.1\r\n"s, "PRI * HTTP/2.0\r\n"s,
        "SSH-2.0-OpenSSH_9.2\r\n"s, "\r\nEHLO host\r\n"s}) {
    client.close();
    SetUp();
    Send(handshake + FormatEcho(1));
    EXPECT_THAT(ReceiveAll(), testing::MatchesRegex("-ERR [^\r]*\r\n")) << handshake;
  }
}

TEST_F(RespConnectionTest, RunsNothingAfterAnArrayWithUndeclaredArguments) {
  Send("*1\r\n$4\r\nPING\r\n$1\r\nx\r\n" + FormatEcho(1));
  EXPECT_EQ(ReceiveAll(), "+PONG\r\n-ERR unknown command '$1'\r\n");
}

TEST_F(RespConnectionTest, StaysOpenAfterAnUnknownCommandOfItsClient) {
  Send("*1\r\n$3\r\nFOO\r\nPING\r\nBAR\r\nPING\r\n");
  EXPECT_EQ(ReceiveAll(), "-ERR unknown command 'FOO'\r\n+PONG\r\n-ERR unknown command 'BAR'\r\n+PONG\r\n");
}

TEST_F(RespConnectionTest, AcceptsALongPipelineBeforeTheClientReads) {
  std::string commands;
  for (size_t index = 0; index < 40'000; ++index) commands += FormatEcho(1000);
  Send(commands);
  EXPECT_EQ(ReceiveAll().size(), 40'000 * (7 + 1000 + 2));
}

TEST_F(RespConnectionTest, SkipsAnOversizedCommand) {
  Send(FormatEcho(kMaxRequestBytes + 5000) + "PING\r\n");
  EXPECT_THAT(ReceiveAll(), testing::AllOf(StartsWith("-INVALID"), testing::EndsWith("bytes\r\n+PONG\r\n")));
}

TEST_F(RespConnectionTest, RefusesLargeRequestsAndRepliesWhileMemoryIsShort) {
  ProvideSpareMemory();
  front_end.max_buffered_bytes = 1 << 20;
  front_end.admission_timeout = 10ms;
  BufferCharge other_connection(front_end);
  other_connection.SetByteCount(512 << 10);
  Send(FormatEcho(1 << 20) + FormatLookup(500) + "KNN.CHANGES SNAPSHOT 1 SHARD 0\r\nPING\r\n");
  EXPECT_THAT(ReceiveAll(), testing::MatchesRegex("(-BUSY [^\r]*1048576\r\n){3}\\+PONG\r\n"));
  EXPECT_EQ(front_end.counters.error_counts["BUSY"], 3);
}

TEST_F(RespConnectionTest, LargeRequestsAndRepliesWaitForBufferSpace) {
  ProvideSpareMemory();
  front_end.max_buffered_bytes = 1 << 20;
  front_end.admission_timeout = 24h;
  const auto send_during_shortage = [&](std::string_view bytes) {
    BufferCharge other_connection(front_end);
    other_connection.SetByteCount(600 << 10);
    Send(bytes);
    RunUntil([&] { return other_connection.HasQueue() || front_end.counters.error_counts["BUSY"] > 1; });
  };
  send_during_shortage(FormatLookup(500) + "PING\r\n");
  RunUntil([&] { return !service.lookups.empty(); });
  service.lookups[0](node::LookupReply());
  // Only the first attempt reveals the size of this reply.
  send_during_shortage("KNN.CHANGES SNAPSHOT 1 SHARD 0\r\nKNN.CHANGES SNAPSHOT 1 SHARD 0\r\n");
  const std::string replies = ReceiveAll();
  EXPECT_THAT(replies.substr(0, 25), StartsWith("*2\r\n:0\r\n*0\r\n+PONG\r\n-BUSY"));
  EXPECT_GT(replies.size(), 1 << 20);

  client.close();
  SetUp();
  const std::string echo = FormatEcho(1 << 20);
  send_during_shortage(echo.substr(0, 10'000));
  Send(echo.substr(10'000));
  EXPECT_TRUE(ReceiveAll() == echo.substr(echo.rfind('$')));
}

TEST_F(RespConnectionTest, ResetsOnlyAConnectionWhoseInputIsNotBeingRead) {
  front_end.max_buffered_bytes = 16 << 10;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  net::TcpSocket sender(context);
  sender.connect(acceptor.local_endpoint());
  net::TcpSocket receiver = acceptor.accept();
  bool is_reset = false;
  ConnectionSlot slot(
      front_end, ConnectionSlot::Protocol::kResp, [&]() -> net::TcpSocket& { return receiver; },
      [&] { is_reset = true; });
  slot.SetReading(true);
  asio::write(sender, asio::buffer(std::string(20 << 10, 'x')));
  RunUntil([&] { return is_reset || front_end.connections.kernel_bytes > front_end.max_buffered_bytes; });
  EXPECT_FALSE(is_reset);
  slot.SetReading(false);
  RunUntil([&] { return is_reset; });
}

TEST_F(RespConnectionTest, PredictsAllInputThatTheKernelBuffers) {
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  acceptor.set_option(net::TcpSocket::receive_buffer_size(200 << 10));
  net::TcpSocket sender(context);
  sender.connect(acceptor.local_endpoint());
  net::TcpSocket receiver = acceptor.accept();
  sender.non_blocking(true);
  const std::string bytes(16 << 10, 'x');
  for (boost::system::error_code error; !error;) sender.write_some(asio::buffer(bytes), error);
  constexpr size_t kMaxPacketBytes = 64 << 10;  // The kernel accepts a packet unless the buffer is full.
  EXPECT_LE(net::CountUnreadBytes(receiver), net::PredictUnreadBytes(receiver, SIZE_MAX) + kMaxPacketBytes);
}

TEST_F(RespConnectionTest, UploadsLeaveTheReceiveBufferSmallEnoughForTheQueue) {
  ProvideSpareMemory();
  front_end.max_buffered_bytes = 16 << 20;
  const auto get_buffer_bytes = [&] {
    int buffer_bytes = 0;
    socklen_t size = sizeof(buffer_bytes);
    EXPECT_EQ(getsockopt(accepted_descriptor, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size), 0);
    return buffer_bytes;
  };
  RunUntil([&] { return accepted_count > 0; });
  const int initial_bytes = get_buffer_bytes();
  const std::string payload(8 << 20, 'x');
  for (int index = 0; index < 4; ++index) {
    Send(fmt::format("*2\r\n$7\r\nUNKNOWN\r\n${}\r\n", payload.size()));
    RunUntil([&] { return front_end.admission_queue.last_sequence_number > 0; });
    Send(payload + "\r\n");
  }
  EXPECT_EQ(get_buffer_bytes(), initial_bytes);
}

TEST_F(RespConnectionTest, AdmitsALoneRequestOfUpToTwiceTheLimit) {
  ProvideSpareMemory();
  front_end.max_buffered_bytes = 1 << 20;
  Send(FormatEcho(2 << 20) + FormatEcho(3 << 20));
  const std::string replies = ReceiveAll();
  EXPECT_EQ(replies.substr(0, 10), "$2097152\r\n");
  EXPECT_THAT(replies.substr(10 + (2 << 20) + 2),
              testing::AllOf(StartsWith("-INVALID"), HasSubstr("--memory-limit")));
}

TEST_F(RespConnectionTest, ChargesAReplyBeforeItIsComputed) {
  Send(FormatLookup(1000) + FormatLookup(1));
  RunUntil([&] { return !service.lookups.empty(); });
  EXPECT_GE(front_end.buffered_byte_count, 1000 * 50 * 16);
  context.poll();
  ASSERT_EQ(service.lookups.size(), 1);  // The small lookup must not choose its snapshot first.
  service.lookups[0](node::LookupReply());
  RunUntil([&] { return service.lookups.size() == 2; });
  service.lookups[1](node::LookupReply());
}

TEST_F(RespConnectionTest, ChargesAWriteThatWaitsForAnEarlierCommand) {
  constexpr size_t kBlobBytes = 1 << 20;
  Send(FormatLookup(1) + fmt::format("*3\r\n$9\r\nKNN.WRITE\r\n$6\r\nEXPIRE\r\n${}\r\n{}\r\n", kBlobBytes,
                                     std::string(kBlobBytes, 'x')));
  RunUntil([&] { return front_end.buffered_byte_count >= kBlobBytes; });
  context.poll();
  EXPECT_GE(front_end.buffered_byte_count, kBlobBytes);
  service.lookups[0](node::LookupReply());
  RunUntil([&] { return !service.writes.empty(); });
  service.writes[0](uint64_t{1});
}

TEST_F(RespConnectionTest, ClosesAConnectionThatBuffersPastTheLimit) {
  front_end.max_buffered_bytes = 1 << 20;
  front_end.stall_timeout = 24h;
  front_end.buffered_byte_count += front_end.max_buffered_bytes;
  Send("PING\r\n" + std::string(2 * kGuaranteedBufferBytes, 'x'));
  EXPECT_EQ(ReceiveUntilClosed(), "+PONG\r\n");
  front_end.buffered_byte_count -= front_end.max_buffered_bytes;
}

TEST_F(RespConnectionTest, PackedReplyHasLengthsOnlyIfTheyDiffer) {
  using namespace std::string_literals;
  Send("KNN.GET FORMAT PACKED USERS 1 2 3\r\nKNN.GET FORMAT PACKED USERS 1 2 3\r\n");
  RunUntil([&] { return service.lookups.size() == 2; });
  service.lookups[0](node::LookupReply{.entries = {{true, "aaaaaaaa"}, {}, {true, "bbbbbbbb"}}});
  service.lookups[1](node::LookupReply{.entries = {{true, ""}, {}, {true, "bbbbbbbb"}}});
  EXPECT_EQ(ReceiveAll(),
            "*2\r\n:0\r\n*2\r\n$3\r\n\1\0\1\r\n$16\r\naaaaaaaabbbbbbbb\r\n"
            "*2\r\n:0\r\n*3\r\n$3\r\n\1\0\1\r\n$8\r\nbbbbbbbb\r\n$8\r\n\0\0\0\0\1\0\0\0\r\n"s);
}

TEST_F(RespConnectionTest, RefusesAConnectionPastTheLimit) {
  front_end.connection_count = kMaxClientConnections;
  Send("PING\r\n");
  EXPECT_THAT(ReceiveUntilClosed(), StartsWith("-BUSY"));
  front_end.connection_count -= kMaxClientConnections;
}

TEST_F(RespConnectionTest, ClosesAStalledRequestButNotAWaitingOne) {
  front_end.stall_timeout = 20ms;
  Send("KNN.WRITE\r\n" + FormatEcho(100).substr(0, 50));
  RunUntil([&] { return !service.writes.empty(); });
  context.run_for(5 * front_end.stall_timeout);
  // The stall timer fires after the reply is buffered, and before it is sent.
  runtime.StartTimer(0ms, [&] { service.writes[0](uint64_t{1}); });
  std::this_thread::sleep_for(front_end.stall_timeout);
  EXPECT_EQ(ReceiveUntilClosed(), ":1\r\n");
}

TEST_F(RespConnectionTest, ClosesARequestThatStallsOutsideAnArgument) {
  front_end.stall_timeout = 20ms;
  for (const char* prefix : {"PIN", "*3", "*3\r\n", "*3\r\n$9\r\n", "*1\r\n$999999999\r\nskipped"}) {
    client.close();
    SetUp();
    Send(prefix);
    EXPECT_THAT(ReceiveUntilClosed(), testing::AnyOf("", StartsWith("-INVALID"))) << prefix;
  }
}

TEST_F(RespConnectionTest, ClosesAConnectionThatDoesNotAuthenticate) {
  front_end.credentials = Credentials("read 0123456789abcdef");
  front_end.stall_timeout = 1ms;
  EXPECT_EQ(ReceiveUntilClosed(), "");
}

TEST_F(RespConnectionTest, FailedHelloDoesNotAuthenticate) {
  front_end.credentials = Credentials("read 0123456789abcdef");
  Send("HELLO 2 AUTH a 0123456789abcdef SETNAME\r\nHELLO 2 AUTH a 0123456789abcdef AUTH a wrong\r\nPING\r\n");
  EXPECT_THAT(ReceiveAll(), testing::MatchesRegex("-ERR [^\r]*\r\n-WRONGPASS [^\r]*\r\n-NOAUTH [^\r]*\r\n"));
}

TEST_F(RespConnectionTest, LimitsAnInlineCommandBeforeAuthentication) {
  front_end.credentials = Credentials("read 0123456789abcdef");
  Send("AUTH " + std::string(16 << 10, 'x') + "\r\n");
  EXPECT_EQ(ReceiveAll(), "-ERR Protocol error: a line exceeds 16384 bytes\r\n");
}

TEST_F(RespConnectionTest, NewConnectionDisplacesTheOldestUnauthenticatedOne) {
  front_end.credentials = Credentials("read 0123456789abcdef");
  Send("AUTH 0123456789abcdef\r\nKNN.GET USERS 1\r\n");
  RunUntil([&] { return !service.lookups.empty(); });
  front_end.connection_count += kMaxClientConnections - 2;
  std::vector<net::TcpSocket> others;
  for (size_t index = 0; index < 2; ++index) others.emplace_back(context).connect(client.remote_endpoint());
  RunUntil([&] { return accepted_count == 3; });
  service.lookups[0](node::LookupReply());
  EXPECT_THAT(ReceiveAll(), StartsWith("+OK\r\n*2\r\n"));
  client = std::move(others[1]);
  Send("AUTH 0123456789abcdef\r\n");
  EXPECT_EQ(ReceiveAll(), "+OK\r\n");
  front_end.connection_count -= kMaxClientConnections - 2;
}

TEST_F(RespConnectionTest, SlowAuthenticationMayUseSpareMemory) {
  front_end.credentials = Credentials("read 0123456789abcdef");
  front_end.max_buffered_bytes = 64 << 10;
  ProvideSpareMemory();
  RunUntil([&] { return accepted_count == 1; });
  context.run_for(2100ms);
  net::TcpSocket(context).connect(client.remote_endpoint());
  RunUntil([&] { return accepted_count == 2; });
  Send("AUTH 0123456789abcdef\r\nQUIT\r\n");
  EXPECT_EQ(ReceiveUntilClosed(), "+OK\r\n+OK\r\n");
}

TEST(CredentialsTest, ParsesRolesAndNeverQuotesTheFile) {
  const Credentials credentials("# comment\r\n\nread 0123456789abcdef\r\nadmin\tfedcba9876543210\n");
  EXPECT_EQ(credentials.FindRole("0123456789abcdef"), Role::kRead);
  EXPECT_EQ(credentials.FindRole("fedcba9876543210"), Role::kAdmin);
  EXPECT_EQ(credentials.FindRole("\uFEFF0123456789abcdef\r\n"), Role::kRead);
  EXPECT_EQ(credentials.FindRole(""), Role::kNone);
  for (const char* text : {"read secret", "secret-0123456789abcdef", "root secret-0123456789abcdef", ""}) {
    EXPECT_THAT([&] { Credentials{text}; }, testing::ThrowsMessage<Error>(testing::Not(HasSubstr("secret"))));
  }
}

}  // namespace
}  // namespace snapknn::server::resp_connection_test
