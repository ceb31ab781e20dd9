// Decides whether the cluster can take more data, and still have the memory and the disk space to lose a
// node or a failure domain. docs/internals/limits.md describes the rules.
//
// The demand follows from the counts of the live rows. The nodes' measurements only add what the model cannot
// explain, so memory that removals have left for reuse does not count as data.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/runtime.h"
#include "coordinator/models/node_usage.h"
#include "coordinator/placement/memory_skew_trigger.h"
#include "coordinator/state/backlog.h"
#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

// The sizes of one copy of the output of a running batch of compactions, checkpoints or delta runs.
struct RewriteProgress {
  double planned_bytes = 0;
  double committed_bytes = 0;
};

class Capacity {
 public:
  // `config` and `state` must outlive this object. `record_usage` must call RecordUsage. It runs before a
  // decision for which no usage is recorded yet, as at the start of a term or of an epoch.
  Capacity(const ClusterConfig& config, const ClusterState& state, std::function<void()> record_usage = {})
      : config_(config), state_(state), record_usage_(std::move(record_usage)) {}

  // Takes the name and the latest reported usage of each live node. Call it several times per second.
  void RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes);

  // Throws Error(kBusy), naming the resource, if the cluster has no room for `backlog`. Takes constant time.
  void RequireHeadroom(const Backlog& backlog);
  // Returns the memory or the disk space of the items of `backlog` over the room of the fullest node, if all
  // of them belong to its region. It is 0 with one region, whose items are spread evenly.
  double GetGroupUtilization(const Backlog& backlog) const;
  // Returns whether that room suffices for them and for the applied items that the nodes have not reported.
  bool HasGroupHeadroom(const Backlog& backlog) const {
    return GetGroupUtilization(backlog) + GetGroupUtilization(unreported_rows_) < 1;
  }
  void RecordAppliedEntry(const pb::LogEntry& entry);
  // Throws Error(kInvalid) if `cluster_version` stores more, and the cluster would be full with it.
  void RequireHeadroomForVersion(uint32_t cluster_version, const Backlog& backlog) const;
  // The newest usage of each process, by the name of its node.
  using UsagesByName = std::map<std::string_view, const pb::NodeStatus*>;
  // Throws Error(kInvalid) if the cluster would be full after a drain of the node `name`, and
  // Error(kTryAgain) if that is not known yet. `absent_usages` has the last usage of nodes that are not live.
  void RequireHeadroomForDrain(std::string_view name, const Backlog& backlog,
                               const UsagesByName& absent_usages = {}) const;
  // Returns whether the cluster would not be full if the nodes had `assumed_usages`. Null means down.
  bool HasHeadroomWith(const UsagesByName& assumed_usages) const {
    return !EnsureUsage() || DescribeShortage(SumResources("", assumed_usages), {}).empty();
  }
  // Throws Error(kInvalid) if `name` is a new node whose even share of the rows exceeds its memory, and whose
  // limit is below that of the others.
  void RequireMemoryToJoin(std::string_view name, uint64_t memory_limit_bytes) const;
  // The same check for the draining or drained member `name`.
  void RequireMemoryToUndrain(std::string_view name, uint64_t memory_limit_bytes) const;
  // Returns why a process of `name` that is not live must not take its share with its limits, or an empty
  // string.
  std::string DescribeLowLimit(std::string_view name, const UsagesByName& usages) const;
  // Returns the members whose disks are so much smaller than the others' that the cluster is full with them,
  // and has more room without them. A write that was recently refused for disk space counts as stored.
  std::vector<std::string_view> FindUndersizedDisks(const UsagesByName& usages, const Backlog& backlog);
  // Also adds the problems of a full cluster, and of disk space that cannot be reclaimed.
  void DescribeHeadroom(const Backlog& backlog, pb::ClusterStatus& status) const;

  // Assumes that `backlog` has only new IDs, and that every user has been searched and has a full list.
  RowBytes EstimateFutureBytes(const Backlog& backlog) const {
    return EstimateFutureBytes(backlog, EstimateBallCopies(), GetHeldBudgets(backlog));
  }
  ClusterLoad EstimateFutureLoad(const Backlog& backlog) const;
  // The same for nodes that have yet to load their shards, from checkpoints that may hold removed rows. The
  // time follows the number of shards and of snapshots since those checkpoints.
  ClusterLoad EstimateEnteringLoad() const;
  // Returns what one copy of the segments gains once the lists of `rows` are searched and at their budget.
  double EstimateListGrowth(const RowBytes& rows) const;
  // Returns the budgets of the round that starts now. Larger ones than the smallest take a part of the disk
  // headroom, which admission leaves to them until that round is committed.
  engine::ListBudgets GrantListBudgets(const Backlog& backlog);
  // Returns how much of one copy of the segments looks obsolete, but may belong to the consumers' longer
  // lists.
  double EstimateExtraListBytes() const;
  // Returns the ListPolicy::extra_entry_budget of the round that starts now.
  uint32_t GetExtraEntryBudget(const Backlog& backlog) const;

  // Returns how far all rows, spillable ones included, are below half of the memory capacity. The planner may
  // spend this on ball copies. It may be negative, and is 0 if no node has reported a limit.
  double EstimateSpareMemory() const;
  // Returns the mean copies of a ball with which all users fit. It is at least the present mean, unless
  // DoBallCopiesExceedMemory.
  double ComputeMaxBallCopies() const;
  // Returns whether the rows do not fit into the memory once every ball has the present mean of the copies,
  // and fewer regions would need less. Removals widen the balls, and pass no admission.
  bool DoBallCopiesExceedMemory() const;
  // Returns the items and balls for which the partitions of one node have room once all users are searched.
  // It includes `tolerance_share` of the memory that an uneven share may take beyond the capacity.
  double ComputeMaxPartitionRows(double tolerance_share) const;
  MemorySkew MeasureMemorySkew() const;

  // Returns whether the disks have room for `backlog` and a round with the smallest delta quota beside the
  // running `rewrite`, and for a compaction once its replaced segments are deleted.
  bool HasDiskSpaceForRound(const Backlog& backlog, const RewriteProgress& rewrite = {}) const;
  // Returns whether both have room without any deletion, even if no report has the recent segments.
  bool HasUnusedSpaceForRound(const Backlog& backlog) const;
  // Returns whether the rows alone need more than all live disks, so that no compaction can make that room.
  bool DoRowsExceedDisks(const Backlog& backlog) const;
  // Returns the size of `backlog` over the disk space that a full cluster keeps for the log of removals, or 0
  // if the cluster has headroom. A longer log would take the room of the rounds that consume it.
  double GetLogUtilization(const Backlog& backlog) const;
  // Records that `round` has failed without that room, for the status.
  void RecordFailedRound(uint64_t round) { failed_round_ = round; }
  // Returns the size of one copy of the further segments that fit on the live nodes.
  double GetFreeSegmentBytes() const;
  // Returns the same, but leaves no room for the repair of the copies that lost nodes held.
  double GetReportedFreeBytes() const;
  // Returns GetFreeSegmentBytes once the nodes have deleted all segments that the metadata does not refer to.
  double GetFreeSegmentBytesAfterGc() const { return ComputeFreeDiskBytesAfterGc() / GetCopyCount(); }
  // Returns whether segments that the metadata does not refer to may take a good part of that space.
  bool HasUndeletedSegments() const;
  // The same for the segments that have just been replaced, which the nodes delete within seconds.
  bool IsDeletionPending() const;
  // Returns whether the disks would stay far from their capacity with a second copy of all shards.
  bool HasRoomForAllShards() const;

  // Returns the disk space of one copy of the records of KNN.CHANGES, at most.
  double GetChangeRecordBytes() const;
  // Returns how long the next snapshot must wait after one that has added `added_record_bytes` to those, so
  // that they stay within their budget. It is 0 while they are far from that.
  Duration ComputeSnapshotDelay(double added_record_bytes, const Backlog& backlog) const;

  // Returns whether the disks approach their capacity.
  bool IsDiskSpaceLow() const;
  // Returns whether disk space is short, and obsolete rows take up a good part of it. Only checkpoints free
  // their space.
  bool IsCompactionDue() const;
  // Returns whether the shards' segments, less `ignored_bytes`, are a good deal larger than their live rows.
  bool HasGarbage(double ignored_bytes = 0) const;
  // Returns whether little more than the nodes' reserves is free.
  bool AreDisksFull() const { return 6 * resources_.free_disk_bytes < resources_.used_disk_bytes; }
  // Returns how many more shards have room for a checkpoint beside the segments that it will replace.
  size_t CountAllowedCheckpoints() const;

 private:
  // The totals of a set of nodes. The usable sizes are those after the loss of a node or of a failure domain.
  struct Resources {
    size_t node_count = 0;              // It is 0 if no node has reported a limit.
    size_t disk_count = 0;              // Rounds continue on this many nodes.
    bool survives_domain_loss = false;  // The sizes allow for the loss of several nodes.
    size_t row_holder_count = 0;        // These nodes hold the shards and the partitions.
    double surviving_holder_count = 0;  // This many of them remain after the loss.
    double usable_memory_bytes = 0;
    // Shards are spread evenly, so what the fullest node lacks beside its rows is unusable on every node.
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
    double skew_disk_bytes = 0;  // The same of disk_bytes, because the copies of a segment need other disks.
    double node_storage_bytes = 0;  // What any one node can still take in its memory and on its disk.
    double max_segment_bytes =
        0;  // All copies that fit beside the scratch files, without the loss of a node.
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
  // What the budgets of a round add to each of those.
  struct Grant {
    uint64_t round = 0;
    std::array<double, 2> added_bytes{};
  };

  // The free disk space, all copies included, that the next round needs.
  struct RequiredSpace {
    double GetTotalBytes() const { return round_bytes + compaction_bytes; }

    double round_bytes;       // It may write this much to the segments and the scratch files.
    double compaction_bytes;  // This much must remain, so that compactions can free its obsolete rows.
  };

  struct DiskSample {
    Duration time;
    double removed_bytes;  // SumRemovedSegmentBytes.
    double budget_bytes;   // ComputeMinFreeBytes plus GetSpaceConsumption.
  };

  // The sizes of one copy, by compaction_plan.h.
  struct SegmentSizes {
    std::array<uint64_t, 3> key{};  // These values of the state change whenever the sizes do.
    double compacted_bytes = 0;
    double pending_checkpoint_bytes = 0;
  };

  // Returns false if no live node has sent a heartbeat to this coordinator.
  bool EnsureUsage() const;
  double GetCopyCount() const;
  // A node that has never reported to this coordinator is assumed to have the largest disk.
  uint64_t GetLastDiskLimit(const std::string& name) const;
  // Leaves out the nodes that are draining, and the node `drained_name`. A node in `assumed_usages` counts as
  // live with that usage, or as down if it is null.
  Resources SumResources(std::string_view drained_name = "", const UsagesByName& assumed_usages = {}) const;
  // Sets the sizes that the fullest disk of `nodes` limits. Without `counts_skew`, rows spill evenly.
  void SetScratchLimits(std::span<const pb::NodeStatus* const> nodes, double survivor_count, bool counts_skew,
                        Resources& resources) const;
  // Returns the usage of the node `name` once it holds a share, after the loss that admission allows for.
  NodeUsage PredictEnteringUsage(std::string_view name, uint64_t memory_limit_bytes) const;
  // Returns why that share does not fit, or an empty string. A limit of about `other_limit_bytes` always
  // passes, since a full cluster must be able to grow.
  std::string DescribeSmallMemory(std::string_view name, uint64_t limit_bytes,
                                  uint64_t other_limit_bytes) const;
  uint64_t GetMinHolderMemoryLimit() const;
  // Returns NodeUsage::overhead_bytes of all nodes of `resources`. Their reports show it only after the
  // searches, in Resources::unusable_memory_bytes.
  double SumOverheadBytes(const Resources& resources, const ClusterLoad& load) const;

  // Returns the size of all copies of one shard's checkpoint.
  double EstimateShardDiskBytes() const;
  double EstimateBallCopies() const;
  // Returns whether the shards have backups that hold items at `cluster_version`.
  bool DoBackupsHoldItems(uint32_t cluster_version) const;
  // Returns EstimateRowBytes with what the backups of this cluster add.
  RowBytes EstimateClusterBytes(const pb::Head& head,
                                std::optional<engine::ListBudgets> budgets = std::nullopt) const;
  // Returns the smallest budgets, with an entry budget that includes the surplus which the shards store now.
  engine::ListBudgets GetHeldBudgets(const Backlog& backlog) const;
  RowBytes EstimateFutureBytes(const Backlog& backlog, double ball_copies,
                               std::optional<engine::ListBudgets> budgets = std::nullopt) const;
  // Returns the size that one copy of the change records may reach.
  double ComputeChangeRecordBudget(const Backlog& backlog) const;

  const SegmentSizes& GetSegmentSizes() const;
  // Returns the free disk space that `backlog`, a round of `rows` and a compaction need, if one copy of the
  // compacted shards also grows by `compacted_growth`.
  RequiredSpace EstimateRequiredSpace(const Resources& resources, const Backlog& backlog,
                                      const RowBytes& rows, double compacted_growth = 0) const;
  // Returns how much more the disks can hold before IsDiskSpaceLow.
  double GetSpareDiskBytes() const;
  // Returns the free disk space by the metadata, which has no delay but lacks the undeleted segments.
  double ComputeFreeDiskBytesAfterGc() const;
  double ComputeReferencedDiskBytes() const;
  // Returns the size of one copy of all segments that have lost their last reference, plus a constant.
  double SumRemovedSegmentBytes() const;
  // Returns a counter of bytes per copy that rises with each committed segment, with the scratch files, and
  // with lower limits. Deletions leave it unchanged.
  double GetSpaceConsumption() const;
  // Returns the reported free space per copy, less the segments that the reports may lack. It may be
  // negative.
  double ComputeMinFreeBytes() const;
  // Returns GetFreeSegmentBytes, but does not subtract a recent segment again that the reports already have.
  double EstimateWritableBytes() const;
  // Returns the size of one copy of the segments that fit once the nodes have deleted those that have just
  // been replaced, and the output of `rewrite`.
  double GetReclaimedFreeBytes(const RewriteProgress& rewrite = {}) const;

  double EstimatePeakBytes(const Resources& resources, const RowBytes& rows) const;
  // Leaves out the change records, and the loss of a node.
  bool DoesPeakExceedDisks(RowBytes rows) const;
  // Returns whether the stored rows alone exceed the disk capacity of `resources`. No admitted write causes
  // that.
  bool DoStoredRowsExceedCapacity(const Resources& resources) const;
  // Returns whether a round has failed without its room, or a pending snapshot may not fit.
  bool MayRoundExceedDiskSpace(const Backlog& backlog) const;

  Demand GetMemoryDemand(const Resources& resources, const ClusterLoad& load) const;
  Demand GetMemoryDemand(const Resources& resources, const Backlog& backlog) const {
    return GetMemoryDemand(resources, EstimateFutureLoad(backlog));
  }
  DiskDemands GetDiskDemands(const Resources& resources, const Backlog& backlog, const RowBytes& rows) const;
  // Returns the one of those with the larger share.
  Demand GetDiskDemand(const Resources& resources, const Backlog& backlog, const RowBytes& rows) const;
  Demand GetDiskDemand(const Resources& resources, const Backlog& backlog) const {
    return GetDiskDemand(resources, backlog, EstimateFutureBytes(backlog));
  }

  // Returns the delta quota at which the rows that a round copies fit into the scratch files, or nothing if a
  // copy of all lists fits.
  std::optional<uint32_t> ComputeRetryQuota() const;
  // Returns whether `backlog` needs disk space that the running round's budgets hold.
  bool NeedsGrantedSpace(const Backlog& backlog) const;

  // Names the resource that has no room for `backlog`, and the remedy. The result is empty if all have room.
  std::string DescribeShortage(const Resources& resources, const Backlog& backlog,
                               const ClusterLoad& load) const;
  std::string DescribeShortage(const Resources& resources, const Backlog& backlog) const {
    return resources.node_count == 0 ? "" : DescribeShortage(resources, backlog, EstimateFutureLoad(backlog));
  }
  double ComputeImageCapacityUsed() const;
  pb::RowCosts ComputeRowCosts(Backlog backlog) const;
  // Returns why a compaction that is due frees no space, or an empty string.
  std::string DescribeBlockedReclamation() const;

  const ClusterConfig& config_;
  const ClusterState& state_;
  const std::function<void()> record_usage_;

  bool has_usage_ = false;
  std::vector<pb::NodeStatus> reports_;
  std::map<std::string, uint64_t> disk_limits_by_name_;
  // RowBytes::required_memory at each recent RecordUsage. The reports include only the oldest for certain.
  std::deque<std::pair<Duration, double>> required_memory_history_;
  // The same for SegmentDirectory::GetAddedBytes.
  std::deque<std::pair<Duration, uint64_t>> added_bytes_history_;
  std::deque<DiskSample>
      disk_samples_;  // They span the time in which the nodes delete a segment, and report that.
  // The applied entries with items that the reports may not include yet, and their totals.
  std::deque<std::pair<Duration, pb::LogEntry>> unreported_entries_;
  Backlog unreported_rows_;
  Resources resources_;
  mutable SegmentSizes segment_sizes_;
  uint64_t failed_round_ = 0;
  Grant grant_;
  // These two are of the last RecordUsage.
  Duration usage_time_{};
  uint64_t usage_epoch_ = 0;
  // Why the last write that adds data was refused. It is empty if that write was accepted, or is long past.
  std::string last_shortage_;
  bool is_last_shortage_of_memory_ = false;
  Duration last_shortage_time_{};
  Backlog refused_backlog_;  // Including the last write that lacked disk space, if that was recent.
  Duration refused_backlog_time_{};
};

}  // namespace snapknn::coordinator
