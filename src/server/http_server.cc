#include "server/http_server.h"

#include <absl/strings/escaping.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "net/address.h"
#include "server/command_arguments.h"
#include "server/http_routes.h"

namespace snapknn::server {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using boost::asio::use_awaitable;

constexpr std::chrono::seconds kTransferTimeout = 120s;

Role FindRole(const Credentials& credentials, std::string_view authorization) {
  const std::string_view scheme = authorization.substr(0, authorization.find(' '));
  const std::string value(authorization.substr(std::min(scheme.size() + 1, authorization.size())));
  if (IsKeyword(scheme, "BEARER")) return credentials.FindRole(value);
  std::string pair;
  if (!IsKeyword(scheme, "BASIC") || !absl::Base64Unescape(value, &pair))
    return credentials.GetAnonymousRole();
  return credentials.FindRole(pair.substr(pair.find(':') + 1));
}

bool NamesLoopbackHost(std::string_view host) {
  return host.starts_with('[') ? net::IsLoopbackHost(host.substr(1, host.find(']') - 1))
                               : net::IsLoopbackHost(host.substr(0, host.find(':')));
}

// Returns the reply for a request that must not run, judging by its header alone.
std::optional<HttpReply> CheckHeader(const FrontEnd& front_end, const http::request_header<>& header,
                                     const HttpRoute* route, bool is_loopback) {
  if (front_end.connection_count > kMaxClientConnections) {
    return CreateErrorReply(
        429, "BUSY", fmt::format("the node has {} connections, which is the limit", kMaxClientConnections));
  }
  // A web page can point its own host name at this machine, and would then count as the same origin.
  if (is_loopback && !front_end.credentials.IsRequired() && !NamesLoopbackHost(header[http::field::host])) {
    return CreateErrorReply(403, "NOPERM",
                            "without credentials, the Host header must name a loopback address");
  }
  if (route == nullptr) return CreateErrorReply(404, "INVALID", "no such method and path; see /openapi.json");
  if (header.target().starts_with("/v1/") && header.target().find('?') != std::string_view::npos) {
    return CreateErrorReply(400, "INVALID", "this path takes no query parameters");
  }
  const Role role = FindRole(front_end.credentials, header[http::field::authorization]);
  if (role == Role::kNone && route->role != Role::kNone)
    return CreateErrorReply(401, "NOAUTH", "a valid password is required");
  if (role < route->role) {
    return CreateErrorReply(403, "NOPERM",
                            fmt::format("this needs the role {}, but the password has {}",
                                        GetRoleName(route->role), GetRoleName(role)));
  }
  // Browsers send this type to another origin only with the server's consent.
  if (header.method() == http::verb::post &&
      !IsKeyword(header[http::field::content_type].substr(0, 16), "APPLICATION/JSON")) {
    return CreateErrorReply(415, "INVALID", "Content-Type must be application/json");
  }
  return std::nullopt;
}

// Beast's serializer would take a tenth of a lookup's CPU time.
std::string FormatHeader(const HttpReply& reply, bool keeps_alive) {
  std::string header = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n",
      reply.status, std::string_view(http::obsolete_reason(http::int_to_status(reply.status))),
      reply.content_type, reply.body.size());
  if (reply.status == 429 || reply.status == 503) header += "Retry-After: 1\r\n";
  if (reply.status == 401) header += "WWW-Authenticate: Basic realm=\"snapknn\"\r\n";
  if (!keeps_alive) header += "Connection: close\r\n";
  header += "\r\n";
  return header;
}

// Reads one request and runs it. After a refusal, `parser` may be incomplete.
template <typename Stream>
Task<HttpReply> AnswerRequest(FrontEnd& front_end, Stream& stream, beast::flat_buffer& buffer,
                              http::request_parser<http::string_body>& parser, BufferCharge& charge) {
  parser.body_limit(UINT64_MAX);
  co_await http::async_read_header(stream, buffer, parser, use_awaitable);
  auto& request = parser.get();
  const std::string path(request.target().substr(0, request.target().find('?')));
  const HttpRoute* route = FindHttpRoute(request.method_string(), path);
  const bool is_loopback = beast::get_lowest_layer(stream).socket().local_endpoint().address().is_loopback();
  if (std::optional<HttpReply> refusal = CheckHeader(front_end, request, route, is_loopback))
    co_return *refusal;
  const uint64_t max_bytes = request.method() == http::verb::post ? kMaxRequestBytes : 0;
  if (parser.content_length().value_or(0) > max_bytes) {
    co_return CreateErrorReply(
        413, "INVALID",
        fmt::format("the body has {} bytes, but the limit is {}", *parser.content_length(), max_bytes));
  }
  if (IsKeyword(request[http::field::expect], "100-CONTINUE")) {
    co_await http::async_write(stream, http::response<http::empty_body>(http::status::continue_, 11),
                               use_awaitable);
  }
  parser.body_limit(max_bytes);
  // Beast sizes each read by the buffer's capacity, which is 512 bytes at first.
  if (parser.content_length().value_or(0) > kSmallRequestBytes) buffer.reserve(kSmallRequestBytes);
  while (!parser.is_done()) {
    co_await http::async_read_some(stream, buffer, parser, use_awaitable);
    charge.SetByteCount(request.body().size());
    if (front_end.IsMemoryShort() && request.body().size() > kSmallRequestBytes) {
      co_return CreateErrorReply(429, "BUSY", charge.DescribeShortage());
    }
  }
  co_return co_await RunHttpRoute(front_end, *route, path, std::move(request.body()));
}

// Returns the reply to a request that cannot be parsed. Rethrows `failure` if the connection is lost.
HttpReply DescribeParseFailure(const boost::system::system_error& failure) {
  const boost::system::error_code error = failure.code();
  if (error.category() != make_error_code(http::error::body_limit).category() ||
      error == http::error::end_of_stream || error == http::error::partial_message) {
    throw failure;
  }
  if (error == http::error::body_limit) {
    return CreateErrorReply(413, "INVALID",
                            fmt::format("the body exceeds the limit of {} bytes", kMaxRequestBytes));
  }
  return CreateErrorReply(400, "INVALID", "the request is not valid HTTP/1.1: " + error.message());
}

template <typename Stream>
Task<> ServeRequests(FrontEnd& front_end, Stream& stream) {
  beast::tcp_stream& tcp = beast::get_lowest_layer(stream);
  beast::flat_buffer buffer(2 * kSmallRequestBytes);
  for (bool keeps_alive = true; keeps_alive;) {
    http::request_parser<http::string_body> parser;
    BufferCharge charge(front_end);
    HttpReply reply;
    tcp.expires_after(kTransferTimeout);
    try {
      reply = co_await AnswerRequest(front_end, stream, buffer, parser, charge);
    } catch (const boost::system::system_error& failure) {
      reply = DescribeParseFailure(failure);
    }
    charge.SetByteCount(reply.body.size());
    keeps_alive =
        parser.is_done() && parser.get().keep_alive() && front_end.connection_count <= kMaxClientConnections;
    tcp.expires_after(kTransferTimeout);
    const std::string header = FormatHeader(reply, keeps_alive);
    const std::array<boost::asio::const_buffer, 2> response{boost::asio::buffer(header),
                                                            boost::asio::buffer(reply.body)};
    co_await boost::asio::async_write(stream, response, use_awaitable);
  }
  // Closing with unread input would reset the connection and lose the reply.
  tcp.socket().shutdown(net::TcpSocket::shutdown_send);
  tcp.expires_after(2s);
  buffer.clear();
  while (true) co_await tcp.async_read_some(buffer.prepare(kSmallRequestBytes), use_awaitable);
}

Task<> ServeClient(FrontEnd& front_end, beast::tcp_stream& tcp) {
  tcp.socket().set_option(boost::asio::ip::tcp::no_delay(true));
  if (front_end.tls == nullptr) co_return co_await ServeRequests(front_end, tcp);
  beast::ssl_stream<beast::tcp_stream&> stream(tcp, *front_end.tls);
  tcp.expires_after(10s);
  co_await stream.async_handshake(boost::asio::ssl::stream_base::server, use_awaitable);
  co_await ServeRequests(front_end, stream);
}

}  // namespace

void AcceptHttpClient(FrontEnd& front_end, net::TcpSocket socket) {
  if (front_end.connection_count >= 2 * kMaxClientConnections) return;
  SpawnTask(front_end.runtime,
            [&front_end, tcp = std::make_shared<beast::tcp_stream>(std::move(socket))]() -> Task<> {
              ++front_end.connection_count;
              try {
                co_await ServeClient(front_end, *tcp);
              } catch (const boost::system::system_error&) {
                tcp->close();  // The client has left or timed out.
              }
              --front_end.connection_count;
            });
}

}  // namespace snapknn::server
