#include "metadata/supervisor/client_port.h"

#include <absl/strings/escaping.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "metadata/supervisor/replica_verifier.h"
#include "net/socket.h"

namespace snapknn::metadata {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr size_t kForwardingBufferBytes = 16 << 10;
constexpr std::chrono::seconds kKeepAliveIdleTime = 30s;
// The caller's own timeout, which follows its --election-timeout, ends first.
constexpr Duration kComparisonReadTimeout = 10min;

// Ends with an exception once either socket has failed or closed.
Task<> CopyBytes(tcp::socket& source, tcp::socket& destination) {
  for (std::vector<char> buffer(kForwardingBufferBytes);;) {
    const size_t byte_count = co_await source.async_read_some(asio::buffer(buffer), use_awaitable);
    co_await asio::async_write(destination, asio::buffer(buffer, byte_count), use_awaitable);
  }
}

tcp::socket MoveSocket(tcp::socket& socket, asio::thread_pool& thread) {
  socket.set_option(tcp::no_delay(true));
  const tcp protocol = socket.local_endpoint().protocol();
  return {thread, protocol, socket.release()};
}

void StartForwarding(tcp::socket client, tcp::socket etcd) {
  const auto sockets =
      std::make_shared<std::pair<tcp::socket, tcp::socket>>(std::move(client), std::move(etcd));
  const auto close_sockets = [sockets](const std::exception_ptr&) {
    boost::system::error_code ignored;
    std::ignore = sockets->first.close(ignored);
    std::ignore = sockets->second.close(ignored);
  };
  const asio::any_io_executor executor = sockets->first.get_executor();
  asio::co_spawn(executor, CopyBytes(sockets->first, sockets->second), close_sockets);
  asio::co_spawn(executor, CopyBytes(sockets->second, sockets->first), close_sockets);
}

}  // namespace

ClientPort::ClientPort(const asio::any_io_executor& executor, asio::ssl::context* tls, MemberState& state,
                       std::function<WitnessTally*()> find_tally)
    : tls_(tls),
      state_(state),
      find_tally_(std::move(find_tally)),
      port_reservation_(executor, tcp::endpoint(asio::ip::address_v4::loopback(), 0)) {
  port_reservation_.set_option(tcp::socket::reuse_address(true));
}

net::Address ClientPort::GetEtcdAddress() const {
  const tcp::endpoint endpoint = port_reservation_.local_endpoint();
  return {endpoint.address().to_string(), endpoint.port()};
}

bool ClientPort::IsVerified() const {
  return state_.phase() == MemberState::SERVING || state_.phase() == MemberState::STALLED;
}

void ClientPort::ServeClients(SharedListener listener) {
  StartServer(std::move(listener), [this](tcp::socket socket) {
    if (IsVerified()) return ForwardConnection(std::move(socket));
    return ServeHttpConnection(std::move(socket), tls_, [this](HttpRequest request) {
      return HandleUnverifiedRequest(std::move(request));
    });
  });
}

Task<> ClientPort::ForwardConnection(tcp::socket socket) {
  tcp::socket etcd(socket.get_executor());
  co_await etcd.async_connect(port_reservation_.local_endpoint(), use_awaitable);
  // The etcd that has accepted the connection may be that of a later session.
  if (!IsVerified()) co_return;
  net::SetKeepAlive(socket, kKeepAliveIdleTime);
  StartForwarding(MoveSocket(socket, forwarding_thread_), MoveSocket(etcd, forwarding_thread_));
}

Task<http::message_generator> ClientPort::HandleUnverifiedRequest(HttpRequest request) {
  if (state_.phase() != MemberState::WAITING && IsComparisonRead(request.target(), request.body())) {
    HttpConnection etcd(port_reservation_.get_executor(), GetEtcdAddress(), tls_);
    HttpResponse response = co_await etcd.SendRequest(std::move(request), kComparisonReadTimeout);
    co_return CreateResponse(response.result(), std::move(response.body()));
  }
  HttpResponse response = HandleNodeRequest(request);
  // Only a new connection is forwarded to etcd.
  response.keep_alive(state_.phase() == MemberState::WAITING);
  co_return std::move(response);
}

HttpResponse ClientPort::HandleNodeRequest(const HttpRequest& request) {
  WitnessTally* tally = find_tally_();
  if (request.target() == kWitnessReportPath) {
    WitnessReport report;
    if (!report.ParseFromString(request.body())) return CreateResponse(http::status::bad_request, "");
    if (tally != nullptr) tally->AddReport(report);
    return CreateResponse(http::status::ok, "");
  }
  if (const uint64_t id = state_.disk().head_cluster_id(); request[kClusterIdHeader] == std::to_string(id))
    state_.set_confirmed_head_cluster_id(id);
  std::string text(state_.phase() == MemberState::WAITING ? "the member is waiting"
                                                          : kUnverifiedReplicaNotice);
  if (state_.phase() == MemberState::WAITING && !state_.disk().damage().empty())
    text += fmt::format(", and {}", kCorruptReplicaNotice);
  if (!state_.obstacle().empty()) text += ": " + state_.obstacle();
  HttpResponse response = CreateResponse(http::status::service_unavailable, std::move(text));
  if (tally != nullptr) {
    response.set(kWitnessQueryHeader, absl::Base64Escape(tally->GetQuery().SerializeAsString()));
  }
  return response;
}

}  // namespace snapknn::metadata
