#include "coordinator/snapshot_schedule.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

constexpr size_t kRetainedRecordCount = 10'000;
constexpr uint64_t kMaxPendingCount = 1'000;

}  // namespace

Task<> SnapshotSchedule::RunSchedule() {
  const Duration interval = context_.config.snapshot_interval;
  if (interval == 0s) co_return;
  const pb::StoredSnapshot& last = context_.state.snapshots.rows.rbegin()->second;
  const Duration elapsed =
      last.due_time_ms() == 0
          ? 0ms
          : std::chrono::milliseconds(membership_.GetClusterTimeMs() - last.due_time_ms());
  next_due_time_ = context_.GetTime() + interval - std::max<Duration>(elapsed, 0s);
  while (!context_.IsStopped()) {
    co_await SleepFor(context_.runtime, next_due_time_ - context_.GetTime(), context_.stop.get_token());
    // Cutoffs do not pile up behind a late snapshot. The delay counts toward the next snapshot's lag.
    co_await context_.changed.WaitUntil(
        [&] { return context_.state.FindPendingSnapshot() == nullptr || context_.IsStopped(); });
    co_await CatchError(TakeCutoff(std::nullopt, next_due_time_));
    next_due_time_ += ((context_.GetTime() - next_due_time_) / interval + 1) * interval;
    context_.changed.NotifyAll();
  }
}

Task<pb::SnapshotRecord> SnapshotSchedule::TakeCutoff(std::optional<int64_t> cutoff_time_ms,
                                                      Duration due_time) {
  ClusterState& state = context_.state;
  if (cutoff_time_ms && context_.config.snapshot_interval != 0s) {
    throw Error(ErrorCode::kInvalid, "TIME needs --snapshot-interval 0, but the interval is {} ms",
                context_.config.snapshot_interval.count());
  }
  pb::SnapshotRecord record;
  co_await context_.CommitTransaction([&](Transaction& transaction) {
    const pb::SnapshotRecord& previous = state.snapshots.rows.rbegin()->second.record();
    const int64_t min_time_ms = std::max(previous.cutoff_time_ms(), state.head.min_cutoff_time_ms());
    if (cutoff_time_ms && *cutoff_time_ms < min_time_ms) {
      throw Error(ErrorCode::kInvalid, "TIME is {}, but the previous cutoff time is {}", *cutoff_time_ms,
                  min_time_ms);
    }
    if (std::distance(state.snapshots.rows.find(state.head.published_snapshot()),
                      state.snapshots.rows.end()) > static_cast<ptrdiff_t>(kMaxPendingCount)) {
      throw Error(ErrorCode::kBusy, "{} snapshots are pending, which is the limit", kMaxPendingCount);
    }
    const int64_t now_ms = membership_.GetClusterTimeMs();
    record.set_snapshot(std::max(previous.snapshot() + 1, state.head.min_snapshot()));
    record.set_cutoff_position(state.head.last_position());
    record.set_cutoff_time_ms(cutoff_time_ms.value_or(std::max(min_time_ms, now_ms)));
    pb::StoredSnapshot stored;
    *stored.mutable_record() = record;
    stored.set_due_time_ms(now_ms - (context_.GetTime() - due_time) / 1ms);
    transaction.PutRow(state.snapshots, record.snapshot(), std::move(stored));
  });
  co_return record;
}

void SnapshotSchedule::PublishSnapshot(Transaction& transaction) {
  ClusterState& state = context_.state;
  pb::StoredSnapshot stored = *state.FindPendingSnapshot();
  pb::SnapshotRecord& record = *stored.mutable_record();
  const pb::SnapshotRecord totals = std::exchange(*transaction.head.mutable_totals(), {});
  AddRecord(record, totals);
  CopyLevels(*transaction.head.mutable_totals(), totals);
  record.set_lag_ms(std::max<int64_t>(0, membership_.GetClusterTimeMs() - stored.due_time_ms()));
  *stored.mutable_round() = transaction.head.round();
  transaction.head.set_published_snapshot(record.snapshot());
  transaction.PutRow(state.snapshots, transaction.head.published_snapshot(), std::move(stored));
  if (state.snapshots.rows.size() > kRetainedRecordCount + kMaxPendingCount + 1) {
    transaction.DeleteRows(state.snapshots, 0, state.snapshots.rows.begin()->first + 1);
  }
  transaction.RunAfterCommit([this] { NotifyWaiters(); });
}

Task<pb::SnapshotRecord> SnapshotSchedule::GetRecord(pb::RecordRequest request) {
  const ClusterState& state = context_.state;
  const auto is_published = [&] {
    return request.snapshot() <= state.head.published_snapshot() &&
           request.position() <= state.GetPublishedSnapshot().record().cutoff_position();
  };
  co_await published_.WaitUntil([&] { return is_published() || context_.IsStopped(); },
                                std::chrono::milliseconds(request.timeout_ms()));
  if (!is_published()) {
    throw Error(ErrorCode::kTryAgain, "{} {} is not published; the newest snapshot is {}",
                request.has_position() ? "position" : "snapshot", request.position() + request.snapshot(),
                state.head.published_snapshot());
  }
  const auto& rows = state.snapshots.rows;
  auto row = rows.find(request.has_snapshot() ? request.snapshot() : state.head.published_snapshot());
  if (request.has_position()) {
    while (row != rows.begin() && std::prev(row)->second.record().cutoff_position() >= request.position())
      --row;
    if (row == rows.begin() && row->first > 0) row = rows.end();
  }
  if (row == rows.end()) {
    throw Error(ErrorCode::kGone, "the record for {} {} is not retained; the oldest is of snapshot {}",
                request.has_position() ? "position" : "snapshot", request.position() + request.snapshot(),
                rows.begin()->first);
  }
  co_return row->second.record();
}

}  // namespace snapknn::coordinator
