// Computes how many bytes of segments fit on a set of disks.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

namespace snapknn::coordinator {

// One size of each disk.
class DiskSizes {
 public:
  // `domain` must outlive this object.
  void AddDisk(std::string_view domain, double byte_count);
  void RemoveDomain(std::string_view domain) { sizes_by_domain_.erase(domain); }

  std::string_view FindSmallestDomain() const;
  // The cluster continues without a failure domain that is one of three or more, and has fewer than half of
  // the disks. These two return the one of those with the most bytes, and the largest number of their disks.
  std::optional<std::string_view> FindLargestMinorityDomain() const;
  size_t GetMaxMinorityDiskCount() const;

  // Returns how many bytes of segments, all copies included, fit on the `disk_count` smallest disks, if each
  // segment also needs copies in `domain_count` failure domains, or in all if there are fewer.
  double ComputeCapacity(size_t copy_count, size_t domain_count, size_t disk_count = SIZE_MAX) const;
  // The same if the segments first fill the smallest of exactly `copy_count` domains, as those of writers do
  // that have not yet learned of a full disk.
  double ComputeUnbalancedCapacity(size_t copy_count, size_t domain_count) const;

 private:
  std::vector<std::string_view> ListMinorityDomains() const;
  double SumDomainBytes(std::string_view domain) const;

  std::map<std::string_view, std::vector<double>> sizes_by_domain_;
};

}  // namespace snapknn::coordinator
