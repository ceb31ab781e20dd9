#include "metadata/http_connection.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>

namespace snapknn::metadata::http_connection_test {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kBodyBytes = 60;

// Sends one byte of the body every 100 ms.
Task<> SendSlowResponse(tcp::acceptor& acceptor) {
  tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
  std::string request;
  co_await asio::async_read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n", asio::use_awaitable);
  asio::write(socket, asio::buffer(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", kBodyBytes)));
  for (size_t index = 0; index < kBodyBytes; ++index) {
    co_await asio::steady_timer(socket.get_executor(), 100ms).async_wait(asio::use_awaitable);
    asio::write(socket, asio::buffer("x", 1));
  }
}

TEST(HttpConnectionTest, DownloadMayOutlastItsTimeoutWhileBytesArrive) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  asio::co_spawn(context, SendSlowResponse(acceptor), asio::detached);
  HttpConnection connection(context.get_executor(), {"127.0.0.1", acceptor.local_endpoint().port()}, nullptr);
  auto body = asio::co_spawn(context, connection.DownloadBytes("/log", 5s), asio::use_future);
  context.run();
  EXPECT_EQ(body.get(), std::string(kBodyBytes, 'x'));
}

}  // namespace
}  // namespace snapknn::metadata::http_connection_test
