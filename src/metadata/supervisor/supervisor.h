// Runs one etcd member so that an old or empty disk never votes. docs/internals/metadata.md describes the
// protocol.
//
// A member cannot know that its disk is old, so it never restarts etcd under a previous identity. It rejoins
// a live quorum as a new learner. Without a quorum, the members stop, copy the most advanced log and start a
// new generation from it. That takes all members, or a majority and a proof from the nodes.
#pragma once

#include "metadata/supervisor/supervisor_config.h"

namespace snapknn::metadata {

// Returns after SIGTERM or SIGINT. Throws if the member cannot start, or if only an operator can make its
// data directory usable. Other failures are logged and retried.
void RunSupervisor(const SupervisorConfig& config);

}  // namespace snapknn::metadata
