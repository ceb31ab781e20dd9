// Validates the searches that a node receives, collects them into batches and chooses their snapshot.
//
// One batch runs at a time, and the searches that arrive meanwhile form the next one. A lone search therefore
// starts at once, batches grow with the load, and snapshots follow the order of the calls.
#pragma once

#include <deque>
#include <span>

#include "node/service.h"

namespace snapknn::node {

class SearchService {
 public:
  // What the service needs from the rest of the node.
  class Cluster {
   public:
    virtual ~Cluster() = default;
    virtual size_t CountLiveNodes() const = 0;
    // Returns the newest snapshot that the node knows of, if any.
    virtual std::optional<uint64_t> GetKnownSnapshot() const = 0;
    virtual const pb::ReadSetting& GetReadSetting() const = 0;
    // Returns once the node knows of every snapshot that was published before the call.
    virtual Task<> ObserveNewestSnapshot() = 0;
    // Searches the newest known snapshot, like SearchCluster.
    virtual Task<> SearchKnownSnapshot(std::span<const SearchRequest> requests,
                                       std::vector<LookupReply>& replies) = 0;
  };

  static constexpr size_t kMaxBatchSize = 1024;
  // A batch is sized to take at most about this time.
  static constexpr Duration kBatchTime = 2s;
  // A search that has waited this long for its batch gets BUSY.
  static constexpr Duration kMaxQueueTime = 4s;

  // The requests and replies that a batch exchanges with all nodes have about `max_batch_bytes` at most.
  SearchService(Runtime& runtime, const ClusterConfig& config, size_t max_batch_bytes, Cluster& cluster)
      : runtime_(runtime), config_(config), max_batch_bytes_(max_batch_bytes), cluster_(cluster) {}

  void StartSearch(SearchRequest request, Callback<LookupReply> callback);

 private:
  struct QueuedSearch {
    SearchRequest request;
    Callback<LookupReply> callback;
    Duration arrival_time;
  };

  std::optional<Error> ValidateRequest(const SearchRequest& request) const;
  std::optional<Error> FindRefusal(const SearchRequest& request) const;
  size_t EstimateTransferBytes(const SearchRequest& request) const;
  Task<> RunBatches();
  // Also starts a timer that repeats the call.
  void RefuseOverdueSearches();
  std::vector<QueuedSearch> TakeBatch();
  // Fails and removes the searches that the newest known snapshot may not answer.
  Task<> RemoveUnanswerableSearches(std::vector<QueuedSearch>& batch);
  Task<> AnswerBatch(std::vector<QueuedSearch> batch);
  Task<> SearchWithRetries(std::span<const SearchRequest> requests, std::vector<LookupReply>& replies);

  Runtime& runtime_;
  const ClusterConfig config_;
  const size_t max_batch_bytes_;
  Cluster& cluster_;
  std::deque<QueuedSearch> queue_;
  bool is_running_ = false;
  Runtime::TimerId refusal_timer_ = 0;
  size_t batch_size_limit_ = 64;
};

}  // namespace snapknn::node
