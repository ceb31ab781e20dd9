// The supervisor's HTTP server. Without TLS, every request but GET /state must name kInternalHost.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/beast/http/message_generator.hpp>

#include "base/async.h"
#include "metadata/http_connection.h"
#include "metadata/supervisor/member_directory.h"
#include "net/address.h"

namespace snapknn::metadata {

using SharedListener = std::shared_ptr<boost::asio::ip::tcp::acceptor>;
using ConnectionHandler = std::function<Task<>(boost::asio::ip::tcp::socket)>;
using RequestHandler = std::function<Task<boost::beast::http::message_generator>(HttpRequest)>;

// Throws Error(kInvalid), naming `flag`, if `address` cannot be bound.
SharedListener OpenListener(const boost::asio::any_io_executor& executor, std::string_view flag,
                            const net::Address& address);

// Returns at once, and accepts connections until `listener` is closed.
void StartServer(SharedListener listener, ConnectionHandler handler);

// Any exception closes the connection. `tls` may be null.
Task<> ServeHttpConnection(boost::asio::ip::tcp::socket accepted_socket, boost::asio::ssl::context* tls,
                           RequestHandler handler);

HttpResponse CreateResponse(boost::beast::http::status status, std::string body);

// Starts a server for the other supervisors. Only the replica in state.disk() is served, since that one never
// changes.
//
//   GET /state                   MemberState as JSON
//   GET /replicas/<id>/log       the replica's RaftLog
//   GET /replicas/<id>/database  the replica's database; empty if it has no intact one
void ServeSupervisors(SharedListener listener, boost::asio::ssl::context* tls, const MemberState& state,
                      const MemberDirectory& directory);

}  // namespace snapknn::metadata
