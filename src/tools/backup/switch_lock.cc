#include "tools/backup/switch_lock.h"

#include <condition_variable>

#include "base/error.h"

namespace snapknn::transfer {
namespace {

constexpr std::chrono::milliseconds kLockRenewalPeriod{250};
// A lock that has not been renewed for this long is taken over.
constexpr std::chrono::seconds kLockTimeout{2};

pb::AdminRequest CreateLockRequest(const std::string& expected_owner, const std::string& owner) {
  pb::AdminRequest request;
  request.mutable_lock_switch()->set_expected_owner(expected_owner);
  request.mutable_lock_switch()->set_owner(owner);
  return request;
}

bool TrySendLockRequest(client::Client& client, const pb::AdminRequest& request) {
  try {
    client.RunAdminAction(request);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Failures need no report: a lost lock fails the next read setting, and an unreleased one is taken over.
void RenewLock(const std::stop_token& stop, client::ClientOptions options, const std::string& owner) {
  options.request_timeout = options.retry_timeout = kLockTimeout / 2;
  options.report_retries = nullptr;
  client::Client client(std::move(options));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (bool releases = false; !releases;) {
    std::condition_variable_any().wait_for(lock, stop, kLockRenewalPeriod, [] { return false; });
    releases = stop.stop_requested();
    TrySendLockRequest(client, CreateLockRequest(owner, releases ? "" : owner));
  }
}

}  // namespace

SwitchLock::SwitchLock(const client::ClientOptions& options, const std::string& owner,
                       const pb::SwitchLock& observed,
                       std::chrono::steady_clock::time_point observation_time) {
  client::Client client(options);
  for (bool has_expired = observed.owner().empty(); !has_expired;) {
    std::this_thread::sleep_for(kLockRenewalPeriod / 5);
    has_expired = std::chrono::steady_clock::now() >= observation_time + kLockTimeout;
    const pb::SwitchLock current = client.GetStatus().switch_lock();
    // The last renewal of a killed owner may still have been on its way.
    if (current.renewal_count() > observed.renewal_count() + 1 || current.owner() != observed.owner())
      throw Error(ErrorCode::kInvalid, "another switch is running on the cluster of {}",
                  options.endpoints.front());
  }
  client.RunAdminAction(CreateLockRequest(observed.owner(), owner));
  renewal_thread_ = std::jthread(RenewLock, options, owner);
}

}  // namespace snapknn::transfer
