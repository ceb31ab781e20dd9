#include "tools/benchmarking/lookup_load.h"

#include <cmath>

#include "tools/client/client.h"

namespace snapknn::benchmarking {
namespace {

constexpr double kMaxRatePerWorker = 100'000;
constexpr auto kRefreshPeriod = 1s;

}  // namespace

LookupLoad::LookupLoad(const client::ClientOptions& connection, const LookupOptions& options) {
  if (options.rate == 0) return;
  const pb::RoutingTable table = client::Client(connection).GetRoutingTable();
  LookupOptions worker_options = options;
  worker_options.worker_count = std::ceil(options.rate / kMaxRatePerWorker);
  for (; worker_options.worker_index < worker_options.worker_count; ++worker_options.worker_index) {
    workers_.emplace_back(connection, worker_options, table, newest_snapshot_);
    ++worker_options.seed;
  }
  refresher_ =
      std::jthread([this, connection](const std::stop_token& stop) { RefreshRoutes(connection, stop); });
}

void LookupLoad::RefreshRoutes(client::ClientOptions connection, const std::stop_token& stop) {
  connection.request_timeout = connection.retry_timeout = kRefreshPeriod;
  client::Client client(std::move(connection));
  while (SleepUntil(Clock::now() + kRefreshPeriod, stop)) {
    try {
      const pb::RoutingTable table = client.GetRoutingTable();
      for (LookupWorker& worker : workers_) worker.SetRoutingTable(table);
    } catch (const Error&) {
      continue;  // The old table stays in use, and the workers report the lookups that fail.
    }
  }
}

LatencyHistogram LookupLoad::TakeLatencies() {
  LatencyHistogram latencies;
  for (LookupWorker& worker : workers_) latencies.AddHistogram(worker.TakeLatencies());
  return latencies;
}

void LookupLoad::FinishLookups() {
  for (LookupWorker& worker : workers_) worker.FinishLookups();
}

}  // namespace snapknn::benchmarking
