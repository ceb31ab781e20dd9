// Decides from one set of simultaneous speed tests which nodes are slow.
#pragma once

#include <span>
#include <vector>

#include "base/runtime.h"
#include "protocol/peer.pb.h"

namespace snapknn::coordinator {

// A shorter test is never slow.
constexpr Duration kMaxNormalDuration = 120ms;

struct SpeedSample {
  Duration test_duration;  // Zero if the test failed.
  pb::NodeLoad load;
};

enum class Speed : uint8_t {
  kNormal,
  kSlow,
  kUnknown,  // The test failed, or the node's own work explains its duration.
};

// A node is slow if its test took several times as long as the median one, unless it is also doing much more
// work than the median node. If all nodes are overloaded alike, none is slow.
std::vector<Speed> CompareSpeeds(std::span<const SpeedSample> samples);

}  // namespace snapknn::coordinator
