#include "segments/inventory.h"

#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"

namespace snapknn::segments {
namespace {

// IDs are ordered by GC generation, so the segments that were written or deleted together share few ranges.
constexpr size_t kIdsPerRange = 128;

uint64_t ComputeDigest(std::span<const SegmentId> ids) { return XXH3_64bits(ids.data(), ids.size_bytes()); }

std::span<const SegmentId> GetRange(std::span<const SegmentId> expected_ids, size_t range) {
  expected_ids = expected_ids.subspan(std::min(expected_ids.size(), range * kIdsPerRange));
  return expected_ids.first(std::min(expected_ids.size(), kIdsPerRange));
}

}  // namespace

pb::InventoryRequest CreateInventoryRequest(std::span<const SegmentId> expected_ids) {
  pb::InventoryRequest request;
  request.add_digests(ComputeDigest(GetRange(expected_ids, 0)));
  for (size_t range = 1; range * kIdsPerRange < expected_ids.size(); ++range) {
    AppendValue(*request.mutable_boundary_ids(), expected_ids[range * kIdsPerRange]);
    request.add_digests(ComputeDigest(GetRange(expected_ids, range)));
  }
  return request;
}

pb::Inventory CreateInventory(const pb::InventoryRequest& request, std::span<const SegmentId> intact_ids,
                              std::span<const SegmentId> corrupt_ids) {
  const std::vector<SegmentId> boundary_ids = CopyArray<SegmentId>(request.boundary_ids());
  pb::Inventory inventory;
  auto first = intact_ids.begin();
  for (uint32_t range = 0; const uint64_t digest : request.digests()) {
    const auto end = range < boundary_ids.size()
                         ? std::lower_bound(first, intact_ids.end(), boundary_ids[range])
                         : intact_ids.end();
    const std::span<const SegmentId> ids(std::exchange(first, end), end);
    if (ComputeDigest(ids) != digest) {
      inventory.add_differing_ranges(range);
      inventory.mutable_intact_ids()->append(ViewBytes(ids));
    }
    ++range;
  }
  inventory.mutable_corrupt_ids()->assign(ViewBytes(corrupt_ids));
  return inventory;
}

InventoryDifference CompareInventory(std::span<const SegmentId> expected_ids,
                                     const pb::Inventory& inventory) {
  std::vector<SegmentId> compared_ids;
  for (const uint32_t range : inventory.differing_ranges())
    std::ranges::copy(GetRange(expected_ids, range), std::back_inserter(compared_ids));
  const std::vector<SegmentId> intact_ids = CopyArray<SegmentId>(inventory.intact_ids());
  InventoryDifference difference{.corrupt_ids = CopyArray<SegmentId>(inventory.corrupt_ids())};
  std::ranges::set_difference(intact_ids, compared_ids, std::back_inserter(difference.unexpected_ids));
  std::ranges::set_difference(compared_ids, intact_ids, std::back_inserter(difference.missing_ids));
  return difference;
}

}  // namespace snapknn::segments
