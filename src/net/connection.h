// A connection on the event loop, and the base class of the peer and RESP protocols.
//
// One turn makes at most one read, hands the input to the protocol, and makes at most one write. The read
// buffer belongs to the thread, so an idle connection holds no buffer. A large payload bypasses that buffer.
//
// When a socket becomes readable, its input is consumed at once, and the turn that writes follows the reads
// of all other ready sockets. Consecutive writes wake a client's thread less often
// (journal/design/lookups.md).
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/buffers.h"
#include "net/socket.h"

namespace snapknn::net {

// Must be owned by a shared_ptr. Not thread-safe.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  virtual ~Connection() = default;

  // Starts the transfers on a connected socket. Output may be queued before. `tls` is null for plaintext.
  void Start(TcpSocket socket, TlsContext* tls, Socket::Side side);

  // Discards the queued output and calls HandleClose, unless the connection is already closed.
  void Close(std::string_view reason);
  // The same without HandleClose, for the destructor of the connection's owner.
  void CloseSilently();

  bool IsEstablished() const { return state_ == State::kOpen; }
  bool IsClosed() const { return state_ == State::kClosed; }
  uint64_t GetTransferredByteCount() const { return transferred_byte_count_; }

 protected:
  // Removes a prefix of `input`, which may be empty, in every turn. Returns false if the protocol is blocked.
  // The rest is then offered again after ScheduleTurn, or after output has been written.
  virtual bool ConsumeInput(std::string_view& input) = 0;
  // Returns where the next input belongs, if it is part of a large payload, so that the socket writes it
  // there.
  virtual std::span<char> GetPayloadSpace() { return {}; }
  // Returns the size of any other read. What the protocol does not consume of it stays buffered.
  virtual size_t GetMaxReadBytes() const { return SIZE_MAX; }
  virtual void HandleClose(std::string_view reason) = 0;
  virtual void HandleEndOfTurn() {}
  // While this holds, the end of the input does not close the connection.
  virtual bool HasPendingReplies() const { return false; }

  // Call ScheduleTurn after appending. Output that is appended before the turn shares one write.
  OutputQueue& GetOutput() { return output_; }
  void ScheduleTurn();
  // Runs a turn at once. Must not be called inside one.
  void RunTurn();

  // Discards further input, and ends the output after the pending replies. The socket stays open until the
  // peer closes it, since closing it with unread input would reset the connection and lose the last reply.
  void CloseAfterReplies() { is_closing_ = true; }
  bool IsClosing() const { return is_closing_; }

  // Valid while IsEstablished.
  TcpSocket& GetTcpSocket() { return socket_->GetTcpSocket(); }
  // Returns an upper bound on the input that has arrived, without what ConsumeInput has just been offered.
  size_t CountWaitingBytes() { return backlog_byte_count_ + socket_->CountUnreadBytes(); }
  // Returns whether the protocol has consumed all input, and the event loop watches the socket for more.
  bool IsInputDrained() const { return is_waiting_for_input_ && backlog_.empty(); }
  bool IsOutputBlocked() const { return is_waiting_for_output_; }
  size_t GetBacklogByteCount() const { return backlog_byte_count_; }
  size_t GetBufferedByteCount() const { return backlog_byte_count_ + output_.GetRetainedByteCount(); }

  // A client that sends a whole pipeline before it reads would deadlock with a server that stops reading
  // while its output is blocked. So in that state, up to `byte_count` bytes of input are still buffered.
  void SetReadAheadLimit(size_t byte_count);

 private:
  enum class State : uint8_t { kCreated, kHandshaking, kOpen, kClosed };

  void ContinueHandshake();
  void HandleReadable();
  bool CanRead() const;
  std::string_view ReadInput();
  bool OfferInput(std::string_view input);
  bool WriteOutput();
  void WaitForSocket(TcpSocket::wait_type event, bool& is_waiting);

  std::optional<Socket> socket_;
  OutputQueue output_;
  std::list<std::string> backlog_;  // Input that a blocked protocol has not consumed.
  size_t backlog_byte_count_ = 0;
  size_t read_ahead_limit_ = 0;
  uint64_t transferred_byte_count_ = 0;
  State state_ = State::kCreated;
  bool is_turn_pending_ = false;  // A turn is posted, or the current one has yet to write.
  bool is_waiting_for_input_ = false;
  bool is_waiting_for_output_ = false;
  bool is_waiting_for_error_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool is_closing_ = false;
};

}  // namespace snapknn::net
