// Open-loop Zipf lookups from as many threads as their rate needs.
#pragma once

#include <deque>
#include <thread>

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

}  // namespace snapknn::benchmarking
