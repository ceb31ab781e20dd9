#include "tools/client/snapshot_lease.h"

#include <condition_variable>
#include <future>

#include "base/error.h"
#include "protocol/release.h"

namespace snapknn::client {
namespace {

constexpr std::chrono::seconds kRenewalPeriod{3};
constexpr size_t kMaxConcurrentRenewalCount = 16;

// Returns clients for consecutive ranges of the endpoints. Each call makes one attempt.
std::vector<Client> CreateRenewalClients(ClientOptions options) {
  options.request_timeout = kRenewalPeriod;
  options.retry_timeout = {};
  options.report_retries = nullptr;
  const std::vector<std::string> endpoints = options.endpoints;
  const size_t client_count = std::min(endpoints.size(), kMaxConcurrentRenewalCount);
  const auto get_start = [&](size_t index) {
    return endpoints.begin() + index * endpoints.size() / client_count;
  };
  std::vector<Client> clients;
  for (size_t index = 0; index < client_count; ++index) {
    options.endpoints.assign(get_start(index), get_start(index + 1));
    clients.emplace_back(options);
  }
  return clients;
}

bool TrySendPin(Client& client, const pb::PinRequest& pin) {
  try {
    client.PinSnapshot(pin);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Sends `pin` through all `clients` at once. Returns the index of one that succeeded, if any.
std::optional<size_t> BroadcastPin(std::vector<Client>& clients, const pb::PinRequest& pin) {
  std::vector<std::future<bool>> results;
  results.reserve(clients.size());
  for (Client& client : clients)
    results.push_back(std::async(std::launch::async, TrySendPin, std::ref(client), std::cref(pin)));
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].get()) return index;
  }
  return std::nullopt;
}

// Renews the pin until `stop`, and then releases it. A failed call is broadcast, because the lease would end
// during a sequential failover past a few silent endpoints. If that fails too, an export reports a lease that
// has ended, and an unreleased lease ends by itself.
void HoldPin(const std::stop_token& stop, const ClientOptions& options, pb::PinRequest pin) {
  std::vector<Client> clients = CreateRenewalClients(options);
  std::optional<size_t> client_index = 0;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (auto start_time = std::chrono::steady_clock::now(); !pin.releases();) {
    std::condition_variable_any().wait_until(lock, stop, start_time + kRenewalPeriod, [] { return false; });
    start_time = std::chrono::steady_clock::now();
    pin.set_releases(stop.stop_requested());
    if (!client_index || !TrySendPin(clients[*client_index], pin)) client_index = BroadcastPin(clients, pin);
  }
}

pb::ExportReply ExportPage(Client& client, pb::ExportRequest& request) {
  try {
    return client.ExportShard(request);
  } catch (const Error& error) {
    // The upgrade may have been finalized since the export began.
    if (error.GetCode() != ErrorCode::kInvalid || request.with_labels() ||
        client.GetStatus().cluster_version() < kClusterVersion9)
      throw;
  }
  request.set_with_labels(true);
  return client.ExportShard(request);
}

}  // namespace

SnapshotLease::SnapshotLease(const ClientOptions& options, std::optional<uint64_t> snapshot) {
  // Two newer snapshots may be published between reading the newest record and pinning it.
  constexpr int kMaxAttemptCount = 10;
  Client client(options);
  accepts_label_keyword_ = client.GetStatus().cluster_version() >= kClusterVersion9;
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
  request.set_with_labels(accepts_label_keyword_);
  do {
    pb::ExportReply page = ExportPage(client, request);
    request.set_cursor(page.next_cursor());
    handle_page(std::move(page));
  } while (request.cursor() != 0 && !stop.stop_requested());
}

}  // namespace snapknn::client
