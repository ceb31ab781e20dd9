// What the RESP and HTTP servers of one node share.
#pragma once

#include <list>
#include <map>

#include "base/request_scheduler.h"
#include "net/socket.h"
#include "node/service.h"
#include "server/arrival_time.h"
#include "server/connection_limits.h"
#include "server/credentials.h"

namespace snapknn::server {

// A connection past the limit has this long to receive BUSY or the answer to a health check.
constexpr std::chrono::seconds kExcessConnectionTimeout = 2s;

// What the node has answered since it started.
struct TrafficCounters {
  void CountUsers(const node::LookupReply& reply) {
    looked_up_user_count += reply.entries.size();
    absent_user_count += std::ranges::count(reply.entries, false, &node::LookupEntry::is_present);
  }
  void CountError(std::string_view code) { ++error_counts[std::string(code)]; }

  uint64_t write_count = 0;
  uint64_t search_count = 0;
  uint64_t looked_up_user_count = 0;
  uint64_t absent_user_count = 0;
  // The common codes start at zero, since Prometheus sees no increase in a series that first appears as 1.
  std::map<std::string, uint64_t> error_counts = {
      {"INVALID", 0}, {"BUSY", 0},   {"UNKNOWN", 0},   {"TRYAGAIN", 0}, {"GONE", 0}, {"CONFLICT", 0},
      {"MOVED", 0},   {"NOAUTH", 0}, {"WRONGPASS", 0}, {"NOPERM", 0},   {"ERR", 0}};
};

class BufferCharge;
class ConnectionSlot;

// Connections that newer ones may displace, the oldest first.
struct ConnectionQueue {
  std::list<ConnectionSlot*> slots;
  size_t byte_count = 0;
};

// Only ConnectionSlot changes this state.
struct ClientConnections {
  std::list<ConnectionSlot*> open_slots;  // In the order of their next inspections.
  ConnectionQueue unauthenticated;
  ConnectionQueue excess_resp;
  ConnectionQueue excess_http;
  size_t state_bytes = 0;  // Excess connections are counted apart.
  size_t kernel_bytes = 0;
  size_t draining_bytes = 0;  // The part of kernel_bytes that the node is about to read.
  size_t read_ahead_bytes = 0;
  Runtime::TimerId inspection_timer = 0;
};

// The large requests that have lacked buffer space. Only BufferCharge changes this state.
struct AdmissionQueue {
  // Call this when another request becomes the oldest.
  void StartGeneration() {
    ++generation;
    bypass_bytes = 0;
  }

  std::map<uint64_t, BufferCharge*> charges;  // By sequence number, so the oldest is first.
  uint64_t last_sequence_number = 0;
  uint64_t generation = 1;
  size_t bypass_bytes = 0;  // The charges of the connections that have overtaken the oldest request.
  size_t kernel_bytes = 0;  // An upper bound on the unread input of these requests.
  std::optional<Runtime::TimerId> timer;
};

struct FrontEnd {
  // A node holds a whole write until it is durable, so a small node accepts only small ones.
  size_t GetMaxRequestBytes() const { return std::min(kMaxRequestBytes, 2 * max_buffered_bytes); }
  // Returns the end of an error message that states that limit.
  std::string_view ExplainRequestLimit() const {
    return GetMaxRequestBytes() < kMaxRequestBytes ? "; this node's --memory-limit lowers the limit on bytes"
                                                   : "";
  }

  // `socket` must outlive the request.
  node::RequestOrigin CreateOrigin(uint64_t connection_id, Duration arrival_time,
                                   net::TcpSocket& socket) const {
    return {connection_id, arrival_time, [this, arrival_time, &socket] {
              return arrival_clock.HasPausedSince(arrival_time) || net::HasPeerEndedOutput(socket);
            }};
  }

  Runtime& runtime;
  node::Service& service;
  Credentials credentials;
  net::TlsContext* tls = nullptr;  // Null for plaintext.
  size_t max_buffered_bytes = 1 << 30;
  ConnectionLimits connection_limits;
  // A RESP connection closes after this time if it has not authenticated, or its request or reply has
  // stalled. An HTTP request, or a stalled HTTP reply, has twice this time.
  Duration stall_timeout = 60s;
  // A large request gets BUSY after it has waited this long for buffer space.
  Duration admission_timeout = 5s;
  // The Unix times in seconds at which the node's certificates expire, by file name.
  std::map<std::string, int64_t> certificate_expiry_times;
  // Throws Error(kInvalid) if the cluster needs the node's read-only port, and the node cannot bind it.
  std::function<void()> check_read_only_port = [] {};

  size_t connection_count = 0;  // Excess connections are counted apart.
  ClientConnections connections;
  uint64_t last_connection_id = 0;
  size_t buffered_byte_count = 0;  // The sum of every BufferCharge.
  size_t running_user_count = 0;   // The users of the running lookups of all RESP connections.
  AdmissionQueue admission_queue;
  RequestScheduler scheduler{runtime};
  TrafficCounters counters;
  ArrivalClock arrival_clock{runtime};
  node::LookupHistogram& lookup_latencies = service.GetLookupHistogram();
};

}  // namespace snapknn::server
