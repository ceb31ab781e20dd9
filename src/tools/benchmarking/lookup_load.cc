#include "tools/benchmarking/lookup_load.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "tools/benchmarking/measurement.h"
#include "tools/client/client.h"

namespace snapknn::benchmarking {
namespace {

constexpr double kMaxRatePerWorker = 100'000;
constexpr auto kRefreshPeriod = 1s;
constexpr auto kLookupLogPeriod = 10s;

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

LookupOptions GetLookupOptions(const BenchOptions& options, const WorkloadSize& size) {
  return {.rate = size.lookup_rate / options.part.count,
          .user_count = size.user_count,
          .zipf_exponent = options.zipf_exponent,
          .with_scores = options.has_lookup_scores,
          // The workers of a part use consecutive seeds.
          .seed = options.seed + (uint64_t{options.part.index} << 32)};
}

std::string DescribeLookups(const LatencyHistogram& latencies) {
  if (latencies.GetCount() == 0) return "no lookups";
  return fmt::format("{} lookups with p50 {:.2f} ms, p99 {:.2f} ms, max {:.0f} ms", latencies.GetCount(),
                     latencies.ComputeQuantileMs(0.5), latencies.ComputeQuantileMs(0.99),
                     latencies.ComputeQuantileMs(1));
}

boost::json::object RunLookups(const client::ClientOptions& connection, const LookupOptions& options,
                               Duration duration) {
  LookupLoad lookups(connection, options);
  LatencyHistogram all_latencies;
  const Clock::time_point end_time = Clock::now() + duration;
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_until(std::min(Clock::now() + kLookupLogPeriod, end_time));
    is_last = Clock::now() >= end_time;
    if (is_last) lookups.FinishLookups();
    const LatencyHistogram latencies = lookups.TakeLatencies();
    spdlog::info(DescribeLookups(latencies));
    all_latencies.AddHistogram(latencies);
  }
  return SummarizeLookups(all_latencies);
}

}  // namespace snapknn::benchmarking
