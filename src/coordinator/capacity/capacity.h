// Decides whether the cluster can take more data, and still have the memory and the disk space to lose a
// node or a failure domain. docs/internals/limits.md describes the rules.
#pragma once

#include <deque>

#include "coordinator/capacity/list_budget_policy.h"
#include "coordinator/placement/memory_skew_trigger.h"

namespace snapknn::coordinator {

class Capacity {
 public:
  using UsagesByName = coordinator::UsagesByName;

  // See CapacityModel. `record_usage` must call RecordUsage of this object.
  Capacity(const ClusterConfig& config, const ClusterState& state, std::function<void()> record_usage = {})
      : config_(config), state_(state), model_(config, state, std::move(record_usage)) {}
  Capacity(const Capacity&) = delete;
  Capacity& operator=(const Capacity&) = delete;

  // Takes the name and the latest reported usage of each live node. Call it several times per second.
  void RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes);

  MemoryOverheadEstimator& GetOverheadEstimator() { return model_.GetOverheadEstimator(); }
  // Sets `lacks_memory` of the coordinator if the model spares it, and returns that node or kNoNode. It
  // follows MarkMembersThatLackMemory.
  rpc::NodeId MarkSparedCoordinator(pb::Placement& placement) const;

  const CapacityModel& GetModel() const { return model_; }
  SegmentSpace& GetSegmentSpace() { return space_; }
  const SegmentSpace& GetSegmentSpace() const { return space_; }
  bool AreDisksFull() const { return space_.AreDisksFull(); }
  // See ListBudgetPolicy.
  engine::ListBudgets GrantListBudgets(const Backlog& backlog) {
    return list_budgets_.GrantListBudgets(backlog, refused_backlog_);
  }
  uint32_t GetExtraEntryBudget(const Backlog& backlog) const {
    return list_budgets_.GetExtraEntryBudget(backlog);
  }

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
  // Returns the size of `backlog` over the disk space that a full cluster keeps for the log of removals, or 0
  // if the cluster has headroom. A longer log would take the room of the rounds that consume it.
  double GetLogUtilization(const Backlog& backlog) const;
  // Returns the share of the disks that all copies of `segment_bytes` take, or 0 if the disks have no limit.
  double GetDiskFraction(double segment_bytes) const;
  // Returns the disk space of one copy of the records of KNN.CHANGES, at most.
  double GetChangeRecordBytes() const;
  // Returns how long the next snapshot must wait after one that has added `added_record_bytes` to those, so
  // that they stay within their budget. It is 0 while they are far from that.
  Duration ComputeSnapshotDelay(double added_record_bytes, const Backlog& backlog) const;

  // Throws Error(kInvalid) if the cluster would be full after a drain of the node `name`, and
  // Error(kTryAgain) if that is not known yet. `absent_usages` has the last usage of nodes that are not live.
  void RequireHeadroomForDrain(std::string_view name, const Backlog& backlog,
                               const UsagesByName& absent_usages = {}) const;
  // Returns whether the cluster would not be full if the nodes had `assumed_usages`. Null means down.
  bool HasHeadroomWith(const UsagesByName& assumed_usages) const {
    return !model_.EnsureUsage() || DescribeShortage(model_.SumResources("", assumed_usages), {}).empty();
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

  // Sets the gauges, and adds the problems of a full cluster and of disk space that cannot be reclaimed.
  void DescribeHeadroom(const Backlog& backlog, pb::ClusterStatus& status) const;

 private:
  static constexpr std::string_view kNoUsageMessage =
      "the coordinator is waiting for the memory and disk usage of the nodes";

  // Returns the size that one copy of the change records may reach.
  double ComputeChangeRecordBudget(const Backlog& backlog) const;

  // Returns the usage of the node `name` once it holds a share, after the loss that admission allows for.
  NodeUsage PredictEnteringUsage(std::string_view name, uint64_t memory_limit_bytes) const;
  // Returns why that share does not fit, or an empty string. A limit of about `other_limit_bytes` always
  // passes, since a full cluster must be able to grow.
  std::string DescribeSmallMemory(std::string_view name, uint64_t limit_bytes,
                                  uint64_t other_limit_bytes) const;
  uint64_t GetMinHolderMemoryLimit() const;

  // Returns whether `rows` need a plan with fewer copies of the balls.
  bool DoRowsExceedMemory(const RowBytes& rows) const;

  // Names the resource that has no room for `backlog`, and the remedy. The result is empty if all have room.
  std::string DescribeShortage(const Resources& resources, const Backlog& backlog,
                               const ClusterLoad& load) const;
  std::string DescribeShortage(const Resources& resources, const Backlog& backlog) const {
    return resources.node_count == 0
               ? ""
               : DescribeShortage(resources, backlog, model_.EstimateFutureLoad(backlog));
  }
  double ComputeImageCapacityUsed() const;
  pb::RowCosts ComputeRowCosts(Backlog backlog) const;

  const ClusterConfig& config_;
  const ClusterState& state_;
  CapacityModel model_;
  const Resources& resources_ = model_.GetResources();
  SegmentSpace space_{config_, state_, model_};
  ListBudgetPolicy list_budgets_{config_, state_, model_, space_};

  Duration usage_time_{};  // Of the last RecordUsage.
  // The applied entries with items that the reports may not include yet, and their totals.
  std::deque<std::pair<Duration, pb::LogEntry>> unreported_entries_;
  Backlog unreported_rows_;
  // Why the last write that adds data was refused. It is empty if that write was accepted, or is long past.
  std::string last_shortage_;
  bool is_last_shortage_of_memory_ = false;
  Duration last_shortage_time_{};
  Backlog refused_backlog_;  // Including the last write that lacked disk space, if that was recent.
  Duration refused_backlog_time_{};
};

}  // namespace snapknn::coordinator
