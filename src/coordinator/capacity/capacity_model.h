// Predicts the memory and the disk space that the cluster has after the loss of a node or of a failure
// domain, and those that its rows need. It decides nothing.
//
// The demand follows from the counts of the live rows. The nodes' measurements only add what the model cannot
// explain, so memory that removals have left for reuse does not count as data.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/runtime.h"
#include "coordinator/capacity/memory_overhead.h"
#include "coordinator/models/node_usage.h"
#include "coordinator/state/backlog.h"
#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

bool HasSeveralRegions(const rpc::Topology& topology);
// Adds the rows of `backlog` to `future`, whose stored labels are those of `head`.
void AddBacklog(const pb::Head& head, const Backlog& backlog, pb::Head& future);

// The newest usage of each process, by the name of its node.
using UsagesByName = std::map<std::string_view, const pb::NodeStatus*>;

// The totals of a set of nodes. The usable sizes are those after the loss of a node or of a failure domain.
struct Resources {
  size_t node_count = 0;              // It is 0 if no node has reported a limit.
  size_t disk_count = 0;              // Rounds continue on this many nodes.
  bool survives_domain_loss = false;  // The sizes allow for the loss of several nodes.
  size_t row_holder_count = 0;        // These nodes hold the shards and the partitions.
  double surviving_holder_count = 0;  // This many of them remain after the loss.
  double usable_memory_bytes = 0;
  // Shards are spread evenly, so what the fullest holder lacks beside its rows is unusable on every holder.
  double unusable_memory_bytes = 0;
  std::string fullest_node_name;
  double memory_limit_bytes = 0;   // Of the fullest node.
  double skew_memory_bytes = 0;    // The part of unusable_memory_bytes that even regions would recover.
  double node_headroom_bytes = 0;  // The required memory that any one node can still take.
  double disk_bytes = 0;
  std::optional<std::string> smallest_domain;  // It is set if the failure domains limit disk_bytes.
  double free_disk_bytes = 0;
  double unbalanced_disk_bytes = 0;  // This much more fits only if the writers avoid the fullest domains.
  double used_disk_bytes = 0;
  double scratch_bytes = 0;
  // Rows spill only to the local disk, so the node with the least room for them limits all nodes.
  double max_scratch_bytes = 0;
  std::string fullest_disk_node_name;
  double skew_scratch_bytes = 0;  // The part of max_scratch_bytes that uneven scratch files make unusable.
  double skew_disk_bytes = 0;     // The same of disk_bytes, because the copies of a segment need other disks.
  double node_storage_bytes = 0;  // What any one node can still take in its memory and on its disk.
  double max_segment_bytes = 0;   // All copies that fit beside the scratch files, without the loss of a node.
};

struct Demand {
  bool IsShort() const { return needed_bytes >= available_bytes; }
  double GetHeadroomBytes() const { return available_bytes - needed_bytes; }

  double needed_bytes;
  double available_bytes;
  double skew_bytes = 0;  // The part of needed_bytes that even scratch files would recover.
  bool is_for_scratch_files = false;
};
// The demand on all disks together, and that of the scratch files on the fullest one.
using DiskDemands = std::array<Demand, 2>;

// The free disk space, all copies included, that the next round needs.
struct RequiredSpace {
  double GetTotalBytes() const { return round_bytes + compaction_bytes; }

  double round_bytes;       // It may write this much to the segments and the scratch files.
  double compaction_bytes;  // This much must remain, so that compactions can free its obsolete rows.
};

// The sizes of one copy, by compaction_plan.h.
struct SegmentSizes {
  std::array<uint64_t, 3> key{};  // These values of the state change whenever the sizes do.
  double compacted_bytes = 0;
  double pending_checkpoint_bytes = 0;
};

class CapacityModel {
 public:
  // `config` and `state` must outlive this object. `record_usage` must call RecordUsage. It runs before a
  // decision for which no usage is recorded yet, as at the start of a term or of an epoch.
  CapacityModel(const ClusterConfig& config, const ClusterState& state,
                std::function<void()> record_usage = {})
      : config_(config), state_(state), record_usage_(std::move(record_usage)) {}

  // Takes the name and the latest reported usage of each live node. Call it several times per second.
  void RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes);
  MemoryOverheadEstimator& GetOverheadEstimator() { return overheads_; }
  // Returns the coordinator if its state would cost the cluster more capacity than its share of the rows
  // adds, and otherwise kNoNode. The resources then leave it out, so the placement must give it no rows.
  rpc::NodeId GetSparedCoordinator() const { return spared_coordinator_; }
  // Returns false if no live node has sent a heartbeat to this coordinator.
  bool EnsureUsage() const;
  // Returns the reports of the last RecordUsage that have a memory limit.
  const std::vector<pb::NodeStatus>& GetReports() const { return reports_; }
  // The reference stays valid, and follows each RecordUsage.
  const Resources& GetResources() const { return resources_; }
  // Leaves out the nodes that are draining, and the node `drained_name`. A node in `assumed_usages` counts as
  // live with that usage, or as down if it is null.
  Resources SumResources(std::string_view drained_name = "", const UsagesByName& assumed_usages = {}) const {
    return SumResources(drained_name, assumed_usages, spared_coordinator_);
  }
  // While the node `name` is down, it then counts as having the largest disk.
  void ForgetDiskLimit(std::string_view name) { disk_limits_by_name_.erase(std::string(name)); }
  double GetCopyCount() const;

  double EstimateBallCopies() const;
  // Assumes that `backlog` has only new IDs, and that every user has been searched and has a full list.
  RowBytes EstimateFutureBytes(const Backlog& backlog) const {
    return EstimateFutureBytes(backlog, EstimateBallCopies(), GetHeldBudgets(backlog));
  }
  RowBytes EstimateFutureBytes(const Backlog& backlog, double ball_copies,
                               std::optional<engine::ListBudgets> budgets = std::nullopt) const;
  ClusterLoad EstimateFutureLoad(const Backlog& backlog) const;
  // The same for nodes that have yet to load their shards, from checkpoints that may hold removed rows. The
  // time follows the number of shards and of snapshots since those checkpoints.
  ClusterLoad EstimateEnteringLoad() const;
  // Returns what one copy of the segments gains once the lists of `rows` are searched and at their budget.
  double EstimateListGrowth(const RowBytes& rows) const;
  // Returns how much of one copy of the segments looks obsolete, but may belong to the consumers' longer
  // lists.
  double EstimateExtraListBytes() const;

  // Returns NodeUsage::overhead_bytes of all nodes of `resources`. Their reports show it only after the
  // searches, in Resources::unusable_memory_bytes.
  double SumOverheadBytes(const Resources& resources, const ClusterLoad& load) const;
  Demand GetMemoryDemand(const Resources& resources, const ClusterLoad& load) const;
  Demand GetMemoryDemand(const Resources& resources, const Backlog& backlog) const {
    return GetMemoryDemand(resources, EstimateFutureLoad(backlog));
  }

  const SegmentSizes& GetSegmentSizes() const;
  double ComputeReferencedDiskBytes() const;
  // Returns the free disk space that `backlog`, a round of `rows` and a compaction need, if one copy of the
  // compacted shards also grows by `compacted_growth`.
  RequiredSpace EstimateRequiredSpace(const Resources& resources, const Backlog& backlog,
                                      const RowBytes& rows, double compacted_growth = 0) const;
  double EstimatePeakBytes(const Resources& resources, const RowBytes& rows) const;
  // Leaves out the change records, and the loss of a node.
  bool DoesPeakExceedDisks(RowBytes rows) const;
  // Returns whether the rows alone need more than all live disks, so that no compaction can make that room.
  bool DoRowsExceedDisks(const Backlog& backlog) const;
  // Returns whether the stored rows alone exceed the disk capacity of `resources`. No admitted write causes
  // that.
  bool DoStoredRowsExceedCapacity(const Resources& resources) const;
  DiskDemands GetDiskDemands(const Resources& resources, const Backlog& backlog, const RowBytes& rows) const;
  // Returns the one of those with the larger share.
  Demand GetDiskDemand(const Resources& resources, const Backlog& backlog, const RowBytes& rows) const;
  Demand GetDiskDemand(const Resources& resources, const Backlog& backlog) const {
    return GetDiskDemand(resources, backlog, EstimateFutureBytes(backlog));
  }

 private:
  // A node that has never reported to this coordinator is assumed to have the largest disk.
  uint64_t GetLastDiskLimit(const std::string& name) const;
  struct Holder {
    const pb::NodeStatus* report;
    double unusable_bytes;  // Its overhead beyond kOverheadFraction.
  };

  void RecordOverheads(Duration now);
  void UpdateSparedCoordinator(Duration now);
  // The node `spared_node` holds no rows, and does not count as the loss that the cluster keeps room for.
  Resources SumResources(std::string_view drained_name, const UsagesByName& assumed_usages,
                         rpc::NodeId spared_node) const;
  // Sets the sizes that the memory of `holders` limits, of which `survivor_count` remain after a loss.
  void SetMemoryLimits(std::span<const Holder> holders, double survivor_count, Resources& resources) const;
  // Sets the sizes that the fullest disk of `nodes` limits. Without `counts_skew`, rows spill evenly.
  void SetScratchLimits(std::span<const pb::NodeStatus* const> nodes, double survivor_count, bool counts_skew,
                        Resources& resources) const;
  // Returns EstimateRowBytes with what the backups of this cluster add.
  RowBytes EstimateClusterBytes(const pb::Head& head,
                                std::optional<engine::ListBudgets> budgets = std::nullopt) const;
  // Returns the smallest budgets, with an entry budget that includes the surplus which the shards store now.
  engine::ListBudgets GetHeldBudgets(const Backlog& backlog) const;

  const ClusterConfig& config_;
  const ClusterState& state_;
  const std::function<void()> record_usage_;

  bool has_usage_ = false;
  uint64_t usage_epoch_ = 0;  // Of the last RecordUsage.
  std::vector<pb::NodeStatus> reports_;
  std::map<std::string, uint64_t> disk_limits_by_name_;
  MemoryOverheadEstimator overheads_;
  rpc::NodeId spared_coordinator_ = rpc::kNoNode;
  Duration spare_start_time_{};
  Resources resources_;
  mutable SegmentSizes segment_sizes_;
};

}  // namespace snapknn::coordinator
