#include "metadata/http_connection.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/file_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>

#include "net/connector.h"
#include "net/tls.h"

namespace snapknn::metadata {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

struct HttpConnection::Stream {
  // Beast reads no more than the buffer's capacity at a time.
  static constexpr size_t kBufferBytes = 64 << 10;

  Task<> Connect(Duration timeout) {
    const net::ConnectOptions options{.timeout = timeout, .stop = closed.get_token()};
    socket.socket() = co_await net::ConnectSocket(address, options);
    socket.socket().set_option(tcp::no_delay(true));
    if (tls_stream) co_await tls_stream->async_handshake(asio::ssl::stream_base::client, use_awaitable);
    buffer.reserve(kBufferBytes);
  }

  // Sends `request` and reads the response into `parser`. With `renews_timeout`, `timeout` is per read.
  Task<> Exchange(HttpRequest request, http::basic_parser<false>& parser, Duration timeout,
                  bool renews_timeout) {
    request.set(http::field::host, tls_stream ? net::FormatAddress(address) : std::string(kInternalHost));
    request.prepare_payload();
    parser.body_limit(UINT64_MAX);
    parser.eager(true);
    try {
      socket.expires_after(timeout);
      if (!socket.socket().is_open()) co_await Connect(timeout);
      co_await (tls_stream ? http::async_write(*tls_stream, request, use_awaitable)
                           : http::async_write(socket, request, use_awaitable));
      while (!parser.is_done()) {
        if (renews_timeout) socket.expires_after(timeout);
        co_await (tls_stream ? http::async_read_some(*tls_stream, buffer, parser, use_awaitable)
                             : http::async_read_some(socket, buffer, parser, use_awaitable));
      }
    } catch (const boost::system::system_error& error) {
      const bool is_tls_error = error.code().category() == asio::error::get_ssl_category();
      throw Error(ErrorCode::kUnreachable, "{}: {}", net::FormatAddress(address),
                  is_tls_error ? net::DescribeTlsFailure(tls_stream->native_handle(), error.code().value())
                               : error.code().message());
    } catch (const Error& error) {
      throw Error(ErrorCode::kUnreachable, "{}: {}", net::FormatAddress(address), error.what());
    }
  }

  template <typename Body>
  Task<> Download(std::string target, http::response_parser<Body>& parser, Duration timeout) {
    co_await Exchange({http::verb::get, target, 11}, parser, timeout, /*renews_timeout=*/true);
    if (parser.get().result() != http::status::ok) {
      throw Error(ErrorCode::kUnreachable, "{}: GET {} has status {}", net::FormatAddress(address), target,
                  parser.get().result_int());
    }
  }

  net::Address address;
  beast::tcp_stream socket;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_stream;
  beast::flat_buffer buffer;
  std::stop_source closed;
};

HttpConnection::HttpConnection(const asio::any_io_executor& executor, net::Address address,
                               asio::ssl::context* tls)
    : stream_(new Stream{std::move(address), beast::tcp_stream(executor)}) {
  if (tls != nullptr) stream_->tls_stream.emplace(stream_->socket, *tls);
}

HttpConnection::~HttpConnection() = default;

Task<HttpResponse> HttpConnection::SendRequest(HttpRequest request, Duration timeout) {
  http::response_parser<http::string_body> parser;
  co_await stream_->Exchange(std::move(request), parser, timeout, /*renews_timeout=*/false);
  co_return parser.release();
}

Task<> HttpConnection::DownloadFile(std::string target, std::filesystem::path path, Duration timeout) {
  http::response_parser<http::file_body> parser;
  boost::system::error_code error;
  parser.get().body().open(path.c_str(), beast::file_mode::write, error);
  if (error) throw Error(ErrorCode::kStorage, "cannot create {}: {}", path.string(), error.message());
  co_await stream_->Download(std::move(target), parser, timeout);
}

Task<std::string> HttpConnection::DownloadBytes(std::string target, Duration timeout) {
  http::response_parser<http::string_body> parser;
  co_await stream_->Download(std::move(target), parser, timeout);
  co_return std::move(parser.get().body());
}

void HttpConnection::Close() {
  stream_->closed.request_stop();
  stream_->socket.close();
}

}  // namespace snapknn::metadata
