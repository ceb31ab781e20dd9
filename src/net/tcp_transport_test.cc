#include "net/tcp_transport.h"

#include <gmock/gmock.h>

#include <boost/asio/write.hpp>
#include <cstdlib>

#include "base/system_runtime.h"
#include "net/tls.h"

namespace snapknn::net::tcp_transport_test {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;

constexpr uint8_t kEcho = 1;
constexpr uint8_t kFail = 2;
constexpr uint8_t kDefer = 3;

// Creates a self-signed certificate that is its own authority.
TlsContext CreateTestTlsContext() {
  const std::string directory = testing::TempDir() + fmt::format("tcp_transport_test.{}", getpid());
  const std::string command = fmt::format(
      "umask 077 && mkdir '{0}' && cd '{0}' && openssl req -x509 -newkey ed25519 -nodes -subj /CN=test "
      "-keyout node-key.pem -out node.pem 2>/dev/null && cp node.pem ca.pem",
      directory);
  SNAPKNN_CHECK(std::system(command.c_str()) == 0);
  TlsContext context = CreateMutualTlsContext(directory);
  std::filesystem::remove_all(directory);
  return context;
}

std::string CreatePayload(size_t size) {
  std::string payload(size, '\0');
  for (size_t index = 0; index < size; ++index) payload[index] = static_cast<char>(index * index >> 7);
  return payload;
}

// The parameter says whether the transports use TLS.
class TcpTransportTest : public testing::TestWithParam<bool> {
 protected:
  std::unique_ptr<TcpTransport> CreateTransport(TcpTransportOptions options = {}) {
    options.listen_address.host = "127.0.0.1";
    options.sweep_interval = 5ms;
    if (options.tls == nullptr && GetParam()) options.tls = &tls;
    auto transport = std::make_unique<TcpTransport>(runtime, options);
    transport->SetIdentity({.cluster_id = 1, .name = "node", .incarnation = 7});
    transport->SetHandler([this](uint8_t method, std::string request, Callback<std::string> reply) {
      ++request_count;
      if (method == kEcho) return reply(std::move(request));
      if (method == kFail) reply(Error(ErrorCode::kGone, "{}", request));
      if (method == kDefer) deferred_replies.push_back(std::move(reply));
    });
    return transport;
  }

  void RunUntil(const std::function<bool()>& predicate) {
    while (!predicate()) context.run_one();
  }

  Result<std::string> Call(const Destination& target, uint8_t method, std::string request,
                           Channel channel = Channel::kBulk) {
    std::optional<Result<std::string>> result;
    client->StartCall(target, channel, method, ShareBytes(std::move(request)),
                      [&](Result<std::string> reply) { result = std::move(reply); });
    EXPECT_FALSE(result.has_value());
    RunUntil([&] { return result.has_value(); });
    return std::move(*result);
  }

  static Destination GetDestination(uint16_t port) { return {FormatAddress({"127.0.0.1", port}), "node", 7}; }

  TlsContext tls = CreateTestTlsContext();
  asio::io_context context;
  SystemRuntime runtime{context, 1};
  size_t request_count = 0;
  std::vector<Callback<std::string>> deferred_replies;
  std::unique_ptr<TcpTransport> client = CreateTransport();
  std::unique_ptr<TcpTransport> server = CreateTransport();
  const Destination destination = GetDestination(server->GetPort());
};

TEST_P(TcpTransportTest, EchoesConcurrentCallsOfMixedSizes) {
  const std::vector<size_t> sizes{0, 1, 16 << 10, (16 << 10) + 1, 65'520, 300, 20 << 20, 7, 1 << 20};
  size_t pending_count = 0;
  for (size_t index = 0; index < 2000; ++index, ++pending_count) {
    const SharedBytes request = ShareBytes(CreatePayload(index < sizes.size() ? sizes[index] : index * 7));
    client->StartCall(destination, Channel::kBulk, kEcho, request, [&, request](Result<std::string> reply) {
      EXPECT_TRUE(reply.GetValue() == *request) << request->size();
      --pending_count;
    });
  }
  RunUntil([&] { return pending_count == 0; });
  EXPECT_EQ(client->GetConnectionCount(), 1);
}

// Limits kDefer so that each connection runs one request at a time.
ReplyLimits CreateReplyLimits() {
  const auto estimate_reply_bytes = [](uint8_t method, std::string_view) {
    return method == kDefer ? std::optional<uint64_t>(1000) : std::nullopt;
  };
  return {.estimate_reply_bytes = estimate_reply_bytes, .max_reply_bytes = 1, .queue_timeout = 0s};
}

TEST_P(TcpTransportTest, QueuesLimitedRequestsPerConnection) {
  server = CreateTransport({.reply_limits = CreateReplyLimits()});
  const Destination target = GetDestination(server->GetPort());
  size_t reply_count = 0;
  for (const Channel channel : {Channel::kLookup, Channel::kBulk}) {
    for (size_t index = 0; index < 3; ++index) {
      client->StartCall(target, channel, kDefer, ShareBytes(""), [&](const Result<std::string>& reply) {
        EXPECT_TRUE(reply.IsOk());
        ++reply_count;
      });
    }
    EXPECT_EQ(Call(target, kEcho, "not limited", channel).GetValue(), "not limited");
  }
  EXPECT_EQ(deferred_replies.size(), 2);
  for (size_t index = 0; index < 6; ++index) {
    RunUntil([&] { return deferred_replies.size() > index; });
    deferred_replies[index](CreatePayload(1 << 20));
  }
  RunUntil([&] { return reply_count == 6; });
}

TEST_P(TcpTransportTest, RefusesOverdueRequestsOfALongQueue) {
  const ReplyLimits limits = CreateReplyLimits();
  server = CreateTransport({.reply_limits = limits});
  const Destination target = GetDestination(server->GetPort());
  client->StartCall(target, Channel::kBulk, kDefer, ShareBytes(""), [](const Result<std::string>&) {});
  EXPECT_EQ(Call(target, kDefer, CreatePayload(limits.max_overdue_queue_bytes)).GetError().GetCode(),
            ErrorCode::kBusy);
  client.reset();
  RunUntil([&] { return server->GetConnectionCount() == 0; });
  ASSERT_EQ(deferred_replies.size(), 1);
  deferred_replies[0](std::string("after the close"));
}

TEST_P(TcpTransportTest, DeliversErrors) {
  const Result<std::string> result = Call(destination, kFail, "text with {braces}");
  EXPECT_EQ(result.GetError().GetCode(), ErrorCode::kGone);
  EXPECT_STREQ(result.GetError().what(), "text with {braces}");
}

TEST_P(TcpTransportTest, CountsBytesExceptLookups) {
  Call(destination, kEcho, "12345", Channel::kControl);
  Call(destination, kEcho, "12345", Channel::kLookup);
  EXPECT_EQ(client->GetSentByteCount(), sizeof(FrameHeader) + 5);
  EXPECT_EQ(server->GetSentByteCount(), sizeof(FrameHeader) + 5);
  EXPECT_EQ(client->GetConnectionCount(), 2);
}

TEST_P(TcpTransportTest, CancelledCallHasNoCallback) {
  client->CancelCall(client->StartCall(destination, Channel::kBulk, kEcho, ShareBytes(""),
                                       [](const Result<std::string>&) { ADD_FAILURE(); }));
  EXPECT_EQ(Call(destination, kEcho, "next").GetValue(), "next");
}

TEST_P(TcpTransportTest, CancelledCallsFreeTheRequestsThatWaitForTheLink) {
  Call(destination, kEcho, "connect");
  // The event loop does not run, so the link transfers nothing.
  const SharedBytes request = ShareBytes(CreatePayload(64 << 10));
  for (size_t index = 0; index < 1000; ++index) {
    client->CancelCall(client->StartCall(destination, Channel::kBulk, kEcho, request,
                                         [](const Result<std::string>&) { ADD_FAILURE(); }));
  }
  const size_t retained_count = request.use_count() - 1;
  EXPECT_LE(retained_count * request->size(), 1 << 20);
  EXPECT_EQ(Call(destination, kEcho, "next").GetValue(), "next");
  EXPECT_EQ(request_count, retained_count + 2);
}

TEST_P(TcpTransportTest, FailsPendingCallsAndReconnectsAfterARestart) {
  std::optional<ErrorCode> code;
  client->StartCall(destination, Channel::kBulk, kDefer, ShareBytes(""),
                    [&](const Result<std::string>& result) { code = result.GetError().GetCode(); });
  RunUntil([&] { return !deferred_replies.empty(); });
  server.reset();
  deferred_replies[0](std::string("after the close"));
  RunUntil([&] { return code.has_value(); });
  EXPECT_EQ(code, ErrorCode::kUnreachable);
  EXPECT_THAT(Call(destination, kEcho, "").GetError().what(), HasSubstr("refused"));

  server = CreateTransport({.listen_address = ParseAddress(destination.address)});
  EXPECT_EQ(Call(destination, kEcho, "again").GetValue(), "again");
}

TEST_P(TcpTransportTest, DeliversNoRequestToAnotherProcess) {
  const std::vector<std::pair<Identity, std::string>> cases{
      {{2, "node", 7}, "node 'node' of cluster 0000000000000002 answers there"},
      {{0, "node", 7}, "has not read the metadata yet"},
      {{1, "other", 7}, "node 'other' answers there, not node 'node'"},
      {{1, "node", 8}, "another process of node 'node'"}};
  for (const auto& [identity, message] : cases) {
    server->SetIdentity(identity);
    for (const size_t size : {0, 4 << 20}) {
      const Result<std::string> result = Call(destination, kEcho, CreatePayload(size));
      ASSERT_FALSE(result.IsOk());
      EXPECT_EQ(result.GetError().GetCode(), ErrorCode::kUnreachable);
      EXPECT_THAT(result.GetError().what(), HasSubstr(message));
    }
  }
  RunUntil([&] { return server->GetConnectionCount() == 0; });
  EXPECT_EQ(request_count, 0);
}

TEST_P(TcpTransportTest, SharesNoConnectionBetweenTwoDestinationsWithOneAddress) {
  EXPECT_TRUE(Call(destination, kEcho, "").IsOk());
  EXPECT_FALSE(Call({destination.address, "other", 9}, kEcho, "").IsOk());
  EXPECT_TRUE(Call(destination, kEcho, "").IsOk());
  EXPECT_EQ(request_count, 2);
}

TEST_P(TcpTransportTest, ResolvesNamesAndReportsBadAddresses) {
  EXPECT_EQ(Call({FormatAddress({"localhost", server->GetPort()}), "node", 7}, kEcho, "a").GetValue(), "a");
  EXPECT_EQ(Call({"no port"}, kEcho, "").GetError().GetCode(), ErrorCode::kUnreachable);
}

TEST_P(TcpTransportTest, ClosesOnlyIdleConnections) {
  client = CreateTransport({.idle_timeout = 10ms});
  client->StartCall(destination, Channel::kControl, kDefer, ShareBytes(""),
                    [](const Result<std::string>&) { ADD_FAILURE(); });
  Call(destination, kEcho, "");
  RunUntil([&] { return client->GetConnectionCount() == 1 && server->GetConnectionCount() == 1; });
  EXPECT_EQ(Call(destination, kEcho, "again").GetValue(), "again");
}

// A partition that drops the acknowledgment of a reply makes only the server give up the connection.
TEST_P(TcpTransportTest, ProbesAConnectionUntilItsServerCanNoLongerTimeOut) {
  client = CreateTransport({.silence_timeout = 1s, .idle_timeout = 2s});
  const Duration start_time = runtime.GetMonotonicTime();
  Call(destination, kEcho, "");
  int descriptor = 0;
  for (asio::ip::tcp::endpoint peer;; ++descriptor) {
    socklen_t size = peer.capacity();
    if (getpeername(descriptor, peer.data(), &size) == 0 && peer.port() == server->GetPort()) break;
  }
  std::vector<int> idle_seconds{0};
  RunUntil([&] {
    int seconds = 0;
    socklen_t size = sizeof(seconds);
    const bool is_open = getsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &size) == 0;
    if (seconds != idle_seconds.back()) idle_seconds.push_back(seconds);
    return !is_open || seconds == 300;
  });
  EXPECT_THAT(std::vector(idle_seconds.end() - 2, idle_seconds.end()), testing::ElementsAre(1, 300));
  EXPECT_GE(runtime.GetMonotonicTime() - start_time, 1s);
}

TEST_P(TcpTransportTest, CloseIdleConnectionsKeepsPendingCalls) {
  client->StartCall(destination, Channel::kControl, kDefer, ShareBytes(""),
                    [](const Result<std::string>&) { ADD_FAILURE(); });
  Call(destination, kEcho, "");
  Call(destination, kEcho, "", Channel::kLookup);
  client->CloseIdleConnections(destination);
  EXPECT_EQ(client->GetConnectionCount(), 1);
  EXPECT_EQ(Call(destination, kEcho, "again").GetValue(), "again");
}

TEST_P(TcpTransportTest, TimesOutOnAPeerThatNeverAnswers) {
  client = CreateTransport({.handshake_timeout = 20ms});
  const asio::ip::tcp::acceptor silent(context, {asio::ip::address_v4::loopback(), 0});
  EXPECT_THAT(Call(GetDestination(silent.local_endpoint().port()), kEcho, "").GetError().what(),
              HasSubstr("handshake timed out"));
}

TEST_P(TcpTransportTest, NewPeerDisplacesTheOldestUnfinishedHandshake) {
  const auto limited_server = CreateTransport({.handshake_timeout = 1h, .max_handshake_count = 3});
  std::vector<TcpSocket> silent_sockets;
  for (size_t index = 0; index < 10; ++index)
    silent_sockets.emplace_back(context).connect(
        {asio::ip::address_v4::loopback(), limited_server->GetPort()});
  EXPECT_EQ(Call(GetDestination(limited_server->GetPort()), kEcho, "text").GetValue(), "text");
  EXPECT_EQ(limited_server->GetConnectionCount(), 3);
}

TEST_P(TcpTransportTest, RefusesACertificateOfAnotherAuthority) {
  TlsContext other_tls = CreateTestTlsContext();
  SSL_CTX_set_verify(other_tls.native_handle(), SSL_VERIFY_NONE, nullptr);
  client = CreateTransport({.tls = &other_tls});
  EXPECT_EQ(Call(destination, kEcho, "").GetError().GetCode(), ErrorCode::kUnreachable);
  EXPECT_EQ(request_count, 0);
  client.reset();
}

INSTANTIATE_TEST_SUITE_P(PlaintextAndTls, TcpTransportTest, testing::Bool());

std::string GetParseError(const std::vector<FrameHeader>& headers) {
  std::string_view input = ViewBytes(headers);
  FrameParser parser;
  try {
    while (!input.empty()) parser.Parse(input);
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

// A request that arrives together with the hello must not reach the handler, whatever the caller does next.
using PlaintextTransportTest = TcpTransportTest;

TEST_P(PlaintextTransportTest, IgnoresTheRequestsBehindAHelloForAnotherProcess) {
  const Frame hello = CreateHello(Channel::kBulk, {1, "node", 8});
  std::string bytes;
  AppendValue(bytes, hello.header);
  bytes += hello.payload;
  AppendValue(bytes, FrameHeader{.call_id = 1, .type = FrameType::kRequest, .code = kEcho});
  TcpSocket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), server->GetPort()});
  asio::write(socket, asio::buffer(bytes));
  socket.shutdown(TcpSocket::shutdown_send);
  RunUntil([&] { return server->GetTransferredByteCount() > 0 && server->GetConnectionCount() == 0; });
  EXPECT_EQ(request_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Plaintext, PlaintextTransportTest, testing::Values(false));

TEST(FrameParserTest, RefusesBadHeaders) {
  FrameHeader hello = CreateHello(Channel::kBulk, {}).header;
  hello.payload_size = 0;
  FrameHeader newer_hello = hello;
  newer_hello.version = 999;
  EXPECT_EQ(GetParseError({hello, {.type = FrameType::kRequest}}), "");
  EXPECT_THAT(GetParseError({newer_hello}), HasSubstr("version is 999"));
  EXPECT_THAT(GetParseError({{.type = FrameType::kRequest}}), HasSubstr("not a snapknn peer port"));
  EXPECT_THAT(GetParseError({hello, hello}), HasSubstr("unexpected frame"));
  EXPECT_THAT(GetParseError({hello, {.type = FrameType::kError, .code = 0}}), HasSubstr("unexpected frame"));
  EXPECT_THAT(GetParseError({hello, {.payload_size = UINT32_MAX, .type = FrameType::kReply}}),
              HasSubstr("limit"));
}

TEST(FrameParserTest, TreatsAnErrorCodeOfANewerReleaseAsAnUnknownOutcome) {
  FrameHeader hello = CreateHello(Channel::kBulk, {}).header;
  hello.payload_size = 0;
  EXPECT_EQ(GetParseError({hello, {.type = FrameType::kError, .code = 99}}), "");
  EXPECT_EQ(DecodeErrorCode(99), ErrorCode::kUnreachable);
  EXPECT_EQ(DecodeErrorCode(8), ErrorCode::kStorage);
}

TEST(PayloadBufferTest, CapacityFollowsTheReceivedBytes) {
  PayloadBuffer payload(kMaxPeerMessageBytes);
  const std::string bytes(1000, 'x');
  std::string_view input = bytes;
  EXPECT_FALSE(payload.Append(input));
  EXPECT_TRUE(payload.GetFreeSpace().empty());
  EXPECT_LE(payload.TakeBytes().capacity(), 64 * bytes.size());
}

TEST(PayloadBufferTest, CombinesDirectAndCopiedReadsOfAnySize) {
  std::string expected;
  for (uint32_t value = 0; value < 500'000; ++value) AppendValue(expected, value);
  PayloadBuffer payload(expected.size());
  size_t direct_count = 0;
  for (size_t index = 1; payload.GetReceivedByteCount() < expected.size(); ++index) {
    std::string_view input = std::string_view(expected).substr(payload.GetReceivedByteCount(), 9973 * index);
    if (const std::span<char> space = payload.GetFreeSpace(); !space.empty() && index % 3 != 0) {
      input = {space.data(), input.copy(space.data(), space.size())};
      ++direct_count;
    }
    payload.Append(input);
  }
  EXPECT_GT(direct_count, 5);
  EXPECT_TRUE(payload.TakeBytes() == expected);
}

}  // namespace
}  // namespace snapknn::net::tcp_transport_test
