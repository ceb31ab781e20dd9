// What the RESP and HTTP servers of one node share.
#pragma once

#include <array>

#include "net/socket.h"
#include "node/service.h"
#include "server/credentials.h"

namespace snapknn {

constexpr size_t kMaxClientConnections = 10'000;

// Counts lookups by the time from their parsing to their reply.
struct LookupHistogram {
  static constexpr std::array<Duration, 10> kBounds = {100us, 250us, 500us, 1ms,   2ms,
                                                       5ms,   10ms,  50ms,  250ms, 1s};

  void AddLatency(Duration latency) {
    ++counts[std::ranges::lower_bound(kBounds, latency) - kBounds.begin()];
    sum += latency;
  }

  std::array<uint64_t, kBounds.size() + 1> counts{};
  Duration sum{};
};

struct FrontEnd {
  Runtime& runtime;
  Service& service;
  Credentials credentials;
  TlsContext* tls = nullptr;  // Null for plaintext.
  size_t connection_count = 0;
  LookupHistogram lookup_latencies = {};
};

}  // namespace snapknn
