#include "server/connection_limits.h"

#include <algorithm>

namespace snapknn::server {

ConnectionLimits ComputeConnectionLimits(size_t descriptor_limit, size_t peer_connection_count) {
  constexpr size_t kMinReservedCount = 1'000;
  constexpr size_t kExcessShareDivisor = 22;  // One excess connection per listener for 20 clients.
  const size_t reserved_count =
      std::min(descriptor_limit / 2, std::max(kMinReservedCount, 2 * peer_connection_count));
  const size_t available_count = descriptor_limit - reserved_count;
  const size_t excess_count = std::min(kMaxExcessConnections, available_count / kExcessShareDivisor);
  return {std::min(kMaxClientConnections, available_count - 2 * excess_count), excess_count};
}

}  // namespace snapknn::server
