// Decides from simultaneous tests which nodes are faulty, and which are only busy.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "coordinator/membership/node_fault.h"

namespace snapknn::coordinator {

// A node is faulty only if it does this many times worse than its peers.
constexpr int kMaxPeerRatio = 6;
// A shorter test is never slow.
constexpr Duration kMaxNormalDuration = 120ms;
// A shorter disk test is never slow.
constexpr double kMaxNormalDiskSeconds = 1;
constexpr double kMaxNormalLoopDelayFraction = 0.1;

struct SpeedSample {
  Duration test_duration;  // Zero if the test failed before its timeout.
  pb::NodeLoad load;
  std::string error;  // Set if the test failed or timed out.
};

enum class Speed : uint8_t {
  kNormal,
  kSlow,
  kUnreachable,  // The test failed, although that of another remote node did not.
  kBlocked,      // The node gets CPU time when it asks, but its compute jobs use none.
  kUnknown,      // Too few tests completed, or the node's own work explains the duration.
};

// Returns the median of each field that the functions below compare. `loads` must not be empty.
pb::NodeLoad GetMedianLoad(std::span<const pb::NodeLoad* const> loads);
// Returns whether the node's own transfers explain a slow or lossy link.
bool IsLinkBusy(const pb::NodeLoad& load, const pb::NodeLoad& median_load);
// Returns whether the node's own use of the CPU or the network explains a long speed test.
bool IsBusy(const pb::NodeLoad& load, const pb::NodeLoad& median_load);

// Returns whether the node's event loop is often late, so that everything that it times or answers is too.
bool IsLoopDelayed(const pb::NodeLoad& load);

// A node is slow if its test took several times as long as the median one, unless it is busy. If all nodes
// are overloaded alike, none is slow, and if the median disk test takes long, none is blocked.
std::vector<Speed> CompareSpeeds(std::span<const SpeedSample> samples, const pb::NodeLoad& median_load);

// The results of these two have no cause if the node is healthy.
pb::NodeFault DescribeFault(Speed speed, const SpeedSample& sample);
// A disk is faulty if it fails reads, or if its test is several times as slow as the median one although the
// node transfers far less than the median disk can.
pb::NodeFault FindDiskFault(const pb::NodeLoad& load, const pb::NodeLoad& median_load);

}  // namespace snapknn::coordinator
