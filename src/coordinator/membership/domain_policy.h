// Decides how far the placement follows the nodes' failure domains. A domain gets a copy of all data however
// small it is, so a change of the domains passes admission like a write.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/membership/membership.h"

namespace snapknn::coordinator {

class DomainPolicy {
 public:
  using NodeRecords = std::map<std::string, Membership::NodeRecord>;

  // `backlog` is the sequencer's. All references must outlive this object.
  DomainPolicy(const ClusterConfig& config, const ClusterState& state, const Backlog& backlog,
               const Capacity& capacity, const NodeRecords& records)
      : config_(config), state_(state), backlog_(backlog), capacity_(capacity), records_(records) {}

  // Gives the members of `placement`, which follows the current one, the domains that they have reported. If
  // those lack the disk space for the rows, and the current ones have more, the members keep the current
  // ones. This call also updates DoesSeparateAllCopies.
  void AssignDomains(pb::Placement& placement);
  // Returns whether the nodes outside a domain with most nodes have room for one copy of every shard.
  bool DoesSeparateAllCopies() const { return separates_all_copies_; }
  // Returns whether AssignDomains would now decide differently. It checks that at most once per second.
  bool IsPlacementOutdated(Duration now);

  // Shows the domains that are in effect, and adds a problem if the placement does not follow the reported
  // ones.
  void DescribeDomains(pb::ClusterStatus& status) const;

 private:
  struct Report {
    std::string domain;
    double memory_limit_bytes = 0;
    double disk_limit_bytes = 0;
  };
  // Indexed by node. A member that is down keeps its domain, and one without a heartbeat has the largest
  // limits.
  using Reports = std::vector<Report>;

  static double ComputeDiskCapacity(const pb::Placement& placement, const Reports& reports,
                                    std::span<const std::string> domains);
  Reports MatchReports(const pb::Placement& placement) const;
  std::vector<std::string> ChooseDomains(const pb::Placement& placement, const Reports& reports) const;
  bool ChooseSeparation(const pb::Placement& placement, const Reports& reports) const;

  const ClusterConfig& config_;
  const ClusterState& state_;
  const Backlog& backlog_;
  const Capacity& capacity_;
  const NodeRecords& records_;
  bool separates_all_copies_ = true;
  Duration next_check_time_{};
};

}  // namespace snapknn::coordinator
