#include "coordinator/state/metadata_session.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

// Returns the newest revision of `state` that did more than start a term. A term can start on metadata that
// the other nodes refuse as rolled back, and a stored revision of that term would make the right metadata
// look so.
pb::Revision GetLastEffectiveRevision(const ClusterState& state) {
  pb::Revision revision = state.head.revision();
  if (state.term_history.rows.empty()) return {};
  const auto& starts = state.term_history.rows.at(0).term_starts();
  for (auto start = starts.rbegin(); start != starts.rend(); ++start) {
    revision.set_term_nonce(start->term_nonce());
    if (revision.sequence() > start->sequence()) return revision;
    revision.set_sequence(start->sequence() - 1);
  }
  return {};
}

}  // namespace

MetadataSession::MetadataSession(Runtime& runtime, rpc::Rpc& rpc, metadata::MetadataStore& store,
                                 segments::RevisionFile& revision_file, ClusterState& state, std::string head)
    : runtime_(runtime),
      store_(store),
      revision_file_(revision_file),
      state_(state),
      witnesses_(runtime, rpc),
      head_bytes_(std::move(head)),
      turn_ended_(runtime) {}

void MetadataSession::Close() {
  closed_.request_stop();
  turn_ended_.NotifyAll();
}

Task<> MetadataSession::VerifyRows(const std::vector<metadata::KeyValue>& rows, TimeSlicer& slicer) {
  constexpr size_t kBytesPerSlice = 64 << 10;
  size_t byte_count = 0;
  for (const metadata::KeyValue& row : rows) {
    row_checksums_.PutRow(row);
    byte_count += row.key.size() + row.value.size();
    if (byte_count < kBytesPerSlice) continue;
    byte_count = 0;
    co_await slicer.WaitForSlice();
  }
  if (!metadata::MatchesValueChecksum(state_.head, row_checksums_.GetChecksum())) {
    throw Error(ErrorCode::kStorage,
                "a metadata member returned {} values with a wrong checksum: its database is corrupt",
                rows.size());
  }
}

Task<> MetadataSession::RunInTurn(std::function<Task<>()> action) {
  const uint64_t ticket = next_ticket_++;
  co_await turn_ended_.WaitUntil([&] { return ticket == current_ticket_ || IsClosed(); });
  if (IsClosed()) throw Error(ErrorCode::kTryAgain, "the coordinator has changed");
  const std::optional<Error> error = co_await CatchError(action());
  ++current_ticket_;
  turn_ended_.NotifyAll();
  if (error) throw Error(*error);
}

Task<> MetadataSession::CommitTransaction(std::function<void(Transaction&)> build) {
  co_await RunInTurn([&]() -> Task<> {
    Transaction transaction(state_);
    build(transaction);
    if (transaction.GetOperationCount() == 0 && transaction.head.SerializeAsString() == head_bytes_)
      co_return;
    transaction.head.mutable_revision()->set_sequence(state_.head.revision().sequence() + 1);
    pb::Head::ValueChecksum& checksum = *transaction.head.mutable_value_checksum();
    checksum.set_checksum(row_checksums_.ComputeChecksumAfter(transaction.changes_));
    checksum.set_sequence(transaction.head.revision().sequence());
    co_await SendTransaction(transaction);
  });
}

Task<> MetadataSession::RenewLease(bool resigns) {
  co_await RunInTurn([&]() -> Task<> {
    Transaction transaction(state_);
    transaction.head.set_renewal_count(state_.head.renewal_count() + 1);
    transaction.head.set_has_resigned(resigns);
    if (resigns) Close();
    co_await SendTransaction(transaction);
  });
}

Task<> MetadataSession::SendTransaction(Transaction& transaction) {
  const pb::Placement* placement = state_.topology ? &state_.topology->GetPlacement() : nullptr;
  const std::optional<pb::Placement> new_placement = state_.FindPlacement(transaction.changes_.puts);
  if (new_placement) {
    if (placement != nullptr &&
        !co_await witnesses_.AnnouncePlacement(*placement, *new_placement, GetTimeout() / 2)) {
      throw Error(ErrorCode::kTryAgain, "too few nodes of the previous placement answer as witnesses");
    }
    placement = &*new_placement;
  }
  const metadata::CommitReceipt receipt = co_await CommitToStore(transaction);

  const pb::Revision& revision = transaction.head.revision();
  const bool is_renewal = revision.sequence() == state_.head.revision().sequence();
  const bool starts_term = revision.term_nonce() != state_.head.revision().term_nonce();
  // Those two acknowledge nothing, and must succeed after a restart has ended all of the witnesses.
  const bool is_witnessed =
      placement != nullptr && co_await RecordCommit(receipt, *placement, !is_renewal && !starts_term);
  // An unwitnessed commit is not persisted, because its loss is legitimate.
  if (is_witnessed) {
    const pb::Revision effective = is_renewal || starts_term ? GetLastEffectiveRevision(state_) : revision;
    co_await StoreRevision(effective, *placement);
    last_witnessed_commit_time_ = last_commit_time_;
    witnessed_lease_end_ = lease_end_;
  } else if (starts_term) {
    // A renewal that was witnessed just before must not let the coordinator reveal this revision.
    witnessed_lease_end_ = {};
  }
  transaction.ApplyToState();
}

// A failure does not fail the transaction, since full disks need commits to free their space. Each renewal
// tries again.
Task<> MetadataSession::StoreRevision(pb::Revision revision, const pb::Placement& placement) {
  if (revision.sequence() <= stored_sequence_) co_return;
  const Duration timeout = GetTimeout() / 10;
  bool is_stored = co_await revision_file_.PersistRevision(revision, timeout);
  if (!is_stored) is_stored = co_await witnesses_.PersistRevision(revision, placement, timeout);
  if (is_stored) stored_sequence_ = revision.sequence();
}

// A write of this node's file may end after its timeout.
uint64_t MetadataSession::GetStoredSequence() const {
  return std::max(stored_sequence_, revision_file_.GetStoredSequence());
}

uint64_t MetadataSession::GetEffectiveSequence() const { return GetLastEffectiveRevision(state_).sequence(); }

// After an undetected rollback of the metadata, a snapshot's number would get another cutoff.
bool MetadataSession::IsPendingCutoffStored() {
  const pb::StoredSnapshot* pending = state_.FindPendingSnapshot();
  if (pending == nullptr) return true;
  if (std::exchange(pending_snapshot_, pending->record().snapshot()) != pending->record().snapshot())
    pending_cutoff_sequence_ = GetEffectiveSequence();
  return GetStoredSequence() >= pending_cutoff_sequence_;
}

Task<> MetadataSession::WaitForStoredRevision(ErrorCode code) {
  constexpr Duration kStoreTimeout = 5s;
  const uint64_t sequence = GetEffectiveSequence();
  co_await turn_ended_.WaitUntil([&] { return GetStoredSequence() >= sequence || IsClosed(); },
                                 kStoreTimeout);
  if (GetStoredSequence() < sequence)
    throw Error(code, "no node has stored transaction {} in its file 'revision': check the disks", sequence);
}

// No candidate replaces the head within the lease, so until then no member can have missed that.
Task<std::optional<metadata::CommitReceipt>> MetadataSession::TryCommit(
    const metadata::MetadataTransaction& changes) {
  std::optional<metadata::CommitReceipt> receipt = co_await store_.TryCommit(changes);
  if (receipt && !IsClosed() && !HasLease()) co_await store_.ConfirmHead(changes.new_head);
  co_return receipt;
}

Task<metadata::CommitReceipt> MetadataSession::CommitToStore(Transaction& transaction) {
  const Duration start_time = runtime_.GetMonotonicTime();
  if (last_commit_time_ != Duration{} && serving_end_time_ > last_commit_time_)
    transaction.AdvanceUptime(std::min(start_time, serving_end_time_) - last_commit_time_);
  metadata::MetadataTransaction& changes = transaction.changes_;
  changes.expected_head = head_bytes_;
  changes.new_head = transaction.head.SerializeAsString();
  // No head value ever recurs, so a retry can apply at most once and recognizes an earlier success.
  auto result = co_await CatchError(TryCommit(changes));
  while (!result.IsOk() && !IsClosed()) {
    CountProbe("transaction_retried");
    store_error_ = result.GetError().what();
    spdlog::warn("retrying a metadata transaction: {}", store_error_);
    co_await SleepFor(runtime_, GetTimeout() / 20, GetStopToken());
    result = co_await CatchError(TryCommit(changes));
  }
  store_error_.clear();
  std::optional<metadata::CommitReceipt> receipt = IsClosed() ? std::nullopt : std::move(result.GetValue());
  if (!receipt) {
    Close();
    throw Error(ErrorCode::kUnreachable, "the coordinator changed during the transaction");
  }
  head_bytes_ = changes.new_head;
  row_checksums_.ApplyTransaction(changes);
  last_commit_time_ = start_time;
  lease_end_ = start_time + GetTimeout() * 9 / 10;  // The margin covers clock rate differences.
  state_.committed_sequence = transaction.head.revision().sequence();
  co_return *std::move(receipt);
}

// With `is_required`, retries for one timeout, and then closes the session instead of returning false.
Task<bool> MetadataSession::RecordCommit(metadata::CommitReceipt receipt, const pb::Placement& placement,
                                         bool is_required) {
  const Duration deadline = runtime_.GetMonotonicTime() + GetTimeout();
  while (!co_await witnesses_.RecordCommit(receipt, placement, GetTimeout() / 2)) {
    if (!is_required) co_return false;
    if (IsClosed() || runtime_.GetMonotonicTime() >= deadline) {
      CountProbe("commit_not_witnessed");
      Close();
      throw Error(ErrorCode::kUnreachable, "too few nodes have witnessed the transaction");
    }
    co_await SleepFor(runtime_, GetTimeout() / 20, GetStopToken());
  }
  co_return true;
}

}  // namespace snapknn::coordinator
