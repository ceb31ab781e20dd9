// The Prometheus metrics of a node. docs/manual/monitoring.md lists them.
#pragma once

#include "server/front_end.h"

namespace snapknn::server {

// `status` is null if the coordinator does not answer; only the node's own metrics remain.
std::string FormatMetrics(const FrontEnd& front_end, const node::Readiness& readiness,
                          const pb::ClusterStatus* status);

}  // namespace snapknn::server
