// Holds each write back until the coordinator's WritePacer admits it, before any byte of it is stored.
#pragma once

#include <deque>

#include "node/call_limiter.h"
#include "node/coordinator_link.h"
#include "node/request_origin.h"
#include "protocol/write.pb.h"

namespace snapknn::node {

class WriteAdmission {
 public:
  // Receives Error(kBusy) if the write is refused.
  using AdmissionCallback = std::function<void(const std::optional<Error>&)>;

  WriteAdmission(Runtime& runtime, CoordinatorLink& link, Duration failure_timeout);

  // Calls back, perhaps inside this call. Writes with the same nonzero connection ID keep their order, and
  // any others may overtake each other. A write that becomes stale before its call is refused.
  void AdmitWrite(const pb::RowCounts& rows, const RequestOrigin& origin, AdmissionCallback callback);

  // Lets the next writes pass without a call, as long as they fit into `allowance`.
  void SetAllowance(const pb::RowCounts& allowance);
  // Lets all waiting and later writes pass.
  void StopPacing();

 private:
  struct WaitingWrite {
    pb::RowCounts rows;
    RequestOrigin origin;
    AdmissionCallback callback;
  };

  bool TakeAllowance(const pb::RowCounts& rows);
  bool IsPacing() const { return !is_stopped_ && link_.IsConnected(); }
  Task<std::optional<Error>> RequestAdmission(pb::RowCounts rows, RequestOrigin origin);
  Task<std::optional<Error>> CallPacer(pb::RowCounts rows);
  // Like CallPacer, but refuses the write after `timeout`. The call keeps `slot` until it ends.
  Task<std::optional<Error>> CallPacerWithTimeout(pb::RowCounts rows, CallLimiter::Slot slot,
                                                  Duration timeout);
  Task<> ServeQueue(uint64_t connection_id);
  Task<> CancelCallsOnDisconnect();

  Runtime& runtime_;
  CoordinatorLink& link_;
  const Duration failure_timeout_;
  std::map<uint64_t, std::deque<WaitingWrite>> queues_;  // By connection ID. No queue is empty.
  // The pacer has separate queues for items and for users, and exempts bursts. So none waits for another
  // here.
  CallLimiter item_calls_;
  CallLimiter user_calls_;
  CallLimiter burst_calls_;
  pb::RowCounts allowance_;
  Duration allowance_end_{};
  std::stop_source calls_stop_;
  bool is_stopped_ = false;
};

}  // namespace snapknn::node
