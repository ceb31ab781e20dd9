// The rule for the holders of a segment. Writers, commits, repairs, removals, drains and the status use it.
#pragma once

#include <span>
#include <string>

#include "protocol/peer.pb.h"
#include "rpc/topology.h"

namespace snapknn::segments {

// A segment needs copy_count holders. The three levels differ only in the failure domains that the holders
// must span. Each `holders` argument lists distinct members whose copies count.
class CopyRule {
 public:
  // `topology` must outlive this object.
  explicit CopyRule(const rpc::Topology& topology) : topology_(topology) {}

  size_t GetCopyCount() const { return topology_.GetPlacement().schema().copy_count(); }
  // Returns 2 if the members have three or more failure domains, and otherwise 1. So writes continue while
  // one domain is down.
  size_t GetCommitDomainCount() const;
  // Returns the number of failure domains of `holders`, or copy_count if that is smaller.
  size_t CountDomains(std::span<const rpc::NodeId> holders) const;

  bool CanCommit(std::span<const rpc::NodeId> holders) const;
  // Counts only the holders that are live processes. One that has restarted may have lost its disk.
  bool CanCommit(const pb::StoredSegment& stored) const;
  // Also requires as many domains as the live members that are not draining can give.
  bool IsRepaired(std::span<const rpc::NodeId> holders) const;
  // Also requires the domains whose members are all down.
  bool IsFullyReplicated(std::span<const rpc::NodeId> holders) const;
  // Returns whether the other `holders` could be committed, and span as many domains as with `holder`.
  bool CanRemoveCopy(std::span<const rpc::NodeId> holders, rpc::NodeId holder) const;

  // Returns what CanCommit requires, as in "3 live nodes in 2 failure domains".
  std::string DescribeCommitRequirement() const;

 private:
  bool HasCopies(std::span<const rpc::NodeId> holders, size_t domain_count) const;

  const rpc::Topology& topology_;
};

}  // namespace snapknn::segments
