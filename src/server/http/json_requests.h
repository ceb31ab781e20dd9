// Turns the bodies of HTTP requests into requests. Every function throws Error(kInvalid), and
// Error(kBusy) if the node lacks the memory for a large body.
#pragma once

#include <string>

#include "node/service.h"

namespace snapknn::server {

pb::WriteRequest ParseJsonWrite(std::string body, const ClusterConfig& config);
node::LookupRequest ParseJsonLookup(std::string body, const ClusterConfig& config);
node::SearchRequest ParseJsonSearch(std::string body, const ClusterConfig& config);
pb::SnapshotRequest ParseJsonSnapshot(std::string body);
pb::AdminRequest ParseJsonSettings(std::string body);

}  // namespace snapknn::server
