// The segments that the metadata refers to, and the nodes that hold them. Locations are never stored: a new
// coordinator learns them from the nodes' inventories.
#pragma once

#include <map>
#include <set>

#include "protocol/peer.pb.h"
#include "rpc/topology.h"
#include "storage/segment_format.h"

namespace snapknn::coordinator {

class SegmentDirectory {
 public:
  struct Entry {
    uint64_t size = 0;
    uint32_t reference_count = 0;
    std::vector<rpc::NodeId> nodes;
  };

  const std::map<storage::SegmentId, Entry>& GetEntries() const { return entries_; }
  pb::SegmentLocation LocateSegment(const pb::Segment& segment) const;
  std::set<storage::SegmentId> GetHeldSegments(rpc::NodeId node) { return held_segments_[node]; }

  void AddReference(const pb::Segment& segment);
  // The copies of a segment without references become garbage.
  void RemoveReference(const pb::Segment& segment);

  // Returns false for an unreferenced segment.
  bool AddCopy(storage::SegmentId id, rpc::NodeId node);
  void RemoveCopy(storage::SegmentId id, rpc::NodeId node);

  // `id` must be certain never to be referenced again.
  void AddGarbage(storage::SegmentId id, rpc::NodeId node) { garbage_[node].insert(id); }
  std::set<storage::SegmentId> TakeGarbage(rpc::NodeId node) { return std::exchange(garbage_[node], {}); }

 private:
  std::map<storage::SegmentId, Entry> entries_;
  std::map<rpc::NodeId, std::set<storage::SegmentId>> held_segments_;
  std::map<rpc::NodeId, std::set<storage::SegmentId>> garbage_;
};

}  // namespace snapknn::coordinator
