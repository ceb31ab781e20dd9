#include "node/request_origin.h"

#include <fmt/core.h>

namespace snapknn::node {

std::optional<std::string> RequestOrigin::DescribeStaleness(Duration now, RequestAgeLimits limits) const {
  const Duration age = now - arrival_time.value();
  if (age > limits.max_age) {
    return fmt::format("the request may have waited at this node for {} ms, but the limit is {} ms",
                       age / 1ms, limits.max_age / 1ms);
  }
  if (age >= limits.grace_period && may_be_abandoned())
    return "while the request waited, this node was paused or the client closed its side of the connection";
  return std::nullopt;
}

}  // namespace snapknn::node
