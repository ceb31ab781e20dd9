// Decides from its header alone whether an HTTP request may run: its path, password, origin and content type.
#pragma once

#include <boost/beast/http/message.hpp>

#include "server/http/http_routes.h"

namespace snapknn::server {

struct HttpClientInfo {
  bool is_loopback;  // The client connected to a loopback address.
  ConnectionSlot& connection;
};

// Returns the refusal of a request that must not run, and records a valid password in client.connection.
// `route` is null for an unknown path.
std::optional<HttpReply> CheckHttpHeader(const Credentials& credentials, HttpClientInfo client,
                                         const boost::beast::http::request_header<>& header,
                                         const HttpRoute* route);

}  // namespace snapknn::server
