#include "server/resp/read_only_listener.h"

#include <spdlog/spdlog.h>

#include "server/resp/resp_connection.h"

namespace snapknn::server {

ReadOnlyListener::ReadOnlyListener(FrontEnd& front_end, boost::asio::any_io_executor executor,
                                   const net::Address& client_address)
    : front_end_(front_end) {
  SpawnTask(front_end.runtime,
            [this, executor = std::move(executor), address = net::GetReadOnlyAddress(client_address)] {
              return BindPort(executor, address);
            });
}

Task<> ReadOnlyListener::BindPort(boost::asio::any_io_executor executor, net::Address address) {
  for (bool is_reported = false;; is_reported = true) {
    try {
      listener_.emplace(executor, address, [this](net::TcpSocket socket) {
        RespConnection::AcceptClient(front_end_, std::move(socket), RespConnection::Port::kReadOnly);
      });
      co_return;
    } catch (const Error& error) {
      if (!is_reported)
        spdlog::warn("Redis Cluster clients cannot follow a switch to this node yet: {}", error.what());
    }
    co_await SleepFor(front_end_.runtime, 1s);
  }
}

}  // namespace snapknn::server
