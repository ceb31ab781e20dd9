#include "coordinator/membership/domain_policy.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "coordinator/models/disk_sizes.h"

namespace snapknn::coordinator {

double DomainPolicy::ComputeDiskCapacity(const pb::Placement& placement, const Reports& reports,
                                         std::span<const std::string> domains) {
  DiskSizes limits;
  std::set<std::string_view> distinct_domains;
  for (int node = 0; node < placement.members_size(); ++node) {
    if (placement.members(node).is_draining()) continue;
    limits.AddDisk(domains[node], reports[node].disk_limit_bytes);
    distinct_domains.insert(domains[node]);
  }
  // With fewer than three domains, no commit needs a second one.
  const size_t copy_count = placement.schema().copy_count();
  return limits.ComputeCapacity(copy_count, distinct_domains.size() >= 3 ? copy_count : 1);
}

DomainPolicy::Reports DomainPolicy::MatchReports(const pb::Placement& placement) const {
  Report largest;
  for (const auto& [name, record] : records_) {
    largest.memory_limit_bytes =
        std::max<double>(largest.memory_limit_bytes, record.usage.memory_limit_bytes());
    largest.disk_limit_bytes = std::max<double>(largest.disk_limit_bytes, record.usage.disk_limit_bytes());
  }
  Reports reports;
  for (const pb::Member& member : placement.members()) {
    Report& report = reports.emplace_back(largest);
    report.domain = member.failure_domain();
    const auto entry = records_.find(member.name());
    if (entry == records_.end() || !entry->second.has_heartbeat) continue;
    const Membership::NodeRecord& record = entry->second;
    if (record.member.incarnation() == member.incarnation()) report.domain = record.member.failure_domain();
    report.memory_limit_bytes = record.usage.memory_limit_bytes();
    report.disk_limit_bytes = record.usage.disk_limit_bytes();
  }
  return reports;
}

std::vector<std::string> DomainPolicy::ChooseDomains(const pb::Placement& placement,
                                                     const Reports& reports) const {
  const auto& members = state_.topology->GetPlacement().members();
  std::set<std::string_view> current_domains;
  std::string_view newest_domain;
  for (const pb::Member& member : members) {
    if (!member.is_draining() && current_domains.insert(member.failure_domain()).second)
      newest_domain = member.failure_domain();
  }
  std::vector<std::string> reported_domains;
  std::vector<std::string> deferred_domains;
  for (int node = 0; node < placement.members_size(); ++node) {
    const std::string& domain = reported_domains.emplace_back(reports[node].domain);
    if (node < members.size() && !members[node].is_draining()) {
      deferred_domains.push_back(members[node].failure_domain());
    } else {
      // A new node lowers the capacity only if it brings the third domain.
      const bool is_change_safe = current_domains.size() >= 3 || current_domains.contains(domain) ||
                                  placement.members(node).is_draining();
      deferred_domains.emplace_back(is_change_safe ? std::string_view(domain) : newest_domain);
    }
  }
  if (reported_domains == deferred_domains || std::ranges::count(reports, 0, &Report::disk_limit_bytes) > 0)
    return reported_domains;

  size_t node_count = 0;
  double memory_bytes = 0;
  for (int node = 0; node < placement.members_size(); ++node) {
    if (placement.members(node).is_draining()) continue;
    ++node_count;
    memory_bytes += ComputeRowMemoryLimit(reports[node].memory_limit_bytes);
  }
  const double needed_bytes =
      EstimatePeakDiskBytes(capacity_.GetModel().EstimateFutureBytes(backlog_), memory_bytes, node_count,
                            placement.schema().copy_count());
  const double capacity_bytes = ComputeDiskCapacity(placement, reports, reported_domains);
  // Default limits differ slightly between equal machines.
  if (needed_bytes < kUsableDiskFraction * capacity_bytes ||
      capacity_bytes >= 0.99 * ComputeDiskCapacity(placement, reports, deferred_domains))
    return reported_domains;
  CountProbe("failure_domain_deferred");
  return deferred_domains;
}

bool DomainPolicy::ChooseSeparation(const pb::Placement& placement, const Reports& reports) const {
  std::vector<int> nodes;
  std::map<std::string_view, double> node_counts;
  for (int node = 0; node < placement.members_size(); ++node) {
    const pb::Member& member = placement.members(node);
    if (member.incarnation() == 0 || member.is_draining()) continue;
    nodes.push_back(node);
    ++node_counts[member.failure_domain()];
  }
  if (node_counts.size() < 2) return true;
  const auto [largest_domain, largest_count] =
      *std::ranges::max_element(node_counts, {}, [](const auto& entry) { return entry.second; });
  // Each node outside that domain holds this share of all backups, beyond an even share.
  const double added_share = (largest_count / (nodes.size() - largest_count) - 1) / nodes.size();
  RowBytes backups = EstimateBackupBytes(config_, state_.head.totals().user_count() + backlog_.user_count);
  AddBackupItemBytes(config_, state_.head.totals(), backups);
  // A tenth of the memory costs no capacity. The lower value keeps the shards from moving back and forth.
  const double max_limit_share = separates_all_copies_ ? 0.1 : 0.05;
  return std::ranges::all_of(nodes, [&, domain = largest_domain](int node) {
    const Report& report = reports[node];
    if (placement.members(node).failure_domain() == domain || report.memory_limit_bytes == 0) return true;
    return added_share * backups.required_memory <= max_limit_share * report.memory_limit_bytes &&
           added_share * (backups.spillable_memory + backups.spillable_growth) <=
               max_limit_share * (report.memory_limit_bytes + report.disk_limit_bytes);
  });
}

void DomainPolicy::AssignDomains(pb::Placement& placement) {
  if (!state_.topology) return;
  const Reports reports = MatchReports(placement);
  for (int node = 0; std::string & domain : ChooseDomains(placement, reports))
    placement.mutable_members(node++)->set_failure_domain(std::move(domain));
  separates_all_copies_ = ChooseSeparation(placement, reports);
}

bool DomainPolicy::IsPlacementOutdated(Duration now) {
  if (now < next_check_time_) return false;
  next_check_time_ = now + 1s;
  const pb::Placement& placement = state_.topology->GetPlacement();
  const Reports reports = MatchReports(placement);
  return ChooseSeparation(placement, reports) != separates_all_copies_ ||
         !std::ranges::equal(ChooseDomains(placement, reports), placement.members(), {}, {},
                             &pb::Member::failure_domain);
}

void DomainPolicy::DescribeDomains(pb::ClusterStatus& status) const {
  const rpc::Topology& topology = *state_.topology;
  std::vector<rpc::NodeId> deferred_nodes;
  for (pb::NodeStatus& entry : *status.mutable_nodes()) {
    const rpc::NodeId node = topology.FindNode(entry.name());
    if (node == rpc::kNoNode || entry.failure_domain() == topology.GetMember(node).failure_domain()) continue;
    entry.set_failure_domain(topology.GetMember(node).failure_domain());
    if (entry.state() == "live") deferred_nodes.push_back(node);
  }
  if (!deferred_nodes.empty()) {
    status.add_problems(fmt::format(
        "the --failure-domain of {} is not in effect yet, because each of three domains needs the disk space "
        "for a copy of the data. Add nodes to the smallest domains, raise their --disk-limit, or remove "
        "items "
        "or users",
        topology.FormatNames(deferred_nodes)));
  }
  if (!separates_all_copies_) {
    status.add_problems(
        "the failure domain with most nodes holds both memory copies of some shards, because the other nodes "
        "have no room for a copy of all users. Add nodes to the other domains");
  }
}

}  // namespace snapknn::coordinator
