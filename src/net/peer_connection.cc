#include "net/peer_connection.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>

#include "net/connector.h"

namespace snapknn::net {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::chrono::seconds kFrequentKeepAlive{1};
constexpr std::chrono::seconds kIdleKeepAlive{300};

}  // namespace

PeerConnection::PeerConnection(Owner& owner, TlsContext* tls, std::chrono::milliseconds silence_timeout)
    : owner_(owner), tls_(tls), silence_timeout_(silence_timeout) {}

void PeerConnection::Connect(const boost::asio::any_io_executor& executor, const Identity& own_identity,
                             const Destination& destination, Channel channel) {
  destination_ = destination;
  server_identity_ = GetExpectedIdentity(own_identity, destination);
  channel_ = channel;
  is_outgoing_ = true;
  SendHello();

  // Posted, because a malformed address closes the connection at once.
  boost::asio::post(executor, [this, self = shared_from_this(), executor] {
    boost::asio::co_spawn(executor, OpenSocket(), [self](const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
    });
  });
}

Task<> PeerConnection::OpenSocket() {
  const ConnectOptions options{.configure_socket = [timeout = silence_timeout_](TcpSocket& socket) {
    SetSilenceTimeout(socket, timeout);
    // Lets a restarting node bind its listen port even if the kernel chose it as this socket's source port.
    error_code ignored;
    std::ignore = socket.set_option(TcpSocket::reuse_address(true), ignored);
  }};
  try {
    const Address address = ParseAddress(destination_.address);
    TcpSocket socket = co_await ConnectSocket(address, options);
    if (!IsClosed()) Start(std::move(socket), tls_, Socket::Side::kClient);
  } catch (const Error& error) {
    Close(error.what());
  }
}

void PeerConnection::Accept(TcpSocket socket, const Identity& own_identity) {
  server_identity_ = own_identity;
  error_code ignored;
  const tcp::endpoint source = socket.remote_endpoint(ignored);
  destination_.address = FormatAddress({source.address().to_string(), source.port()});
  SetSilenceTimeout(socket, silence_timeout_);
  SetKeepAlive(socket, kIdleKeepAlive);
  // Sent at once, so that a peer of another version can report both versions.
  SendHello();
  Start(std::move(socket), tls_, Socket::Side::kServer);
}

void PeerConnection::SendHello() {
  Frame hello = CreateHello(channel_, server_identity_);
  SendFrame(hello.header, std::move(hello.payload));
}

void PeerConnection::HandleHello(const Frame& hello) {
  const Identity identity = DecodeIdentity(hello.payload);
  if (is_outgoing_) {
    if (const auto mismatch = FindIdentityMismatch(server_identity_, identity)) return Close(*mismatch);
  } else {
    // This follows every restart, so it is not logged. The caller reports it once it has read this side's
    // hello.
    if (FindIdentityMismatch(identity, server_identity_)) return CloseAfterReplies();
    channel_ = static_cast<Channel>(hello.header.code);
  }
  has_received_hello_ = true;
  if (channel_ == Channel::kBackground) LimitSendBuffer(GetTcpSocket());
}

void PeerConnection::SetFrequentProbes(bool are_frequent) {
  if (!IsEstablished() || std::exchange(has_frequent_probes_, are_frequent) == are_frequent) return;
  SetKeepAlive(GetTcpSocket(), are_frequent ? kFrequentKeepAlive : kIdleKeepAlive);
}

bool PeerConnection::ConsumeInput(std::string_view& input) {
  while (!input.empty() && !IsClosed() && !IsClosing()) {
    std::optional<Frame> frame;
    try {
      frame = parser_.Parse(input);
      if (frame && frame->header.type == FrameType::kHello) {
        HandleHello(*frame);
        continue;
      }
    } catch (const Error& error) {
      if (is_outgoing_ || has_received_hello_) {
        Close(error.what());
      } else {
        spdlog::warn("refused the peer connection from {}: {}", destination_.address, error.what());
        CloseAfterReplies();
      }
      break;
    }
    if (!frame) break;
    if ((frame->header.type == FrameType::kRequest) == is_outgoing_) {
      Close("received a frame of the opposite direction");
    } else {
      owner_.HandleFrame(*this, std::move(*frame));
    }
  }
  return true;
}

}  // namespace snapknn::net
