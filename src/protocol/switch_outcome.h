// How the target of a switch learns whether the source has committed it.
#pragma once

#include <functional>
#include <string_view>

#include "base/async.h"
#include "protocol/api.pb.h"

namespace snapknn {

// A source whose tool has been silent for this long ends the switch by itself.
constexpr std::chrono::seconds kSwitchRenewalTimeout{5};
constexpr std::chrono::seconds kMaxSwitchPauseLimit{16};
// The target keeps the source's certificate authority in the head of its metadata.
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

// Asks a node of the source, without credentials. Throws Error if none answers within a few seconds.
using SwitchProbe = std::function<Task<SwitchOutcome>(pb::SwitchSource)>;

}  // namespace snapknn
