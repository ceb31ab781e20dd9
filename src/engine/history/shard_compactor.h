// Rewrites the stored form of a shard: without the data that no readable snapshot needs, or in fewer
// segments.
#pragma once

#include "engine/history/pending_segment.h"
#include "engine/shard/shard.h"
#include "protocol/tuning.h"
#include "protocol/write.pb.h"

namespace snapknn::engine {

// Serves kCompactShard and kWriteDeltaRun. It reads only segments, so it neither waits for a round nor takes
// the engine's state lock. A new request cancels the running one of its method, which the coordinator has
// then abandoned.
class ShardCompactor {
 public:
  ShardCompactor(Runtime& runtime, rpc::Rpc& rpc, segments::SegmentClient& segments,
                 row_store::RowCache& row_cache, const ClusterConfig& config, const Tuning& tuning);

 private:
  Task<pb::RewrittenSegments> CompactShard(pb::CompactShardRequest request);
  // Loads `shard`, and then moves its users to `user_part`.
  Task<pb::RewrittenSegments> RewriteSegments(const pb::CompactShardRequest& request, Shard& shard,
                                              Shard& user_part, std::stop_token stop);
  Task<pb::RewrittenSegments> WriteDeltaRun(pb::DeltaRunRequest request);

  Runtime& runtime_;
  segments::SegmentClient& segments_;
  row_store::RowCache& row_cache_;
  const ClusterConfig config_;
  const size_t segment_bytes_;
  std::stop_source compaction_stop_;
  std::stop_source delta_run_stop_;
};

}  // namespace snapknn::engine
