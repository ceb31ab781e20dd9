// Decides which node keeps an image of each partition, and takes the partition over when its owner fails.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/topology.h"

namespace snapknn::coordinator {

// Sets placement.standby_groups for the final owners of `placement`. One owner's standbys are on as many
// nodes as would rebuild its partitions. Those of `previous` stay as far as they are still eligible and even.
void AssignStandbyOwners(const pb::Placement& previous, pb::Placement& placement,
                         uint32_t max_direct_node_count);

// Gives each partition of placement.plan whose owner `is_lost` to its standby owner, if that is one of the
// ascending `receivers`.
void PromoteStandbyOwners(const pb::Placement& previous, pb::Placement& placement,
                          absl::FunctionRef<bool(rpc::NodeId)> is_lost,
                          std::span<const rpc::NodeId> receivers);

}  // namespace snapknn::coordinator
