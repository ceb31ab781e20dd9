#include "coordinator/segment_directory.h"

namespace snapknn::coordinator {

pb::SegmentLocation SegmentDirectory::LocateSegment(const pb::Segment& segment) const {
  pb::SegmentLocation location;
  *location.mutable_segment() = segment;
  if (const auto entry = entries_.find(storage::SegmentId::FromMessage(segment.id()));
      entry != entries_.end()) {
    location.mutable_nodes()->Assign(entry->second.nodes.begin(), entry->second.nodes.end());
  }
  return location;
}

void SegmentDirectory::AddReference(const pb::Segment& segment) {
  Entry& entry = entries_[storage::SegmentId::FromMessage(segment.id())];
  entry.size = segment.size();
  ++entry.reference_count;
}

void SegmentDirectory::RemoveReference(const pb::Segment& segment) {
  const storage::SegmentId id = storage::SegmentId::FromMessage(segment.id());
  Entry& entry = entries_.at(id);
  if (--entry.reference_count > 0) return;
  for (const rpc::NodeId node : entry.nodes) {
    held_segments_[node].erase(id);
    AddGarbage(id, node);
  }
  entries_.erase(id);
}

bool SegmentDirectory::AddCopy(storage::SegmentId id, rpc::NodeId node) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return false;
  if (held_segments_[node].insert(id).second) entry->second.nodes.push_back(node);
  return true;
}

void SegmentDirectory::RemoveCopy(storage::SegmentId id, rpc::NodeId node) {
  if (held_segments_[node].erase(id) > 0) std::erase(entries_.at(id).nodes, node);
}

}  // namespace snapknn::coordinator
