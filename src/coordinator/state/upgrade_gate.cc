#include "coordinator/state/upgrade_gate.h"

namespace snapknn::coordinator {

Task<> UpgradeGate::WaitForMajority(const pb::Placement& placement, uint32_t format_version) {
  for (const pb::Member& member : placement.members()) {
    if (!member.is_retired()) missing_names_.insert(member.name());
  }
  if (missing_names_.empty()) co_return;
  format_version_ = format_version;
  member_count_ = missing_names_.size();
  const auto has_majority = [&] { return 2 * missing_names_.size() < member_count_; };
  co_await term_.GetChangeSignal().WaitUntil([&] { return has_majority() || term_.IsStopped(); },
                                             term_.GetConfig().failure_timeout);
  if (!has_majority()) throw CreateWaitError();
  member_count_ = 0;
}

void UpgradeGate::CheckHeartbeat(const pb::Member& process) {
  if (member_count_ == 0) return;
  if (process.min_cluster_version() > format_version_ && missing_names_.erase(process.name()) > 0)
    term_.GetChangeSignal().NotifyAll();
  throw CreateWaitError();
}

void UpgradeGate::RequireNoWait() const {
  if (member_count_ != 0) throw CreateWaitError();
}

Error UpgradeGate::CreateWaitError() const {
  return {ErrorCode::kTryAgain,
          "the upgrade from metadata format {} needs a majority of the {} members, but {} run this release; "
          "stop all nodes, and start them with one release",
          format_version_, member_count_, member_count_ - missing_names_.size()};
}

}  // namespace snapknn::coordinator
