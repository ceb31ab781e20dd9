// The bytes that one row of a write may send to the busiest node of a round. The steps hold a few copies of
// them.
#pragma once

#include "base/space.h"
#include "rpc/topology.h"

namespace snapknn::engine {

struct RowLoads {
  double item;
  double user;
  double removal;  // Of an item or a user.
  double exclusion;
};

// The labels and filters in the write come on top. An updated item also sends its stored labels.
inline RowLoads EstimateRowLoads(Space space, const rpc::Topology& topology, double mean_label_bytes = 0) {
  constexpr double kOperationBytes = 48;
  // The ID of a removed or replaced item or ball may reach every node.
  constexpr double kIdBytes = sizeof(uint64_t);
  const double vector_bytes = sizeof(float) * space.dimension;
  const double primary_count = std::min<size_t>(topology.GetLiveNodes().size(), topology.GetShardCount());
  // All items may be hot or in one region, and all exclusions may belong to one user.
  return {.item = kIdBytes + kOperationBytes + vector_bytes + mean_label_bytes,
          .user = kIdBytes + (kOperationBytes + vector_bytes) / primary_count,
          .removal = kIdBytes + kOperationBytes / primary_count,
          .exclusion = kOperationBytes};
}

}  // namespace snapknn::engine
