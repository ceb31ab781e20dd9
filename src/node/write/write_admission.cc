#include "node/write/write_admission.h"

#include "base/probe.h"
#include "protocol/row_counts.h"

namespace snapknn::node {
namespace {

constexpr Duration kAllowanceLifetime = 1s;
// The small pipelined writes of one connection share a call, up to this many rows of each kind.
constexpr uint64_t kRowsPerCall = 256;

Error CreateTimeoutError() {
  return Error(ErrorCode::kBusy, "the write waited {} s for its turn, behind other writes of this node",
               kMaxAdmissionWait / 1s);
}

}  // namespace

WriteAdmission::WriteAdmission(Runtime& runtime, CoordinatorLink& link, Duration failure_timeout)
    : runtime_(runtime),
      link_(link),
      failure_timeout_(failure_timeout),
      item_calls_(runtime, std::bind_front(&CoordinatorLink::GetLiveNodeCount, &link)),
      user_calls_(runtime, std::bind_front(&CoordinatorLink::GetLiveNodeCount, &link)),
      burst_calls_(runtime, std::bind_front(&CoordinatorLink::GetLiveNodeCount, &link)) {
  SpawnTask(runtime_, [this] { return CancelCallsOnDisconnect(); });
}

void WriteAdmission::SetAllowance(const pb::RowCounts& allowance) {
  allowance_ = allowance;
  allowance_end_ = runtime_.GetMonotonicTime() + kAllowanceLifetime;
}

bool WriteAdmission::TakeAllowance(const pb::RowCounts& rows) {
  if (runtime_.GetMonotonicTime() >= allowance_end_) allowance_.Clear();
  // The pacer would count a burst's items as ordinary ones if it did not admit them itself.
  if (rows.burst_item_count() > 0 || !AreRowCountsWithin(rows, allowance_)) return false;
  SubtractRowCounts(allowance_, rows);
  return true;
}

void WriteAdmission::AdmitWrite(const pb::RowCounts& rows, const RequestOrigin& origin,
                                AdmissionCallback callback) {
  const uint64_t connection_id = origin.connection_id;
  if (const auto queue = queues_.find(connection_id); queue != queues_.end()) {
    queue->second.push_back({rows, origin, std::move(callback)});
  } else if (TakeAllowance(rows)) {
    callback(std::nullopt);
  } else if (connection_id == 0) {
    SpawnTask(runtime_, [this, rows, origin, callback = std::move(callback)]() -> Task<> {
      callback(co_await RequestAdmission(rows, origin));
    });
  } else {
    queues_[connection_id].push_back({rows, origin, std::move(callback)});
    SpawnTask(runtime_, [this, connection_id] { return ServeQueue(connection_id); });
  }
}

Task<> WriteAdmission::ServeQueue(uint64_t connection_id) {
  std::deque<WaitingWrite>& queue = queues_.at(connection_id);
  while (!queue.empty()) {
    pb::RowCounts rows = queue.front().rows;
    size_t write_count = 1;
    for (pb::RowCounts total = rows; write_count < queue.size(); ++write_count) {
      AddRowCounts(total, queue[write_count].rows);
      if (!AreRowCountsWithin(total, CreateRowCounts(kRowsPerCall, kRowsPerCall))) break;
      rows = total;
    }
    std::optional<Error> refusal;
    if (!TakeAllowance(rows)) refusal = co_await RequestAdmission(rows, queue.front().origin);
    // The writes behind a refused one would each wait just as long.
    if (refusal) write_count = queue.size();
    for (; write_count > 0; --write_count, queue.pop_front()) queue.front().callback(refusal);
  }
  queues_.erase(connection_id);
}

// Without a coordinator the write passes, and its commit then waits for the next one or reports the cause.
Task<std::optional<Error>> WriteAdmission::RequestAdmission(pb::RowCounts rows, RequestOrigin origin) {
  if (!IsPacing()) co_return std::nullopt;
  CallLimiter& limiter =
      rows.burst_item_count() > 0 ? burst_calls_ : (rows.user_count() > 0 ? user_calls_ : item_calls_);
  if (const CallLimiter::Slot slot = limiter.TryAcquireSlot()) co_return co_await CallPacer(rows);

  CountProbe("admission_call_queued");
  const Duration deadline = runtime_.GetMonotonicTime() + kMaxAdmissionWait;
  std::optional<std::string> staleness;
  const auto is_stale = [&] {
    staleness = origin.DescribeStaleness(runtime_.GetMonotonicTime());
    return staleness.has_value();
  };
  CallLimiter::Slot slot = co_await limiter.AcquireSlot(kMaxAdmissionWait, is_stale);
  if (staleness) co_return Error(ErrorCode::kBusy, "{}", *staleness);
  if (!slot) co_return CreateTimeoutError();
  if (!IsPacing() || TakeAllowance(rows)) co_return std::nullopt;
  co_return co_await CallPacerWithTimeout(rows, std::move(slot), deadline - runtime_.GetMonotonicTime());
}

Task<std::optional<Error>> WriteAdmission::CallPacerWithTimeout(pb::RowCounts rows, CallLimiter::Slot slot,
                                                                Duration timeout) {
  struct Call {
    Signal finished;
    bool is_finished = false;
    bool is_awaited = true;
    std::optional<Error> refusal;
  };
  const auto call = std::make_shared<Call>(Signal(runtime_));
  SpawnTask(runtime_, [this, rows, call, slot = std::move(slot)]() mutable -> Task<> {
    call->refusal = co_await CallPacer(rows);
    call->is_finished = true;
    call->finished.NotifyAll();
    // The pacer has reserved these rows, so the next writes may use them.
    if (!call->is_awaited && !call->refusal) SetAllowance(rows);
    slot.reset();
  });
  if (co_await call->finished.WaitUntil([&] { return call->is_finished; }, timeout)) co_return call->refusal;
  call->is_awaited = false;
  co_return CreateTimeoutError();
}

Task<std::optional<Error>> WriteAdmission::CallPacer(pb::RowCounts rows) {
  const Result<pb::Empty> reply = co_await CatchError(link_.Call<pb::Empty>(
      rpc::Method::kAdmitWrites, rows, {kMaxAdmissionWait + failure_timeout_, calls_stop_.get_token()}));
  if (reply.IsOk() || reply.GetError().GetCode() != ErrorCode::kBusy) co_return std::nullopt;
  co_return reply.GetError();
}

// One lost heartbeat does not cancel the calls, because that would admit every waiting write.
Task<> WriteAdmission::CancelCallsOnDisconnect() {
  Signal& changed = link_.GetChangeSignal();
  while (true) {
    co_await changed.WaitUntil([&] { return !link_.IsConnected(); });
    if (!co_await changed.WaitUntil([&] { return link_.IsConnected(); }, failure_timeout_))
      std::exchange(calls_stop_, {}).request_stop();
  }
}

void WriteAdmission::StopPacing() {
  is_stopped_ = true;
  calls_stop_.request_stop();
}

}  // namespace snapknn::node
