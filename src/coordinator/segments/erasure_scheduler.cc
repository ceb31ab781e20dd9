#include "coordinator/segments/erasure_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace snapknn::coordinator {

// The times are Unix times, which include the time for which the cluster was down. A user that becomes
// erasable just after a pass has started is erased within 5/8 of the timeout. The rest is left for the round
// that processes the deletion, for retries and for the deletion of the files.
Task<> ErasureScheduler::ContinuePass() {
  if (term_.GetTime() < next_check_time_ || checkpointer_.IsStoring()) co_return;
  const Duration timeout = term_.GetConfig().erase_timeout;
  const int64_t period_ms = timeout / 2 / 1ms;
  const int64_t pass_duration_ms = timeout / 8 / 1ms;
  const int64_t time_ms = membership_.GetClusterTimeMs();
  // Everything is due after an upgrade from a version without passes, and if the clock was set back.
  const int64_t start_time_ms = state_.head.erasure_time_ms();
  const bool is_start_valid = state_.head.has_erasure_pass() && start_time_ms <= time_ms;
  const int64_t elapsed_ms = is_start_valid ? time_ms - start_time_ms : INT64_MAX;

  std::vector<uint32_t> shards = checkpointer_.ListUncompactedShards();
  std::optional<Error> error;
  next_check_time_ = Duration::max();
  bool has_due_work = false;
  if (!shards.empty()) {
    const double shard_count = state_.topology->GetShardCount();
    const double due_count =
        std::ceil(std::min(1.0, static_cast<double>(elapsed_ms) / pass_duration_ms) * shard_count) -
        (shard_count - shards.size());
    has_due_work = due_count > 0;
    if (has_due_work)
      error = co_await CatchError(checkpointer_.CompactForErasure(std::move(shards), due_count));
  } else if (elapsed_ms >= period_ms) {
    // A pass that starts late gets no more time than one that starts on schedule, so DescribeDelay reports
    // it at the deadline of its users. A delay of one period makes it overdue at once.
    const int64_t delay_ms = is_start_valid ? std::min(elapsed_ms - period_ms, period_ms) : pass_duration_ms;
    has_due_work = true;
    error = co_await CatchError(StartPass(time_ms - delay_ms));
  }
  if (error && !term_.IsStopped()) spdlog::warn("cannot erase deleted users yet: {}", error->what());
  last_error_ = error ? error->what() : "";
  next_check_time_ =
      term_.GetTime() + (has_due_work && !error ? 0s : std::max<Duration>(timeout / 256, 100ms));
  if (has_due_work) term_.GetChangeSignal().NotifyAll();
}

// A user that became erasable just after one pass started is due half a timeout after the start of the next.
void ErasureScheduler::DescribeDelay(pb::ClusterStatus& status) const {
  const pb::Head& head = state_.head;
  const Duration timeout = term_.GetConfig().erase_timeout;
  const Duration elapsed = (membership_.GetClusterTimeMs() - head.erasure_time_ms()) * 1ms;
  if (!head.has_erasure_pass() || elapsed < timeout / 2) return;
  std::string delay;
  if (const size_t shard_count = checkpointer_.ListUncompactedShards().size(); shard_count > 0) {
    delay = fmt::format("{} shards are not compacted", shard_count);
  } else if (elapsed > timeout && state_.GetLastDeletionPosition() > head.erasure_pass().cutoff_position()) {
    delay = "the next pass has not started";
  } else {
    return;
  }
  status.add_problems(fmt::format("the erasure of deleted users is overdue: {} after {} s{}{}", delay,
                                  elapsed / 1s, last_error_.empty() ? "" : ": ", last_error_));
}

Task<> ErasureScheduler::StartPass(int64_t start_time_ms) {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::Head& head = transaction.head;
    head.set_erasure_time_ms(start_time_ms);
    head.set_last_deletion_position(state_.GetLastDeletionPosition());
    pb::ErasurePass& pass = *head.mutable_erasure_pass();
    if (head.last_deletion_position() <= pass.cutoff_position()) return;
    pass.set_first_round(head.retained_round());
    pass.set_last_round(head.round().number());
    for (const auto& [number, snapshot] : state_.snapshots.rows) {
      if (number > head.published_snapshot() || snapshot.round().number() > head.retained_round()) break;
      pass.set_cutoff_position(snapshot.record().cutoff_position());
    }
  });
}

}  // namespace snapknn::coordinator
