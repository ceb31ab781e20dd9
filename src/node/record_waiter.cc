#include "node/record_waiter.h"

#include <algorithm>

namespace snapknn::node {

bool RecordWaiter::IsPublished(const pb::RecordRequest& request) const {
  return newest_record_ && request.snapshot() <= newest_record_->snapshot() &&
         request.position() <= newest_record_->cutoff_position();
}

Task<pb::SnapshotRecord> RecordWaiter::WaitForRecord(pb::RecordRequest request, Duration deadline,
                                                     std::stop_token stop) {
  request.clear_timeout_ms();
  if (auto record = co_await WaitForPublication(request, deadline, stop)) co_return *std::move(record);
  if (stop.stop_requested() && !IsPublished(request))
    throw Error(ErrorCode::kTryAgain, "the wait was cancelled");
  // After the deadline, the coordinator's error says what the cluster is waiting for.
  for (Duration delay = 1ms;; delay = std::min(2 * delay, failure_timeout_ / 30)) {
    const Duration remaining_time =
        std::clamp<Duration>(deadline - runtime_.GetMonotonicTime(), 0s, failure_timeout_);
    Result<pb::SnapshotRecord> record =
        co_await CatchError(fetch_record_(request, remaining_time + failure_timeout_ / 3));
    if (record.IsOk() || record.GetError().GetCode() != ErrorCode::kTryAgain || stop.stop_requested() ||
        runtime_.GetMonotonicTime() + delay >= deadline)
      co_return std::move(record.GetValue());
    co_await SleepFor(runtime_, delay);
  }
}

Task<std::optional<pb::SnapshotRecord>> RecordWaiter::WaitForPublication(const pb::RecordRequest& request,
                                                                         Duration deadline,
                                                                         std::stop_token stop) {
  if (IsPublished(request)) co_return std::nullopt;
  const auto waiter = waiters_.insert(waiters_.end(), {request, Signal(runtime_), false, std::nullopt});
  if (!std::exchange(is_polling_, true)) SpawnTask(runtime_, [this] { return RunPolls(); });
  {
    const std::stop_callback on_stop(stop, [changed = waiter->changed]() mutable { changed.NotifyAll(); });
    co_await waiter->changed.WaitUntil([&] { return waiter->is_published || stop.stop_requested(); },
                                       deadline - runtime_.GetMonotonicTime());
  }
  std::optional<pb::SnapshotRecord> record = std::move(waiter->record);
  waiters_.erase(waiter);
  co_return record;
}

Task<> RecordWaiter::RunPolls() {
  // The polls are short, so that a lost one delays no waiter for long.
  const Duration max_wait = failure_timeout_ / 3;
  bool is_newest_current = false;
  Duration delay = 1ms;
  while (!std::ranges::all_of(waiters_, &Waiter::is_published)) {
    pb::RecordRequest request;
    request.set_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(max_wait).count());
    // Snapshot numbers may have gaps, so a failed poll is followed by one for the newest record.
    if (is_newest_current) request.set_snapshot(newest_record_->snapshot() + 1);
    const Duration start_time = runtime_.GetMonotonicTime();
    Result<pb::SnapshotRecord> record = co_await CatchError(fetch_record_(request, 2 * max_wait));
    const bool was_newest_current = std::exchange(is_newest_current, record.IsOk());
    if (record.IsOk()) {
      ObserveRecord(std::move(record.GetValue()), was_newest_current);
      if (was_newest_current) delay = 1ms;
    } else {
      co_await SleepFor(runtime_, start_time + delay - runtime_.GetMonotonicTime());
      delay = std::min(2 * delay, failure_timeout_ / 30);
    }
  }
  is_polling_ = false;
}

void RecordWaiter::ObserveRecord(pb::SnapshotRecord record, bool follows_newest) {
  newest_record_ = std::move(record);
  for (Waiter& waiter : waiters_) {
    if (waiter.is_published || !IsPublished(waiter.request)) continue;
    waiter.is_published = true;
    if (waiter.request.has_position() ? follows_newest
                                      : waiter.request.snapshot() == newest_record_->snapshot())
      waiter.record = newest_record_;
    waiter.changed.NotifyAll();
  }
}

}  // namespace snapknn::node
