// Earlier releases refuse metadata of a newer format for good. So a coordinator that finds an older format
// writes nothing but its lease until a majority of the members has reached it, which takes its own release.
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
  void CheckHeartbeat(const std::string& name);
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
