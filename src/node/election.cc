#include "node/election.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::node {

template <typename Request, typename Reply>
void Election::ServeMethod(rpc::Method method, Task<Reply> (coordinator::Coordinator::*handler)(Request)) {
  dependencies_.rpc.Serve<Request>(method, [this, handler](Request request) -> Task<Reply> {
    const std::shared_ptr<coordinator::Coordinator> coordinator = GetCoordinator();
    co_return co_await (*coordinator.*handler)(std::move(request));
  });
}

Election::Election(coordinator::CoordinatorDependencies dependencies, CoordinatorLink& link)
    : dependencies_(dependencies), link_(link) {
  dependencies_.rpc.ServeInline(rpc::Method::kHeartbeat, [this](const std::string& request) {
    return GetCoordinator()->HandleHeartbeat(ParseMessage<pb::HeartbeatRequest>(request)).SerializeAsString();
  });
  ServeMethod(rpc::Method::kCommitWrites, &coordinator::Coordinator::CommitWrites);
  ServeMethod(rpc::Method::kGetChain, &coordinator::Coordinator::GetChain);
  ServeMethod(rpc::Method::kTakeSnapshot, &coordinator::Coordinator::TakeCutoff);
  ServeMethod(rpc::Method::kGetRecord, &coordinator::Coordinator::GetRecord);
  ServeMethod(rpc::Method::kGetStatus, &coordinator::Coordinator::GetStatus);
  ServeMethod(rpc::Method::kAdminister, &coordinator::Coordinator::RunAdminAction);
}

std::shared_ptr<coordinator::Coordinator> Election::GetCoordinator() const {
  if (!coordinator_)
    throw Error(ErrorCode::kTryAgain, "{} is not the coordinator", dependencies_.rpc.GetOwnAddress());
  return coordinator_;
}

Task<> Election::RunElections() {
  Runtime& runtime = dependencies_.runtime;
  const Duration period =
      dependencies_.config.failure_timeout / (dependencies_.config.node_count > 128 ? 5 : 30);
  while (!is_stopped_) {
    co_await link_.GetChangeSignal().WaitUntil([&] { return !link_.IsConnected(); });
    const std::optional<Error> error = co_await CatchError(WatchHead());
    last_error_ = error;
    if (error && error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
    link_.SetElectionFailure(error ? error->what() : "");
    co_await SleepFor(runtime,
                      (error ? 4 : 1) * (period / 2 + Duration(runtime.GetRandom() % period.count())));
  }
}

void Election::BindToCluster(const pb::Head& head) {
  if (head.format_version() == 0 || head.format_version() > coordinator::kMetadataFormatVersion) {
    throw Error(ErrorCode::kInvalid,
                "the metadata has format version {}, but this release reads versions 1 to {}",
                head.format_version(), coordinator::kMetadataFormatVersion);
  }
  if (directory_)
    directory_->BindToCluster(head.revision().cluster_id(), dependencies_.revision_file.GetRevision());
}

Task<> Election::WatchHead() {
  Runtime& runtime = dependencies_.runtime;
  const uint64_t seen_sequence = dependencies_.revision_file.GetRevision().sequence();
  std::string bytes = co_await dependencies_.metadata.ReadHead();
  last_error_.reset();
  const auto head = ParseMessage<pb::Head>(bytes);
  if (!bytes.empty()) BindToCluster(head);
  if (bytes != head_bytes_) {
    head_bytes_ = std::move(bytes);
    head_time_ = runtime.GetMonotonicTime();
  }
  if (!head.coordinator_address().empty() && !link_.IsConnected())
    link_.SetAddress(head.coordinator_address());

  if (head.revision().sequence() < seen_sequence ||
      (head_bytes_->empty() && directory_ && directory_->IsInUse())) {
    CountProbe("rolled_back_head_refused");
    throw Error(
        ErrorCode::kStorage,
        "the metadata was rolled back or erased: it ends at transaction {}, but this node has data from "
        "transaction {}; start the metadata members with their newest data directories, or restore a backup",
        head.revision().sequence(), std::max<uint64_t>(seen_sequence, 1));
  }
  link_.SetElectionFailure("");

  // The read may be stale. The compare-and-swap succeeds only if the head was current all along.
  const bool is_vacant =
      head_bytes_->empty() || head.has_resigned() ||
      runtime.GetMonotonicTime() - head_time_ >= std::chrono::milliseconds(head.failure_timeout_ms());
  if (!is_vacant || is_stopped_) co_return;
  co_await BecomeCoordinator(head);
}

Task<> Election::BecomeCoordinator(pb::Head head) {
  Runtime& runtime = dependencies_.runtime;
  const Duration failure_timeout = dependencies_.config.failure_timeout;
  // Leases may date from before the previous coordinator, if its term was short.
  const Duration previous_timeout =
      std::max<Duration>(failure_timeout, std::chrono::milliseconds(head.failure_timeout_ms()));
  if (head_bytes_->empty()) head.mutable_revision()->set_cluster_id(runtime.GetRandom());
  head.set_format_version(coordinator::kMetadataFormatVersion);
  head.set_renewal_count(head.renewal_count() + 1);
  head.set_coordinator_address(dependencies_.rpc.GetOwnAddress());
  head.set_failure_timeout_ms(failure_timeout / 1ms);
  head.set_has_resigned(false);
  const metadata::MetadataTransaction transaction{*head_bytes_, head.SerializeAsString()};
  if (co_await dependencies_.metadata.CompareAndSwap(transaction) != transaction.new_head) co_return;
  BindToCluster(head);

  const auto coordinator = coordinator_ =
      std::make_shared<coordinator::Coordinator>(dependencies_, transaction.new_head);
  link_.SetAddress(head.coordinator_address());
  co_await (is_stopped_ ? coordinator->ResignTerm() : coordinator->RunTerm(previous_timeout));
  coordinator_.reset();
  spdlog::info("no longer the coordinator");
  // Another node gets the first chance.
  co_await SleepFor(runtime, failure_timeout / 6);
}

Task<> Election::LeaveCluster() {
  co_await link_.LeaveCluster();
  // The resignation waits for the metadata store, which may be stopping too.
  const auto resigned = std::make_shared<std::stop_source>();
  SpawnTask(dependencies_.runtime, [this, resigned]() -> Task<> {
    co_await StopElections();
    resigned->request_stop();
  });
  co_await SleepFor(dependencies_.runtime, 1s, resigned->get_token());
}

Task<> Election::StopElections() {
  is_stopped_ = true;
  if (const std::shared_ptr<coordinator::Coordinator> coordinator = coordinator_)
    co_await coordinator->ResignTerm();
}

}  // namespace snapknn::node
