// Brings the target of a switch to a snapshot that can follow one of the source.
#pragma once

#include <chrono>
#include <optional>

#include "tools/client/client.h"

namespace snapknn::transfer {

using SwitchClock = std::chrono::steady_clock;

struct PublishedState {
  pb::SnapshotRecord record;
  client::SourceOffsets offsets;
};

// Reads the newest snapshot. If newer ones replace it meanwhile, it starts over until `deadline`.
PublishedState ReadPublishedState(client::Client& client, bool ignores_offsets,
                                  SwitchClock::time_point deadline);

// Makes the target publish a snapshot that can follow the source's snapshot `goal`. Its cutoff is taken after
// `goal` was published, so it also has the writes without SOURCE that both clusters had acknowledged by then.
// `client` has no retries. `target` is what an earlier call has read from the target, and is updated. Returns
// what the target still lacks at `deadline`, if anything.
std::optional<std::string> CatchUpWithSource(client::Client& client,
                                             std::chrono::milliseconds request_timeout,
                                             const PublishedState& goal, PublishedState& target,
                                             SwitchClock::time_point deadline);

}  // namespace snapknn::transfer
