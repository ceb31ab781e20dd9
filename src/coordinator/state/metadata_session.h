// The coordinator's exclusive write access to the metadata. Every transaction renews its lease.
#pragma once

#include "coordinator/state/cluster_state.h"
#include "coordinator/state/witness_client.h"
#include "metadata/checksums.h"
#include "segments/revision_file.h"

namespace snapknn::coordinator {

class MetadataSession {
 public:
  // `head` is the value that this node's election wrote.
  MetadataSession(Runtime& runtime, rpc::Rpc& rpc, metadata::MetadataStore& store,
                  segments::RevisionFile& revision_file, ClusterState& state, std::string head);

  // While this holds, no other node can be the coordinator: a candidate first watches an unchanged head for a
  // whole failure timeout.
  bool HasLease() const { return !IsClosed() && runtime_.GetMonotonicTime() < lease_end_; }
  // Like HasLease, but counts only the transactions that witnesses have recorded. A recovery of the store may
  // lose the others, so the state may be revealed only while this holds.
  bool HasWitnessedLease() const { return !IsClosed() && runtime_.GetMonotonicTime() < witnessed_lease_end_; }
  // Both return the time at which that transaction began.
  Duration GetLastCommitTime() const { return last_commit_time_; }
  Duration GetLastWitnessedCommitTime() const { return last_witnessed_commit_time_; }
  // Returns why the transaction in progress is being retried, or an empty string.
  const std::string& GetStoreError() const { return store_error_; }

  // Call this several times per failure timeout while the coordinator serves calls. Head.uptime_ns advances
  // only then, because clients cannot renew the pins that it dates otherwise.
  void RecordServedCall() { serving_end_time_ = runtime_.GetMonotonicTime() + GetTimeout() / 2; }

  bool IsClosed() const { return closed_.stop_requested(); }
  std::stop_token GetStopToken() const { return closed_.get_token(); }
  void Close();

  // Takes all rows of the store, before the first transaction. Throws Error(kStorage) if one of them is not
  // the version that the head covers.
  Task<> VerifyRows(const std::vector<metadata::KeyValue>& rows, TimeSlicer& slicer);

  // Runs `build` when all earlier transactions are done, and commits its changes, if any. Retries until the
  // store answers. Throws Error(kTryAgain) if nothing was sent, and Error(kUnreachable) if the session closed
  // with the outcome unknown.
  Task<> CommitTransaction(std::function<void(Transaction&)> build);
  // With `resigns`, also closes the session and lets a candidate take over at once.
  Task<> RenewLease(bool resigns = false);

  // Returns once a node's disk could reveal the loss of any transaction that has taken effect. Clients must
  // not learn of it before. Throws an Error with `code` if that takes long.
  Task<> WaitForStoredRevision(ErrorCode code);
  // Returns false while that does not hold for the cutoff of the next snapshot.
  bool IsPendingCutoffStored();

 private:
  Task<> RunInTurn(std::function<Task<>()> action);
  Task<> SendTransaction(Transaction& transaction);
  Task<metadata::CommitReceipt> CommitToStore(Transaction& transaction);
  Task<std::optional<metadata::CommitReceipt>> TryCommit(const metadata::MetadataTransaction& changes);
  Task<> StoreRevision(pb::Revision revision, const pb::Placement& placement);
  Task<bool> RecordCommit(metadata::CommitReceipt receipt, const pb::Placement& placement, bool is_required);
  uint64_t GetEffectiveSequence() const;
  uint64_t GetStoredSequence() const;
  Duration GetTimeout() const { return std::chrono::milliseconds(state_.head.failure_timeout_ms()); }

  Runtime& runtime_;
  metadata::MetadataStore& store_;
  segments::RevisionFile& revision_file_;
  ClusterState& state_;
  WitnessClient witnesses_;
  metadata::RowChecksums row_checksums_;
  std::string head_bytes_;
  std::string store_error_;
  std::stop_source closed_;
  Duration lease_end_{};
  Duration witnessed_lease_end_{};
  Duration serving_end_time_{};
  Duration last_commit_time_{};
  Duration last_witnessed_commit_time_{};
  uint64_t stored_sequence_ = 0;  // Of the newest revision that is known to be on a disk.
  uint64_t pending_snapshot_ = 0;
  uint64_t pending_cutoff_sequence_ = 0;  // At or after the transaction of the cutoff of pending_snapshot_.
  uint64_t next_ticket_ = 0;
  uint64_t current_ticket_ = 0;
  Signal turn_ended_;
};

}  // namespace snapknn::coordinator
