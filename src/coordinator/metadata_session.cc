#include "coordinator/metadata_session.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::coordinator {

MetadataSession::MetadataSession(Runtime& runtime, metadata::MetadataStore& store,
                                 storage::RevisionFile& revision_file, ClusterState& state, std::string head)
    : runtime_(runtime),
      store_(store),
      revision_file_(revision_file),
      state_(state),
      head_bytes_(std::move(head)),
      turn_ended_(runtime) {}

void MetadataSession::Close() {
  closed_.request_stop();
  turn_ended_.NotifyAll();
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
  if (last_commit_time_ != Duration{})
    transaction.AdvanceUptime(runtime_.GetMonotonicTime() - last_commit_time_);
  transaction.changes_.expected_head = head_bytes_;
  transaction.changes_.new_head = transaction.head.SerializeAsString();
  const Duration timeout = std::chrono::milliseconds(state_.head.failure_timeout_ms());
  const Duration start_time = runtime_.GetMonotonicTime();
  // No head value ever recurs, so a retry can apply at most once and recognizes an earlier success.
  Result<std::string> head = co_await CatchError(store_.CompareAndSwap(transaction.changes_));
  while (!head.IsOk() && !IsClosed()) {
    CountProbe("transaction_retried");
    spdlog::warn("retrying a metadata transaction: {}", head.GetError().what());
    co_await SleepFor(runtime_, timeout / 20, GetStopToken());
    head = co_await CatchError(store_.CompareAndSwap(transaction.changes_));
  }
  if (IsClosed() || head.GetValue() != transaction.changes_.new_head) {
    Close();
    throw Error(ErrorCode::kUnreachable, "the coordinator changed during the transaction");
  }
  head_bytes_ = std::move(head.GetValue());
  last_commit_time_ = start_time;
  lease_end_ = start_time + timeout * 9 / 10;  // The margin covers clock rate differences.
  state_.committed_sequence = transaction.head.revision().sequence();
  // Nothing is reported before some disk outside the store could reveal its loss. A failing disk only delays.
  if (transaction.head.revision().sequence() > state_.head.revision().sequence()) {
    co_await revision_file_.PersistRevision(transaction.head.revision(), timeout / 10);
  }
  transaction.ApplyToState();
}

}  // namespace snapknn::coordinator
