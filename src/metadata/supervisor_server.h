// The supervisor's read-only HTTP interface.
//
//   GET /state                   MemberState as JSON
//   GET /replicas/<id>/log       the replica's RaftLog
//   GET /replicas/<id>/database  the replica's database; empty if it has none
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

#include "base/async.h"
#include "metadata/member_directory.h"
#include "net/address.h"

namespace snapknn::metadata {

// Throws Error(kInvalid), naming `flag`, if `address` cannot be bound.
boost::asio::ip::tcp::acceptor OpenListener(const boost::asio::any_io_executor& executor,
                                            std::string_view flag, const net::Address& address);

// Never returns. `tls` may be null. Only the replica in state.disk() is served, since that one never changes.
Task<> ServeSupervisor(boost::asio::ip::tcp::acceptor listener, boost::asio::ssl::context* tls,
                       const MemberState& state, const MemberDirectory& directory);

}  // namespace snapknn::metadata
