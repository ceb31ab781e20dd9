#include "server/resp/read_only_listener.h"

#include <spdlog/spdlog.h>

#include "server/resp/resp_connection.h"

namespace snapknn::server {

ReadOnlyListener::ReadOnlyListener(FrontEnd& front_end, boost::asio::any_io_executor executor,
                                   const net::Address& client_address)
    : front_end_(front_end),
      executor_(std::move(executor)),
      address_(net::GetReadOnlyAddress(client_address)) {
  front_end.check_read_only_port = [this] {
    UpdateListener();
    if (bind_error_.empty()) return;
    throw Error(ErrorCode::kInvalid,
                "node {} cannot open the read-only port that the target of a switch needs: {}",
                front_end_.service.GetName(), bind_error_);
  };
  SpawnTask(front_end.runtime, [this] { return WatchReadSetting(); });
}

Task<> ReadOnlyListener::WatchReadSetting() {
  constexpr Duration kUpdatePeriod = 100ms;
  while (true) {
    UpdateListener();
    co_await SleepFor(front_end_.runtime, kUpdatePeriod);
  }
}

void ReadOnlyListener::UpdateListener() {
  const std::string& switch_id = front_end_.service.GetReadSetting().received_switch_id();
  if (switch_id == switch_id_) return;
  switch_id_ = switch_id;
  bind_error_.clear();
  if (switch_id.empty()) return listener_.reset();
  if (listener_) return;
  try {
    listener_.emplace(executor_, address_, [this](net::TcpSocket socket) {
      RespConnection::AcceptClient(front_end_, std::move(socket), RespConnection::Port::kReadOnly);
    });
  } catch (const Error& error) {
    bind_error_ = error.what();
    spdlog::warn("Redis Cluster clients cannot follow a switch to this node: {}", bind_error_);
  }
}

}  // namespace snapknn::server
