#include "tools/import/capacity_check.h"

#include <algorithm>

#include "base/error.h"
#include "protocol/headroom.h"

namespace snapknn::transfer {

void CheckCapacity(const ImportPlan& plan, const ImportProgress& progress, const pb::ClusterStatus& cluster) {
  if (!cluster.has_disk_headroom_bytes()) {
    fmt::print(stderr, "note: the cluster does not know its capacity yet, so the rows may not fit\n");
    return;
  }
  const auto count_unsent_rows = [&](const PlannedBatch& batch) {
    return batch.row_count - std::min(batch.row_count, progress.GetPendingRange(batch).end);
  };
  NewRowCounts unsent;
  double label_bytes = 0;
  double filter_bytes = 0;
  for (const PlannedBatch& batch : plan.batches) {
    const bool has_items = plan.sources[batch.source_index].kind == RowKind::kItem;
    (has_items ? unsent.item_count : unsent.user_count) += count_unsent_rows(batch);
    (has_items ? label_bytes : filter_bytes) += count_unsent_rows(batch) * batch.mean_label_bytes;
  }
  const auto describe_shortage = [&](NewRowCounts rows) {
    const auto compute_extra_mean = [](double bytes, double count, double stored_bytes, double stored_count) {
      return std::max(0.0, bytes / std::max(1.0, count) - stored_bytes / std::max(1.0, stored_count));
    };
    const pb::SnapshotRecord& stored = cluster.snapshot();
    rows.extra_label_bytes = rows.item_count * compute_extra_mean(label_bytes, unsent.item_count,
                                                                  stored.label_bytes(), stored.item_count()) +
                             rows.user_count * compute_extra_mean(filter_bytes, unsent.user_count,
                                                                  stored.filter_bytes(), stored.user_count());
    return DescribeMissingHeadroom(cluster, rows);
  };
  for (const PlannedBatch& batch : plan.exclusion_batches) unsent.exclusion_count += count_unsent_rows(batch);
  const std::string shortage = describe_shortage(unsent);
  if (shortage.empty()) return;

  const auto count_new_rows = [](uint64_t unsent_count, uint64_t planned_count, uint64_t free_count) {
    return std::min(unsent_count, planned_count - std::min(planned_count, free_count));
  };
  // Items whose expire times have passed take no lasting capacity either.
  const NewRowCounts new_rows{
      count_new_rows(unsent.user_count, plan.user_count, cluster.snapshot().user_count()),
      count_new_rows(unsent.item_count, plan.item_count,
                     cluster.snapshot().item_count() + plan.expired_row_count),
      unsent.exclusion_count};
  if (const std::string certain_shortage = describe_shortage(new_rows); !certain_shortage.empty()) {
    throw Error(ErrorCode::kInvalid, "nothing was sent, because {} new items and {} new users do not fit: {}",
                new_rows.item_count, new_rows.user_count, certain_shortage);
  }
  fmt::print(stderr,
             "warning: the rows fit only as far as they replace stored ones. If all are new, there is {}\n",
             shortage);
}

}  // namespace snapknn::transfer
