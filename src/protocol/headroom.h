// Tells a client from KNN.STATUS whether the cluster would admit further rows.
#pragma once

#include <string>

#include "protocol/api.pb.h"

namespace snapknn {

struct NewRowCounts {
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  uint64_t exclusion_count = 0;
  // The encoded labels and filters beyond the mean of the stored rows, which the costs of a row include.
  double extra_label_bytes = 0;
};

// Names the resource that has no headroom for `rows`, the sizes and the remedy. The result is empty if the
// rows fit, or if `status` has no headroom yet. A row that replaces a stored one needs no lasting headroom.
std::string DescribeMissingHeadroom(const pb::ClusterStatus& status, const NewRowCounts& rows);

}  // namespace snapknn
