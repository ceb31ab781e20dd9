// Reads users' lists as of a committed round, from this node's shards or from the nodes that hold them.
#pragma once

#include "engine/engine.h"
#include "node/service.h"

namespace snapknn {

// Serves kLookup.
class ListFetcher {
 public:
  ListFetcher(Runtime& runtime, Transport& transport, Rpc& rpc, Engine& engine, const ClusterConfig& config);

  // request.count is from 1 to k. Only a request for an exact snapshot can fail with kGone.
  void FetchLists(LookupRequest request, const pb::ReadableSnapshot& snapshot,
                  Callback<LookupReply> callback);

 private:
  enum class Outcome : uint8_t { kAbsent, kPresent, kGone, kUnavailable };

  // The wire format of one requested list. Its reply is an Outcome, a uint16 entry count, the IDs and the
  // scores.
  struct [[gnu::packed]] Query {
    uint64_t user_id;
    uint64_t round_number;
    uint64_t round_epoch;
    uint16_t count;
    bool with_scores;
  };

  // A request that waits for other nodes.
  struct PendingLookup {
    LookupReply reply;
    Callback<LookupReply> callback;
    std::vector<bool> is_answered;
    size_t unanswered_count = 0;
    bool is_exact = false;
  };

  // One list of such a request, on its way to one copy.
  struct Attempt {
    std::shared_ptr<PendingLookup> lookup;
    uint32_t index;
    Query query;
    NodeId other_copy;  // kNoNode once both copies have been asked.
    // Shared with the attempt at the other copy. The lookup fails when both have.
    std::shared_ptr<uint8_t> running_count;
  };

  struct Batch {
    NodeId node;
    std::vector<Attempt> attempts;
    Transport::CallId call = 0;
    Runtime::TimerId timer = 0;
  };

  Outcome ReadLocalList(const Query& query, LookupEntry& entry);
  std::string AnswerQueries(std::string_view queries);

  void QueueAttempt(NodeId node, Attempt attempt);
  void SendBatches();
  void HedgeBatch(const std::shared_ptr<Batch>& batch);
  void AskOtherCopy(Attempt& attempt);
  void CompleteBatch(Batch& batch, std::string_view reply);
  void CompleteAttempt(Attempt& attempt, Outcome outcome, std::string_view ids, std::string_view scores);

  Runtime& runtime_;
  Transport& transport_;
  Engine& engine_;
  const Metric metric_;
  const Duration failure_timeout_;
  std::map<NodeId, std::vector<Attempt>> queued_attempts_;
  std::map<NodeId, Duration> slow_until_;
};

}  // namespace snapknn
