#include "server/http/http_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/system_runtime.h"
#include "net/listener.h"
#include "testing/fake_service.h"

namespace snapknn::server::http_server_test {
namespace {

namespace asio = boost::asio;

class HttpServerTest : public testing::Test {
 protected:
  // Starts a reply of about 2 MB, which far exceeds the sockets' buffers.
  void SetUp() override {
    constexpr size_t kUserCount = 1000;
    front_end.stall_timeout = 2s;
    client.open(asio::ip::tcp::v4());
    client.set_option(net::TcpSocket::receive_buffer_size(64 << 10));
    client.connect({asio::ip::address_v4::loopback(), listener.GetPort()});
    const std::string body = fmt::format(R"({{"users":[{}]}})", fmt::join(std::vector(kUserCount, 1), ","));
    asio::write(client, asio::buffer(
                            fmt::format("POST /v1/lookup HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
                                        "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
                                        body.size(), body)));
    while (service.lookups.empty()) context.run_one();
    const std::string item_ids(800, '\x7f');
    node::LookupReply reply;
    for (size_t index = 0; index < kUserCount; ++index) reply.entries.push_back({true, item_ids});
    std::exchange(service.lookups, {})[0](std::move(reply));
  }

  void TearDown() override {
    client.close();
    WaitUntilClosed();
  }

  void WaitUntilClosed() {
    while (front_end.connection_count > 0) context.run_one();
  }

  // Reads 32 KiB per `interval` until the connection ends. Returns the bytes that the body then lacks.
  size_t CountMissingBytes(Duration interval) {
    std::string reply;
    for (std::optional<boost::system::error_code> result; !result || !*result;) {
      context.run_for(interval);
      result.reset();
      asio::async_read(client, asio::dynamic_buffer(reply), asio::transfer_exactly(32 << 10),
                       [&](boost::system::error_code error, size_t) { result = error; });
      while (!result) context.run_one();
    }
    constexpr std::string_view kLengthField = "Content-Length: ";
    EXPECT_THAT(reply.substr(0, 100), testing::StartsWith("HTTP/1.1 200"));
    return std::stoul(reply.substr(reply.find(kLengthField) + kLengthField.size())) -
           (reply.size() - reply.find("\r\n\r\n") - 4);
  }

  FakeService service;
  asio::io_context context;
  SystemRuntime runtime{context, 1};
  FrontEnd front_end{runtime, service};
  net::Listener listener{context.get_executor(), {"127.0.0.1", 0}, [this](net::TcpSocket socket) {
                           AcceptHttpClient(front_end, std::move(socket));
                         }};
  net::TcpSocket client{context};
};

// The transfer takes over 6 s, and the timeout is 4 s.
TEST_F(HttpServerTest, CompletesAReplyThatProgressesForLongerThanTheTimeout) {
  EXPECT_EQ(CountMissingBytes(100ms), 0);
}

TEST_F(HttpServerTest, ClosesAReplyWithoutProgress) {
  WaitUntilClosed();
  EXPECT_GT(CountMissingBytes(0ms), 0);
}

}  // namespace
}  // namespace snapknn::server::http_server_test
