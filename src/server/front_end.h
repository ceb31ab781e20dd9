// What the RESP and HTTP servers of one node share.
#pragma once

#include <array>

#include "net/socket.h"
#include "node/service.h"
#include "server/credentials.h"

namespace snapknn::server {

constexpr size_t kMaxClientConnections = 10'000;
constexpr size_t kSmallRequestBytes = 64 << 10;

// Counts lookups by the time from their parsing to their reply.
struct LookupHistogram {
  static constexpr std::array<Duration, 10> kBounds = {100us, 250us, 500us, 1ms,   2ms,
                                                       5ms,   10ms,  50ms,  250ms, 1s};

  void AddLatency(Duration latency, uint64_t count = 1) {
    counts[std::ranges::lower_bound(kBounds, latency) - kBounds.begin()] += count;
    sum += latency * count;
  }

  std::array<uint64_t, kBounds.size() + 1> counts{};
  Duration sum{};
};

struct FrontEnd {
  // While this holds, requests above kSmallRequestBytes get BUSY and connections buffer little output.
  bool IsMemoryShort() const { return buffered_byte_count > max_buffered_bytes; }

  Runtime& runtime;
  node::Service& service;
  Credentials credentials;
  net::TlsContext* tls = nullptr;  // Null for plaintext.
  size_t max_buffered_bytes = 1 << 30;
  // Closes a RESP connection that has not authenticated, or whose request or reply has stopped moving.
  Duration stall_timeout = 60s;

  size_t connection_count = 0;
  size_t buffered_byte_count = 0;  // Requests and replies of all connections.
  LookupHistogram lookup_latencies = {};
};

// One connection's share of FrontEnd::buffered_byte_count.
class BufferCharge {
 public:
  explicit BufferCharge(FrontEnd& front_end) : front_end_(front_end) {}
  BufferCharge(const BufferCharge&) = delete;
  BufferCharge& operator=(const BufferCharge&) = delete;
  ~BufferCharge() { SetByteCount(0); }

  void SetByteCount(size_t byte_count) {
    front_end_.buffered_byte_count += byte_count - std::exchange(byte_count_, byte_count);
  }

  std::string DescribeShortage() const {
    return fmt::format("the node buffers {} bytes of requests and replies, but the limit is {}",
                       front_end_.buffered_byte_count, front_end_.max_buffered_bytes);
  }

 private:
  FrontEnd& front_end_;
  size_t byte_count_ = 0;
};

}  // namespace snapknn::server
