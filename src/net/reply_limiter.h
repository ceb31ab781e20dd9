// Bounds the memory of replies that are much larger than their requests, by queueing the requests.
// Each connection has its own queue and a minimum share, so a caller that stops reading blocks no other.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "base/runtime.h"
#include "net/peer_connection.h"
#include "net/transport.h"

namespace snapknn::net {

struct ReplyLimits {
  // Returns the size of the largest possible reply, or nullopt for a method that is not limited.
  std::function<std::optional<uint64_t>(uint8_t method, std::string_view request)> estimate_reply_bytes =
      [](uint8_t, std::string_view) { return std::nullopt; };
  // For the estimates of the running requests and the unsent replies of all connections together. Above it,
  // only a connection within its equal share starts a request. The total therefore stays below twice this
  // limit plus one request per connection, whose size the callers bound.
  uint64_t max_reply_bytes = UINT64_MAX;
  // A request gets Error(kBusy) if it has waited longer while the queues exceed max_overdue_queue_bytes.
  Duration queue_timeout = 3s;
  // The requests of a short queue wait for a slow network, however long that takes.
  uint64_t max_overdue_queue_bytes = 1 << 20;
};

class ReplyLimiter {
 public:
  ReplyLimiter(Runtime& runtime, const ReplyLimits& limits, const Transport::Handler& handler)
      : runtime_(runtime), limits_(limits), handler_(handler) {}

  // Passes the request to the handler, at once or after the earlier limited requests of `connection`.
  void ServeRequest(PeerConnection& connection, uint8_t method, std::string request,
                    Callback<std::string> reply);
  // Call after each turn of `connection`. A connection with queued requests always gets another turn, since
  // it has a running request or unsent output.
  void ServeQueuedRequests(PeerConnection& connection);
  // Discards the queued requests of a closed connection.
  void RemoveConnection(const PeerConnection& connection);

 private:
  struct QueuedRequest {
    uint8_t method;
    std::string payload;
    Callback<std::string> reply;
    uint64_t reply_bytes;
    Duration deadline;

    uint64_t CountBytes() const { return sizeof(QueuedRequest) + payload.size(); }
  };
  struct ConnectionState {
    std::deque<QueuedRequest> queue;
    uint64_t running_bytes = 0;
    uint64_t reply_bytes = 0;  // running_bytes and the unsent output, as included in total_reply_bytes_.
  };

  void StartRequest(PeerConnection& connection, ConnectionState& state, QueuedRequest request);

  Runtime& runtime_;
  const ReplyLimits& limits_;
  const Transport::Handler& handler_;
  absl::node_hash_map<const PeerConnection*, ConnectionState> connections_;
  uint64_t total_reply_bytes_ = 0;
  uint64_t total_queue_bytes_ = 0;
};

}  // namespace snapknn::net
