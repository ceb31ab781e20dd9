#include "server/arrival_time.h"

#include <algorithm>

#include "node/request_origin.h"

namespace snapknn::server {
namespace {

constexpr Duration kTickPeriod = 100ms;
constexpr Duration kMinPause = 2s;
// ArrivalClock errs by less, so older input has really waited for this node.
constexpr Duration kMaxPromptInputAge = 500ms;
constexpr size_t kMinSocketBufferBytes = 4 << 10;

}  // namespace

ArrivalClock::ArrivalClock(Runtime& runtime) : runtime_(runtime) {
  tick_times_.fill(runtime_.GetMonotonicTime());
  RecordTick();
}

void ArrivalClock::RecordTick() {
  const Duration now = runtime_.GetMonotonicTime();
  if (now - tick_times_.back() >= kMinPause) pause_end_time_ = now;
  *std::shift_left(tick_times_.begin(), tick_times_.end(), 1) = now;
  timer_ = runtime_.StartTimer(kTickPeriod, [this] { RecordTick(); });
}

std::optional<Duration> ArrivalClock::GetBacklogArrivalTime(net::TcpSocket& socket) const {
  const Duration now = runtime_.GetMonotonicTime();
  if (net::CountUnreadBytes(socket) == 0) return std::nullopt;
  return now - net::GetTimeSinceLastSend(socket);
}

bool ArrivalClock::HasPausedSince(Duration time) const {
  return pause_end_time_ > time || runtime_.GetMonotonicTime() - tick_times_.back() >= kMinPause;
}

void ArrivalTracker::RecordInput(size_t byte_count) {
  if (!arrival_time_) arrival_time_ = clock_.GetEarliestArrivalTime();
  // The client may have been suspended after its last check of the token's age.
  if (const std::optional<Duration> time = std::exchange(silence_start_time_, std::nullopt);
      time && *arrival_time_ - *time > node::kMaxRequestAge) {
    arrival_time_ = time;
  }
  undrained_byte_count_ += byte_count;
  if (mark_) mark_->byte_count -= std::min(mark_->byte_count, byte_count);
}

bool ArrivalTracker::UpdateStaleness(Duration now) {
  const Duration age = now - arrival_time_.value_or(now);
  if (age > kMaxPromptInputAge && undrained_byte_count_ >= kMinSocketBufferBytes)
    is_permanently_stale_ |= age > node::kMaxRequestAge || clock_.HasPausedSince(now - age);
  return is_permanently_stale_;
}

void ArrivalTracker::RecordDrain(Duration now, bool has_partial_request) {
  if (UpdateStaleness(now)) return;
  // A slow upload does not age. But the rest of a request that has waited may have been held back by a full
  // socket buffer.
  if (has_partial_request && arrival_time_ && now - *arrival_time_ >= kMinPause) return;
  if (has_partial_request && !silence_start_time_) silence_start_time_ = now;
  arrival_time_.reset();
  mark_.reset();
  undrained_byte_count_ = 0;
}

void ArrivalTracker::RecordRequestEnd(Duration now, absl::FunctionRef<size_t()> count_waiting_bytes) {
  if (UpdateStaleness(now)) return;
  if (mark_ && mark_->byte_count == 0) arrival_time_ = std::exchange(mark_, std::nullopt)->time;
  if (!mark_ && now - GetArrivalTime() > kMaxPromptInputAge) mark_ = {now, count_waiting_bytes()};
}

}  // namespace snapknn::server
