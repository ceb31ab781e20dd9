// Request-reply messaging between nodes. Protocol code reaches the network only through Transport.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "net/identity.h"

namespace snapknn::net {

// Each channel has its own connection to a peer, so that a bulk transfer cannot delay a heartbeat.
// kBackground carries checkpoints and repairs, and queues few bytes in front of the other channels.
// kHeartbeat carries only the small calls that prove a node alive, so no client's request queues before them.
enum class Channel : uint8_t { kControl, kBulk, kLookup, kBackground, kHeartbeat };
constexpr size_t kChannelCount = 5;

constexpr size_t kMaxPeerMessageBytes = size_t{1} << 30;

// Methods are called on the event loop, and callbacks run on it, never inside the call that took them.
class Transport {
 public:
  using CallId = uint64_t;
  // Calls `reply` once, inside the call or later. An Error reaches the caller with its code and message.
  using Handler = std::function<void(uint8_t method, std::string request, Callback<std::string> reply)>;

  virtual ~Transport() = default;

  virtual void SetHandler(Handler handler) = 0;

  // The handler receives only the calls that are meant for `identity`.
  void SetIdentity(Identity identity) { identity_ = std::move(identity); }
  const Identity& GetIdentity() const { return identity_; }

  // Delivers `request` at most once to the handler of `destination`, and to no other. Calls may be reordered.
  // The callback gets Error(kUnreachable) if the connection fails or leads to another process. There is no
  // timeout.
  virtual CallId StartCall(const Destination& destination, Channel channel, uint8_t method,
                           SharedBytes request, Callback<std::string> callback) = 0;

  // After this call the callback does not run, and the request may be discarded. Ignores a completed call.
  virtual void CancelCall(CallId call) = 0;

  // Resolves the host name of `destination` in advance, so that a later call does not wait for the DNS
  // server.
  virtual void PrefetchAddress(const Destination& /*destination*/) {}

  // Closes the connections to `destination` that have no pending call.
  virtual void CloseIdleConnections(const Destination& destination) = 0;

  // Returns the bytes of requests and replies sent so far, framing included and Channel::kLookup excluded.
  virtual uint64_t GetSentByteCount() const = 0;
  // Returns the bytes that have passed this node's sockets so far, in both directions and on all channels.
  virtual uint64_t GetTransferredByteCount() const { return GetSentByteCount(); }
  // Returns the packets that the current connection to `destination` has sent again, or 0 without one.
  virtual uint64_t CountRetransmissions(const Destination& /*destination*/, Channel /*channel*/) { return 0; }
  // Returns the bytes of the replies on `channel` that wait for the network.
  virtual uint64_t CountUnsentReplyBytes(Channel /*channel*/) const { return 0; }

 private:
  Identity identity_;
};

}  // namespace snapknn::net
