// Gives durable write batches their positions in the log, applies each token once, and bounds the backlog.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "coordinator/context.h"
#include "protocol/write_request.h"

namespace snapknn::coordinator {

class Sequencer {
 public:
  // Log entries that are committed and that no round has processed.
  struct Backlog {
    uint64_t entry_count = 0;
    uint64_t byte_count = 0;
    uint64_t item_count = 0;
    uint64_t user_count = 0;
  };

  explicit Sequencer(CoordinatorContext& context) : context_(context) {}

  Task<> LoadLog();

  // Throws Error(kBusy) or Error(kTryAgain) if the batch is certain not to be committed.
  Task<pb::CommitWritesReply> CommitWrites(pb::CommitWritesRequest request);
  // Makes later positions at least `position`.
  void SkipPositions(Transaction& transaction, uint64_t position);

  const Backlog& GetBacklog() const { return backlog_; }
  // Returns the backlog as a share of the limit at which writes are refused.
  double GetBacklogShare() const;
  Duration GetLastWriteTime() const { return last_write_time_; }
  void RemoveFromBacklog(const pb::LogEntry& entry) { AddToBacklog(entry, -1); }

  // Deletes processed log records, keeping their tokens for the retry period.
  void TrimLog(Transaction& transaction);

 private:
  using TokenHash = std::pair<uint64_t, uint64_t>;
  using Tokens = absl::flat_hash_map<TokenHash, TokenRecord>;

  struct PendingBatch {
    pb::CommitWritesRequest request;
    bool is_sent = false;
    std::optional<Result<pb::CommitWritesReply>> result;
  };

  void AppendBatches(Transaction& transaction);
  pb::CommitWritesReply AppendBatch(Transaction& transaction, const pb::CommitWritesRequest& request,
                                    pb::LogRecord& record, Tokens& new_tokens);
  void IndexRecord(const pb::LogRecord& record);
  void AddToBacklog(const pb::LogEntry& entry, int64_t sign);

  CoordinatorContext& context_;
  std::deque<std::shared_ptr<PendingBatch>> queue_;
  std::map<uint64_t, uint64_t> last_batch_numbers_;  // By writer.
  Tokens tokens_;
  std::map<uint64_t, Duration> token_row_times_;  // When each row of state.tokens was written or loaded.
  Backlog backlog_;
  Duration last_write_time_{};
};

}  // namespace snapknn::coordinator
