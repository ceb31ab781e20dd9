// Keeps a request that changes the cluster from taking effect after its client has retried it elsewhere.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/runtime.h"

namespace snapknn::node {

// A node passes no older request to the coordinator, which applies it within kMaxFencedCallDelay or never. A
// token outlasts its promised 10 minutes by one minute, so the sum of the two must be below that.
constexpr Duration kMaxRequestAge = 45s;
constexpr Duration kMaxFencedCallDelay = 10s;

struct RequestAgeLimits {
  Duration max_age = kMaxRequestAge;
  // A client may end its output and still await the reply, so a younger request runs even then.
  Duration grace_period = 1s;
};

struct PipelinedWrite;

struct RequestOrigin {
  // Returns why the request must not take effect any more, or nothing. `arrival_time` must be set.
  std::optional<std::string> DescribeStaleness(Duration now, RequestAgeLimits limits = {}) const;

  // Writes with the same nonzero value take effect in the order of their calls.
  uint64_t connection_id = 1;
  // The request reached this machine no earlier than this monotonic time. Unset: the time of the call.
  std::optional<Duration> arrival_time;
  // Returns whether the client may have stopped waiting for the reply.
  std::function<bool()> may_be_abandoned = [] { return false; };
  std::shared_ptr<const PipelinedWrite> pipelined_write;  // Null unless the client may pipeline its writes.
};

}  // namespace snapknn::node
