// Divides a transfer of partitions into pages (engine/rows/partition_page.h), which bounds the rows that a
// node reads, sends and receives in one step. Each partition continues after the pages that its receiver has
// installed in earlier transfers. The class performs no I/O.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/step.pb.h"
#include "protocol/tuning.h"
#include "rpc/topology.h"

namespace snapknn::coordinator {

// The key is the shard.
using PartitionsByShard = std::map<uint32_t, pb::Partitions>;

class PartitionTransfer {
 public:
  struct Options {
    bool is_move = false;  // The partitions go to their incoming owners instead of their owners.
    std::vector<rpc::NodeId> hot_item_destinations;
    double page_row_count = 1;   // The limit for each node.
    double shard_row_count = 0;  // The items and users of a shard.
    double hot_item_count = 0;
    double min_run_count = Tuning().min_page_run_count;
    bool is_standby = false;  // The partitions go to their standby owners. It excludes is_move.
    // The pb::PagePosition.row_order_id of each shard. A primary of release 0.7 has none, and cannot resume.
    std::map<uint32_t, uint64_t> row_order_ids;
  };

  PartitionTransfer(std::shared_ptr<const rpc::Topology> topology, PartitionsByShard partitions,
                    Options options);

  bool HasUnsentPages() const { return !shards_.empty(); }
  // Returns the step of each live node. It installs the previous page, if there is one, and with `sends_page`
  // it sends the next one meanwhile. RecordStep must follow.
  std::map<rpc::NodeId, pb::StepRequest> CreateStep(bool sends_page);
  // Returns the rows that the busiest node has read, sent or received in the step.
  double RecordStep(const std::map<rpc::NodeId, pb::StepReply>& replies);

  bool IsResumed() const { return is_resumed_; }
  uint32_t GetPageCount() const { return page_count_; }
  uint64_t GetDeliveredRowCount() const { return delivered_row_count_; }

 private:
  struct NodeLoad {
    double GetMaxRowCount() const { return std::max({read_row_count, sent_row_count, received_row_count}); }

    double read_row_count = 0;
    double sent_row_count = 0;
    double received_row_count = 0;
  };

  struct ShardTransfer {
    pb::PagePosition start;         // Of the next page.
    std::vector<uint32_t> regions;  // These get the next page. They are ascending.
    // These regions have got further pages already, and join at the position that is their key.
    std::multimap<uint64_t, uint32_t> later_regions;
  };

  ShardTransfer PlanShard(const pb::Partitions& partitions) const;
  // Moves the later regions that `shard.start` has reached to `shard.regions`. Returns whether it has any.
  static bool AddReachedRegions(ShardTransfer& shard);
  uint32_t ChooseRunRowCount() const;
  rpc::NodeId GetDestination(uint32_t region, uint32_t shard) const;
  // Adds the partitions that the last page has completed or continued to the request of their destination. A
  // list of all shards in each request would take the coordinator memory for shards times nodes.
  void AddInstalledPartitions(std::map<rpc::NodeId, pb::StepRequest>& requests);
  void CompleteShard(uint32_t index);
  // Adds the next page to `requests`, and prepares its installation.
  void AddPage(std::map<rpc::NodeId, pb::StepRequest>& requests);
  // Forgets the loads of the earlier pages, which had fewer partitions than the next one.
  void RestartLoadSample();
  uint64_t ChoosePageWidth() const;

  std::shared_ptr<const rpc::Topology> topology_;
  Options options_;
  std::map<uint32_t, ShardTransfer> shards_;  // These have unsent pages.
  bool is_resumed_ = false;
  // The rows of the busiest node if each region holds all rows of each shard.
  double worst_row_count_ = 0;
  std::optional<pb::StepRequest::TransferPartitions::Install>
      install_;  // This is for the page that was sent last.
  // The shards that this page completes, by the destinations of their partitions.
  std::map<rpc::NodeId, std::vector<uint32_t>> completed_shards_;
  std::vector<pb::PartitionDigest> partition_digests_;  // Of those shards.
  pb::RowDigest hot_item_digest_;                       // Of all completed shards.
  uint32_t page_count_ = 0;
  uint64_t delivered_row_count_ = 0;
  // These two fields are sums over the pages since RestartLoadSample.
  uint64_t sent_width_ = 0;
  std::vector<NodeLoad> loads_;  // The index is the node.
};

}  // namespace snapknn::coordinator
