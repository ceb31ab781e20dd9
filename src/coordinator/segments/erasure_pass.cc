#include "coordinator/segments/erasure_pass.h"

#include <algorithm>
#include <cmath>

#include "coordinator/state/shard_history.h"

namespace snapknn::coordinator {

// Everything is due after an upgrade from a version without passes, and if the clock was set back.
int64_t ErasurePass::GetElapsedMs() const {
  const int64_t start_time_ms = state_.head.erasure_time_ms();
  return state_.head.has_erasure_pass() && start_time_ms <= time_ms_ ? time_ms_ - start_time_ms : INT64_MAX;
}

std::vector<uint32_t> ErasurePass::ListRemainingShards() const {
  const pb::ErasurePass& pass = state_.head.erasure_pass();
  const uint64_t retained_round = state_.head.retained_round();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    const pb::Checkpoint* checkpoint = history.FindCheckpoint(retained_round);
    if ((checkpoint == nullptr ? 0 : checkpoint->round()) < pass.first_round() ||
        history.GetCoveredRound(retained_round) < pass.last_round()) {
      shards.push_back(shard);
    }
  }
  return shards;
}

// A user that becomes erasable just after a pass has started is erased within 5/8 of the timeout. The rest is
// left for the round that processes the deletion, for retries and for the deletion of the files.
size_t ErasurePass::CountDueShards(size_t remaining_count) const {
  const double shard_count = state_.topology->GetShardCount();
  const double due_fraction = std::min<double>(1, GetElapsedMs() / (timeout_ / 8.0ms));
  return std::max(0.0, std::ceil(due_fraction * shard_count) - (shard_count - remaining_count));
}

// A pass that starts late gets no more time than one that starts on schedule, so DescribeDelay reports
// it at the deadline of its users. A delay of one period makes it overdue at once.
void ErasurePass::StartNextPass(Transaction& transaction) const {
  const int64_t period_ms = timeout_ / 2 / 1ms;
  const int64_t delay_ms =
      GetElapsedMs() == INT64_MAX ? timeout_ / 8 / 1ms : std::min(GetElapsedMs() - period_ms, period_ms);
  pb::Head& head = transaction.head;
  head.set_erasure_time_ms(time_ms_ - delay_ms);
  head.set_last_deletion_position(state_.GetLastDeletionPosition());
  pb::ErasurePass& pass = *head.mutable_erasure_pass();
  if (head.last_deletion_position() <= pass.cutoff_position()) return;
  pass.set_first_round(head.retained_round());
  pass.set_last_round(head.round().number());
  for (const auto& [number, snapshot] : state_.snapshots.rows) {
    if (number > head.published_snapshot() || snapshot.round().number() > head.retained_round()) break;
    pass.set_cutoff_position(snapshot.record().cutoff_position());
  }
}

// A user that became erasable just after one pass started is due half a timeout after the start of the next.
std::string ErasurePass::DescribeDelay() const {
  const pb::Head& head = state_.head;
  const Duration elapsed = (time_ms_ - head.erasure_time_ms()) * 1ms;
  if (!head.has_erasure_pass() || elapsed < timeout_ / 2) return "";
  std::string delay;
  if (const size_t shard_count = ListRemainingShards().size(); shard_count > 0) {
    delay = fmt::format("{} shards are not compacted", shard_count);
  } else if (elapsed > timeout_ && state_.GetLastDeletionPosition() > head.erasure_pass().cutoff_position()) {
    delay = "the next pass has not started";
  } else {
    return "";
  }
  return fmt::format("the erasure of deleted users is overdue: {} after {} s", delay, elapsed / 1s);
}

}  // namespace snapknn::coordinator
