// The Transport of a real process: one lazily opened TCP connection per destination and channel.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>
#include <map>

#include "base/runtime.h"
#include "net/listener.h"
#include "net/peer_connection.h"
#include "net/reply_limiter.h"
#include "net/transport.h"

namespace snapknn::net {

struct TcpTransportOptions {
  Address listen_address;
  TlsContext* tls = nullptr;  // From CreateMutualTlsContext; null for plaintext.
  // A connection fails once its peer's kernel has been silent this long. That also bounds the retransmission
  // backoff, and so the delay after a partition heals.
  std::chrono::milliseconds silence_timeout = 3s;
  // For name resolution, connecting and the handshakes together.
  std::chrono::milliseconds handshake_timeout = 15s;
  // Longer than the default snapshot interval, so that rounds reuse their connections.
  std::chrono::milliseconds idle_timeout = 120s;
  // The resolution of the last two timeouts.
  std::chrono::milliseconds sweep_interval = 1s;
  // An incoming connection must complete its handshakes before this many further ones are accepted.
  size_t max_handshake_count = SIZE_MAX;
  ReplyLimits reply_limits = {};
};

class TcpTransport : public Transport, private PeerConnection::Owner {
 public:
  // Throws Error(kInvalid) if the listen address cannot be bound.
  TcpTransport(Runtime& runtime, TcpTransportOptions options);
  // Closes the connections without running the callbacks of pending calls.
  ~TcpTransport() override;

  void SetHandler(Handler handler) override { handler_ = std::move(handler); }
  CallId StartCall(const Destination& destination, Channel channel, uint8_t method, SharedBytes request,
                   Callback<std::string> callback) override;
  void CancelCall(CallId call) override { TakeCallback(call); }
  void PrefetchAddress(const Destination& destination) override;
  void CloseIdleConnections(const Destination& destination) override;
  uint64_t GetSentByteCount() const override { return sent_byte_count_; }
  uint64_t GetTransferredByteCount() const override;
  uint64_t CountUnsentReplyBytes(Channel channel) const override;
  uint64_t CountRetransmissions(const Destination& destination, Channel channel) override;

  uint16_t GetPort() const { return listener_.GetPort(); }
  size_t GetConnectionCount() const { return peers_.size(); }

 private:
  struct Request {
    uint8_t method;
    SharedBytes payload;
  };
  struct Peer {
    std::shared_ptr<PeerConnection> connection;
    // These wait for room in the connection's output. Unlike that output, they are freed by CancelCall.
    std::map<CallId, Request> queued_requests;
    size_t pending_call_count = 0;
    std::chrono::milliseconds age{0};
    std::chrono::milliseconds idle_time{0};  // Since the last call started or was pending.
  };
  struct PendingCall {
    Peer* peer = nullptr;  // Null for a request that was never sent.
    Callback<std::string> callback;
  };

  void HandleFrame(PeerConnection& connection, Frame frame) override;
  void HandleClose(PeerConnection& connection, std::string_view reason) override;
  void HandleEndOfTurn(PeerConnection& connection) override;
  Peer& AddPeer();
  void AcceptPeer(TcpSocket socket);
  void SendRequest(PeerConnection& connection, CallId call, Request request);
  void SendReply(PeerConnection& connection, CallId call, Result<std::string> result);
  void CountSentBytes(Channel channel, size_t payload_size);
  // Removes a pending call. Returns an empty function if there is none.
  Callback<std::string> TakeCallback(CallId call);
  void SweepConnections();

  Runtime& runtime_;
  const TcpTransportOptions options_;
  Listener listener_;
  Handler handler_;
  ReplyLimiter reply_limiter_{runtime_, options_.reply_limits, handler_};
  absl::node_hash_map<const PeerConnection*, Peer> peers_;
  std::array<absl::flat_hash_map<Destination, Peer*>, kChannelCount> outgoing_peers_;
  absl::flat_hash_map<CallId, PendingCall> calls_;
  // The incoming connections since the oldest one that has not received its hello.
  std::deque<std::weak_ptr<PeerConnection>> new_connections_;
  CallId last_call_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t closed_byte_count_ = 0;  // The bytes that closed connections had transferred.
  Runtime::TimerId sweep_timer_ = 0;
};

}  // namespace snapknn::net
