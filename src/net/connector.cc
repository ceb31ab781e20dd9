#include "net/connector.h"

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "net/resolver.h"

namespace snapknn::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Clock = Resolver::Clock;

// A working DNS server answers within this time, and its answer is better than a cached one, which may lead
// to another process by now.
constexpr auto kFreshAnswerTimeout = 50ms;

// The handlers of one ConnectSocket call share this, and may outlive the call.
struct Connector : std::enable_shared_from_this<Connector> {
  Connector(const asio::any_io_executor& executor, uint16_t port,
            std::function<void(TcpSocket&)> configure_socket)
      : socket(executor), wakeup(executor), port(port), configure_socket(std::move(configure_socket)) {}

  // Abandons the attempt in progress.
  void CloseSocket() {
    ++attempt_count;
    error_code ignored;
    std::ignore = socket.close(ignored);
  }

  // Tries `addresses` from `index` on.
  void StartAttempt(size_t index) {
    CloseSocket();
    connect_result.reset();
    const asio::ip::tcp::endpoint endpoint(addresses[index], port);
    // If this fails, async_connect repeats it and reports the error.
    error_code open_error;
    if (!socket.open(endpoint.protocol(), open_error)) configure_socket(socket);
    socket.async_connect(endpoint,
                         [this, self = shared_from_this(), index, attempt = attempt_count](error_code error) {
                           if (attempt != attempt_count) return;
                           if (error && index + 1 < addresses.size()) return StartAttempt(index + 1);
                           connect_result = error;
                           wakeup.cancel();
                         });
  }

  TcpSocket socket;
  asio::steady_timer wakeup;
  const uint16_t port;
  const std::function<void(TcpSocket&)> configure_socket;
  std::optional<Result<IpAddresses>> answer;
  IpAddresses addresses;
  uint64_t attempt_count = 0;
  std::optional<error_code> connect_result;
};

}  // namespace

Task<TcpSocket> ConnectSocket(Address address, ConnectOptions options) {
  const asio::any_io_executor executor = co_await asio::this_coro::executor;
  const Clock::time_point deadline =
      options.timeout ? Clock::now() + *options.timeout : Clock::time_point::max();
  const auto connector =
      std::make_shared<Connector>(executor, address.port, std::move(options.configure_socket));
  const std::stop_callback on_stop(options.stop, [&] { connector->wakeup.cancel(); });
  Resolver& resolver = Resolver::GetInstance(executor);
  const Callback<IpAddresses> store_answer = [connector](Result<IpAddresses> answer) {
    connector->answer = std::move(answer);
    connector->wakeup.cancel();
  };
  const Clock::time_point fallback_time =
      resolver.ResolveHost(address.host, store_answer) + kFreshAnswerTimeout;

  for (Clock::time_point now = Clock::now(); now < deadline && !options.stop.stop_requested();
       now = Clock::now()) {
    if (connector->connect_result == error_code()) co_return std::move(connector->socket);
    const bool is_answer_due = connector->answer || now >= fallback_time;
    if (is_answer_due) {
      const bool is_resolved = connector->answer && connector->answer->IsOk();
      IpAddresses addresses =
          is_resolved ? connector->answer->GetValue() : resolver.GetCachedAddresses(address.host);
      if (addresses.empty() && connector->answer) throw Error(connector->answer->GetError());
      if (!std::ranges::is_permutation(addresses, connector->addresses)) {
        connector->addresses = std::move(addresses);
        connector->StartAttempt(0);
      }
    }
    if (connector->connect_result)
      throw Error(ErrorCode::kUnreachable, "{}", connector->connect_result->message());
    connector->wakeup.expires_at(is_answer_due ? deadline : std::min(deadline, fallback_time));
    co_await connector->wakeup.async_wait(asio::as_tuple(asio::use_awaitable));
  }
  connector->CloseSocket();
  if (options.stop.stop_requested()) throw Error(ErrorCode::kUnreachable, "connecting was cancelled");
  throw Error(ErrorCode::kUnreachable, "{} timed out",
              connector->addresses.empty() ? "resolving the name" : "connecting");
}

}  // namespace snapknn::net
