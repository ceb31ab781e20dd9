// Sizes the budgets of each round's lists by the headroom (journal/design/disk-admission.md).
#pragma once

#include "coordinator/capacity/segment_space.h"

namespace snapknn::coordinator {

class ListBudgetPolicy {
 public:
  // All arguments must outlive this object.
  ListBudgetPolicy(const ClusterConfig& config, const ClusterState& state, const CapacityModel& model,
                   const SegmentSpace& space)
      : config_(config), state_(state), model_(model), space_(space) {}

  // Returns the budgets of the round that starts now. Larger ones than the smallest take a part of the disk
  // headroom, which admission leaves to them until that round is committed. They leave room for the retry of
  // `refused_backlog`.
  engine::ListBudgets GrantListBudgets(const Backlog& backlog, const Backlog& refused_backlog);
  // Returns the ListPolicy::extra_entry_budget of the round that starts now.
  uint32_t GetExtraEntryBudget(const Backlog& backlog) const;
  // Returns whether `backlog` needs disk space that the running round's budgets hold.
  bool NeedsGrantedSpace(const Backlog& backlog) const;

 private:
  // What the budgets of a round add to each of DiskDemands.
  struct Grant {
    uint64_t round = 0;
    std::array<double, 2> added_bytes{};
  };

  // Returns the delta quota at which the rows that a round copies fit into the scratch files, or nothing if a
  // copy of all lists fits.
  std::optional<uint32_t> ComputeRetryQuota() const;

  const ClusterConfig& config_;
  const ClusterState& state_;
  const CapacityModel& model_;
  const Resources& resources_ = model_.GetResources();
  const SegmentSpace& space_;
  Grant grant_;
};

}  // namespace snapknn::coordinator
