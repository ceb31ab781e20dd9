#include "engine/size_estimates.h"

#include <algorithm>

namespace snapknn::engine {
namespace {

// A stored row has this many bytes beside its vector and its list. docs/formats.md lists the fields.
constexpr double kItemHeaderBytes = 17;
constexpr double kUserHeaderBytes = 45;

double GetVectorBytes(const ClusterConfig& config) { return sizeof(float) * config.space.dimension; }

double CountSearchedUsers(const pb::Head& head) {
  return head.totals().user_count() - head.pending_search_count();
}

}  // namespace

double EstimateCheckpointBytes(const ClusterConfig& config, const pb::Head& head) {
  const pb::SnapshotRecord& totals = head.totals();
  const double list_bytes = sizeof(Neighbor) * std::min<double>(GetListLength(config), totals.item_count());
  return totals.item_count() * (GetVectorBytes(config) + kItemHeaderBytes) +
         totals.user_count() * (GetVectorBytes(config) + kUserHeaderBytes) +
         CountSearchedUsers(head) * list_bytes + totals.exclusion_count() * sizeof(uint64_t);
}

double EstimatePartitionBytes(const ClusterConfig& config, const pb::Head& head, uint32_t region_count) {
  const double row_count = head.totals().item_count() + CountSearchedUsers(head) * region_count;
  return row_count * (GetVectorBytes(config) + sizeof(uint64_t));
}

}  // namespace snapknn::engine
