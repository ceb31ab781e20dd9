#include "net/reply_limiter.h"

namespace snapknn::net {

void ReplyLimiter::ServeRequest(PeerConnection& connection, uint8_t method, std::string request,
                                Callback<std::string> reply) {
  const std::optional<uint64_t> reply_bytes = limits_.estimate_reply_bytes(method, request);
  if (!reply_bytes) return handler_(method, std::move(request), std::move(reply));
  std::deque<QueuedRequest>& queue = connections_[&connection].queue;
  queue.push_back({method, std::move(request), std::move(reply), *reply_bytes,
                   runtime_.GetMonotonicTime() + limits_.queue_timeout});
  total_queue_bytes_ += queue.back().CountBytes();
  ServeQueuedRequests(connection);
}

void ReplyLimiter::ServeQueuedRequests(PeerConnection& connection) {
  const auto entry = connections_.find(&connection);
  if (entry == connections_.end()) return;
  ConnectionState& state = entry->second;
  while (!connection.IsClosed()) {
    total_reply_bytes_ -= state.reply_bytes;
    state.reply_bytes = state.running_bytes + connection.GetBufferedByteCount();
    total_reply_bytes_ += state.reply_bytes;
    if (state.queue.empty()) return;

    const bool is_overdue = total_queue_bytes_ > limits_.max_overdue_queue_bytes &&
                            runtime_.GetMonotonicTime() > state.queue.front().deadline;
    const bool can_start = total_reply_bytes_ < limits_.max_reply_bytes ||
                           state.reply_bytes <= limits_.max_reply_bytes / connections_.size();
    if (!is_overdue && !can_start) return;
    total_queue_bytes_ -= state.queue.front().CountBytes();
    QueuedRequest request = std::move(state.queue.front());
    state.queue.pop_front();
    if (is_overdue) {
      request.reply(Error(ErrorCode::kBusy, "the request has waited over {} ms for earlier replies",
                          limits_.queue_timeout / 1ms));
    } else {
      StartRequest(connection, state, std::move(request));
    }
  }
}

void ReplyLimiter::StartRequest(PeerConnection& connection, ConnectionState& state, QueuedRequest request) {
  state.running_bytes += request.reply_bytes;
  handler_(request.method, std::move(request.payload),
           [&state, self = connection.shared_from_this(), reply_bytes = request.reply_bytes,
            reply = std::move(request.reply)](Result<std::string> result) {
             // `state` exists while the connection is open.
             if (self->IsClosed()) return;
             state.running_bytes -= reply_bytes;
             reply(std::move(result));
           });
}

void ReplyLimiter::RemoveConnection(const PeerConnection& connection) {
  const auto entry = connections_.extract(&connection);
  if (entry.empty()) return;
  total_reply_bytes_ -= entry.mapped().reply_bytes;
  for (const QueuedRequest& request : entry.mapped().queue) total_queue_bytes_ -= request.CountBytes();
}

}  // namespace snapknn::net
