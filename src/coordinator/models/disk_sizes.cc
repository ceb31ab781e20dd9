#include "coordinator/models/disk_sizes.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace snapknn::coordinator {
namespace {

// Returns how many bytes of segments, all copies included, fit on disks of the ascending `sizes`. A segment
// goes to any nodes that have space, so the sizes add up. But its copies need distinct nodes: if the largest
// disks each hold a copy of everything, the other disks must hold the remaining copies.
double ComputeStorableBytes(const std::vector<double>& sizes, size_t copy_count) {
  double remaining_bytes = std::reduce(sizes.begin(), sizes.end());
  double bytes_per_copy = remaining_bytes;
  auto largest_size = sizes.rbegin();
  for (size_t remaining_count = std::min(copy_count, sizes.size()); remaining_count > 0; --remaining_count) {
    bytes_per_copy = std::min(bytes_per_copy, remaining_bytes / remaining_count);
    remaining_bytes -= *largest_size++;
  }
  return bytes_per_copy * copy_count;
}

}  // namespace

void DiskSizes::AddDisk(std::string_view domain, double byte_count) {
  sizes_by_domain_[domain].push_back(std::max(0.0, byte_count));
}

double DiskSizes::SumDomainBytes(std::string_view domain) const {
  const std::vector<double>& sizes = sizes_by_domain_.at(domain);
  return std::reduce(sizes.begin(), sizes.end());
}

std::string_view DiskSizes::FindSmallestDomain() const {
  const auto sum_bytes = [&](const auto& entry) { return SumDomainBytes(entry.first); };
  return std::ranges::min_element(sizes_by_domain_, {}, sum_bytes)->first;
}

std::vector<std::string_view> DiskSizes::ListMinorityDomains() const {
  size_t disk_count = 0;
  for (const auto& [domain, sizes] : sizes_by_domain_) disk_count += sizes.size();
  std::vector<std::string_view> domains;
  for (const auto& [domain, sizes] : sizes_by_domain_) {
    if (sizes_by_domain_.size() >= 3 && 2 * sizes.size() < disk_count) domains.push_back(domain);
  }
  return domains;
}

std::optional<std::string_view> DiskSizes::FindLargestMinorityDomain() const {
  const std::vector<std::string_view> domains = ListMinorityDomains();
  if (domains.empty()) return std::nullopt;
  return std::ranges::max(domains, {}, std::bind_front(&DiskSizes::SumDomainBytes, this));
}

size_t DiskSizes::GetMaxMinorityDiskCount() const {
  size_t disk_count = 0;
  for (const std::string_view domain : ListMinorityDomains())
    disk_count = std::max(disk_count, sizes_by_domain_.at(domain).size());
  return disk_count;
}

double DiskSizes::ComputeCapacity(size_t copy_count, size_t domain_count, size_t disk_count) const {
  std::vector<double> sizes;
  std::vector<double> domain_sizes;
  for (const auto& [domain, disk_sizes] : sizes_by_domain_) {
    sizes.insert(sizes.end(), disk_sizes.begin(), disk_sizes.end());
    domain_sizes.push_back(std::reduce(disk_sizes.begin(), disk_sizes.end()));
  }
  std::ranges::sort(sizes);
  sizes.resize(std::min(sizes.size(), disk_count));
  std::ranges::sort(domain_sizes);
  domain_count = std::min({domain_count, copy_count, domain_sizes.size()});
  return std::min(ComputeStorableBytes(sizes, copy_count),
                  ComputeStorableBytes(domain_sizes, domain_count) / domain_count * copy_count);
}

double DiskSizes::ComputeUnbalancedCapacity(size_t copy_count, size_t domain_count) const {
  const double balanced_bytes = ComputeCapacity(copy_count, domain_count);
  if (sizes_by_domain_.size() != copy_count) return balanced_bytes;
  const double smallest_bytes = SumDomainBytes(FindSmallestDomain());
  if (smallest_bytes == 0) return balanced_bytes;
  DiskSizes remaining = *this;
  for (auto& [domain, sizes] : remaining.sizes_by_domain_) {
    const double remaining_share = 1 - smallest_bytes / SumDomainBytes(domain);
    for (double& size : sizes) size *= remaining_share;
  }
  return std::min(balanced_bytes,
                  smallest_bytes * copy_count + remaining.ComputeCapacity(copy_count, domain_count));
}

}  // namespace snapknn::coordinator
