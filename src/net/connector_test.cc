#include "net/connector.h"

#include <gmock/gmock.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <future>

#include "net/resolver.h"

namespace snapknn::net::connector_test {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;

// No test measures a duration: a call that waits for a blocked query never returns.
class ConnectorTest : public testing::Test {
 protected:
  // From now on, every query returns `address`. With `is_blocked`, it first waits for UnblockQueries.
  void SetAnswer(const std::string& address, bool is_blocked = false) {
    resolver_.SetQueryFunction([address, is_blocked, unblocked = unblocked_](const std::string&) {
      if (is_blocked) unblocked.wait();
      return IpAddresses{asio::ip::make_address(address)};
    });
  }

  void UnblockQueries() { std::exchange(unblock_, {}).set_value(); }

  void RunUntil(const std::function<bool()>& predicate) {
    while (!predicate()) context_.run_one();
  }

  // Returns the IP address that the connection reached, or the error message.
  std::string Connect(const std::string& host, ConnectOptions options = {}) {
    std::optional<std::string> result;
    const auto connect = [&]() -> Task<> {
      try {
        const Address address{host, listener_.local_endpoint().port()};
        const TcpSocket socket = co_await ConnectSocket(address, options);
        result = socket.remote_endpoint().address().to_string();
      } catch (const Error& error) {
        result = error.what();
      }
    };
    asio::co_spawn(context_, connect, asio::detached);
    RunUntil([&] { return result.has_value(); });
    return *result;
  }

  asio::io_context context_;
  const asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  tcp::acceptor listener_{context_, {asio::ip::make_address("127.0.0.1"), 0}};
  tcp::acceptor second_listener_{context_,
                                 {asio::ip::make_address("127.0.0.2"), listener_.local_endpoint().port()}};
  Resolver& resolver_ = Resolver::GetInstance(context_.get_executor());
  std::promise<void> unblock_;  // Its destructor unblocks the remaining queries.
  const std::shared_future<void> unblocked_ = unblock_.get_future();
};

TEST_F(ConnectorTest, ReachesTheSecondAddressIfTheFirstDropsPackets) {
  // The kernel drops the connection requests of a listener whose backlog is full.
  listener_.listen(0);
  tcp::socket queued_socket(context_);
  queued_socket.connect(listener_.local_endpoint());
  listener_.wait(tcp::acceptor::wait_read);
  resolver_.SetQueryFunction([](const std::string&) {
    return IpAddresses{asio::ip::make_address("127.0.0.1"), asio::ip::make_address("127.0.0.2")};
  });
  EXPECT_EQ(Connect("member", {.timeout = 20s}), "127.0.0.2");
}

TEST_F(ConnectorTest, BlockedQueriesDelayNoOtherName) {
  SetAnswer("127.0.0.1", /*is_blocked=*/true);
  for (int index = 0; index < 20; ++index)
    EXPECT_EQ(Connect(fmt::format("blocked{}", index), {.timeout = 1ms}), "resolving the name timed out");
  SetAnswer("127.0.0.2");
  EXPECT_EQ(Connect("other"), "127.0.0.2");
}

TEST_F(ConnectorTest, UsesTheLastAnswerWhileQueriesFailOrBlock) {
  SetAnswer("127.0.0.1");
  EXPECT_EQ(Connect("node"), "127.0.0.1");
  resolver_.SetQueryFunction(
      [](const std::string&) -> IpAddresses { throw Error(ErrorCode::kUnreachable, "no answer"); });
  EXPECT_EQ(Connect("unknown"), "no answer");
  EXPECT_EQ(Connect("node"), "127.0.0.1");
  SetAnswer("127.0.0.2", /*is_blocked=*/true);
  EXPECT_EQ(Connect("node"), "127.0.0.1");

  UnblockQueries();
  RunUntil([&] { return resolver_.GetCachedAddresses("node").at(0).to_string() == "127.0.0.2"; });
  EXPECT_EQ(Connect("node"), "127.0.0.2");
}

TEST_F(ConnectorTest, ChangesOverToALateAnswerWhileTheCachedAddressIsSilent) {
  SetAnswer("127.0.0.1");
  listener_.listen(0);
  // This connection fills the listener's queue, so the kernel drops further SYN packets.
  EXPECT_EQ(Connect("node"), "127.0.0.1");
  SetAnswer("127.0.0.2", /*is_blocked=*/true);
  int socket_count = 0;
  const auto unblock_after_first_socket = [&](TcpSocket&) {
    if (++socket_count == 1) UnblockQueries();
  };
  EXPECT_EQ(Connect("node", {.configure_socket = unblock_after_first_socket}), "127.0.0.2");
  EXPECT_EQ(socket_count, 2);
}

TEST_F(ConnectorTest, TriesEachAddressOfAnAnswer) {
  resolver_.SetQueryFunction([](const std::string&) {
    return IpAddresses{asio::ip::make_address("127.0.0.1"), asio::ip::make_address("127.0.0.2")};
  });
  const tcp::endpoint endpoint = listener_.local_endpoint();
  listener_ = tcp::acceptor(context_, endpoint.protocol());
  listener_.bind(endpoint);  // It keeps the port, but does not listen.
  EXPECT_EQ(Connect("node"), "127.0.0.2");
  second_listener_.close();
  EXPECT_THAT(Connect("node"), HasSubstr("refused"));
}

TEST_F(ConnectorTest, PrefetchesUntilAQuerySucceeds) {
  resolver_.SetQueryFunction(
      [](const std::string&) -> IpAddresses { throw Error(ErrorCode::kUnreachable, "no answer"); });
  resolver_.PrefetchHost("node");
  SetAnswer("127.0.0.1");
  RunUntil([&] { return !resolver_.GetCachedAddresses("node").empty(); });
  SetAnswer("127.0.0.2", /*is_blocked=*/true);
  EXPECT_EQ(Connect("node"), "127.0.0.1");
}

TEST_F(ConnectorTest, StopsWaitingForAQueryOnRequest) {
  SetAnswer("127.0.0.1", /*is_blocked=*/true);
  std::stop_source stop;
  asio::steady_timer timer(context_, 100ms);
  timer.async_wait([&](boost::system::error_code) { stop.request_stop(); });
  EXPECT_EQ(Connect("node", {.stop = stop.get_token()}), "connecting was cancelled");
}

}  // namespace
}  // namespace snapknn::net::connector_test
