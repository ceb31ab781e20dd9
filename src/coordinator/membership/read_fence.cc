#include "coordinator/membership/read_fence.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coordinator/membership/switch_state.h"
#include "protocol/read_setting.h"
#include "protocol/release.h"

namespace snapknn::coordinator {

void ReadFence::RequireLockOwner(const std::string& owner) const {
  const std::string& stored_owner = state_.head.switch_lock().owner();
  if (stored_owner == owner) return;
  throw Error(
      ErrorCode::kInvalid,
      "the switch lock has the owner '{}', expected '{}': another switch, or SET READS, has intervened",
      stored_owner, owner);
}

Task<> ReadFence::LockSwitch(pb::AdminRequest::LockSwitch request) {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::SwitchLock& lock = *transaction.head.mutable_switch_lock();
    if (lock.owner() != request.owner()) RequireLockOwner(request.expected_owner());
    if (lock.owner() != request.owner() && !request.owner().empty() &&
        transaction.head.format_version() >= kClusterVersion9) {
      throw Error(ErrorCode::kInvalid,
                  "the cluster has version {}, so a switch needs the `snapknn` of release 0.8 or later",
                  transaction.head.format_version());
    }
    lock_renewal_time_ = term_.GetTime();
    lock.set_owner(request.owner());
    lock.set_renewal_count(lock.renewal_count() + 1);
  });
}

Task<> ReadFence::SetReads(pb::AdminRequest request) {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::Head& head = transaction.head;
    if (!request.switch_owner().empty()) RequireLockOwner(request.switch_owner());
    term_.CheckDeadline(request.fence(), ErrorCode::kTryAgain);
    const Duration request_time(request.fence().heartbeat_time_ns());
    if (request_time < request_time_)
      throw Error(ErrorCode::kTryAgain, "a later request to set the reads came first");
    request_time_ = request_time;
    if (request.switch_owner().empty()) {
      ApplyReadSetting(request.reads(), request.forces_reads(), head);
      if (head.has_switch_lock()) head.mutable_switch_lock()->clear_owner();
    } else {
      StoreReadMode(request.reads(), head);
    }
    const std::string text = FormatReadSetting(request.reads());
    if (text == FormatReadSetting(state_.head.reads())) return;
    transaction.RunAfterCommit([text] { spdlog::info("the reads are now {}", text); });
  });
  // An earlier attempt may have stored the setting and failed before this step.
  co_await AnnounceSetting();
}

Task<> ReadFence::AnnounceSetting() {
  const pb::Publication publication = state_.GetPublication();
  std::map<uint64_t, Duration> lease_ends = membership_.GetReadLeases().GetLeaseEnds();
  // A process without a lease is told too, for the sake of its MINSNAPSHOT lookups.
  std::vector<std::pair<net::Destination, Duration>> recipients;
  for (const auto& [name, record] : membership_.GetRecords()) {
    const auto lease = lease_ends.extract(record.member.incarnation());
    if (lease || membership_.IsSendingHeartbeats(record))
      recipients.emplace_back(rpc::GetDestination(record.member), lease ? lease.mapped() : Duration());
  }
  Duration unreachable_lease_end = membership_.GetEvictedNodeLeaseEnd();
  for (const auto& [incarnation, lease_end] : lease_ends)
    unreachable_lease_end = std::max(unreachable_lease_end, lease_end);

  co_await RunConcurrently(term_.GetRuntime(), recipients.size(), [&](size_t index) {
    return SendPublication(recipients[index].first, publication, recipients[index].second);
  });
  if (unreachable_lease_end > term_.GetTime())
    co_await SleepFor(term_.GetRuntime(), unreachable_lease_end - term_.GetTime());
}

Task<> ReadFence::SendPublication(net::Destination destination, const pb::Publication& publication,
                                  Duration lease_end) {
  const Duration timeout = membership_.GetHeartbeatInterval();
  while (true) {
    const Result<pb::Empty> reply = co_await CatchError(
        rpc_.Call<pb::Empty>(destination, rpc::Method::kObservePublication, publication, {timeout}));
    if (reply.IsOk() || term_.GetTime() >= lease_end) co_return;
    CountProbe("read_fence_awaits_lease");
    co_await SleepFor(term_.GetRuntime(), std::min(timeout / 10, lease_end - term_.GetTime()));
  }
}

}  // namespace snapknn::coordinator
