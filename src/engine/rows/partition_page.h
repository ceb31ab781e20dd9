// The unit in which a primary sends the partitions of its shards.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "base/mutex.h"
#include "engine/rows/row_digest.h"
#include "protocol/step.pb.h"
#include "rpc/topology.h"

namespace snapknn::engine {

constexpr uint64_t kPagePositionCount = uint64_t{1} << 32;

// The rows of a shard form runs, and each run has a position below kPagePositionCount. A page has the runs of
// a range of positions. The positions of consecutive runs are spread evenly, so a page is a sample of the
// shard: its size predicts that of the next page, and it suffices to fit an index. A run is one read if it is
// spilled.
struct PartitionPage {
  // Returns the page's rows below `row_limit`, in ascending order.
  std::vector<uint32_t> ListRows(size_t row_limit) const;
  bool IsLast() const { return end_position == kPagePositionCount; }

  uint32_t shard;
  uint64_t first_position;
  uint64_t end_position;
  uint32_t run_row_count;
};

// Selects the pages of one copy of a shard. A position selects rows only together with that copy's order of
// the rows and the run length, so a receiver keeps all three (pb::PagePosition), and a transfer resumes from
// there under any later coordinator.
class PageCursor {
 public:
  // Returns the ID of the order of the rows. That is the `epoch` of the first call, since a shard has one
  // primary per epoch.
  uint64_t AssignRowOrderId(uint64_t epoch);
  // Returns the page that `partitions` selects. A coordinator of release 0.7 selects none. The page then
  // follows that of the previous call, if that had the same transfer and was not its last one.
  PartitionPage TakePage(const pb::StepRequest::TransferPartitions::Send& request,
                         const pb::Partitions& partitions);

 private:
  uint64_t row_order_id_ = 0;
  uint64_t transfer_id_ = 0;
  uint32_t run_row_count_ = 0;
  uint64_t position_ = 0;
};

// The ends of the last pages that a receiver has installed in its incomplete partitions of one region.
class InstalledPages {
 public:
  // Records the page of `request`, for the shards that have a partition in `region` and satisfy `is_awaited`.
  void RecordPage(const pb::StepRequest::TransferPartitions::Install& request, uint32_t region,
                  absl::FunctionRef<bool(uint32_t shard)> is_awaited);
  void RemoveShard(uint32_t shard) { positions_.erase(shard); }
  bool HasShard(uint32_t shard) const { return positions_.contains(shard); }
  // Returns the entry of a list of missing partitions.
  pb::Partitions DescribePartition(uint32_t region, uint32_t shard) const;

 private:
  std::map<uint32_t, pb::PagePosition> positions_;  // By shard.
};

// Counts the work of one node for a page, from which the coordinator sizes the next one. It is thread-safe.
class PageMeter {
 public:
  void AddTestedRows(size_t row_count);
  void AddReadRows(size_t row_count);
  void AddDelivery(rpc::NodeId node, size_t row_count);
  // The key of `partition_digests` is the region.
  void AddCompletedShard(uint32_t shard, const std::map<uint32_t, RowDigest>& partition_digests,
                         RowDigest hot_item_digest);
  pb::PageReport CreateReport() const;

 private:
  mutable Mutex mutex_;
  pb::PageReport report_ ABSL_GUARDED_BY(mutex_);
  std::map<rpc::NodeId, uint64_t> delivered_row_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace snapknn::engine
