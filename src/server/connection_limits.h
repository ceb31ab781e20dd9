// Divides a node's file descriptors, so that client connections cannot take those of its files and peers.
#pragma once

#include <cstddef>

namespace snapknn::server {

constexpr size_t kMaxClientConnections = 10'000;
constexpr size_t kMaxExcessConnections = 1'000;

struct ConnectionLimits {
  size_t GetDescriptorCount() const { return client_count + 2 * excess_count; }

  size_t client_count = kMaxClientConnections;
  // Past client_count, each of the two listeners still accepts this many connections.
  size_t excess_count = kMaxExcessConnections;
};

// Returns the limits that fit into `descriptor_limit` beside a reserve for files and peer connections.
ConnectionLimits ComputeConnectionLimits(size_t descriptor_limit, size_t peer_connection_count);

}  // namespace snapknn::server
