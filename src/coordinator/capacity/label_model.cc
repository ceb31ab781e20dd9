#include "coordinator/capacity/label_model.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

double ComputeRatio(uint64_t dividend, uint64_t divisor) {
  return static_cast<double>(dividend) / std::max<uint64_t>(divisor, 1);
}

}  // namespace

double ComputeMaxKeptLabelBytes(const pb::Head& head, uint64_t updated_item_count) {
  return std::min(updated_item_count * head.max_label_bytes(), head.totals().label_bytes());
}

LabelBytes EstimateAddedLabelBytes(const pb::Head& head, const Backlog& backlog) {
  // Until a round has measured them, written labels count as distinct, with a few copies each.
  constexpr double kMemoryPerWrittenByte = 8;
  const pb::SnapshotRecord& totals = head.totals();
  const double memory_per_stored_byte =
      ComputeRatio(totals.label_memory_bytes(), totals.label_bytes() + totals.filter_bytes());
  const double mean_label_bytes =
      backlog.item_count * ComputeRatio(totals.label_bytes(), totals.item_count());
  const double mean_filter_bytes =
      backlog.user_count * ComputeRatio(totals.filter_bytes(), totals.user_count());
  const double kept_filter_bytes =
      std::min(backlog.unfiltered_user_count * head.max_filter_bytes(), totals.filter_bytes());
  const double kept_bytes = ComputeMaxKeptLabelBytes(head, backlog.updated_item_count) + kept_filter_bytes;
  const double filter_bytes = std::max(mean_filter_bytes, kept_filter_bytes);
  // The log does not tell written labels from written filters.
  return {
      .labels = std::max(mean_label_bytes, backlog.label_bytes + kept_bytes - filter_bytes),
      .filters = filter_bytes,
      .memory = std::max((mean_label_bytes + mean_filter_bytes) * memory_per_stored_byte,
                         backlog.label_bytes * kMemoryPerWrittenByte + kept_bytes * memory_per_stored_byte)};
}

double EstimateBallFilterGrowth(const pb::SnapshotRecord& totals, double ball_copies, double holder_count) {
  if (holder_count <= 2) return 0;
  const auto count_filter_copies = [&](double copies) {
    return std::min(holder_count, 2 + copies * (1 - 2 / holder_count));
  };
  const double filter_memory_bytes =
      totals.label_memory_bytes() *
      ComputeRatio(totals.filter_bytes(), totals.label_bytes() + totals.filter_bytes());
  const double stored_copies = ComputeRatio(totals.ball_copy_count(), totals.user_count());
  return filter_memory_bytes * (count_filter_copies(ball_copies) / count_filter_copies(stored_copies) - 1);
}

void SetLabelBounds(pb::Head& head, const pb::Counters& counters) {
  head.set_max_label_bytes(counters.max_label_bytes());
  head.set_max_filter_bytes(counters.max_filter_bytes());
  // Each region that holds a ball also holds its further copies.
  const double region_count =
      std::max(1.0, ComputeRatio(counters.record().ball_copy_count(),
                                 counters.record().user_count() - counters.pending_search_count()));
  head.set_future_category_copy_count(
      std::max(0.0, counters.category_copy_count() * region_count - counters.indexed_category_copy_count()));
}

}  // namespace snapknn::coordinator
