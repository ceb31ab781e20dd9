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

void CheckSchema(const pb::Schema& given, const pb::Schema& stored) {
  const auto check = [](std::string_view flag, auto given_value, auto stored_value) {
    if (given_value == stored_value) return;
    throw Error(ErrorCode::kInvalid, "{} is {}, but the cluster has {}", flag, given_value, stored_value);
  };
  check("--dimension", given.dimension(), stored.dimension());
  check("--k", given.k(), stored.k());
  check("--metric", GetMetricName(static_cast<Metric>(given.metric())),
        GetMetricName(static_cast<Metric>(stored.metric())));
  check("--window in ms", given.window_ms(), stored.window_ms());
}

}  // namespace

Coordinator::Coordinator(const CoordinatorDependencies& dependencies, std::string head)
    : context_(dependencies, head) {
  ParseMessage(head, context_.state.head);
}

void Coordinator::SpawnWork(std::function<Task<>()> work) {
  SpawnTask(context_.runtime, [self = shared_from_this(), work = std::move(work)] { return work(); });
}

Task<> Coordinator::LoadState() {
  ClusterState& state = context_.state;
  const std::vector<metadata::KeyValue> values = co_await context_.metadata.ReadAll();
  // If the renewal succeeds, no other coordinator has changed what was read.
  co_await context_.session.RenewLease();
  state.LoadValues(values);
  if (state.topology) CheckSchema(CreateSchema(context_.config), state.topology->GetPlacement().schema());
  co_await context_.CommitTransaction([&](Transaction& transaction) {
    transaction.head.mutable_revision()->set_term_nonce(context_.runtime.GetRandom());
    pb::Lineage lineage = state.lineage.rows.empty() ? pb::Lineage() : state.lineage.rows.at(0);
    if (lineage.term_starts_size() >= kMaxLineageLength) lineage.mutable_term_starts()->DeleteSubrange(0, 1);
    *lineage.add_term_starts() = transaction.head.revision();
    lineage.mutable_term_starts()->rbegin()->set_sequence(state.head.revision().sequence() + 1);
    transaction.PutRow(state.lineage, 0, std::move(lineage));
    if (state.snapshots.rows.empty()) transaction.PutRow(state.snapshots, 0, pb::StoredSnapshot());
  });
  co_await sequencer_.LoadLog();
  retention_.InheritExports();
}

Task<> Coordinator::RunTerm(Duration previous_failure_timeout) {
  MetadataSession& session = context_.session;
  SpawnWork([this, &session]() -> Task<> {
    const Duration period = context_.config.failure_timeout / 6;
    while (!session.IsClosed()) {
      if (context_.GetTime() >= session.GetLastCommitTime() + period)
        co_await CatchError(session.RenewLease());
      co_await SleepFor(context_.runtime, session.GetLastCommitTime() + period - context_.GetTime(),
                        session.GetStopToken());
    }
    StopWork();
  });
  if (const std::optional<Error> error = co_await CatchError(LoadState())) {
    co_await ResignTerm();
    if (error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
    spdlog::warn("cannot load the metadata: {}", error->what());
    co_return;
  }
  CountProbe(context_.state.topology ? "coordinator_failover" : "cluster_created");
  spdlog::info("coordinating from snapshot {}", context_.state.head.published_snapshot());
  membership_.InheritLeases(previous_failure_timeout);
  segment_epoch_time_ = context_.GetTime();
  is_loaded_ = true;
  SpawnWork([this] { return DriveEpochs(); });
  co_await MonitorNodes();
}

Task<> Coordinator::MonitorNodes() {
  Duration quorum_time = context_.GetTime();
  while (!context_.session.IsClosed()) {
    co_await SleepFor(context_.runtime, membership_.GetHeartbeatInterval() / 2,
                      context_.session.GetStopToken());
    if (context_.IsStopped()) continue;
    context_.changed.NotifyAll();
    if (context_.state.topology && membership_.HasFailedNode()) steps_.EndEpoch();
    if (!context_.state.topology || membership_.HasQuorum()) quorum_time = context_.GetTime();
    // A node on the other side of a partition may reach more nodes.
    if (context_.GetTime() - quorum_time > 2 * context_.config.failure_timeout) {
      spdlog::warn("resigning, because no majority of the nodes responds");
      co_await ResignTerm();
    }
  }
}

void Coordinator::StopWork() {
  context_.stop.request_stop();
  steps_.EndEpoch();
  context_.changed.NotifyAll();
  schedule_.NotifyWaiters();
}

Task<> Coordinator::ResignTerm() {
  StopWork();
  co_await CatchError(context_.session.RenewLease(/*resigns=*/true));
}

void Coordinator::RequireLease() const {
  if (!rollback_report_.empty()) throw Error(ErrorCode::kTryAgain, "{}", rollback_report_);
  if (!is_loaded_ || context_.IsStopped() || !context_.session.HasLease()) {
    throw Error(ErrorCode::kTryAgain, "the coordinator is changing or cannot reach the metadata store");
  }
}

void Coordinator::RequireAuthority() const {
  RequireLease();
  if (!is_confirmed_ || !context_.state.topology) {
    throw Error(ErrorCode::kTryAgain, "the cluster is waiting for {}", context_.waiting_for);
  }
}

pb::HeartbeatReply Coordinator::HandleHeartbeat(const pb::HeartbeatRequest& request) {
  RequireLease();
  ClusterState& state = context_.state;
  if (request.revision().sequence() > 0 &&
      request.revision().cluster_id() != state.head.revision().cluster_id()) {
    throw Error(ErrorCode::kInvalid, "the data directory belongs to another cluster than the metadata");
  }
  CheckSchema(request.schema(), CreateSchema(context_.config));
  if (!state.ContainsRevision(request.revision())) {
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
  *reply.mutable_publication() = state.GetPublication();
  reply.set_lease_ms(membership_.GrantLease(request.member()) / 1ms);
  reply.set_interval_ms(membership_.GetHeartbeatInterval() / 1ms);
  for (const storage::SegmentId id :
       state.segments.TakeGarbage(state.topology->FindNode(request.member().name()))) {
    *reply.add_garbage_ids() = id.ToMessage();
  }
  return reply;
}

Task<pb::CommitWritesReply> Coordinator::CommitWrites(pb::CommitWritesRequest request) {
  RequireAuthority();
  co_return co_await sequencer_.CommitWrites(std::move(request));
}

Task<pb::Chain> Coordinator::GetChain(pb::ChainRequest request) {
  RequireAuthority();
  co_return co_await retention_.GetChain(std::move(request));
}

Task<pb::SnapshotRecord> Coordinator::TakeCutoff(pb::SnapshotRequest request) {
  RequireAuthority();
  co_return co_await schedule_.TakeCutoff(
      request.has_cutoff_time_ms() ? std::optional(request.cutoff_time_ms()) : std::nullopt,
      context_.GetTime());
}

Task<pb::SnapshotRecord> Coordinator::GetRecord(pb::RecordRequest request) {
  RequireAuthority();
  co_return co_await schedule_.GetRecord(std::move(request));
}

Task<pb::ClusterStatus> Coordinator::GetStatus(pb::Empty) {
  RequireLease();
  pb::ClusterStatus status = DescribeCluster(context_, membership_, steps_.GetBusyNodes());
  status.set_backlog_bytes(sequencer_.GetBacklog().byte_count);
  if (context_.state.topology)
    status.set_under_replicated_segment_count(repair_.CountUnderReplicatedSegments());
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
    co_await context_.CommitTransaction([&](Transaction& transaction) {
      pb::Head& head = transaction.head;
      sequencer_.SkipPositions(transaction, advance.position());
      head.set_min_snapshot(std::max(head.min_snapshot(), advance.snapshot()));
      head.set_min_cutoff_time_ms(std::max(head.min_cutoff_time_ms(), advance.cutoff_time_ms()));
    });
  } else {
    replanner_.RequestPlan();
    context_.changed.NotifyAll();
  }
  co_return pb::Empty();
}

}  // namespace snapknn::coordinator
