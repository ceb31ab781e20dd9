// Turns the bodies of HTTP requests into requests. Every function throws Error(kInvalid).
#pragma once

#include <string_view>

#include "node/service.h"

namespace snapknn::server {

pb::WriteRequest ParseJsonWrite(std::string_view body, const ClusterConfig& config);
node::LookupRequest ParseJsonLookup(std::string_view body, uint32_t k);
pb::SnapshotRequest ParseJsonSnapshot(std::string_view body);

}  // namespace snapknn::server
