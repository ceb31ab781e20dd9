// The supervisor's two HTTP interfaces. Without TLS, every request but GET /state must name kInternalHost.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

#include "base/async.h"
#include "metadata/commit_witness.h"
#include "metadata/member_directory.h"
#include "net/address.h"

namespace snapknn::metadata {

using SharedListener = std::shared_ptr<boost::asio::ip::tcp::acceptor>;

// Throws Error(kInvalid), naming `flag`, if `address` cannot be bound.
SharedListener OpenListener(const boost::asio::any_io_executor& executor, std::string_view flag,
                            const net::Address& address);

// Both functions return at once, and accept connections until `listener` is closed. `tls` may be null.

// Serves the other supervisors. Only the replica in state.disk() is served, since that one never changes.
//
//   GET /state                   MemberState as JSON
//   GET /replicas/<id>/log       the replica's RaftLog
//   GET /replicas/<id>/database  the replica's database; empty if it has no intact one
void ServeSupervisors(SharedListener listener, boost::asio::ssl::context* tls, const MemberState& state,
                      const MemberDirectory& directory);

// Serves the nodes on etcd's client port while etcd is stopped. Every call fails with state.obstacle(). While
// `find_tally` returns a tally, the response also carries its query, and the nodes' reports are added to it.
void ServeWaitingNodes(SharedListener listener, boost::asio::ssl::context* tls, const MemberState& state,
                       std::function<WitnessTally*()> find_tally);

}  // namespace snapknn::metadata
