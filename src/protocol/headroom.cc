#include "protocol/headroom.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/byte_size.h"

namespace snapknn {

std::string DescribeMissingHeadroom(const pb::ClusterStatus& status, const NewRowCounts& rows) {
  const pb::RowCosts& costs = status.row_costs();
  const auto sum_bytes = [&](double (pb::RowCosts::Cost::*get_bytes)() const) {
    return rows.user_count * (costs.user().*get_bytes)() + rows.item_count * (costs.item().*get_bytes)() +
           rows.exclusion_count * (costs.exclusion().*get_bytes)();
  };
  // In the segments, a byte of a label costs as much as a byte of an excluded ID.
  const auto sum_stored_bytes = [&](double (pb::RowCosts::Cost::*get_bytes)() const) {
    return sum_bytes(get_bytes) +
           rows.extra_label_bytes / sizeof(uint64_t) * (costs.exclusion().*get_bytes)();
  };
  const auto describe_shortage = [](double needed_bytes, double headroom_bytes, std::string_view resource,
                                    std::string_view flag) -> std::string {
    headroom_bytes = std::max(0.0, headroom_bytes);
    if (needed_bytes <= headroom_bytes) return "";
    return fmt::format(
        "not enough {}: the new rows need {}, but the cluster's headroom is {}. Add nodes, or raise {}",
        resource, FormatByteSize(needed_bytes), FormatByteSize(headroom_bytes), flag);
  };
  const double memory_bytes = sum_bytes(&pb::RowCosts::Cost::memory_bytes);
  const double spilled_bytes = std::max(
      0.0, memory_bytes + sum_bytes(&pb::RowCosts::Cost::spillable_bytes) - costs.cache_headroom_bytes());
  const double garbage_bytes =
      std::max(0.0, sum_stored_bytes(&pb::RowCosts::Cost::garbage_bytes) - costs.garbage_headroom_bytes());
  std::string shortage =
      describe_shortage(memory_bytes, status.memory_headroom_bytes(), "memory", "--memory-limit");
  if (!shortage.empty()) return shortage;
  return describe_shortage(
      sum_stored_bytes(&pb::RowCosts::Cost::segment_bytes) + spilled_bytes + garbage_bytes,
      costs.compacted_disk_headroom_bytes(), "disk space", "--disk-limit");
}

}  // namespace snapknn
