#include "coordinator/state/change_log.h"

#include <algorithm>

namespace snapknn::coordinator {

void AddIdTableUse(pb::IdTableUse& total, const pb::IdTableUse& part) {
  total.set_max_table_age(std::max(total.max_table_age(), part.max_table_age()));
  total.set_has_new_tables(total.has_new_tables() || part.has_new_tables());
}

uint64_t ChangeLog::GetMinTableSnapshot(uint64_t snapshot, Duration erase_timeout) const {
  // AddSnapshot stores no record for this snapshot.
  if (snapshot != state_.head.published_snapshot() + 1) return snapshot + 1;
  const auto oldest = state_.changes.rows.lower_bound(state_.FindExpiredEnd(state_.changes));
  const uint64_t oldest_snapshot = oldest == state_.changes.rows.end() ? snapshot : oldest->first;
  // A table is used for one retention period and kept for another. Half of the timeout is left for its
  // deletion.
  if (erase_timeout / 2 >= 2 * kRetentionPeriod) return oldest_snapshot;
  // Otherwise no record that may have a deleted user's ID can be kept beyond its own period.
  const auto& snapshots = state_.snapshots.rows;
  for (auto row = snapshots.lower_bound(oldest_snapshot - 1); row != snapshots.end(); ++row) {
    if (row->second.record().cutoff_position() >= state_.GetLastDeletionPosition()) return row->first + 1;
  }
  return snapshot + 1;
}

void ChangeLog::AddSnapshot(Transaction& transaction, uint64_t snapshot, pb::RoundRecord segments,
                            const pb::IdTableUse& id_table_use) {
  // A restore has skipped the previous number, so there is no snapshot to compare with.
  if (snapshot != state_.head.published_snapshot() + 1) return;
  pb::ChangeRecord record;
  *record.mutable_segments() = std::move(segments);
  if (id_table_use.ByteSizeLong() > 0) *record.mutable_id_table_use() = id_table_use;
  record.set_uptime_ns(transaction.head.uptime_ns());
  transaction.PutRow(state_.changes, snapshot, std::move(record));
}

pb::SegmentLocation ChangeLog::LocateChanges(const pb::ChangesRequest& request) const {
  state_.RequireShard(request.shard());
  state_.RequirePublished(request.snapshot());
  if (request.snapshot() == 0) return {};
  const auto row = state_.changes.rows.find(request.snapshot());
  if (row == state_.changes.rows.end())
    throw Error(ErrorCode::kGone, "the changes of snapshot {} are not retained", request.snapshot());
  // In memory, a listed shard also stands for the unlisted ones that follow it.
  const pb::Segment* segment = nullptr;
  uint32_t nearest_shard = 0;
  for (const pb::RoundRecord::Deltas& changes : row->second.segments().deltas()) {
    for (const uint32_t shard : changes.shards()) {
      if (shard < nearest_shard || shard > request.shard()) continue;
      nearest_shard = shard;
      segment = &changes.segment();
    }
  }
  return segment == nullptr ? pb::SegmentLocation() : state_.segments.LocateSegment(*segment);
}

void ChangeLog::TrimChanges(Transaction& transaction) {
  const auto& rows = state_.changes.rows;
  const uint64_t expired_end = state_.FindExpiredEnd(state_.changes);
  if (expired_end == 0) return;
  const auto first_unexpired = rows.lower_bound(expired_end);
  uint64_t oldest_table_snapshot = expired_end;
  for (auto row = first_unexpired; row != rows.end(); ++row)
    oldest_table_snapshot =
        std::min(oldest_table_snapshot, row->first - row->second.id_table_use().max_table_age());
  uint64_t first_key = 0;
  for (auto row = rows.lower_bound(oldest_table_snapshot); row != first_unexpired; ++row) {
    if (!row->second.id_table_use().has_new_tables()) continue;
    transaction.DeleteRows(state_.changes, std::exchange(first_key, row->first + 1), row->first);
    if (transaction.IsFull()) return;
  }
  transaction.DeleteRows(state_.changes, first_key, expired_end);
}

}  // namespace snapknn::coordinator
