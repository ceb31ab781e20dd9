#include "node/election.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coordinator/membership/cluster_version.h"

namespace snapknn::node {

template <typename Request, typename Reply>
void Election::ServeMethod(rpc::Method method, Task<Reply> (coordinator::Coordinator::*handler)(Request)) {
  dependencies_.rpc.Serve<Request>(method, [this, handler](Request request) -> Task<Reply> {
    const std::shared_ptr<coordinator::Coordinator> coordinator = GetCoordinator();
    co_return co_await (*coordinator.*handler)(std::move(request));
  });
}

Election::Election(coordinator::CoordinatorDependencies dependencies, CoordinatorLink& link,
                   DataDirectory& directory)
    : dependencies_(dependencies), link_(link), directory_(directory) {
  dependencies_.metadata.GetWitness().SetDirectoryClusterId(directory_.GetStoredClusterId());
  dependencies_.rpc.ServeInline(rpc::Method::kHeartbeat, [this](const std::string& request) {
    return GetCoordinator()->HandleHeartbeat(ParseMessage<pb::HeartbeatRequest>(request)).SerializeAsString();
  });
  dependencies_.rpc.ServeInline(rpc::Method::kAnnounceTerm, [this](const std::string& request) {
    HandleAnnouncement(ParseMessage<pb::TermAnnouncement>(request));
    return std::string();
  });
  dependencies_.rpc.Serve<pb::Revision>(rpc::Method::kPersistRevision,
                                        [this](pb::Revision revision) -> Task<pb::Empty> {
                                          co_await dependencies_.revision_file.PersistForCoordinator(
                                              revision, dependencies_.config.failure_timeout);
                                          co_return pb::Empty();
                                        });
  ServeMethod(rpc::Method::kCommitWrites, &coordinator::Coordinator::CommitWrites);
  ServeMethod(rpc::Method::kAdmitWrites, &coordinator::Coordinator::AdmitWrites);
  ServeMethod(rpc::Method::kPinSnapshot, &coordinator::Coordinator::PinSnapshot);
  ServeMethod(rpc::Method::kGetOffsets, &coordinator::Coordinator::GetOffsets);
  ServeMethod(rpc::Method::kLocateChanges, &coordinator::Coordinator::LocateChanges);
  ServeMethod(rpc::Method::kGetManifest, &coordinator::Coordinator::GetManifest);
  ServeMethod(rpc::Method::kTakeSnapshot, &coordinator::Coordinator::TakeCutoff);
  ServeMethod(rpc::Method::kGetRecord, &coordinator::Coordinator::GetRecord);
  ServeMethod(rpc::Method::kGetHistory, &coordinator::Coordinator::GetHistory);
  ServeMethod(rpc::Method::kGetStatus, &coordinator::Coordinator::GetStatus);
  ServeMethod(rpc::Method::kAdminister, &coordinator::Coordinator::RunAdminAction);
}

std::shared_ptr<coordinator::Coordinator> Election::GetCoordinator() const {
  if (!coordinator_)
    throw Error(ErrorCode::kTryAgain, "{} is not the coordinator", dependencies_.rpc.GetSelf().address);
  return coordinator_;
}

void Election::HandleAnnouncement(const pb::TermAnnouncement& announcement) {
  if (!directory_.IsBoundTo(announcement.cluster_id()))
    throw Error(ErrorCode::kTryAgain, "this node has not joined cluster {:016x}", announcement.cluster_id());
  // A coordinator does not watch the head, so nothing would correct a delayed announcement of its
  // predecessor.
  if (announcement.renewal_count() < own_term_renewal_count_) return;
  const net::Destination coordinator = rpc::DecodeDestination(announcement.coordinator());
  if (announcement.event() == pb::TermAnnouncement::ELECTED) return link_.ConnectTo(coordinator);
  link_.BeginHandover(coordinator);
  if (announcement.event() != pb::TermAnnouncement::RESIGNED) return;
  if (is_stopped_) throw Error(ErrorCode::kTryAgain, "the node is shutting down");
  is_nominated_ = true;
  nominating_coordinator_ = coordinator;
}

Task<> Election::RunElections() {
  Runtime& runtime = dependencies_.runtime;
  const Duration period =
      dependencies_.config.failure_timeout / (dependencies_.config.node_count > 128 ? 5 : 30);
  while (true) {
    co_await link_.GetChangeSignal().WaitUntil([&] { return link_.IsCoordinatorSuspected(); });
    std::optional<Error> error;
    if (std::exchange(is_nominated_, false) || DrawWatchTurn()) {
      CountProbe("head_watched");
      error = co_await CatchError(WatchHead());
      if (error && error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
      link_.SetElectionFailure(error ? error->what() : "");
    }
    const Duration delay = (error ? 4 : 1) * (period / 2 + Duration(runtime.GetRandom() % period.count()));
    co_await link_.GetChangeSignal().WaitUntil([&] { return is_nominated_; }, delay);
  }
}

// A slow coordinator delays the heartbeats of all nodes at once, and their reads would delay its own lease
// renewals. A few early readers suffice for a prompt election. All nodes read once it may have happened.
bool Election::DrawWatchTurn() {
  constexpr size_t kEarlyReaderCount = 32;
  Runtime& runtime = dependencies_.runtime;
  const size_t node_count = link_.GetLiveNodeCount();
  const Duration election_time =
      link_.GetAcceptedHeartbeatTime() + coordinator::GetLeaseDuration(dependencies_.config.failure_timeout);
  return node_count <= kEarlyReaderCount || link_.IsInHandover() ||
         runtime.GetMonotonicTime() >= election_time || runtime.GetRandom() % node_count < kEarlyReaderCount;
}

void Election::BindToCluster(const pb::Head& head) {
  // An older version may be that of a cluster whose nodes were all stopped for an upgrade.
  const VersionRange versions = dependencies_.rpc.GetVersionGate().GetSupportedVersions();
  if (head.format_version() == 0 || head.format_version() > versions.max)
    coordinator::RequireSupportedVersion(versions, head.format_version());
  RequireModelSupport(dependencies_.config, head.format_version());
  directory_.BindToCluster(head.revision().cluster_id(), dependencies_.revision_file.GetRevision());
  dependencies_.metadata.GetWitness().SetClusterId(head.revision().cluster_id());
  dependencies_.rpc.SetClusterId(head.revision().cluster_id());
}

Task<> Election::WatchHead() {
  Runtime& runtime = dependencies_.runtime;
  const uint64_t seen_sequence = dependencies_.revision_file.GetRevision().sequence();
  const net::Destination old_coordinator = link_.GetCoordinator();
  std::string bytes = co_await dependencies_.metadata.ReadHead();
  const auto head = ParseMessage<pb::Head>(bytes);
  if (!bytes.empty()) BindToCluster(head);
  // A head that was missing before the cluster existed has not been missing ever since.
  const bool has_progressed = std::exchange(seen_sequence_, seen_sequence) != seen_sequence;
  if (bytes != head_bytes_ || (bytes.empty() && has_progressed)) {
    head_bytes_ = std::move(bytes);
    head_time_ = runtime.GetMonotonicTime();
  }
  // A coordinator that was announced during the read may be newer than the head.
  const bool is_new_coordinator = !head_bytes_->empty() &&
                                  rpc::GetCoordinatorDestination(head) != old_coordinator &&
                                  link_.GetCoordinator() == old_coordinator;
  if (is_new_coordinator && (!link_.IsConnected() || link_.IsInHandover()))
    link_.ConnectTo(rpc::GetCoordinatorDestination(head));

  if (head.revision().sequence() < seen_sequence || (head_bytes_->empty() && directory_.IsInUse())) {
    if (!co_await IsHeadCurrent()) {
      CountProbe("stale_head_ignored");
      throw Error(
          ErrorCode::kTryAgain,
          "the metadata store has answered with transaction {}, but this node has seen transaction {}",
          head.revision().sequence(), std::max<uint64_t>(seen_sequence, 1));
    }
    CountProbe("rolled_back_head_refused");
    throw Error(
        ErrorCode::kStorage,
        "the metadata was rolled back or erased: it ends at transaction {}, but this node has data from "
        "transaction {}; start the metadata members with their newest data directories, or restore a backup",
        head.revision().sequence(), std::max<uint64_t>(seen_sequence, 1));
  }
  co_await dependencies_.revision_file.RequireKnownRevision();
  link_.SetElectionFailure("");

  if (IsCandidacyDue(head)) co_await BecomeCoordinator(head);
}

// A transaction that expects an impossible head changes nothing, and its result is never stale. It cannot
// confirm a missing head, which therefore must persist.
Task<bool> Election::IsHeadCurrent() {
  if (head_bytes_->empty())
    co_return dependencies_.runtime.GetMonotonicTime() - head_time_ >= dependencies_.config.failure_timeout;
  const metadata::MetadataTransaction transaction{"no head has this value", *head_bytes_};
  co_return (co_await dependencies_.metadata.TryCommit(transaction)).has_value();
}

// The read may be stale, but the election's transaction succeeds only if `head` was current all along.
bool Election::IsCandidacyDue(const pb::Head& head) const {
  Duration due_time = head_time_;
  // A node whose own event loop is late would renew a lease no sooner, so it waits up to 10 times as long.
  const double factor =
      std::clamp(link_.GetLoad().loop_delay_share() / coordinator::kMaxNormalLoopDelayFraction, 1.0, 10.0);
  if (!head.has_resigned())
    due_time += std::chrono::ceil<Duration>(factor * std::chrono::milliseconds(head.failure_timeout_ms()));
  // Every node reads the head during a handover, so one of many would otherwise precede the nominated one.
  if (head.has_resigned() && link_.IsInHandover() &&
      rpc::GetCoordinatorDestination(head) != nominating_coordinator_)
    due_time += dependencies_.config.failure_timeout / 10;
  // No peer is known to reach a new process, so the members that have survived the coordinator go first.
  if (!head_bytes_->empty() && !link_.WasEverConnected()) {
    // Members of an earlier release may be running, and any of them must get the chance to go first.
    const bool is_upgrade =
        head.format_version() < dependencies_.rpc.GetVersionGate().GetSupportedVersions().min;
    due_time += dependencies_.config.failure_timeout / (is_upgrade ? 1 : 3);
  }
  if (link_.IsImpaired() || link_.HasAddressConflict()) due_time += dependencies_.config.failure_timeout;
  const Duration now = dependencies_.runtime.GetMonotonicTime();
  // The members go first, but not for ever: each of their terms that fails postpones `due_time` again.
  if (link_.IsDrained() && now < link_.GetAcceptedHeartbeatTime() + 3 * dependencies_.config.failure_timeout)
    due_time += dependencies_.config.failure_timeout;
  return !is_stopped_ && now >= std::max(due_time, earliest_candidacy_time_);
}

Task<> Election::BecomeCoordinator(pb::Head head) {
  Runtime& runtime = dependencies_.runtime;
  const Duration failure_timeout = dependencies_.config.failure_timeout;
  const coordinator::PreviousTerm previous{head, head_time_};
  head.DiscardUnknownFields();  // As in Transaction::PutRow.
  // A new cluster starts finalized. An unsupported version stays until the coordinator has passed its
  // UpgradeGate.
  if (head_bytes_->empty()) {
    head.mutable_revision()->set_cluster_id(runtime.GetRandom());
    head.set_format_version(dependencies_.rpc.GetVersionGate().GetSupportedVersions().max);
  }
  head.set_renewal_count(head.renewal_count() + 1);
  const net::Destination& self = dependencies_.rpc.GetSelf();
  head.set_coordinator_address(self.address);
  head.set_coordinator_name(self.name);
  head.set_coordinator_incarnation(self.incarnation);
  head.set_failure_timeout_ms(
      std::chrono::ceil<std::chrono::milliseconds>(coordinator::GetLeaseDuration(failure_timeout)).count());
  if (const uint64_t lease_ms = coordinator::GetLongestLease(previous.last_head).count();
      lease_ms > head.failure_timeout_ms())
    head.set_inherited_lease_ms(lease_ms);
  head.set_has_resigned(false);
  const metadata::MetadataTransaction transaction{*head_bytes_, head.SerializeAsString()};
  if (!co_await dependencies_.metadata.TryCommit(transaction)) co_return;
  BindToCluster(head);
  own_term_renewal_count_ = head.renewal_count();
  head_bytes_.reset();  // The next read starts a new observation, even if it is stale.

  if (link_.GetAcceptedHeartbeatTime() > own_term_end_time_) has_handed_over_when_drained_ = false;
  const auto coordinator = coordinator_ =
      std::make_shared<coordinator::Coordinator>(dependencies_, transaction.new_head, previous);
  link_.ConnectTo(rpc::GetCoordinatorDestination(head));
  SpawnTask(runtime, [this] { return HandOverWhenDrained(); });
  co_await (is_stopped_ ? coordinator->ResignTerm() : coordinator->RunTerm());
  if (!coordinator->GetOwnFault().cause().empty()) link_.SetFault(coordinator->GetOwnFault());
  coordinator_.reset();
  own_term_end_time_ = runtime.GetMonotonicTime();
  link_.GetChangeSignal().NotifyAll();
  spdlog::info("no longer the coordinator");
  // Another node gets the first chance.
  earliest_candidacy_time_ = runtime.GetMonotonicTime() + failure_timeout / 6;
}

Task<> Election::HandOverWhenDrained() {
  // In failure timeouts. If no member can take over, each attempt leaves the role vacant for about one.
  constexpr int kRetryInterval = 20;
  const std::shared_ptr<coordinator::Coordinator> coordinator = coordinator_;
  Duration due_time = dependencies_.runtime.GetMonotonicTime();
  if (has_handed_over_when_drained_) due_time += kRetryInterval * dependencies_.config.failure_timeout;
  // A coordinator accepts heartbeats only after it has heard a majority of the members.
  co_await link_.GetChangeSignal().WaitUntil([&] {
    return coordinator_ != coordinator || (link_.IsDrained() && link_.GetAcceptedHeartbeatTime() >= due_time);
  });
  if (coordinator_ != coordinator || is_stopped_) co_return;
  has_handed_over_when_drained_ = true;
  spdlog::info("handing over the coordinator's role, because this node is drained");
  co_await coordinator->HandOverTerm();
}

Task<bool> Election::GiveUpRole() {
  is_stopped_ = true;
  const std::shared_ptr<coordinator::Coordinator> coordinator = coordinator_;
  if (!coordinator) co_return true;
  co_return co_await coordinator->HandOverTerm();
}

Task<> Election::LeaveCluster() {
  if (co_await GiveUpRole()) co_await link_.LeaveCluster();
}

}  // namespace snapknn::node
