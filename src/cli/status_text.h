// The readable form of a cluster's status.
#pragma once

#include <string>

#include "protocol/api.pb.h"

namespace snapknn::cli {

std::string FormatStatus(const pb::ClusterStatus& status);

}  // namespace snapknn::cli
