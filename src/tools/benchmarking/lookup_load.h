// Open-loop Zipf lookups from as many threads as their rate needs.
#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <thread>

#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/lookup_worker.h"

namespace snapknn::benchmarking {

// Runs from construction on, and refreshes the routing table every second. LookupWorker describes the
// methods.
class LookupLoad {
 public:
  LookupLoad(const client::ClientOptions& connection, const LookupOptions& options);

  LatencyHistogram TakeLatencies();
  void FinishLookups();

 private:
  void RefreshRoutes(client::ClientOptions connection, const std::stop_token& stop);

  std::atomic<uint64_t> newest_snapshot_ = 0;
  std::deque<LookupWorker> workers_;
  std::jthread refresher_;
};

// Returns the options of `options.part`. The parts are independent streams over all users, so each has the
// latencies of the whole.
LookupOptions GetLookupOptions(const BenchOptions& options, const WorkloadSize& size);

std::string DescribeLookups(const LatencyHistogram& latencies);

// Sends lookups for `duration`, logs their latencies every few seconds, and returns the figures of all.
boost::json::object RunLookups(const client::ClientOptions& connection, const LookupOptions& options,
                               Duration duration);

}  // namespace snapknn::benchmarking
