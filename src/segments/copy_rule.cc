#include "segments/copy_rule.h"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>

namespace snapknn::segments {

size_t CopyRule::GetCommitDomainCount() const {
  return std::min<size_t>(GetCopyCount(), topology_.GetMemberDomainCount() >= 3 ? 2 : 1);
}

size_t CopyRule::CountDomains(std::span<const rpc::NodeId> holders) const {
  absl::InlinedVector<uint32_t, 4> domains;
  for (const rpc::NodeId node : holders) {
    if (domains.size() >= GetCopyCount()) break;
    const uint32_t domain = topology_.GetDomainIndex(node);
    if (std::ranges::count(domains, domain) == 0) domains.push_back(domain);
  }
  return domains.size();
}

bool CopyRule::HasCopies(std::span<const rpc::NodeId> holders, size_t domain_count) const {
  return holders.size() >= GetCopyCount() &&
         CountDomains(holders) >= std::clamp(domain_count, GetCommitDomainCount(), GetCopyCount());
}

bool CopyRule::CanCommit(std::span<const rpc::NodeId> holders) const { return HasCopies(holders, 0); }

bool CopyRule::CanCommit(const pb::StoredSegment& stored) const {
  absl::InlinedVector<rpc::NodeId, 4> holders;
  for (const pb::Holder& holder : stored.holders()) {
    if (topology_.IsLive(holder.node()) &&
        topology_.GetMember(holder.node()).incarnation() == holder.incarnation())
      holders.push_back(holder.node());
  }
  return CanCommit(holders);
}

bool CopyRule::IsRepaired(std::span<const rpc::NodeId> holders) const {
  return HasCopies(holders, topology_.GetLiveDomainCount());
}

bool CopyRule::IsFullyReplicated(std::span<const rpc::NodeId> holders) const {
  return HasCopies(holders, topology_.GetMemberDomainCount());
}

bool CopyRule::CanRemoveCopy(std::span<const rpc::NodeId> holders, rpc::NodeId holder) const {
  absl::InlinedVector<rpc::NodeId, 4> others;
  std::ranges::remove_copy(holders, std::back_inserter(others), holder);
  return HasCopies(others, CountDomains(holders));
}

std::string CopyRule::DescribeCommitRequirement() const {
  const size_t domain_count = GetCommitDomainCount();
  return fmt::format("{} live nodes{}", GetCopyCount(),
                     domain_count > 1 ? fmt::format(" in {} failure domains", domain_count) : "");
}

}  // namespace snapknn::segments
