// The upgrade by a stop of all nodes. Earlier releases refuse a newer cluster version for good. So a
// coordinator that does not support the stored version writes nothing but its lease until a majority of the
// members has reached it with releases that do not support that version either.
#pragma once

#include <set>

#include "coordinator/state/term.h"

namespace snapknn::coordinator {

class UpgradeGate {
 public:
  explicit UpgradeGate(Term& term) : term_(term) {}

  // Throws Error(kTryAgain) unless a majority of the members of `placement` sends a heartbeat soon.
  Task<> WaitForMajority(const pb::Placement& placement, uint32_t format_version);
  // Counts the heartbeat and throws Error(kTryAgain) while WaitForMajority runs.
  void CheckHeartbeat(const pb::Member& process);
  // Throws the same error without a heartbeat.
  void RequireNoWait() const;

 private:
  Error CreateWaitError() const;

  Term& term_;
  uint32_t format_version_ = 0;
  size_t member_count_ = 0;  // 0 unless the upgrade is waiting.
  std::set<std::string> missing_names_;
};

}  // namespace snapknn::coordinator
