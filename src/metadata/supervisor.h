// Runs one etcd member so that an old or empty disk never votes. docs/metadata.md describes the protocol.
//
// A member cannot know that its disk is old, so it never restarts etcd under a previous identity. It rejoins
// a live quorum as a new learner. Without a quorum, all members stop, copy the most advanced log and start a
// new etcd cluster from it.
#pragma once

#include "metadata/supervisor_config.h"

namespace snapknn::metadata {

// Returns after SIGTERM or SIGINT. Throws if the member cannot start; later failures are logged and retried.
void RunSupervisor(const SupervisorConfig& config);

}  // namespace snapknn::metadata
