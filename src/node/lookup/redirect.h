// Decides whether a node redirects a Redis Cluster client.
#pragma once

#include <string_view>

#include "rpc/topology.h"

namespace snapknn::node {

// Returns the endpoint of the user's primary, or an empty string if the node at `own_endpoint` should answer.
std::string_view FindRedirect(const rpc::Topology& topology, std::string_view own_endpoint, uint64_t user_id);

// For a node that cannot confirm the newest snapshot. Returns the endpoint of the user's backup if the node
// is the primary, and otherwise an empty string.
std::string_view FindFallbackRedirect(const rpc::Topology& topology, std::string_view own_endpoint,
                                      uint64_t user_id);

}  // namespace snapknn::node
