#include "coordinator/change_log.h"

#include <algorithm>

namespace snapknn::coordinator {

void ChangeLog::AddSnapshot(Transaction& transaction, uint64_t snapshot, pb::RoundRecord segments) {
  // A restore has skipped the previous number, so there is no snapshot to compare with.
  if (snapshot != state_.head.published_snapshot() + 1) return;
  pb::ChangeRecord record;
  *record.mutable_segments() = std::move(segments);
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
  for (const pb::RoundRecord::Deltas& changes : row->second.segments().deltas()) {
    if (std::ranges::count(changes.shards(), request.shard()) > 0)
      return state_.segments.LocateSegment(changes.segment());
  }
  return {};
}

void ChangeLog::TrimChanges(Transaction& transaction) {
  transaction.DeleteRows(state_.changes, 0, state_.FindExpiredEnd(state_.changes));
}

}  // namespace snapknn::coordinator
