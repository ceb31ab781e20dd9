// Loopback ports for local clusters.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace snapknn::launcher {

// Returns `count` free 127.0.0.1:PORT addresses outside the kernel's ephemeral range. All launches of one
// user take turns through the ports, so a port is not handed out again while its process is starting or
// briefly down. It skips `reserved_endpoints`, and throws Error(kBusy).
std::vector<std::string> AllocateEndpoints(size_t count, const std::set<std::string>& reserved_endpoints);

// Returns whether a listener could bind `endpoint`, an IP address with a port.
bool IsEndpointFree(const std::string& endpoint);

}  // namespace snapknn::launcher
