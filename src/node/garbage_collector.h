// Removes the segments that heartbeat replies name as garbage.
#pragma once

#include "protocol/cluster_config.h"
#include "segments/segment_store.h"

namespace snapknn::node {

// The coordinator fetches no inventory from a node outside the placement, and may be unable to reach it. Such
// a node lists its segments in its heartbeats instead.
class GarbageCollector {
 public:
  GarbageCollector(Runtime& runtime, const ClusterConfig& config, segments::SegmentStore& store);

  void FillHeartbeat(pb::HeartbeatRequest& request) const;
  // `request` is the heartbeat that `reply` answers.
  void HandleReply(const pb::HeartbeatRequest& request, const pb::HeartbeatReply& reply);

 private:
  Task<> ListSegments();
  Task<> RemoveGarbage();

  Runtime& runtime_;
  segments::SegmentStore& store_;
  const Duration listing_period_;
  const Duration retry_delay_;
  uint64_t term_ = 0;
  std::set<segments::SegmentId> garbage_ids_;
  std::set<segments::SegmentId> unreported_ids_;
  Duration next_listing_time_ = Duration::min();
  // Each is set from the start of that work until it has succeeded.
  std::optional<Duration> listing_start_time_;
  std::optional<Duration> removal_start_time_;
};

}  // namespace snapknn::node
