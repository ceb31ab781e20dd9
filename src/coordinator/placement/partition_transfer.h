// Divides a transfer of partitions into pages (engine/rows/partition_page.h), which bounds the rows that a
// node reads, sends and receives in one step. The class performs no I/O.
#pragma once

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
  };

  PartitionTransfer(std::shared_ptr<const rpc::Topology> topology, PartitionsByShard partitions,
                    Options options);

  // Keeps the progress that the move `previous` has made with the shards whose destinations are unchanged.
  // Those must have received all of its pages and all changes since.
  void ResumeMove(const PartitionTransfer& previous);

  bool HasUnsentPages() const { return !partitions_.empty(); }
  // Returns the step of each live node. It installs the previous page, if there is one, and with `sends_page`
  // it sends the next one meanwhile. RecordStep must follow.
  std::map<rpc::NodeId, pb::StepRequest> CreateStep(bool sends_page);
  void RecordStep(const std::map<rpc::NodeId, pb::StepReply>& replies);

  uint32_t GetPageCount() const { return page_count_; }
  uint64_t GetDeliveredRowCount() const { return delivered_row_count_; }

 private:
  struct NodeLoad {
    double read_row_count = 0;
    double sent_row_count = 0;
    double received_row_count = 0;
  };

  rpc::NodeId GetDestination(uint32_t region, uint32_t shard) const;
  std::vector<rpc::NodeId> ListDestinations(const pb::Partitions& partitions) const;
  // Returns the rows of the busiest node if each region holds all rows of each shard.
  double ComputeWorstRowCount() const;
  uint64_t ChoosePageWidth() const;

  std::shared_ptr<const rpc::Topology> topology_;
  PartitionsByShard partitions_;  // These have unsent pages.
  Options options_;
  double worst_row_count_ = 0;
  std::optional<pb::StepRequest::TransferPartitions::Install>
      install_;                                         // This is for the page that was sent last.
  std::vector<pb::PartitionDigest> partition_digests_;  // Of the shards that this page completes.
  pb::RowDigest hot_item_digest_;                       // Of all completed shards.
  uint32_t page_count_ = 0;
  uint64_t delivered_row_count_ = 0;
  // These two fields are sums over the pages so far.
  uint64_t sent_width_ = 0;
  std::vector<NodeLoad> loads_;  // The index is the node.
};

}  // namespace snapknn::coordinator
