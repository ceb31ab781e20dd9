// Describes the cluster for operators.
#pragma once

#include "coordinator/membership.h"

namespace snapknn::coordinator {

// `busy_nodes` are those that the current step waits for.
pb::ClusterStatus DescribeCluster(const CoordinatorContext& context, const Membership& membership,
                                  const std::set<rpc::NodeId>& busy_nodes);

}  // namespace snapknn::coordinator
