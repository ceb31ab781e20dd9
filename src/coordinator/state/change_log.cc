#include "coordinator/state/change_log.h"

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
  transaction.DeleteRows(state_.changes, 0, state_.FindExpiredEnd(state_.changes));
}

}  // namespace snapknn::coordinator
