// The cluster version says which formats and messages the nodes may use. Head.format_version stores it, and
// keeps out the processes that do not support it. The next placement copies it, which activates it.
#pragma once

#include "coordinator/membership/membership.h"
#include "protocol/release.h"

namespace snapknn::coordinator {

// Throws Error(kInvalid) unless `supported` contains `cluster_version`.
void RequireSupportedVersion(VersionRange supported, uint32_t cluster_version);

// Raises the version in `head` to the highest one that a member supports. Throws Error(kInvalid) if another
// member, a joining node or this process, whose range is `own_versions`, does not support that one.
void FinalizeUpgrade(const Membership& membership, VersionRange own_versions, pb::Head& head);

}  // namespace snapknn::coordinator
