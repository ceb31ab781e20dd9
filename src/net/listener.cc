#include "net/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/v6_only.hpp>

#include "base/error.h"

namespace snapknn::net {
namespace {

using boost::asio::ip::tcp;

constexpr std::chrono::milliseconds kRetryDelay{200};

tcp::acceptor BindAcceptor(const boost::asio::any_io_executor& executor, const Address& address) {
  try {
    const auto endpoints = tcp::resolver(executor).resolve(address.host, std::to_string(address.port),
                                                           tcp::resolver::numeric_service);
    tcp::endpoint endpoint = endpoints.begin()->endpoint();
    tcp::acceptor acceptor(executor);
    // The host :: means every address of both families, whatever net.ipv6.bindv6only and ipv6.disable are.
    if (endpoint.address() == boost::asio::ip::address_v6::any()) {
      if (boost::system::error_code error; acceptor.open(tcp::v6(), error)) {
        endpoint = {tcp::v4(), address.port};
      } else {
        acceptor.set_option(boost::asio::ip::v6_only(false));
      }
    }
    if (!acceptor.is_open()) acceptor.open(endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kInvalid, "cannot listen on {}: {}", FormatAddress(address),
                error.code().message());
  }
}

}  // namespace

Listener::Listener(const boost::asio::any_io_executor& executor, const Address& address,
                   std::function<void(TcpSocket)> handler)
    : acceptor_(BindAcceptor(executor, address)), retry_timer_(executor), handler_(std::move(handler)) {
  AcceptNext();
}

void Listener::AcceptNext() {
  const std::weak_ptr<bool> lifetime = lifetime_;
  acceptor_.async_accept([this, lifetime](boost::system::error_code error, TcpSocket socket) {
    if (lifetime.expired()) return;
    if (!error) {
      AcceptNext();
      return handler_(std::move(socket));
    }
    // The process is out of descriptors or memory, so an immediate retry would spin.
    spdlog::warn("cannot accept a connection on port {}: {}", GetPort(), error.message());
    retry_timer_.expires_after(kRetryDelay);
    retry_timer_.async_wait([this, lifetime](boost::system::error_code) {
      if (!lifetime.expired()) AcceptNext();
    });
  });
}

}  // namespace snapknn::net
