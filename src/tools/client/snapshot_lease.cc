#include "tools/client/snapshot_lease.h"

#include <condition_variable>

#include "base/error.h"

namespace snapknn::client {
namespace {

constexpr std::chrono::seconds kRenewalPeriod{3};

// Renews the pin until `stop`, and then releases it. A call that fails is harmless: the next renewal goes to
// another node, an export reports a lease that has ended, and an unreleased lease ends by itself.
void HoldPin(const std::stop_token& stop, ClientOptions options, pb::PinRequest pin) {
  options.request_timeout = kRenewalPeriod;
  options.retry_timeout = kRenewalPeriod;
  options.report_retries = nullptr;
  Client client(options);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!pin.releases()) {
    std::condition_variable_any().wait_for(lock, stop, kRenewalPeriod, [] { return false; });
    pin.set_releases(stop.stop_requested());
    try {
      client.PinSnapshot(pin);
    } catch (const Error&) {
      continue;
    }
  }
}

}  // namespace

SnapshotLease::SnapshotLease(const ClientOptions& options, std::optional<uint64_t> snapshot) {
  // Two newer snapshots may be published between reading the newest record and pinning it.
  constexpr int kMaxAttemptCount = 10;
  Client client(options);
  pb::RecordRequest record_request;
  if (snapshot) record_request.set_snapshot(*snapshot);
  pb::PinRequest pin;
  pin.set_lease(name_);
  for (int attempt = 1; !renewal_thread_.joinable(); ++attempt) {
    record_ = client.GetRecord(record_request);
    pin.set_snapshot(record_.snapshot());
    try {
      offsets_ = client.ExportOffsets(pin);
      renewal_thread_ = std::jthread(HoldPin, options, pin);
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kGone || snapshot || attempt == kMaxAttemptCount) throw;
    }
  }
}

void SnapshotLease::ReadPages(Client& client, pb::ExportRequest request,
                              absl::FunctionRef<void(pb::ExportReply)> handle_page,
                              const std::stop_token& stop) const {
  request.set_snapshot(record_.snapshot());
  request.set_lease(name_);
  request.set_cursor(0);
  do {
    pb::ExportReply page = client.ExportShard(request);
    request.set_cursor(page.next_cursor());
    handle_page(std::move(page));
  } while (request.cursor() != 0 && !stop.stop_requested());
}

}  // namespace snapknn::client
