#include "metadata/supervisor/supervisor_server.h"

#include <google/protobuf/util/json_util.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/buffers_generator.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/file_body.hpp>
#include <boost/beast/http/read.hpp>
#include <optional>

#include "metadata/etcd_files/raft_log.h"

namespace snapknn::metadata {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr std::string_view kStatePath = "/state";
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kAcceptRetryDelay = 100ms;

http::message_generator CreateFileResponse(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return CreateResponse(http::status::ok, "");
  http::response<http::file_body> response(http::status::ok, 11);
  boost::system::error_code error;
  response.body().open(path.c_str(), beast::file_mode::scan, error);
  if (error) return CreateResponse(http::status::internal_server_error, error.message());
  response.prepare_payload();
  return response;
}

http::message_generator HandleSupervisorRequest(const HttpRequest& request, const MemberState& state,
                                                const MemberDirectory& directory) {
  if (request.method() != http::verb::get) return CreateResponse(http::status::method_not_allowed, "");
  if (request.target() == kStatePath) {
    std::string text;
    google::protobuf::util::JsonPrintOptions options;
    options.always_print_primitive_fields = true;
    options.preserve_proto_field_names = true;
    SNAPKNN_CHECK(google::protobuf::util::MessageToJsonString(state, &text, options).ok());
    return CreateResponse(http::status::ok, text + '\n');
  }
  const uint64_t replica_id = state.disk().replica_id();
  const bool is_log = request.target() == fmt::format("/replicas/{:x}/log", replica_id);
  if (replica_id == 0 ||
      (!is_log && request.target() != fmt::format("/replicas/{:x}/database", replica_id))) {
    return CreateResponse(http::status::not_found, "");
  }
  const std::filesystem::path replica_path = directory.GetReplicaPath(replica_id);
  RaftLog log = ReadRaftLog(replica_path);
  if (is_log) return CreateResponse(http::status::ok, SerializeRaftLog(std::move(log)));
  if (state.disk().is_database_damaged()) return CreateResponse(http::status::ok, "");
  return CreateFileResponse(GetDatabasePath(replica_path, log));
}

Task<> AcceptConnections(SharedListener listener, ConnectionHandler handler) {
  while (listener->is_open()) {
    auto [error, socket] = co_await listener->async_accept(asio::as_tuple(use_awaitable));
    if (error) {
      co_await asio::steady_timer(listener->get_executor(), kAcceptRetryDelay).async_wait(use_awaitable);
      continue;
    }
    asio::co_spawn(listener->get_executor(), handler(std::move(socket)), asio::detached);
  }
}

}  // namespace

HttpResponse CreateResponse(http::status status, std::string body) {
  HttpResponse response(status, 11, std::move(body));
  response.prepare_payload();
  return response;
}

Task<> ServeHttpConnection(tcp::socket accepted_socket, asio::ssl::context* tls, RequestHandler handler) {
  beast::tcp_stream socket(std::move(accepted_socket));
  socket.socket().set_option(tcp::no_delay(true));
  socket.expires_after(kIdleTimeout);
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_stream;
  if (tls != nullptr) {
    co_await tls_stream.emplace(socket, *tls).async_handshake(asio::ssl::stream_base::server, use_awaitable);
  }
  for (beast::flat_buffer buffer;;) {
    HttpRequest request;
    co_await (tls_stream ? http::async_read(*tls_stream, buffer, request, use_awaitable)
                         : http::async_read(socket, buffer, request, use_awaitable));
    const bool is_allowed =
        tls != nullptr || request[http::field::host] == kInternalHost || request.target() == kStatePath;
    const bool is_last_request = !request.keep_alive();
    http::message_generator response = CreateResponse(http::status::misdirected_request, "");
    if (is_allowed) response = co_await handler(std::move(request));
    while (!response.is_done()) {
      boost::system::error_code error;
      const auto buffers = response.prepare(error);
      if (error) co_return;
      socket.expires_after(kIdleTimeout);
      response.consume(co_await (tls_stream ? tls_stream->async_write_some(buffers, use_awaitable)
                                            : socket.async_write_some(buffers, use_awaitable)));
    }
    if (is_last_request || !response.keep_alive()) co_return;
  }
}

void StartServer(SharedListener listener, ConnectionHandler handler) {
  const asio::any_io_executor executor = listener->get_executor();
  asio::co_spawn(executor, AcceptConnections(std::move(listener), std::move(handler)), asio::detached);
}

SharedListener OpenListener(const asio::any_io_executor& executor, std::string_view flag,
                            const net::Address& address) {
  try {
    return std::make_shared<tcp::acceptor>(executor,
                                           tcp::endpoint(asio::ip::make_address(address.host), address.port));
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kInvalid, "cannot listen on {} {}: {}", flag, net::FormatAddress(address),
                error.code().message());
  }
}

void ServeSupervisors(SharedListener listener, asio::ssl::context* tls, const MemberState& state,
                      const MemberDirectory& directory) {
  const RequestHandler handler = [&](HttpRequest request) -> Task<http::message_generator> {
    co_return HandleSupervisorRequest(request, state, directory);
  };
  StartServer(std::move(listener), [tls, handler](tcp::socket socket) {
    return ServeHttpConnection(std::move(socket), tls, handler);
  });
}

}  // namespace snapknn::metadata
