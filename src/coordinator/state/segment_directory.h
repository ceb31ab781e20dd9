// The segments that the metadata refers to, and the nodes that hold them. Locations are never stored: a new
// coordinator learns them from the nodes' inventories.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>

#include "protocol/peer.pb.h"
#include "rpc/topology.h"
#include "segments/segment_format.h"

namespace snapknn::coordinator {

class SegmentDirectory {
 public:
  using Holders = absl::InlinedVector<rpc::NodeId, 4>;  // Ascending.

  struct Entry {
    uint64_t size = 0;
    uint32_t reference_count = 0;
    Holders nodes;
  };

  static Holders FilterHolders(const Holders& holders, const std::vector<bool>& is_counted);

  // Any change of the directory invalidates the iterators.
  const absl::btree_map<segments::SegmentId, Entry>& GetEntries() const { return entries_; }
  pb::SegmentLocation LocateSegment(const pb::Segment& segment) const;
  // Returns ascending IDs.
  std::vector<segments::SegmentId> ListHeldSegments(rpc::NodeId node) const;
  // Counts the segments whose holders satisfy `predicate`. The time follows the number of distinct sets of
  // holders, and not that of the segments.
  uint64_t CountSegments(const std::function<bool(const Holders&)>& predicate) const;
  // Counts the segments that have fewer than `copy_count` copies on the nodes for which `is_counted` is true.
  uint64_t CountSegmentsBelow(size_t copy_count, const std::vector<bool>& is_counted) const;

  // Returns the total size of all segments that have ever had a reference.
  uint64_t GetAddedBytes() const { return added_bytes_; }

  void AddReference(const pb::Segment& segment);
  // The copies of a segment without references become garbage.
  void RemoveReference(const pb::Segment& segment);

  // Returns false for an unreferenced segment.
  bool AddCopy(segments::SegmentId id, rpc::NodeId node);
  void RemoveCopy(segments::SegmentId id, rpc::NodeId node);

  // `id` must be certain never to be referenced again.
  void AddGarbage(segments::SegmentId id, rpc::NodeId node) { garbage_[node].insert(id); }
  // Returns as much of the node's garbage as one heartbeat should carry.
  std::vector<segments::SegmentId> TakeGarbage(rpc::NodeId node);

 private:
  void DecrementCount(const Holders& holders);

  absl::btree_map<segments::SegmentId, Entry> entries_;
  absl::flat_hash_map<Holders, uint64_t> counts_by_holders_;
  std::map<rpc::NodeId, absl::btree_set<segments::SegmentId>> held_segments_;
  std::map<rpc::NodeId, absl::btree_set<segments::SegmentId>> garbage_;
  uint64_t added_bytes_ = 0;
};

}  // namespace snapknn::coordinator
