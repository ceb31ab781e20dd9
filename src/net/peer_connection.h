// One connection between two nodes: connecting, the handshake and the exchange of frames.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <chrono>
#include <memory>

#include "base/async.h"
#include "net/address.h"
#include "net/connection.h"
#include "net/frame.h"

namespace snapknn::net {

class PeerConnection : public Connection {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Receives every frame after a hello that has passed the identity check.
    virtual void HandleFrame(PeerConnection& connection, Frame frame) = 0;
    virtual void HandleClose(PeerConnection& connection, std::string_view reason) = 0;
    virtual void HandleEndOfTurn(PeerConnection& connection) = 0;
  };

  // `tls` is null for plaintext. See SetSilenceTimeout for `silence_timeout`.
  PeerConnection(Owner& owner, TlsContext* tls, std::chrono::milliseconds silence_timeout);

  // Call one of these two, once. Connect never calls the owner inside the call.
  void Connect(const boost::asio::any_io_executor& executor, const Identity& own_identity,
               const Destination& destination, Channel channel);
  void Accept(TcpSocket socket, const Identity& own_identity);

  // `payload` is a std::string or SharedBytes of header.payload_size bytes.
  template <typename Payload>
  void SendFrame(const FrameHeader& header, Payload payload) {
    AppendValue(GetOutput().GetTail(), header);
    GetOutput().Append(std::move(payload));
    ScheduleTurn();
  }

  // During and just after a call, frequent keep-alive probes detect a peer that has lost the connection.
  // Otherwise probes are rare, since a cluster has very many idle connections.
  void SetFrequentProbes(bool are_frequent);

  // If the peer connected, this has only its source address.
  const Destination& GetDestination() const { return destination_; }
  Channel GetChannel() const { return channel_; }
  using Connection::GetBufferedByteCount;
  bool IsOutgoing() const { return is_outgoing_; }
  bool HasReceivedHello() const { return has_received_hello_; }
  uint64_t CountRetransmissions() { return IsEstablished() ? net::CountRetransmissions(GetTcpSocket()) : 0; }

 private:
  bool ConsumeInput(std::string_view& input) override;
  std::span<char> GetPayloadSpace() override { return parser_.GetPayloadSpace(); }
  void HandleClose(std::string_view reason) override { owner_.HandleClose(*this, reason); }
  void HandleEndOfTurn() override { owner_.HandleEndOfTurn(*this); }
  void SendHello();
  // Throws Error(kInvalid) for a malformed hello.
  void HandleHello(const Frame& hello);
  Task<> OpenSocket();

  Owner& owner_;
  TlsContext* tls_;
  std::chrono::milliseconds silence_timeout_;
  Destination destination_;
  Identity server_identity_;  // Of the accepting side, as this side sends it in its hello.
  FrameParser parser_;
  Channel channel_ = Channel::kControl;
  bool is_outgoing_ = false;
  bool has_received_hello_ = false;
  bool has_frequent_probes_ = false;
};

}  // namespace snapknn::net
