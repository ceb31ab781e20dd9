// The term's life cycle and its calls. driver.cc has the loop that decides what to do next.
#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coordinator/placement.h"
#include "coordinator/status.h"

namespace snapknn::coordinator {
namespace {

constexpr int kMaxLineageLength = 1024;
constexpr uint64_t kMaxAdvance = uint64_t{1} << 52;  // Integer replies stay below 2^53.

}  // namespace

Coordinator::Coordinator(const CoordinatorDependencies& dependencies, std::string head)
    : metadata_(dependencies.metadata),
      rpc_(dependencies.rpc),
      segment_client_(dependencies.segment_client),
      session_(dependencies.runtime, metadata_, dependencies.revision_file, state_, head),
      term_(dependencies.runtime, dependencies.config, dependencies.tuning, session_) {
  ParseMessage(head, state_.head);
}

void Coordinator::SpawnWork(std::function<Task<>()> work) {
  SpawnTask(term_.GetRuntime(), [self = shared_from_this(), work = std::move(work)] { return work(); });
}

Task<> Coordinator::LoadState() {
  const std::vector<metadata::KeyValue> values = co_await metadata_.ReadAll();
  // If the renewal succeeds, no other coordinator has changed what was read.
  co_await session_.RenewLease();
  state_.LoadValues(values);
  if (state_.topology) CheckSchema(CreateSchema(term_.GetConfig()), state_.topology->GetPlacement().schema());
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    transaction.head.mutable_revision()->set_term_nonce(term_.GetRuntime().GetRandom());
    pb::Lineage lineage = state_.lineage.rows.empty() ? pb::Lineage() : state_.lineage.rows.at(0);
    if (lineage.term_starts_size() >= kMaxLineageLength) lineage.mutable_term_starts()->DeleteSubrange(0, 1);
    *lineage.add_term_starts() = transaction.head.revision();
    lineage.mutable_term_starts()->rbegin()->set_sequence(state_.head.revision().sequence() + 1);
    transaction.PutRow(state_.lineage, 0, std::move(lineage));
    if (state_.snapshots.rows.empty()) transaction.PutRow(state_.snapshots, 0, pb::StoredSnapshot());
  });
  co_await sequencer_.LoadLog();
  retention_.InheritExports();
}

Task<> Coordinator::RunTerm(Duration previous_failure_timeout) {
  SpawnWork([this]() -> Task<> {
    const Duration period = term_.GetConfig().failure_timeout / 6;
    while (!session_.IsClosed()) {
      if (term_.GetTime() >= session_.GetLastCommitTime() + period)
        co_await CatchError(session_.RenewLease());
      co_await SleepFor(term_.GetRuntime(), session_.GetLastCommitTime() + period - term_.GetTime(),
                        session_.GetStopToken());
    }
    StopWork();
  });
  if (const std::optional<Error> error = co_await CatchError(LoadState())) {
    co_await ResignTerm();
    if (error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
    spdlog::warn("cannot load the metadata: {}", error->what());
    co_return;
  }
  CountProbe(state_.topology ? "coordinator_failover" : "cluster_created");
  spdlog::info("coordinating from snapshot {}", state_.head.published_snapshot());
  membership_.InheritLeases(previous_failure_timeout);
  segment_epoch_time_ = term_.GetTime();
  if (state_.topology) repair_.UpdateAvailability();
  is_loaded_ = true;
  SpawnWork([this] { return RunEpochs(); });
  co_await MonitorNodes();
}

Task<> Coordinator::MonitorNodes() {
  Duration quorum_time = term_.GetTime();
  while (!session_.IsClosed()) {
    co_await SleepFor(term_.GetRuntime(), membership_.GetHeartbeatInterval() / 2, session_.GetStopToken());
    if (term_.IsStopped()) continue;
    status_.RecordProgress(sequencer_.GetBacklog().byte_count);
    term_.GetChangeSignal().NotifyAll();
    if (state_.topology && membership_.HasFailedNode()) steps_.EndEpoch();
    if (!state_.topology || membership_.HasQuorum()) quorum_time = term_.GetTime();
    // A node on the other side of a partition may reach more nodes.
    if (term_.GetTime() - quorum_time > 2 * term_.GetConfig().failure_timeout) {
      spdlog::warn("resigning, because no majority of the nodes responds");
      co_await ResignTerm();
    }
  }
}

// Starts one epoch after the other, and runs rounds in each until it fails or its placement is outdated.
Task<> Coordinator::RunEpochs() {
  constexpr int kMaxBlockedEpochCount = 50;
  int blocked_epoch_count = 0;
  bool has_background_work = false;
  co_await recovery_.WaitForNodes();
  while (!term_.IsStopped()) {
    std::optional<Error> error = co_await CatchError(recovery_.StartEpoch(GetMoveTimeLimit()));
    if (state_.topology && !std::exchange(has_background_work, true)) {
      SpawnWork([this] { return schedule_.RunSchedule(); });
      SpawnWork([this] { return repair_.RunRepairs(); });
    }
    if (!error) error = co_await CatchError(DriveRounds());
    steps_.EndEpoch();
    blocked_epoch_count = error && recovery_.IsBlockedBySegments() ? blocked_epoch_count + 1 : 0;
    if (!error || term_.IsStopped()) continue;
    phases_.RecordFailure(error->what());
    spdlog::warn("{}", phases_.GetFailure());
    // In a partial partition, another coordinator may reach the holders.
    if (blocked_epoch_count == kMaxBlockedEpochCount) {
      spdlog::warn("resigning, because no live node holds a segment");
      co_return co_await ResignTerm();
    }
    co_await recovery_.WaitForNodes();
  }
}

void Coordinator::StopWork() {
  term_.RequestStop();
  steps_.EndEpoch();
  schedule_.NotifyWaiters();
}

Task<> Coordinator::ResignTerm() {
  StopWork();
  co_await CatchError(session_.RenewLease(/*resigns=*/true));
}

void Coordinator::RequireLease() const {
  if (!rollback_report_.empty()) throw Error(ErrorCode::kTryAgain, "{}", rollback_report_);
  if (!is_loaded_ || term_.IsStopped() || !session_.HasLease()) {
    throw Error(ErrorCode::kTryAgain, "the coordinator is changing or cannot reach the metadata store");
  }
}

void Coordinator::RequireAuthority() const {
  RequireLease();
  if (!is_confirmed_ || !state_.topology) {
    throw Error(ErrorCode::kTryAgain, "the cluster is waiting for {}", phases_.GetWaitingFor());
  }
}

pb::HeartbeatReply Coordinator::HandleHeartbeat(const pb::HeartbeatRequest& request) {
  RequireLease();
  if (request.revision().sequence() > 0 &&
      request.revision().cluster_id() != state_.head.revision().cluster_id()) {
    throw Error(ErrorCode::kInvalid, "the data directory belongs to another cluster than the metadata");
  }
  CheckSchema(request.schema(), CreateSchema(term_.GetConfig()));
  if (!state_.ContainsRevision(request.revision())) {
    CountProbe("rollback_detected");
    rollback_report_ = fmt::format("the metadata was rolled back: {} has seen transaction {}, which is lost",
                                   request.member().name(), request.revision().sequence());
    spdlog::critical(rollback_report_);
    StopWork();
    RequireLease();
  }
  membership_.RecordHeartbeat(request);
  // After a restart of all nodes, perhaps only the last coordinator has the newest revision, so it gets time
  // to send a heartbeat.
  if (!is_confirmed_)
    is_confirmed_ =
        membership_.HasQuorum() && (membership_.HasHeardLiveNode() || membership_.HasAllHeartbeatsSince({}));
  RequireAuthority();

  pb::HeartbeatReply reply;
  *reply.mutable_publication() = state_.GetPublication();
  reply.set_lease_ms(membership_.GrantLease(request.member()) / 1ms);
  reply.set_interval_ms(membership_.GetHeartbeatInterval() / 1ms);
  if (recovery_.IsBlockedBySegments()) reply.set_missing_data(repair_.DescribeUnavailableSegments());
  for (const storage::SegmentId id :
       state_.segments.TakeGarbage(state_.topology->FindNode(request.member().name()))) {
    *reply.add_garbage_ids() = id.ToMessage();
  }
  return reply;
}

Task<pb::CommitWritesReply> Coordinator::CommitWrites(pb::CommitWritesRequest request) {
  RequireAuthority();
  // A new coordinator needs a moment to learn where the segments are.
  co_await term_.GetChangeSignal().WaitUntil(
      [&] { return recovery_.HasRequiredSegments() || recovery_.IsBlockedBySegments() || term_.IsStopped(); },
      term_.GetConfig().failure_timeout / 2);
  if (!recovery_.HasRequiredSegments()) {
    CountProbe("write_refused_without_segments");
    throw Error(ErrorCode::kBusy, "the cluster is waiting for {}", status_.DescribeWait());
  }
  co_return co_await sequencer_.CommitWrites(std::move(request));
}

Task<pb::Chain> Coordinator::GetChain(pb::ChainRequest request) {
  RequireAuthority();
  co_return co_await retention_.GetChain(std::move(request));
}

Task<pb::SnapshotRecord> Coordinator::TakeCutoff(pb::SnapshotRequest request) {
  RequireAuthority();
  co_return co_await schedule_.TakeCutoff(
      request.has_cutoff_time_ms() ? std::optional(request.cutoff_time_ms()) : std::nullopt, term_.GetTime());
}

Task<pb::SnapshotRecord> Coordinator::GetRecord(pb::RecordRequest request) {
  RequireAuthority();
  Result<pb::SnapshotRecord> record = co_await CatchError(schedule_.GetRecord(std::move(request)));
  if (!record.IsOk() && record.GetError().GetCode() == ErrorCode::kTryAgain &&
      !status_.DescribeWait().empty()) {
    throw Error(ErrorCode::kTryAgain, "{}; the cluster is waiting for {}", record.GetError().what(),
                status_.DescribeWait());
  }
  co_return std::move(record.GetValue());
}

Task<pb::ClusterStatus> Coordinator::GetStatus(pb::Empty) {
  RequireLease();
  pb::ClusterStatus status = status_.DescribeCluster();
  status.set_backlog_bytes(sequencer_.GetBacklog().byte_count);
  co_return status;
}

Task<pb::Empty> Coordinator::RunAdminAction(pb::AdminRequest request) {
  RequireAuthority();
  if (request.has_drain_node()) {
    co_await recovery_.DrainNode(request.drain_node());
  } else if (request.has_advance()) {
    const pb::AdminRequest::Advance& advance = request.advance();
    if (std::max(advance.position(), advance.snapshot()) > kMaxAdvance) {
      throw Error(ErrorCode::kInvalid, "POSITION {} or SNAPSHOT {} exceeds the limit {}", advance.position(),
                  advance.snapshot(), kMaxAdvance);
    }
    co_await term_.CommitTransaction([&](Transaction& transaction) {
      pb::Head& head = transaction.head;
      sequencer_.SkipPositions(transaction, advance.position());
      head.set_min_snapshot(std::max(head.min_snapshot(), advance.snapshot()));
      head.set_min_cutoff_time_ms(std::max(head.min_cutoff_time_ms(), advance.cutoff_time_ms()));
    });
  } else {
    replanner_.RequestPlan();
    term_.GetChangeSignal().NotifyAll();
  }
  co_return pb::Empty();
}

}  // namespace snapknn::coordinator
