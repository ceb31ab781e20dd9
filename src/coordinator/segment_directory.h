// The segments that the metadata refers to, and the nodes that hold them. Locations are never stored: a new
// coordinator learns them from the nodes' inventories.
#pragma once

#include <map>
#include <set>

#include "protocol/peer.pb.h"
#include "rpc/topology.h"
#include "storage/segment_format.h"

namespace snapknn {

class SegmentDirectory {
 public:
  struct Entry {
    uint64_t size = 0;
    uint32_t reference_count = 0;
    std::vector<NodeId> nodes;
  };

  const std::map<SegmentId, Entry>& GetEntries() const { return entries_; }
  pb::SegmentLocation LocateSegment(const pb::Segment& segment) const;
  std::set<SegmentId> GetHeldSegments(NodeId node) { return held_segments_[node]; }

  void AddReference(const pb::Segment& segment);
  // The copies of a segment without references become garbage.
  void RemoveReference(const pb::Segment& segment);

  // Returns false for an unreferenced segment.
  bool AddCopy(SegmentId id, NodeId node);
  void RemoveCopy(SegmentId id, NodeId node);

  // `id` must be certain never to be referenced again.
  void AddGarbage(SegmentId id, NodeId node) { garbage_[node].insert(id); }
  std::set<SegmentId> TakeGarbage(NodeId node) { return std::exchange(garbage_[node], {}); }

 private:
  std::map<SegmentId, Entry> entries_;
  std::map<NodeId, std::set<SegmentId>> held_segments_;
  std::map<NodeId, std::set<SegmentId>> garbage_;
};

}  // namespace snapknn
