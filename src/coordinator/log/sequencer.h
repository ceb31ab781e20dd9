// Accepts or refuses each request of a durable write batch, and gives the accepted ones their positions in
// the log.
#pragma once

#include <deque>

#include "coordinator/capacity/capacity.h"
#include "coordinator/log/log_trimmer.h"
#include "coordinator/log/snapshot_schedule.h"
#include "coordinator/log/write_pacer.h"

namespace snapknn::coordinator {

class Sequencer {
 public:
  Sequencer(Term& term, const ClusterState& state, Capacity& capacity, SnapshotSchedule& schedule,
            segments::SegmentClient& segments)
      : term_(term),
        state_(state),
        capacity_(capacity),
        schedule_(schedule),
        tokens_(term, state, capacity, segments) {}

  // Derives the tokens, the offsets and the backlog from the loaded metadata.
  Task<> LoadLog();
  // Deletes processed log records until the term ends.
  Task<> RunTrimming() { return trimmer_.RunTrimming(); }

  // Throws Error(kBusy) or Error(kTryAgain) if the batch is certain not to be committed.
  Task<pb::CommitBatchReply> CommitBatch(pb::CommitBatchRequest request);
  // Makes later positions at least `position`.
  void SkipPositions(Transaction& transaction, uint64_t position);

  WritePacer& GetPacer() { return pacer_; }
  pb::Offsets GetOffsets(const pb::OffsetsRequest& request) { return offsets_.GetOffsets(request); }
  // Sets the fields of `status` that describe the backlog and the pacing.
  void DescribeWrites(pb::ClusterStatus& status) const;

  const Backlog& GetBacklog() const { return backlog_; }
  // Returns the backlog as a share of the limit at which writes are refused.
  double GetBacklogUtilization() const;
  Duration GetLastWriteTime() const { return last_write_time_; }
  void RemoveFromBacklog(const pb::LogEntry& entry) {
    backlog_.CountEntry(entry, -1);
    capacity_.RecordAppliedEntry(entry);
    pacer_.RecordBacklogChange();
  }

 private:
  struct PendingBatch {
    pb::CommitBatchRequest request;
    TokenStore::RunMatches run_matches;
    bool is_sent = false;
    std::optional<Result<pb::CommitBatchReply>> result;
  };

  // The log record that one transaction adds, and its effects on the checks of further requests.
  struct OpenRecord {
    Transaction& transaction;
    Backlog backlog;
    // Capacity::HasGroupHeadroom before the current batch, so that a batch of any size is admitted
    // eventually.
    bool admits_items = true;
    bool has_busy_write = false;  // In the current batch.
    pb::LogRecord record = {};
    TokenSet tokens = {};
    SourceOffsets::Updates offsets = {};
  };

  Task<pb::CommitBatchReply> SequenceBatch(pb::CommitBatchRequest request);
  void AppendBatches(Transaction& transaction);
  pb::CommitBatchReply AppendBatch(OpenRecord& open, const PendingBatch& batch);
  // Returns `position` if the write is accepted now, or else the position of its earlier attempt. Throws the
  // Error that refuses it.
  uint64_t AcceptWrite(OpenRecord& open, const PendingBatch& batch, const pb::WriteSummary& write,
                       uint64_t position);
  void CheckWrite(const OpenRecord& open, const pb::WriteSummary& write) const;
  void PutRecord(Transaction& transaction, pb::LogRecord record);
  void IndexRecord(const pb::LogRecord& record);

  Term& term_;
  const ClusterState& state_;
  Capacity& capacity_;
  SnapshotSchedule& schedule_;
  Backlog backlog_;
  TokenStore tokens_;
  SourceOffsets offsets_{state_};
  LogTrimmer trimmer_{term_, state_, tokens_, offsets_};
  WritePacer pacer_{term_.GetRuntime(),
                    term_.GetConfig(),
                    state_,
                    backlog_,
                    [this] { return schedule_.GetNextDueTime(); },
                    term_.GetChangeSignal(),
                    term_.GetStopToken()};
  std::deque<std::shared_ptr<PendingBatch>> queue_;
  std::map<uint64_t, uint64_t> last_batch_numbers_;  // By writer.
  Duration last_write_time_{};
};

}  // namespace snapknn::coordinator
