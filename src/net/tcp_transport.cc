#include "net/tcp_transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "net/resolver.h"

namespace snapknn::net {
namespace {

// A connection takes no further request while it has this much output, which suffices for two of its writes.
constexpr size_t kSendWindowBytes = 512 << 10;

Error CreateSizeError(std::string_view name, size_t size) {
  return {ErrorCode::kInvalid, "peer {} has {} bytes, but the limit is {}", name, size, kMaxPeerMessageBytes};
}

}  // namespace

TcpTransport::TcpTransport(Runtime& runtime, TcpTransportOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      listener_(runtime.GetExecutor(), options_.listen_address,
                [this](TcpSocket socket) { AcceptPeer(std::move(socket)); }) {
  SweepConnections();
}

TcpTransport::~TcpTransport() {
  runtime_.CancelTimer(sweep_timer_);
  for (const auto& [key, peer] : peers_) peer.connection->CloseSilently();
}

Transport::CallId TcpTransport::StartCall(const Destination& destination, Channel channel, uint8_t method,
                                          SharedBytes request, Callback<std::string> callback) {
  const CallId call = ++last_call_;
  const size_t size = request->size();
  if (size > kMaxPeerMessageBytes) {
    calls_[call] = {nullptr, std::move(callback)};
    runtime_.StartTimer(0s, [this, call, size] {
      if (const auto pending = TakeCallback(call)) pending(CreateSizeError("request", size));
    });
    return call;
  }
  Peer*& peer = outgoing_peers_[static_cast<size_t>(channel)][destination];
  if (peer == nullptr) {
    peer = &AddPeer();
    peer->connection->Connect(runtime_.GetExecutor(), GetIdentity(), destination, channel);
  }
  ++peer->pending_call_count;
  peer->idle_time = 0s;
  calls_[call] = {peer, std::move(callback)};
  if (peer->queued_requests.empty() && peer->connection->GetBufferedByteCount() < kSendWindowBytes) {
    SendRequest(*peer->connection, call, {method, std::move(request)});
  } else {
    peer->queued_requests[call] = {method, std::move(request)};
  }
  return call;
}

void TcpTransport::SendRequest(PeerConnection& connection, CallId call, Request request) {
  const auto size = static_cast<uint32_t>(request.payload->size());
  CountSentBytes(connection.GetChannel(), size);
  connection.SendFrame(
      {.call_id = call, .payload_size = size, .type = FrameType::kRequest, .code = request.method},
      std::move(request.payload));
}

void TcpTransport::HandleEndOfTurn(PeerConnection& connection) {
  if (!connection.IsOutgoing()) return reply_limiter_.ServeQueuedRequests(connection);
  std::map<CallId, Request>& requests = peers_.at(&connection).queued_requests;
  while (!requests.empty() && connection.GetBufferedByteCount() < kSendWindowBytes) {
    const auto entry = requests.extract(requests.begin());
    SendRequest(connection, entry.key(), std::move(entry.mapped()));
  }
}

void TcpTransport::PrefetchAddress(const Destination& destination) {
  try {
    Resolver::GetInstance(runtime_.GetExecutor()).PrefetchHost(ParseAddress(destination.address).host);
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());  // Every call to a malformed address fails with the same message.
  }
}

void TcpTransport::CloseIdleConnections(const Destination& destination) {
  for (const auto& peers : outgoing_peers_) {
    const auto entry = peers.find(destination);
    if (entry != peers.end() && entry->second->pending_call_count == 0)
      entry->second->connection->Close("idle");
  }
}

uint64_t TcpTransport::GetTransferredByteCount() const {
  uint64_t byte_count = closed_byte_count_;
  for (const auto& [key, peer] : peers_) byte_count += peer.connection->GetTransferredByteCount();
  return byte_count;
}

uint64_t TcpTransport::CountRetransmissions(const Destination& destination, Channel channel) {
  const auto& peers = outgoing_peers_[static_cast<size_t>(channel)];
  const auto entry = peers.find(destination);
  return entry == peers.end() ? 0 : entry->second->connection->CountRetransmissions();
}

uint64_t TcpTransport::CountUnsentReplyBytes(Channel channel) const {
  uint64_t byte_count = 0;
  for (const auto& [connection, peer] : peers_) {
    if (!connection->IsOutgoing() && connection->GetChannel() == channel)
      byte_count += connection->GetBufferedByteCount();
  }
  return byte_count;
}

void TcpTransport::HandleFrame(PeerConnection& connection, Frame frame) {
  const CallId call = frame.header.call_id;
  if (frame.header.type == FrameType::kRequest) {
    if (!handler_) return SendReply(connection, call, Error(ErrorCode::kTryAgain, "the node is starting"));
    reply_limiter_.ServeRequest(
        connection, frame.header.code, std::move(frame.payload),
        [this, self = connection.shared_from_this(), call](Result<std::string> result) {
          if (!self->IsClosed()) SendReply(static_cast<PeerConnection&>(*self), call, std::move(result));
        });
  } else if (const Callback<std::string> callback = TakeCallback(call)) {
    if (frame.header.type == FrameType::kReply) return callback(std::move(frame.payload));
    callback(Error(DecodeErrorCode(frame.header.code), "{}", frame.payload));
  }
}

void TcpTransport::SendReply(PeerConnection& connection, CallId call, Result<std::string> result) {
  if (result.IsOk() && result.GetValue().size() > kMaxPeerMessageBytes) {
    result = CreateSizeError("reply", result.GetValue().size());
  }
  std::string payload = result.IsOk() ? std::move(result.GetValue()) : result.GetError().what();
  FrameHeader header{.call_id = call, .payload_size = static_cast<uint32_t>(payload.size())};
  header.type = result.IsOk() ? FrameType::kReply : FrameType::kError;
  if (!result.IsOk()) header.code = static_cast<uint8_t>(result.GetError().GetCode());
  CountSentBytes(connection.GetChannel(), payload.size());
  connection.SendFrame(header, std::move(payload));
}

void TcpTransport::HandleClose(PeerConnection& connection, std::string_view reason) {
  const auto node = peers_.extract(&connection);
  closed_byte_count_ += connection.GetTransferredByteCount();
  if (!connection.IsOutgoing()) return reply_limiter_.RemoveConnection(connection);
  // Erased first, so that a callback that retries opens a new connection.
  outgoing_peers_[static_cast<size_t>(connection.GetChannel())].erase(connection.GetDestination());
  if (node.mapped().pending_call_count == 0) return;

  const Error error(ErrorCode::kUnreachable, "connection to {} failed: {}",
                    connection.GetDestination().address, reason);
  spdlog::debug("{}", error.what());
  std::vector<CallId> failed_calls;
  for (auto& [call, pending] : calls_) {
    if (pending.peer == nullptr || pending.peer->connection.get() != &connection) continue;
    failed_calls.push_back(call);
    pending.peer = nullptr;
  }
  std::ranges::sort(failed_calls);
  for (const CallId call : failed_calls) {
    if (const Callback<std::string> callback = TakeCallback(call)) callback(error);
  }
}

TcpTransport::Peer& TcpTransport::AddPeer() {
  PeerConnection::Owner& owner = *this;
  const auto connection = std::make_shared<PeerConnection>(owner, options_.tls, options_.silence_timeout);
  return peers_[connection.get()] = {connection};
}

void TcpTransport::AcceptPeer(TcpSocket socket) {
  for (; !new_connections_.empty(); new_connections_.pop_front()) {
    const std::shared_ptr<PeerConnection> oldest = new_connections_.front().lock();
    if (!oldest || oldest->HasReceivedHello()) continue;
    if (new_connections_.size() < options_.max_handshake_count) break;
    oldest->Close("too many handshakes are in progress");
  }
  const std::shared_ptr<PeerConnection> connection = AddPeer().connection;
  new_connections_.push_back(connection);
  connection->Accept(std::move(socket), GetIdentity());
}

void TcpTransport::CountSentBytes(Channel channel, size_t payload_size) {
  if (channel != Channel::kLookup) sent_byte_count_ += sizeof(FrameHeader) + payload_size;
}

Callback<std::string> TcpTransport::TakeCallback(CallId call) {
  const auto entry = calls_.find(call);
  if (entry == calls_.end()) return {};
  PendingCall pending = std::move(entry->second);
  calls_.erase(entry);
  if (pending.peer != nullptr) {
    --pending.peer->pending_call_count;
    pending.peer->queued_requests.erase(call);
  }
  return std::move(pending.callback);
}

void TcpTransport::SweepConnections() {
  sweep_timer_ = runtime_.StartTimer(options_.sweep_interval, [this] { SweepConnections(); });
  // Times are counted in sweeps, so that a pause of this process does not expire every connection.
  std::vector<std::shared_ptr<PeerConnection>> stalled;
  std::vector<std::shared_ptr<PeerConnection>> idle;
  for (auto& [key, peer] : peers_) {
    peer.age += options_.sweep_interval;
    peer.idle_time = peer.pending_call_count > 0 ? 0s : peer.idle_time + options_.sweep_interval;
    // If a partition drops the acknowledgment of the last reply, the server gives up the connection after the
    // silence timeout. Without probes until then, only the failure of the next call would reveal that.
    peer.connection->SetFrequentProbes(peer.connection->IsOutgoing() &&
                                       peer.idle_time <=
                                           options_.silence_timeout + 2 * options_.sweep_interval);
    if (!peer.connection->HasReceivedHello() && peer.age > options_.handshake_timeout) {
      stalled.push_back(peer.connection);
    } else if (peer.connection->IsOutgoing() && peer.idle_time > options_.idle_timeout) {
      // Only the calling side knows that no request is in flight.
      idle.push_back(peer.connection);
    }
  }
  // Idle connections close first, since the callback of a failed call may start a call on one.
  for (const auto& connection : idle) connection->Close("idle");
  for (const auto& connection : stalled) connection->Close("the handshake timed out");
}

}  // namespace snapknn::net
