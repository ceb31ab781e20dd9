// Compares the segments that the coordinator expects on a node with those on its disk. The request has a
// digest of each range of IDs, and the reply lists only the ranges that differ. All IDs are ascending.
#pragma once

#include "protocol/peer.pb.h"
#include "segments/segment_format.h"

namespace snapknn::segments {

struct InventoryDifference {
  std::vector<SegmentId> unexpected_ids;  // These segments are intact.
  std::vector<SegmentId> missing_ids;     // These are absent or corrupt.
  std::vector<SegmentId> corrupt_ids;
};

pb::InventoryRequest CreateInventoryRequest(std::span<const SegmentId> expected_ids);

pb::Inventory CreateInventory(const pb::InventoryRequest& request, std::span<const SegmentId> intact_ids,
                              std::span<const SegmentId> corrupt_ids);

// `inventory` must answer the request for `expected_ids`.
InventoryDifference CompareInventory(std::span<const SegmentId> expected_ids, const pb::Inventory& inventory);

}  // namespace snapknn::segments
