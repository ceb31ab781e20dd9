#include "net/connector.h"

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <deque>

#include "net/resolver.h"

namespace snapknn::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Clock = Resolver::Clock;

// A working DNS server answers within this time, and its answer is better than a cached one, which may lead
// to another process by now.
constexpr auto kFreshAnswerTimeout = 50ms;
// An address that drops packets delays the next one by this much, as in RFC 8305.
constexpr auto kAttemptDelay = 250ms;

// The handlers of one ConnectSocket call share this, and may outlive the call.
struct Connector : std::enable_shared_from_this<Connector> {
  Connector(const asio::any_io_executor& executor, uint16_t port,
            std::function<void(TcpSocket&)> configure_socket)
      : wakeup(executor), port(port), configure_socket(std::move(configure_socket)) {}

  // Abandons the attempts in progress.
  void CloseSockets() {
    ++generation;
    sockets.clear();
    failure_count = 0;
    connect_result.reset();
  }

  // Tries the next address, beside the earlier attempts.
  void StartAttempt() {
    const size_t index = sockets.size();
    const asio::ip::tcp::endpoint endpoint(addresses[index], port);
    TcpSocket& socket = sockets.emplace_back(wakeup.get_executor());
    next_attempt_time = Clock::now() + kAttemptDelay;
    // If this fails, async_connect repeats it and reports the error.
    error_code open_error;
    if (!socket.open(endpoint.protocol(), open_error)) configure_socket(socket);
    socket.async_connect(
        endpoint, [this, self = shared_from_this(), index, own_generation = generation](error_code error) {
          if (own_generation != generation || connect_result) return;
          if (!error || ++failure_count == addresses.size()) connect_result = error;
          result_index = index;
          next_attempt_time = {};
          wakeup.cancel();
        });
  }

  asio::steady_timer wakeup;
  const uint16_t port;
  const std::function<void(TcpSocket&)> configure_socket;
  std::optional<Result<IpAddresses>> answer;
  IpAddresses addresses;
  std::deque<TcpSocket> sockets;  // One for each address that has been tried.
  uint64_t generation = 0;
  size_t failure_count = 0;
  size_t result_index = 0;
  Clock::time_point next_attempt_time;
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
    if (connector->connect_result == error_code()) {
      TcpSocket socket = std::move(connector->sockets[connector->result_index]);
      connector->CloseSockets();
      co_return socket;
    }
    const bool is_answer_due = connector->answer || now >= fallback_time;
    if (is_answer_due) {
      const bool is_resolved = connector->answer && connector->answer->IsOk();
      IpAddresses addresses =
          is_resolved ? connector->answer->GetValue() : resolver.GetCachedAddresses(address.host);
      if (addresses.empty() && connector->answer) throw Error(connector->answer->GetError());
      if (!std::ranges::is_permutation(addresses, connector->addresses)) {
        connector->addresses = std::move(addresses);
        connector->CloseSockets();
        connector->StartAttempt();
      }
    }
    if (connector->connect_result)
      throw Error(ErrorCode::kUnreachable, "{}", connector->connect_result->message());
    Clock::time_point wakeup_time = is_answer_due ? deadline : std::min(deadline, fallback_time);
    if (connector->sockets.size() < connector->addresses.size()) {
      if (now >= connector->next_attempt_time) connector->StartAttempt();
      wakeup_time = std::min(wakeup_time, connector->next_attempt_time);
    }
    connector->wakeup.expires_at(wakeup_time);
    co_await connector->wakeup.async_wait(asio::as_tuple(asio::use_awaitable));
  }
  connector->CloseSockets();
  if (options.stop.stop_requested()) throw Error(ErrorCode::kUnreachable, "connecting was cancelled");
  throw Error(ErrorCode::kUnreachable, "{} timed out",
              connector->addresses.empty() ? "resolving the name" : "connecting");
}

}  // namespace snapknn::net
