#include "coordinator/state/segment_directory.h"

#include <algorithm>

namespace snapknn::coordinator {

pb::SegmentLocation SegmentDirectory::LocateSegment(const pb::Segment& segment) const {
  pb::SegmentLocation location;
  *location.mutable_segment() = segment;
  if (const auto entry = entries_.find(segments::SegmentId::FromMessage(segment.id()));
      entry != entries_.end()) {
    location.mutable_nodes()->Assign(entry->second.nodes.begin(), entry->second.nodes.end());
  }
  return location;
}

std::vector<segments::SegmentId> SegmentDirectory::ListHeldSegments(rpc::NodeId node) const {
  const auto ids = held_segments_.find(node);
  if (ids == held_segments_.end()) return {};
  return {ids->second.begin(), ids->second.end()};
}

SegmentDirectory::Holders SegmentDirectory::FilterHolders(const Holders& holders,
                                                          const std::vector<bool>& is_counted) {
  Holders counted;
  std::ranges::copy_if(holders, std::back_inserter(counted),
                       [&](rpc::NodeId node) { return is_counted[node]; });
  return counted;
}

uint64_t SegmentDirectory::CountSegments(const std::function<bool(const Holders&)>& predicate) const {
  uint64_t segment_count = 0;
  for (const auto& [holders, count] : counts_by_holders_) {
    if (predicate(holders)) segment_count += count;
  }
  return segment_count;
}

uint64_t SegmentDirectory::CountSegmentsBelow(size_t copy_count, const std::vector<bool>& is_counted) const {
  return CountSegments(
      [&](const Holders& holders) { return FilterHolders(holders, is_counted).size() < copy_count; });
}

void SegmentDirectory::DecrementCount(const Holders& holders) {
  const auto count = counts_by_holders_.find(holders);
  if (--count->second == 0) counts_by_holders_.erase(count);
}

void SegmentDirectory::AddReference(const pb::Segment& segment) {
  Entry& entry = entries_[segments::SegmentId::FromMessage(segment.id())];
  entry.size = segment.size();
  if (entry.reference_count++ > 0) return;
  ++counts_by_holders_[entry.nodes];
  added_bytes_ += entry.size;
}

void SegmentDirectory::RemoveReference(const pb::Segment& segment) {
  const segments::SegmentId id = segments::SegmentId::FromMessage(segment.id());
  Entry& entry = entries_.at(id);
  if (--entry.reference_count > 0) return;
  for (const rpc::NodeId node : entry.nodes) {
    held_segments_[node].erase(id);
    AddGarbage(id, node);
  }
  DecrementCount(entry.nodes);
  entries_.erase(id);
}

bool SegmentDirectory::AddCopy(segments::SegmentId id, rpc::NodeId node) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return false;
  if (!held_segments_[node].insert(id).second) return true;
  Holders& holders = entry->second.nodes;
  DecrementCount(holders);
  holders.insert(std::ranges::lower_bound(holders, node), node);
  ++counts_by_holders_[holders];
  return true;
}

void SegmentDirectory::RemoveCopy(segments::SegmentId id, rpc::NodeId node) {
  if (held_segments_[node].erase(id) == 0) return;
  Holders& holders = entries_.at(id).nodes;
  DecrementCount(holders);
  holders.erase(std::ranges::find(holders, node));
  ++counts_by_holders_[holders];
}

std::vector<segments::SegmentId> SegmentDirectory::TakeGarbage(rpc::NodeId node) {
  constexpr size_t kMaxIdCount = 4096;
  absl::btree_set<segments::SegmentId>& garbage = garbage_[node];
  const auto end = std::next(garbage.begin(), static_cast<ptrdiff_t>(std::min(garbage.size(), kMaxIdCount)));
  std::vector<segments::SegmentId> ids(garbage.begin(), end);
  garbage.erase(garbage.begin(), end);
  return ids;
}

}  // namespace snapknn::coordinator
