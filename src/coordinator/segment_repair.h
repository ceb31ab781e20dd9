// Keeps every referenced segment on enough nodes, and finds the files that nothing refers to.
#pragma once

#include "coordinator/membership.h"

namespace snapknn::coordinator {

class SegmentRepair {
 public:
  SegmentRepair(CoordinatorContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Fetches the inventory of each live process that has not given one. Throws the first Error.
  Task<> FetchNewInventories(std::stop_token stop);

  // Compares inventories and copies segments until the term ends.
  Task<> RunRepairs();

  // Returns the number of segments with too few copies on live nodes that are not draining.
  uint64_t CountUnderReplicatedSegments() const;
  // Returns whether some segment has no copy on a live node.
  bool HasUnreachableSegment() const;
  // Returns whether that count reflects the inventories of all live processes.
  bool AreInventoriesCurrent() const;

 private:
  Task<> FetchInventory(rpc::NodeId node, std::stop_token stop);
  Task<> CopySegments();
  rpc::NodeId ChooseTarget(const SegmentDirectory::Entry& entry,
                           std::span<const rpc::NodeId> candidates) const;

  CoordinatorContext& context_;
  const Membership& membership_;
  std::map<rpc::NodeId, uint64_t> inventory_incarnations_;
};

}  // namespace snapknn::coordinator
