// Reads users' lists as of a committed round, from this node's shards or from the nodes that hold them.
#pragma once

#include <deque>

#include "base/request_scheduler.h"
#include "node/coordinator_link.h"
#include "node/lookup/list_reader.h"

namespace snapknn::node {

// Serves kLookup.
class ListFetcher {
 public:
  ListFetcher(Runtime& runtime, net::Transport& transport, rpc::Rpc& rpc, engine::Engine& engine,
              const CoordinatorLink& link, const row_store::RowCache& row_cache, const ClusterConfig& config,
              const Tuning& tuning);

  // request.count is at most k. Only a request for an exact snapshot can fail with kGone.
  void FetchLists(const LookupRequest& request, const pb::ReadableSnapshot& snapshot,
                  Callback<LookupReply>&& callback);

 private:
  struct MissingEntry {
    uint32_t index;
    bool is_blocked;  // This node has the list, but cannot read it on the event loop.
  };

  // A request that waits for the other requests of this iteration of the event loop.
  struct QueuedLookup {
    LookupReply reply;
    Callback<LookupReply> callback;
    bool is_exact;
    std::vector<MissingEntry> missing_entries;
  };

  // A request that waits for other nodes or for the disk.
  struct PendingLookup : QueuedLookup {
    std::vector<bool> is_answered;
    size_t unanswered_count = 0;
  };

  // One list of such a request, on its way to one copy.
  struct Attempt {
    std::shared_ptr<PendingLookup> lookup;
    uint32_t index;
    ListQuery query;
    rpc::NodeId other_copy;  // kNoNode once both copies have been asked.
    // Shared with the attempt at the other copy. The lookup fails when both have.
    std::shared_ptr<uint8_t> running_count;

    bool IsObsolete() const { return !lookup->callback || lookup->is_answered[index]; }
  };

  struct Batch {
    rpc::NodeId node;
    std::vector<Attempt> attempts;
    size_t max_reply_bytes = 0;
    uint64_t number = 0;  // Batches are numbered in the order in which they are sent.
    net::Transport::CallId call = 0;
    Runtime::TimerId timer = 0;
    bool is_reading_local_disk = false;
    size_t overdue_query_count = 0;  // Its part of Peer::overdue_query_count.
  };

  // A batch of which some lists are being read on Pool::kLookup.
  struct BlockedBatch {
    std::vector<ListQuery> queries;
    std::string reply;               // Those lists are kWouldBlock in it.
    Callback<std::string> callback;  // Null once the batch is abandoned.
    Runtime::TimerId timer = 0;
  };

  struct Peer {
    Duration slow_until{};  // The other copy is preferred until this time.
    Duration reply_time{};  // The peer last replied at this time, to this batch.
    uint64_t replied_batch_number = 0;
    size_t overdue_query_count = 0;  // Of the unfinished calls that have passed their hedge delay.
  };

  void ScheduleFlush();
  void ReadQueuedLookups();
  void ForwardLookup(QueuedLookup lookup, std::span<const ListQuery> queries);
  void ServePeer(std::string bytes, Callback<std::string> callback);
  // Takes packed ListQuery values, and replies with their lists in the wire format.
  void AnswerQueries(std::string_view bytes, bool is_local, const Callback<std::string>& callback);
  void StartDiskTimeout(const std::shared_ptr<BlockedBatch>& batch);

  // Returns the two nodes that hold the user, the preferred one first. The second may be kNoNode.
  std::pair<rpc::NodeId, rpc::NodeId> ChooseCopies(uint64_t user_id, bool is_blocked) const;
  bool HasBacklog(rpc::NodeId node) const;
  void QueueAttempt(rpc::NodeId node, Attempt attempt);
  void SendBatches();
  void StartDeferredBatches();
  void SendBatch(const std::shared_ptr<Batch>& batch);
  void StartBatch(const std::shared_ptr<Batch>& batch);
  void HedgeBatch(const std::shared_ptr<Batch>& batch);
  void SendHedges(const std::shared_ptr<Batch>& batch);
  void StartBatchTimeout(const std::shared_ptr<Batch>& batch);
  void AskOtherCopy(Attempt& attempt);
  void CompleteBatch(Batch& batch, std::string_view reply);
  void CompleteAttempt(Attempt& attempt, ListOutcome outcome, std::string_view ids, std::string_view scores);

  Runtime& runtime_;
  net::Transport& transport_;
  engine::Engine& engine_;
  const CoordinatorLink& link_;
  const row_store::RowCache& row_cache_;
  const Metric metric_;
  const uint32_t k_;
  const Duration failure_timeout_;
  const uint64_t peer_read_bytes_;
  RequestScheduler peer_scheduler_{runtime_};
  bool is_flush_scheduled_ = false;
  std::vector<QueuedLookup> queued_lookups_;
  std::vector<ListQuery> queued_queries_;  // These belong to queued_lookups_, in order.
  std::map<rpc::NodeId, std::vector<std::shared_ptr<Batch>>> queued_batches_;
  uint64_t sent_batch_count_ = 0;
  std::map<rpc::NodeId, Peer> peers_;
  size_t running_local_batch_count_ = 0;  // Includes those that have timed out, until their reads finish.
  std::deque<std::shared_ptr<Batch>> deferred_local_batches_;
  uint64_t finished_disk_batch_count_ = 0;
  size_t abandoned_batch_count_ = 0;  // Batches of peers that have been answered, but are still being read.
};

}  // namespace snapknn::node
