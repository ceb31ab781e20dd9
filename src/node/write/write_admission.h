// Holds each write back until the coordinator's WritePacer admits it, before any byte of it is stored.
#pragma once

#include <deque>

#include "node/coordinator_link.h"
#include "protocol/write.pb.h"

namespace snapknn::node {

class WriteAdmission {
 public:
  // Receives Error(kBusy) if the write is refused.
  using AdmissionCallback = std::function<void(const std::optional<Error>&)>;

  WriteAdmission(Runtime& runtime, CoordinatorLink& link, Duration failure_timeout);

  // Calls back, perhaps inside this call. Writes with the same nonzero `connection_id` keep their order, and
  // any others may overtake each other.
  void AdmitWrite(const pb::RowCounts& rows, uint64_t connection_id, AdmissionCallback callback);

  // Lets the next writes pass without a call, as long as they fit into `allowance`.
  void SetAllowance(const pb::RowCounts& allowance);
  // Lets all waiting and later writes pass.
  void StopPacing();

 private:
  struct WaitingWrite {
    pb::RowCounts rows;
    AdmissionCallback callback;
  };

  bool TakeAllowance(const pb::RowCounts& rows);
  Task<std::optional<Error>> RequestAdmission(pb::RowCounts rows);
  Task<> ServeQueue(uint64_t connection_id);
  Task<> CancelCallsOnDisconnect();

  Runtime& runtime_;
  CoordinatorLink& link_;
  const Duration failure_timeout_;
  std::map<uint64_t, std::deque<WaitingWrite>> queues_;  // By connection ID. No queue is empty.
  pb::RowCounts allowance_;
  Duration allowance_end_{};
  std::stop_source calls_stop_;
  bool is_stopped_ = false;
};

}  // namespace snapknn::node
