// The client side of one HTTP/1.1 connection, plain or TLS.
#pragma once

#include <boost/asio/ssl/context.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <filesystem>
#include <memory>
#include <string>

#include "base/async.h"
#include "net/address.h"

namespace snapknn::metadata {

// The Host header of every request without TLS, which etcd and the supervisor require. A browser takes that
// header from the URL, where '%' is not allowed in a host, so no web page can send it.
constexpr std::string_view kInternalHost = "snapknn%.invalid";

using HttpRequest = boost::beast::http::request<boost::beast::http::string_body>;
using HttpResponse = boost::beast::http::response<boost::beast::http::string_body>;

// Connects on first use and stays connected. Calls must not overlap. They throw Error(kUnreachable), after
// which the object must not be used again.
class HttpConnection {
 public:
  // `tls` is null for a plain connection, and otherwise must outlive this object.
  HttpConnection(const boost::asio::any_io_executor& executor, net::Address address,
                 boost::asio::ssl::context* tls);
  ~HttpConnection();

  // Returns the response, whatever its status. `timeout` covers the whole exchange.
  Task<HttpResponse> SendRequest(HttpRequest request, Duration timeout);

  // Both read the body of GET `target`, and require status 200. `timeout` covers each read.
  Task<std::string> DownloadBytes(std::string target, Duration timeout);
  Task<> DownloadFile(std::string target, std::filesystem::path path, Duration timeout);

  // Makes the call in progress fail.
  void Close();

 private:
  struct Stream;

  std::unique_ptr<Stream> stream_;
};

}  // namespace snapknn::metadata
