#include "server/http/http_server.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/large_strings.h"
#include "net/address.h"
#include "net/socket_memory.h"
#include "server/http/http_admission.h"
#include "server/resp/command_arguments.h"

namespace snapknn::server {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using boost::asio::use_awaitable;

using RequestParser = http::request_parser<http::string_body>;

constexpr std::chrono::seconds kHandshakeTimeout = 10s;
// A body is charged this many times its size, since a vector component of one digit takes four bytes.
constexpr size_t kBodyChargeFactor = 2;

// What a connection keeps between its requests.
struct ConnectionState {
  ArrivalTracker arrival;
  uint64_t status_snapshot = 0;
};

Duration GetTransferTimeout(const FrontEnd& front_end) { return 2 * front_end.stall_timeout; }

// Beast's serializer would take a tenth of a lookup's CPU time.
std::string FormatHeader(const HttpReply& reply, bool keeps_alive, unsigned request_version) {
  std::string header = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n",
      reply.status, std::string_view(http::obsolete_reason(http::int_to_status(reply.status))),
      reply.content_type, reply.body.size() + reply.parts.byte_count);
  if (reply.status == 429 || reply.status == 503) header += "Retry-After: 1\r\n";
  if (reply.status == 401) header += "WWW-Authenticate: Basic realm=\"snapknn\"\r\n";
  if (!keeps_alive) header += "Connection: close\r\n";
  // Without this field, an HTTP/1.0 client waits for the connection to close.
  if (keeps_alive && request_version == 10) header += "Connection: keep-alive\r\n";
  header += "\r\n";
  return header;
}

// Unlike http::async_read_header, this shows `arrival` how long the client is silent inside the header.
template <typename Stream>
Task<> ReadHeader(Runtime& runtime, Stream& stream, beast::flat_buffer& buffer, RequestParser& parser,
                  ArrivalTracker& arrival) {
  while (true) {
    if (buffer.size() > 0) {
      boost::system::error_code error;
      const size_t byte_count = parser.put(buffer.data(), error);
      if (error && error != http::error::need_more) throw boost::system::system_error(error);
      buffer.consume(byte_count);
      arrival.RecordInput(byte_count);
      if (parser.is_header_done()) co_return;
      if (net::CountUnreadBytes(beast::get_lowest_layer(stream).socket()) == 0)
        arrival.RecordDrain(runtime.GetMonotonicTime(), /*has_partial_request=*/true);
    }
    const auto space = buffer.prepare(beast::read_size(buffer, kSmallRequestBytes));
    buffer.commit(co_await stream.async_read_some(space, use_awaitable));
  }
}

// Returns a refusal if the body is too large, for any node or for this node's free memory.
template <typename Stream>
Task<std::optional<HttpReply>> ReadBody(const FrontEnd& front_end, ConnectionSlot& connection, Stream& stream,
                                        beast::flat_buffer& buffer, RequestParser& parser,
                                        BufferCharge& charge, ArrivalTracker& arrival, bool is_write) {
  auto& request = parser.get();
  const uint64_t declared_bytes = parser.content_length().value_or(0);
  const uint64_t max_bytes = request.method() == http::verb::post ? front_end.GetMaxRequestBytes() : 0;
  if (declared_bytes > max_bytes) {
    co_return CreateErrorReply(413, "INVALID",
                               fmt::format("the body has {} bytes, but the limit is {}{}", declared_bytes,
                                           max_bytes, front_end.ExplainRequestLimit()));
  }
  if (IsKeyword(request[http::field::expect], "100-CONTINUE")) {
    co_await http::async_write(stream, http::response<http::empty_body>(http::status::continue_, 11),
                               use_awaitable);
  }
  // Short fields take many times their text, and the request may now wait for a long time.
  request.clear();
  parser.body_limit(max_bytes);
  net::TcpSocket& socket = beast::get_lowest_layer(stream).socket();
  // Beast sizes each read by the buffer's capacity, which is 512 bytes at first.
  const size_t read_bytes = declared_bytes > kSmallRequestBytes || parser.chunked() ? kSmallRequestBytes : 0;
  if (read_bytes > 0) connection.LimitReceiveBuffer();
  bool has_delayed_input = false;
  while (declared_bytes > 0 || parser.chunked()) {
    const size_t body_bytes = request.body().size();
    const size_t message_bytes = std::max(body_bytes, buffer.size());
    const size_t missing_bytes = declared_bytes - std::min(declared_bytes, body_bytes);
    const size_t added_bytes =
        kBodyChargeFactor * missing_bytes + read_bytes - std::min(read_bytes, buffer.capacity());
    charge.SetByteCount(kBodyChargeFactor * body_bytes + buffer.capacity());
    if (const auto pressure = FindMemoryPressure(message_bytes)) co_return CreateErrorReply(*pressure);
    if (!charge.NeedsAdmission(std::max(message_bytes, declared_bytes), is_write)) {
      if (!charge.HasRoom(message_bytes)) co_return CreateErrorReply(charge.CreateShortageError());
    } else if (!charge.TryAdmitRequest(added_bytes)) {
      const size_t kernel_bytes =
          net::PredictUnreadBytes(socket, parser.chunked() ? max_bytes : missing_bytes);
      connection.SetReading(false);
      if (const auto refusal = co_await AwaitAdmission(front_end.runtime, charge, added_bytes, kernel_bytes))
        co_return CreateErrorReply(*refusal);
      connection.SetReading(true);
      has_delayed_input = true;
    }
    if (parser.is_done()) break;
    buffer.reserve(read_bytes);
    ReserveAdditionalBytes(request.body(), parser.chunked() ? buffer.max_size() : missing_bytes);
    has_delayed_input = has_delayed_input && net::CountUnreadBytes(socket) + buffer.size() > 0;
    if (!has_delayed_input)
      arrival.RecordDrain(front_end.runtime.GetMonotonicTime(), /*has_partial_request=*/true);
    arrival.RecordInput(co_await http::async_read_some(stream, buffer, parser, use_awaitable));
  }
  if (buffer.capacity() >= kSmallRequestBytes) buffer.shrink_to_fit();
  co_return std::nullopt;
}

// Reads one request and runs it. After a refusal, `parser` may be incomplete.
template <typename Stream>
Task<HttpReply> AnswerRequest(FrontEnd& front_end, HttpClientInfo client, Stream& stream,
                              beast::flat_buffer& buffer, RequestParser& parser, BufferCharge& charge,
                              ConnectionState& state) {
  parser.body_limit(UINT64_MAX);
  client.connection.SetReading(true);
  co_await ReadHeader(front_end.runtime, stream, buffer, parser, state.arrival);
  auto& request = parser.get();
  const std::string target(request.target());
  const std::string path = target.substr(0, target.find('?'));
  std::string query = target.substr(std::min(path.size() + 1, target.size()));
  const HttpRoute* route = FindHttpRoute(path);
  std::optional<HttpReply> refusal = CheckHttpHeader(front_end.credentials, client, request, route);
  if (!refusal)
    refusal = co_await ReadBody(front_end, client.connection, stream, buffer, parser, charge, state.arrival,
                                route->role == Role::kWrite);
  client.connection.SetReading(false);
  if (refusal) {
    request.clear();
    std::string().swap(request.body());
    co_return *std::move(refusal);
  }
  if (route->purpose == HttpRoute::kService) co_await front_end.scheduler.WaitForTime();
  std::string argument =
      route->path.ends_with('/') ? path.substr(route->path.size()) : std::move(request.body());
  const node::RequestOrigin origin = front_end.CreateOrigin(
      /*connection_id=*/0, state.arrival.GetArrivalTime(), beast::get_lowest_layer(stream).socket());
  Result<HttpReply> reply =
      co_await CatchError(route->run({front_end, client.connection, charge, std::move(argument),
                                      std::move(query), origin, state.status_snapshot}));
  if (!reply.IsOk()) co_return CreateErrorReply(reply.GetError());
  const size_t reply_bytes = reply.GetValue().body.size();
  if (route->purpose == HttpRoute::kService && charge.GetByteCount() == 0 &&
      !charge.HasRoom(std::min(reply_bytes, kSmallRequestBytes), reply_bytes))
    co_return CreateErrorReply(charge.CreateShortageError());
  co_return std::move(reply.GetValue());
}

// Returns the reply to a request that cannot be parsed. Rethrows `failure` if the connection is lost.
HttpReply DescribeParseFailure(const FrontEnd& front_end, const boost::system::system_error& failure) {
  const boost::system::error_code error = failure.code();
  if (error.category() != make_error_code(http::error::body_limit).category() ||
      error == http::error::end_of_stream || error == http::error::partial_message) {
    throw failure;
  }
  if (error == http::error::body_limit) {
    return CreateErrorReply(413, "INVALID",
                            fmt::format("the body exceeds the limit of {} bytes{}",
                                        front_end.GetMaxRequestBytes(), front_end.ExplainRequestLimit()));
  }
  return CreateErrorReply(400, "INVALID", "the request is not valid HTTP/1.1: " + error.message());
}

template <typename Stream>
Task<> ServeRequests(FrontEnd& front_end, HttpClientInfo client, Stream& stream) {
  beast::tcp_stream& tcp = beast::get_lowest_layer(stream);
  beast::flat_buffer buffer(2 * kSmallRequestBytes);
  ConnectionState state{
      ArrivalTracker(front_end.arrival_clock, front_end.arrival_clock.GetBacklogArrivalTime(tcp.socket()))};
  // async_write calls this before each partial write, so only a reply without progress times out.
  const auto renew_timeout = [&](const boost::system::error_code& error, size_t byte_count) {
    tcp.expires_after(GetTransferTimeout(front_end));
    return boost::asio::transfer_all()(error, byte_count);
  };
  for (bool keeps_alive = true; keeps_alive;) {
    RequestParser parser;
    BufferCharge charge(front_end);
    HttpReply reply;
    tcp.expires_after(client.connection.IsExcess() ? kExcessConnectionTimeout
                                                   : GetTransferTimeout(front_end));
    try {
      reply = co_await AnswerRequest(front_end, client, stream, buffer, parser, charge, state);
    } catch (const boost::system::system_error& failure) {
      client.connection.SetReading(false);
      reply = DescribeParseFailure(front_end, failure);
    }
    charge.FinishRequest();
    if (reply.parts.part_count == 0) charge.SetByteCount(reply.body.size());
    if (!reply.error_code.empty()) front_end.counters.CountError(reply.error_code);
    keeps_alive = parser.is_done() && parser.keep_alive() && !client.connection.IsExcess();
    // A pipelined request has waited behind this one.
    const size_t waiting_bytes = buffer.size() + net::CountUnreadBytes(tcp.socket());
    const Duration now = front_end.runtime.GetMonotonicTime();
    if (keeps_alive && waiting_bytes > 0) {
      state.arrival.RecordRequestEnd(now, [&] { return waiting_bytes; });
    } else {
      state.arrival.RecordDrain(now, /*has_partial_request=*/false);
    }
    keeps_alive &= !state.arrival.IsPermanentlyStale();
    const std::string header = FormatHeader(reply, keeps_alive, parser.get().version());
    if (parser.get().method() == http::verb::head) reply.body.clear();
    const std::array<boost::asio::const_buffer, 2> response{boost::asio::buffer(header),
                                                            boost::asio::buffer(reply.body)};
    co_await boost::asio::async_write(stream, response, renew_timeout, use_awaitable);
    for (size_t index = 0; index < reply.parts.part_count; ++index) {
      const std::string part = reply.parts.format_part(index);
      co_await boost::asio::async_write(stream, boost::asio::buffer(part), renew_timeout, use_awaitable);
    }
  }
  // Closing with unread input would reset the connection and lose the reply.
  tcp.socket().shutdown(net::TcpSocket::shutdown_send);
  tcp.expires_after(2s);
  client.connection.SetReading(true);
  static std::array<char, kSmallRequestBytes> discarded_input;
  while (true) co_await tcp.async_read_some(boost::asio::buffer(discarded_input), use_awaitable);
}

Task<> ServeClient(FrontEnd& front_end, ConnectionSlot& connection, beast::tcp_stream& tcp) {
  net::LimitUnsentBytes(tcp.socket());
  tcp.socket().set_option(boost::asio::ip::tcp::no_delay(true));
  const HttpClientInfo client{net::IsLoopbackHost(tcp.socket().local_endpoint().address().to_string()),
                              connection};
  if (front_end.tls == nullptr) co_return co_await ServeRequests(front_end, client, tcp);
  // Beast's ssl_stream writes nothing of a body above 16 KiB that follows a header in one buffer sequence.
  boost::asio::ssl::stream<beast::tcp_stream&> stream(tcp, *front_end.tls);
  tcp.expires_after(connection.IsExcess() ? kExcessConnectionTimeout : kHandshakeTimeout);
  co_await stream.async_handshake(boost::asio::ssl::stream_base::server, use_awaitable);
  co_await ServeRequests(front_end, client, stream);
}

}  // namespace

void AcceptHttpClient(FrontEnd& front_end, net::TcpSocket socket) {
  const auto tcp = std::make_shared<beast::tcp_stream>(std::move(socket));
  SpawnTask(front_end.runtime, [&front_end, tcp]() -> Task<> {
    ConnectionSlot connection(
        front_end, ConnectionSlot::Protocol::kHttp, [&]() -> net::TcpSocket& { return tcp->socket(); },
        [&] { tcp->close(); });
    try {
      co_await ServeClient(front_end, connection, *tcp);
    } catch (const boost::system::system_error&) {
      tcp->close();  // The client has left or timed out.
    }
  });
}

}  // namespace snapknn::server
