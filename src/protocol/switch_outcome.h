// What the two clusters of a switch ask each other: the target its outcome, and the source the target's
// nodes.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/async.h"
#include "protocol/api.pb.h"

namespace snapknn {

// A source whose tool has been silent for this long ends the switch by itself.
constexpr std::chrono::seconds kSwitchRenewalTimeout{5};
constexpr std::chrono::seconds kMaxSwitchPauseLimit{16};
// Each cluster keeps the other's certificate authority in the head of its metadata.
constexpr size_t kMaxSwitchAuthorityBytes = 32 << 10;

// The last two are final.
enum class SwitchOutcome : uint8_t { kRunning, kCommitted, kAborted };

std::string_view GetSwitchOutcomeName(SwitchOutcome outcome);
// Throws Error(kInvalid).
SwitchOutcome ParseSwitchOutcome(std::string_view name);

// Answers for a node of the cluster `cluster_id` whose newest known setting is `setting`. Throws
// Error(kTryAgain) if that precedes the switch, and Error(kInvalid) if the source is another cluster.
SwitchOutcome GetSwitchOutcome(const pb::SwitchSource& source, uint64_t cluster_id,
                               const pb::ReadSetting& setting);

// Throws Error(kInvalid) if a node of the cluster `cluster_id` is not of `expected_cluster_id`, and
// Error(kTryAgain) if it has not joined any.
void RequireClusterId(std::string_view expected_cluster_id, uint64_t cluster_id);

struct PeerCluster {
  std::string cluster_id;
  std::vector<std::string> endpoints;
  std::string tls_authority;  // In PEM. Empty: no TLS.
};

// A node that is cut off repeats old answers, so each probe starts with another endpoint.
std::vector<std::string> RotateEndpoints(const google::protobuf::RepeatedPtrField<std::string>& endpoints,
                                         size_t probe_index);

// Each function asks a node of the other cluster, without credentials, and throws Error if none answers
// within a few seconds. An empty function means that no other cluster is reachable.
struct SwitchProbe {
  std::function<Task<SwitchOutcome>(pb::SwitchSource)> get_outcome;
  std::function<Task<pb::RoutingTable>(PeerCluster)> get_target_nodes;  // The table has no shards.
};

}  // namespace snapknn
