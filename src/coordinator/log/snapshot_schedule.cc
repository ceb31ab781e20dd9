#include "coordinator/log/snapshot_schedule.h"

#include <algorithm>

#include "base/probe.h"
#include "coordinator/log/snapshot_history.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kRetainedRecordCount = 10'000;
constexpr uint64_t kMaxPendingCount = 1'000;
// Right clocks and their readings differ by less, so their windows start exactly at the cutoff time.
constexpr int64_t kWindowToleranceMs = 500;
// An initial load ends this long after its last write. It outlasts the failure of a node.
constexpr Duration kInitialLoadTimeout = 10s;

// An export needs the record of its snapshot, and a compaction those of all retained snapshots.
void DeleteOldRecords(const ClusterState& state, Transaction& transaction) {
  constexpr size_t kMaxRecordCount = kRetainedRecordCount + kMaxPendingCount + 1;
  const auto& rows = state.snapshots.rows;
  auto end = rows.begin();
  for (size_t count = 0; count < Transaction::kMaxRowCount && rows.size() - count > kMaxRecordCount &&
                         end->second.round().number() < state.head.retained_round();
       ++count) {
    ++end;
  }
  transaction.DeleteRows(state.snapshots, 0, end->first);
}

bool HasItems(const ClusterState& state) {
  return state.head.totals().item_count() > 0 || std::ranges::any_of(state.log.rows, [](const auto& row) {
           return std::ranges::any_of(row.second.entries(), &pb::LogEntry::item_count);
         });
}

}  // namespace

Task<> SnapshotSchedule::RunSchedule() {
  InheritInitialLoad();
  if (GetInterval() > 0s) {
    const int64_t last_due_time_ms = state_.snapshots.rows.rbegin()->second.due_time_ms();
    const Duration elapsed =
        last_due_time_ms == 0 ? 0ms : (membership_.GetClusterTimeMs() - last_due_time_ms) * 1ms;
    SetNextDueTime(term_.GetTime() + GetInterval() - std::max<Duration>(elapsed, 0s));
  }
  while (!term_.IsStopped()) {
    if (next_due_time_ == Duration::max()) {
      // The schedule starts after SetInterval, or when a replay reaches Unix time.
      co_await term_.GetChangeSignal().WaitUntil([&] { return GetInterval() > 0s || term_.IsStopped(); });
      SetNextDueTime(term_.GetTime() + GetInterval());
    } else if (state_.FindPendingSnapshot() != nullptr || state_.head.is_restore_partial()) {
      // Cutoffs do not pile up behind a late snapshot. The delay counts toward the next snapshot's lag.
      co_await schedule_changed_.Wait();
    } else if (term_.GetTime() < next_due_time_) {
      co_await schedule_changed_.Wait(next_due_time_ - term_.GetTime());
    } else {
      const auto add_due_cutoff = [&](Transaction& transaction) {
        // SetInterval may have committed while this transaction waited for its turn.
        if (term_.GetTime() < next_due_time_) return;
        AddCutoff(transaction, {}, next_due_time_);
        transaction.RunAfterCommit([this] {
          next_due_time_ += ((term_.GetTime() - next_due_time_) / GetInterval() + 1) * GetInterval();
        });
      };
      if (co_await CatchError(term_.CommitTransaction(add_due_cutoff)))
        co_await SleepFor(term_.GetRuntime(), 100ms, term_.GetStopToken());
    }
  }
}

Duration SnapshotSchedule::GetNextDueTime() const {
  return IsInInitialLoad() || state_.head.is_restore_partial() ? Duration::max() : next_due_time_;
}

void SnapshotSchedule::SetNextDueTime(Duration time) {
  next_due_time_ = IsInInitialLoad() ? std::max(time, load_end_time_) : time;
}

// The uptime omits the failover, in which nobody could write. The stored one may have lagged by a step.
void SnapshotSchedule::InheritInitialLoad() {
  if (!state_.head.has_initial_load_uptime_ns()) return;
  const Duration age =
      Duration(state_.head.uptime_ns() - state_.head.initial_load_uptime_ns()) - kMaxUptimeStep;
  load_end_time_ =
      std::max(load_end_time_, term_.GetTime() + kInitialLoadTimeout - std::max<Duration>(age, 0s));
}

void SnapshotSchedule::ExtendInitialLoad(Transaction& transaction) {
  transaction.head.set_initial_load_uptime_ns(transaction.head.uptime_ns());
  transaction.RunAfterCommit([this] {
    load_end_time_ = term_.GetTime() + kInitialLoadTimeout;
    SetNextDueTime(next_due_time_);
  });
}

Task<> SnapshotSchedule::ProlongInitialLoad() {
  // Many writers share one transaction per second.
  const auto is_due = [this] {
    return IsInInitialLoad() && load_end_time_ < term_.GetTime() + kInitialLoadTimeout - 1s;
  };
  if (!is_due()) co_return;
  co_await CatchError(term_.CommitTransaction([&](Transaction& transaction) {
    if (is_due()) ExtendInitialLoad(transaction);
  }));
}

void SnapshotSchedule::RecordLoadWrite(Transaction& transaction, const pb::WriteSummary& write) {
  const pb::SnapshotRecord& published = state_.GetPublishedSnapshot().record();
  const bool lacks_items = published.item_count() == 0;
  const bool lacks_users = published.user_count() == 0;
  if (write.is_initial_load() &&
      ((write.item_count() > 0 && lacks_items) || (write.user_count() > 0 && lacks_users))) {
    CountProbe("initial_load");
    ExtendInitialLoad(transaction);
  }
  const pb::WriteRequest::Load::RestoreStage stage = write.load().restore_stage();
  // A restore needs an empty cluster, so no writer can stop the snapshots of one that has rows.
  if (stage == pb::WriteRequest::Load::PARTIAL && lacks_items && lacks_users &&
      write.item_count() + write.user_count() > 0) {
    transaction.head.set_is_restore_partial(true);
  } else if (stage == pb::WriteRequest::Load::COMPLETE && transaction.head.is_restore_partial()) {
    transaction.head.set_is_restore_partial(false);
    transaction.RunAfterCommit([this] {
      next_due_time_ = std::max(next_due_time_, term_.GetTime());  // The restore is no part of the lag.
      NotifyWaiters();
    });
  }
}

Task<> SnapshotSchedule::SetInterval(uint64_t interval_ms, Duration request_time) {
  ClusterConfig config = term_.GetConfig();
  config.snapshot_interval = std::chrono::milliseconds(std::min<uint64_t>(interval_ms, INT64_MAX));
  ValidateConfig(config);
  if (request_time < interval_request_time_)
    throw Error(ErrorCode::kTryAgain, "a later request to set the snapshot interval came first");
  interval_request_time_ = request_time;
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    if (interval_ms > 0 && state_.IsUnixTimeRefused()) {
      throw Error(ErrorCode::kInvalid,
                  "a schedule would remove the items whose expire times are below {}; to accept that, first "
                  "take a snapshot with the current Unix time as TIME",
                  kMinUnixTimeMs);
    }
    transaction.head.set_snapshot_interval_ms(interval_ms);
    if (config.snapshot_interval == GetInterval()) return;
    transaction.RunAfterCommit([this] {
      SetNextDueTime(GetInterval() > 0s ? term_.GetTime() + GetInterval() : Duration::max());
      NotifyWaiters();
    });
  });
}

void SnapshotSchedule::RecordExpireTime(Transaction& transaction, int64_t expire_time_ms) const {
  if (state_.GetMinCutoffTimeMs() == 0 && expire_time_ms <= membership_.GetClusterTimeMs())
    transaction.head.set_may_hold_replay(true);
}

void SnapshotSchedule::ValidateCutoffTime(int64_t cutoff_time_ms) const {
  if (const auto problem = DescribeInvalidCutoffTime(cutoff_time_ms, membership_.GetClusterTimeMs()))
    throw Error(ErrorCode::kInvalid, "{}", *problem);
}

SnapshotSchedule::CutoffTime SnapshotSchedule::ChooseCutoffTime(const pb::SnapshotRequest& request) const {
  const int64_t min_time_ms = state_.GetMinCutoffTimeMs();
  if (request.has_cutoff_time_ms()) {
    if (GetInterval() > 0s) {
      throw Error(ErrorCode::kInvalid, "TIME needs --snapshot-interval 0, but the interval is {} ms",
                  GetInterval() / 1ms);
    }
    if (request.cutoff_time_ms() < min_time_ms) {
      throw Error(ErrorCode::kInvalid, "TIME is {}, but the previous cutoff time is {}",
                  request.cutoff_time_ms(), min_time_ms);
    }
    ValidateCutoffTime(request.cutoff_time_ms());
    if (request.is_unix_time()) return {kUnixTime, request.cutoff_time_ms()};
    // The errors tell a user whom Unix time is refused to pass the current time, which need not start a
    // replay.
    const bool may_end_replay =
        state_.IsUnixTimeRefused() &&
        std::abs(request.cutoff_time_ms() - membership_.GetClusterTimeMs()) < 1h / 1ms;
    return {may_end_replay ? kUnknownTime : kReplayTime, request.cutoff_time_ms()};
  }
  if (GetInterval() > 0s) return {};

  if (request.keeps_replay_time()) {
    const pb::SnapshotRecord& previous = state_.snapshots.rows.rbegin()->second.record();
    if (previous.time_source() == kReplayTime || state_.IsUnixTimeRefused())
      return {kReplayTime, min_time_ms};
    if (previous.time_source() == kUnknownTime || min_time_ms > previous.cutoff_time_ms() ||
        (min_time_ms == 0 && state_.head.may_hold_replay()))
      return {kUnknownTime, min_time_ms};
    // The items of a replay may follow its users.
    if (min_time_ms == 0 && !HasItems(state_)) return {kUnixTime, 0};
  }
  if (state_.IsUnixTimeRefused()) {
    throw Error(
        ErrorCode::kInvalid,
        "the snapshot needs TIME, because Unix time would remove the items whose expire times are below "
        "{}; if those are in seconds or durations, write them again in Unix milliseconds, and then pass "
        "the current Unix time as TIME",
        kMinUnixTimeMs);
  }
  return {};
}

// The cutoff time errs early, so that no item expires early. For the same reason, a window's start errs late.
int64_t SnapshotSchedule::ChooseWindowStartMs(const pb::SnapshotRecord& record) const {
  if (record.time_source() == kReplayTime) return record.cutoff_time_ms();
  const std::optional<int64_t> latest_time_ms = membership_.GetLatestTimeMs();
  if (!latest_time_ms && term_.GetConfig().window > 0s)
    throw Error(ErrorCode::kTryAgain, "the cutoff is waiting for the clocks of a majority of the nodes");
  const int64_t start_ms = latest_time_ms ? *latest_time_ms : membership_.GetClusterTimeMs();
  if (start_ms <= record.cutoff_time_ms() + kWindowToleranceMs) return record.cutoff_time_ms();
  CountProbe("window_started_after_cutoff_time");
  return start_ms;
}

Task<pb::SnapshotRecord> SnapshotSchedule::TakeCutoff(pb::SnapshotRequest request) {
  const Duration due_time = term_.GetTime();
  pb::SnapshotRecord record;
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    record = AddCutoff(transaction, ChooseCutoffTime(request), due_time);
  });
  co_return record;
}

pb::SnapshotRecord SnapshotSchedule::AddCutoff(Transaction& transaction, const CutoffTime& time,
                                               Duration due_time) {
  if (state_.head.is_restore_partial()) throw Error(ErrorCode::kTryAgain, "{}", kPartialRestoreText);
  const auto& rows = state_.snapshots.rows;
  if (std::distance(rows.find(state_.head.published_snapshot()), rows.end()) >
      static_cast<ptrdiff_t>(kMaxPendingCount)) {
    throw Error(ErrorCode::kBusy, "{} snapshots are pending, which is the limit", kMaxPendingCount);
  }
  const int64_t now_ms = membership_.GetClusterTimeMs();
  pb::StoredSnapshot stored;
  stored.set_due_time_ms(now_ms - (term_.GetTime() - due_time) / 1ms);
  pb::SnapshotRecord& record = *stored.mutable_record();
  record.set_snapshot(std::max(rows.rbegin()->first + 1, state_.head.min_snapshot()));
  record.set_cutoff_position(state_.head.last_position());
  record.set_cutoff_time_ms(time.explicit_time_ms.value_or(std::max(state_.GetMinCutoffTimeMs(), now_ms)));
  record.set_time_source(time.source);
  record.set_window_start_ms(ChooseWindowStartMs(record));
  transaction.PutRow(state_.snapshots, record.snapshot(), stored);
  return record;
}

void SnapshotSchedule::PublishSnapshot(Transaction& transaction, PhaseTracker& phases) {
  pb::StoredSnapshot stored = *state_.FindPendingSnapshot();
  pb::SnapshotRecord& record = *stored.mutable_record();
  const pb::SnapshotRecord totals = std::exchange(*transaction.head.mutable_totals(), {});
  AddRecord(record, totals);
  CopyGauges(*transaction.head.mutable_totals(), totals);
  record.set_lag_ms(std::max<int64_t>(0, membership_.GetClusterTimeMs() - stored.due_time_ms()));
  RecordTiming(phases, stored);
  const Duration due_time = term_.GetTime() - std::chrono::milliseconds(record.lag_ms());
  *stored.mutable_round() = transaction.head.round();
  transaction.head.set_published_snapshot(record.snapshot());
  transaction.PutRow(state_.snapshots, transaction.head.published_snapshot(), std::move(stored));
  DeleteOldRecords(state_, transaction);
  transaction.RunAfterCommit([this, &phases, due_time, served_lists = state_.ServesLists()] {
    phases.RecordPublication(due_time);
    // The initial join may take hours, which are no part of the next snapshot's lag.
    if (!served_lists && state_.ServesLists() && GetInterval() > 0s)
      next_due_time_ = std::clamp<Duration>(next_due_time_, term_.GetTime(), term_.GetTime() + GetInterval());
    NotifyWaiters();
  });
}

Task<pb::SnapshotRecord> SnapshotSchedule::GetRecord(pb::RecordRequest request) {
  const auto is_published = [&] {
    return request.snapshot() <= state_.head.published_snapshot() &&
           request.position() <= state_.GetPublishedSnapshot().record().cutoff_position();
  };
  co_await schedule_changed_.WaitUntil([&] { return is_published() || term_.IsStopped(); },
                                       std::chrono::milliseconds(request.timeout_ms()));
  if (!is_published()) {
    throw Error(ErrorCode::kTryAgain, "{} {} is not published; the newest snapshot is {}",
                request.has_position() ? "position" : "snapshot", request.position() + request.snapshot(),
                state_.head.published_snapshot());
  }
  const auto& rows = state_.snapshots.rows;
  auto row = rows.find(request.has_snapshot() ? request.snapshot() : state_.head.published_snapshot());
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
