// Finds the extent of a partial partition, in which all nodes reach the coordinator but not each other.
#pragma once

#include "coordinator/failure_scores.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

// Has both ends of `link` ping every live node. Each end then names one side of the partition, and the result
// is the smaller side. It is empty unless both ends confirm that the link is cut.
Task<std::vector<rpc::NodeId>> FindSmallerSide(Runtime& runtime, rpc::Rpc& rpc,
                                               std::shared_ptr<const rpc::Topology> topology, FailedLink link,
                                               std::stop_token stop);

}  // namespace snapknn::coordinator
