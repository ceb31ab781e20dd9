// One thread of open-loop lookups.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <thread>

#include "base/async.h"
#include "base/shard_map.h"
#include "protocol/api.pb.h"
#include "tools/benchmarking/latency_histogram.h"
#include "tools/benchmarking/timing.h"
#include "tools/client/client_options.h"
#include "tools/client/resp_reply.h"

namespace snapknn::benchmarking {

struct LookupOptions {
  double rate = 0;  // Per second.
  uint64_t user_count = 1;
  double zipf_exponent = 1;
  bool with_scores = false;
  uint64_t seed = 1;
  // Each worker draws lookups at the full rate, and keeps those for its share of the nodes. It then sends on
  // few connections, and a lookup does not wait behind the system calls for all the others.
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
};

// Sends single-user default lookups to the users' owners as a Poisson process, whatever the replies do. A
// latency runs from the time the lookup was due until its answer, retries included, so a stall counts against
// every lookup that it delays. Methods are thread-safe.
class LookupWorker {
 public:
  // The workers share `newest_snapshot`, the highest number in any answer.
  LookupWorker(client::ClientOptions connection, const LookupOptions& options, pb::RoutingTable table,
               std::atomic<uint64_t>& newest_snapshot);

  void SetRoutingTable(pb::RoutingTable table);

  // Returns the latencies of the lookups that were answered since the previous call.
  LatencyHistogram TakeLatencies();

  // Stops the arrivals and waits for the outstanding lookups. Throws Error if any lookup was not answered
  // within the retry timeout, missed its user, or got an older snapshot than one answered before it was sent.
  void FinishLookups();

  // Abandons the outstanding lookups.
  ~LookupWorker();

 private:
  struct Lookup {
    uint64_t user_id = 0;
    Clock::time_point due_time;
    uint64_t copy_choice = 0;  // Selects the owner that is tried first.
    uint64_t min_snapshot = 0;
  };
  struct Link;

  Task<> GenerateLookups();
  bool IsOwnLookup(const Lookup& lookup) const;
  void QueueLookup(Lookup lookup, Clock::time_point now);
  void RetryLookup(Lookup lookup, Clock::time_point now);
  // Returns null while the endpoint is avoided after a failure.
  Link* GetLink(const std::string& endpoint, Clock::time_point now);
  void FlushLinks(Clock::time_point now);
  Task<> SendCommands(std::shared_ptr<Link> link);
  Task<> ReceiveReplies(std::shared_ptr<Link> link);
  void HandleReply(Link& link, client::RespReply reply, Clock::time_point now);
  void FailLink(Link& link, const Error& error);
  void StartTask(Task<> task);

  client::ClientOptions connection_;
  LookupOptions options_;
  std::atomic<uint64_t>& newest_snapshot_;
  boost::asio::io_context event_loop_{1};

  // Used only on the event loop.
  pb::RoutingTable table_;
  ShardMap shard_map_;  // Of table_.
  std::mt19937_64 random_;
  absl::flat_hash_map<std::string, std::shared_ptr<Link>> links_;  // By endpoint.
  std::multimap<Clock::time_point, Lookup> retries_;
  uint64_t outstanding_count_ = 0;
  bool is_finishing_ = false;
  std::exception_ptr failure_;

  std::mutex mutex_;
  LatencyHistogram latencies_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace snapknn::benchmarking
