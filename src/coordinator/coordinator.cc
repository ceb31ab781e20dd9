// The term's life cycle and its calls. round_driver.cc has the loop that decides what to do next.
#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coordinator/log/load_runs.h"
#include "coordinator/log/snapshot_history.h"
#include "coordinator/membership/cluster_version.h"
#include "coordinator/placement/placement.h"
#include "coordinator/state/change_log.h"
#include "coordinator/status.h"

namespace snapknn::coordinator {
namespace {

constexpr int kMaxTermHistoryLength = 1024;

// The limit grows as fast as the numbers that `restore` derives from a backup, so an accepted ADVANCE leaves
// backups restorable. Integer replies stay below 2^53.
uint64_t ComputeMaxAdvance(int64_t now_ms) {
  constexpr int64_t kMaxTimeMs = 4'200'000'000'000;
  return (uint64_t{1} << 52) + 1000 * std::clamp<int64_t>(now_ms, 0, kMaxTimeMs);
}

}  // namespace

Coordinator::Coordinator(const CoordinatorDependencies& dependencies, std::string head,
                         const PreviousTerm& previous)
    : metadata_(dependencies.metadata),
      rpc_(dependencies.rpc),
      segment_client_(dependencies.segment_client),
      session_(dependencies.runtime, rpc_, metadata_, dependencies.revision_file, state_, head),
      term_(dependencies.runtime, dependencies.config, dependencies.tuning, session_),
      membership_(term_, state_, phases_, previous),
      switches_(term_, state_, read_fence_,
                {dependencies.switch_probe, std::bind_front(&Coordinator::HasAuthority, this),
                 std::bind_front(&Coordinator::SpawnWork, this)}) {
  ParseMessage(head, state_.head);
  if (const std::string& name = previous.last_head.coordinator_name(); !name.empty()) {
    phases_.SetElectionCause(
        fmt::format(", after {} had {}", name, previous.last_head.has_resigned() ? "resigned" : "failed"));
  }
}

void Coordinator::SpawnWork(std::function<Task<>()> work) {
  SpawnTask(term_.GetRuntime(), [self = shared_from_this(), work = std::move(work)] { return work(); });
}

Task<> Coordinator::LoadState() {
  std::vector<metadata::KeyValue> values = co_await metadata_.ReadAll();
  // If the renewal succeeds, no other coordinator has changed what was read.
  co_await session_.RenewLease();
  co_await session_.VerifyRows(values, term_.GetTimeSlicer());
  const uint32_t min_version = rpc_.GetVersionGate().GetSupportedVersions().min;
  if (state_.head.format_version() < min_version)
    co_await upgrade_gate_.WaitForMajority(state_.FindPlacement(values).value_or(pb::Placement()),
                                           state_.head.format_version());
  co_await state_.LoadValues(std::move(values), term_.GetTimeSlicer());
  if (state_.topology) CheckSchema(CreateSchema(term_.GetConfig()), state_.topology->GetPlacement().schema());
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    if (state_.head.format_version() < 4 && state_.head.last_position() > 0)
      transaction.head.set_may_hold_replay(true);
    transaction.head.set_format_version(std::max(state_.head.format_version(), min_version));
    if (!state_.head.has_last_unsourced_position())
      transaction.head.set_last_unsourced_position(state_.head.last_position());
    transaction.head.mutable_revision()->set_term_nonce(term_.GetRuntime().GetRandom());
    pb::TermHistory term_history =
        state_.term_history.rows.empty() ? pb::TermHistory() : state_.term_history.rows.at(0);
    if (term_history.term_starts_size() >= kMaxTermHistoryLength)
      term_history.mutable_term_starts()->DeleteSubrange(0, 1);
    *term_history.add_term_starts() = transaction.head.revision();
    term_history.mutable_term_starts()->rbegin()->set_sequence(state_.head.revision().sequence() + 1);
    transaction.PutRow(state_.term_history, 0, std::move(term_history));
    if (state_.snapshots.rows.empty()) transaction.PutRow(state_.snapshots, 0, pb::StoredSnapshot());
  });
  co_await sequencer_.LoadLog();
  retention_.InheritExports();
}

Task<> Coordinator::RenewLeases() {
  const Duration period = GetLeaseDuration(term_.GetConfig().failure_timeout) / 4;
  while (!session_.IsClosed()) {
    if (term_.GetTime() >= session_.GetLastCommitTime() + period) co_await CatchError(session_.RenewLease());
    co_await SleepFor(term_.GetRuntime(), session_.GetLastCommitTime() + period - term_.GetTime(),
                      session_.GetStopToken());
  }
  StopWork();
}

Task<> Coordinator::ExpireInheritedLeases() {
  if (state_.head.inherited_lease_ms() == 0) co_return;
  co_await SleepFor(term_.GetRuntime(), AddClockMargin(state_.head.inherited_lease_ms() * 1ms),
                    term_.GetStopToken());
  co_await CatchError(
      term_.CommitTransaction([](Transaction& transaction) { transaction.head.clear_inherited_lease_ms(); }));
}

// The destructor would free the state of a large cluster on the event loop, which serves lookups.
Task<> Coordinator::FreeState() {
  while (weak_from_this().use_count() > 1) co_await SleepFor(term_.GetRuntime(), 100ms);
  co_await RunJob(term_.GetRuntime(), Pool::kStorage, [this] { state_ = {}; });
}

Task<> Coordinator::RunTerm() {
  SpawnWork([this]() -> Task<> {
    co_await RenewLeases();
    co_await FreeState();
  });
  if (const std::optional<Error> error = co_await CatchError(LoadState())) {
    co_await ResignTerm();
    if (error->GetCode() == ErrorCode::kInvalid) throw Error(*error);
    spdlog::warn("cannot load the metadata: {}", error->what());
    co_return;
  }
  CountProbe(state_.topology ? "coordinator_failover" : "cluster_created");
  spdlog::info("coordinating from snapshot {}", state_.head.published_snapshot());
  if (state_.topology) {
    membership_.InheritMembers();
    repair_.InheritHolders();
  }
  is_loaded_ = true;
  SpawnWork([this] { return ExpireInheritedLeases(); });
  SpawnWork([this] { return RunEpochs(); });
  SpawnWork([this] { return health_.RunTests(); });
  SpawnWork([this] { return down_nodes_.RunProbes(); });
  SpawnWork([this] { return reachability_.RunPings(); });
  SpawnWork([this] { return announcer_.AnnounceToAll(pb::TermAnnouncement::ELECTED); });
  switches_.StartMonitor();
  co_await MonitorNodes();
}

Task<> Coordinator::MonitorNodes() {
  Duration quorum_time = term_.GetTime();
  while (!session_.IsClosed()) {
    co_await health_.SleepAndDetectPause(membership_.GetHeartbeatInterval() / 2, session_.GetStopToken());
    if (term_.IsStopped()) continue;
    if (state_.topology) capacity_.RecordUsage(term_.GetTime(), membership_.ListLiveUsage());
    membership_.UpdateClusterTime();
    status_.RecordProgress(sequencer_.GetBacklog().byte_count);
    term_.GetChangeSignal().NotifyAll();
    health_.DetectDiskFaults();
    const SegmentRepair::Availability& availability = repair_.GetAvailability();
    health_.DetectLowLimits(capacity_, sequencer_.GetBacklog(),
                            availability.unavailable_count > 0 && availability.has_all_inventories);
    if (!membership_.HasEnoughNodes() || recovery_.IsBlockedBySegments()) membership_.EndQuarantines();
    if (membership_.HasFailedNode()) steps_.EndEpoch();
    if (!state_.topology || membership_.HasQuorum()) quorum_time = term_.GetTime();
    const auto self = membership_.GetRecords().find(rpc_.GetSelf().name);
    if (self != membership_.GetRecords().end() && membership_.IsCoordinator(self->second.member) &&
        self->second.quarantine && !is_handing_over_) {
      own_fault_ = self->second.fault;
      SpawnWork([this]() -> Task<> { co_await HandOverTerm(); });
    }
    // Without the lease, the heartbeats may be going to a newer coordinator.
    const bool is_unreachable =
        is_confirmed_ && session_.HasLease() && reachability_.IsCoordinatorUnreachable();
    if (is_unreachable) own_fault_ = CreateFault("its peers could not reach it as their coordinator");
    // A node on the other side of a partition may reach more nodes.
    if (is_unreachable || term_.GetTime() - quorum_time > 2 * term_.GetConfig().failure_timeout) {
      spdlog::warn("resigning, because no majority of the nodes responds");
      co_await ResignTerm();
    }
  }
}

// Starts one epoch after the other, and runs rounds in each until it fails or its placement is outdated.
Task<> Coordinator::RunEpochs() {
  constexpr int kMaxBlockedEpochCount = 20;
  int blocked_epoch_count = 0;
  bool has_background_work = false;
  co_await recovery_.WaitForNodes();
  while (!term_.IsStopped()) {
    std::optional<Error> error = co_await CatchError(recovery_.StartEpoch());
    // No step reaches this node if it is outside the placement, but the coordinator stores segments too.
    if (state_.topology)
      segment_client_.SetTopology(state_.topology, state_.topology->FindNode(rpc_.GetSelf().name));
    if (state_.topology && !std::exchange(has_background_work, true)) StartBackgroundWork();
    if (!error) error = co_await CatchError(driver_.DriveRounds());
    steps_.EndEpoch();
    const bool is_blocked =
        error && recovery_.IsBlockedBySegments() && !state_.topology->ListDownNodes().empty();
    blocked_epoch_count = is_blocked ? blocked_epoch_count + 1 : 0;
    if (!error || term_.IsStopped()) continue;
    background_.CancelWork();
    const std::vector<rpc::NodeId> failed_nodes = membership_.ListFailedNodes();
    phases_.RecordFailure(failed_nodes.empty()
                              ? error->what()
                              : "the cluster lost " + state_.topology->FormatNames(failed_nodes));
    spdlog::warn("{}", phases_.GetFailure());
    // A quarantine would move the node's rows to nodes that cannot spill them either.
    if (capacity_.AreDisksFull()) steps_.DiscardStorageFailure();
    // In a partial partition, another coordinator may reach the holders.
    if (blocked_epoch_count == kMaxBlockedEpochCount) {
      spdlog::warn("resigning, because no live node holds a segment");
      co_return co_await ResignTerm();
    }
    co_await recovery_.WaitForNodes();
  }
}

void Coordinator::StartBackgroundWork() {
  SpawnWork([this] { return schedule_.RunSchedule(); });
  SpawnWork([this] { return repair_.RunRepairs(); });
  SpawnWork([this] { return compactions_.RunJobs(); });
  SpawnWork([this] { return sequencer_.RunTrimming(); });
}

void Coordinator::StopWork() {
  term_.RequestStop();
  background_.CancelWork();
  steps_.EndEpoch();
  schedule_.NotifyWaiters();
}

Task<> Coordinator::ResignTerm() {
  StopWork();
  // The next coordinator relies on this wait (read_leases.h).
  co_await SleepFor(term_.GetRuntime(), membership_.GetEvictedNodeLeaseEnd() - term_.GetTime(),
                    session_.GetStopToken());
  co_await CatchError(session_.RenewLease(/*resigns=*/true));
}

Task<bool> Coordinator::HandOverTerm() {
  constexpr Duration kResignationTimeout = 1s;
  is_handing_over_ = true;
  // ResignTerm would wait for the same leases, but without serving calls. A further eviction extends the
  // wait.
  do {
    co_await SleepFor(term_.GetRuntime(), membership_.GetEvictedNodeLeaseEnd() - term_.GetTime(),
                      term_.GetStopToken());
  } while (membership_.GetEvictedNodeLeaseEnd() > term_.GetTime() && !term_.GetStopToken().stop_requested());
  co_await announcer_.AnnounceToAll(pb::TermAnnouncement::RESIGNING);
  // The resignation waits for the metadata store, which may be stopping too.
  std::stop_source resigned;
  SpawnWork([this, resigned]() mutable -> Task<> {
    co_await ResignTerm();
    resigned.request_stop();
  });
  co_await SleepFor(term_.GetRuntime(), kResignationTimeout, resigned.get_token());
  if (!resigned.stop_requested() || !co_await announcer_.NominateSuccessor()) co_return false;
  CountProbe("coordinator_handover");
  co_return true;
}

void Coordinator::RequireLease() const {
  upgrade_gate_.RequireNoWait();
  if (!rollback_report_.empty()) throw Error(ErrorCode::kTryAgain, "{}", rollback_report_);
  if (!is_loaded_ || term_.IsStopped() || !session_.HasLease()) {
    const std::string& cause = session_.GetStoreError();
    throw Error(ErrorCode::kTryAgain, "the coordinator is changing or cannot reach the metadata store{}{}",
                cause.empty() ? "" : ": ", cause);
  }
}

void Coordinator::RequireAuthority() const {
  RequireLease();
  if (!is_confirmed_ || !state_.topology) {
    const std::string cause = down_nodes_.DescribeFirstDownNode();
    throw Error(ErrorCode::kTryAgain, "the cluster is waiting for {}{}{}", phases_.GetWaitingFor(),
                cause.empty() ? "" : "; ", cause);
  }
  if (!session_.HasWitnessedLease())
    throw Error(ErrorCode::kTryAgain, "too few nodes answer the coordinator as witnesses of its commits");
}

bool Coordinator::HasAuthority() const {
  try {
    RequireAuthority();
    return true;
  } catch (const Error&) {
    return false;
  }
}

void Coordinator::CheckHeartbeat(const pb::HeartbeatRequest& request) {
  if (request.revision().sequence() > 0 &&
      request.revision().cluster_id() != state_.head.revision().cluster_id()) {
    throw Error(ErrorCode::kInvalid, "the data directory belongs to another cluster than the metadata");
  }
  // Without the lease, a newer coordinator may have raised the version.
  if (session_.HasLease())
    RequireSupportedVersion(rpc::GetSupportedVersions(request.member()), state_.head.format_version());
  CheckSchema(request.schema(), CreateSchema(term_.GetConfig()));
  if (state_.topology) CheckShardHash(request.schema(), state_.topology->GetPlacement().schema());
  if (!membership_.IsRetired(request.member()))
    capacity_.RequireMemoryToJoin(request.member().name(), request.usage().memory_limit_bytes());
  // Without the lease, a newer revision may be that of the next coordinator.
  if (session_.HasLease() && !state_.ContainsRevision(request.revision())) {
    CountProbe("rollback_detected");
    rollback_report_ = fmt::format("the metadata was rolled back: {} has seen transaction {}, which is lost",
                                   request.member().name(), request.revision().sequence());
    spdlog::critical(rollback_report_);
    StopWork();
    RequireLease();
  }
}

pb::HeartbeatReply Coordinator::HandleHeartbeat(const pb::HeartbeatRequest& request) {
  upgrade_gate_.CheckHeartbeat(request.member());
  // Heartbeats count even while the metadata store is down, so that its outage evicts no node.
  if (!is_confirmed_) RequireLease();
  CheckHeartbeat(request);
  const auto previous = membership_.GetRecords().find(request.member().name());
  const bool is_new_process = previous == membership_.GetRecords().end() ||
                              previous->second.member.incarnation() != request.member().incarnation();
  membership_.RecordHeartbeat(request);
  capacity_.GetOverheadEstimator().RecordProcess(request.member(), request.memory_overhead());
  const bool was_confirmed = is_confirmed_;
  // After a restart of all nodes, perhaps only the last coordinator has the newest revision, so it gets time
  // to send a heartbeat.
  if (!is_confirmed_)
    is_confirmed_ = membership_.HasQuorum() &&
                    (membership_.HasLiveNodeHeartbeat() || membership_.HasAllHeartbeatsSince({}));
  if (is_confirmed_ && (is_new_process || !was_confirmed))
    health_.DetectLowLimits(capacity_, sequencer_.GetBacklog(), /*has_unavailable_segments=*/false);
  RequireAuthority();

  session_.RecordServedCall();
  retention_.AdvancePinTime();
  recovery_.RecordCopies(request.member(), request.copies());
  const Membership::NodeRecord& record = membership_.GetRecords().at(request.member().name());

  pb::HeartbeatReply reply;
  if (record.quarantine || membership_.IsEvictionDeferred(record)) *reply.mutable_fault() = record.fault;
  *reply.mutable_publication() = state_.GetPublication();
  reply.set_lease_ms(membership_.GrantLease(request.member(), session_.GetLastWitnessedCommitTime()) / 1ms);
  reply.set_is_excluded(!membership_.IsLive(request.member()));
  if (!reply.is_excluded()) {
    const rpc::NodeId node = state_.topology->FindNode(request.member().name());
    repair_.InheritRestoration(node, request.is_restoring_copies());
    reply.set_is_restoring_copies(repair_.IsRestoringCopies(node));
  }
  reply.set_holds_share(recovery_.HoldsShare(request.member()));
  *reply.mutable_memory_overhead() = capacity_.GetOverheadEstimator().GetOverhead(request.member().name());
  repair_.AddFullNodes(reply);
  if (const std::optional<rpc::NodeId> node = membership_.FindSuspectedNode())
    reply.set_suspected_node(*node);
  reply.set_monotonic_time_ns(term_.GetTime().count());
  reply.set_interval_ms(membership_.GetHeartbeatInterval() / 1ms);
  if (recovery_.IsBlockedBySegments()) reply.set_missing_data(repair_.DescribeUnavailableSegments());
  if (record.is_stopping) reply.set_evacuation_refusal(recovery_.DescribeEvacuationRefusal());
  recovery_.AddPlacement(request, reply);
  repair_.AddGarbage(request, reply);
  return reply;
}

Task<pb::CommitBatchReply> Coordinator::CommitWrites(pb::CommitBatchRequest request) {
  RequireAuthority();
  // A new coordinator needs a moment to learn where the segments are.
  co_await term_.GetChangeSignal().WaitUntil(
      [&] { return recovery_.HasRequiredSegments() || recovery_.IsBlockedBySegments() || term_.IsStopped(); },
      term_.GetConfig().failure_timeout / 2);
  if (!recovery_.HasRequiredSegments()) {
    RequireAuthority();  // The writer passes this refusal on to the successor of a handover.
    CountProbe("write_refused_without_segments");
    throw Error(ErrorCode::kBusy, "the cluster is waiting for {}", status_.DescribeWait());
  }
  co_return co_await sequencer_.CommitBatch(std::move(request));
}

Task<pb::Empty> Coordinator::AdmitWrites(pb::RowCounts rows) {
  RequireAuthority();
  co_await sequencer_.GetPacer().AdmitWrites(std::move(rows));
  co_return pb::Empty();
}

Task<pb::Offsets> Coordinator::GetOffsets(pb::OffsetsRequest request) {
  RequireAuthority();
  pb::Offsets offsets = sequencer_.GetOffsets(request);
  co_await term_.WaitForStoredRevision(ErrorCode::kTryAgain);
  co_return offsets;
}

Task<pb::Empty> Coordinator::PinSnapshot(pb::PinRequest request) {
  RequireAuthority();
  co_await retention_.PinSnapshot(std::move(request));
  co_return pb::Empty();
}

Task<pb::SegmentLocation> Coordinator::LocateChanges(pb::ChangesRequest request) {
  RequireAuthority();
  co_return ChangeLog(state_).LocateChanges(request);
}

Task<pb::RecoveryManifest> Coordinator::GetManifest(pb::ManifestRequest request) {
  RequireAuthority();
  co_return co_await retention_.GetManifest(std::move(request));
}

Task<pb::SnapshotRecord> Coordinator::TakeCutoff(pb::SnapshotRequest request) {
  RequireAuthority();
  term_.CheckDeadline(request.fence(), ErrorCode::kTryAgain);
  co_return co_await schedule_.TakeCutoff(std::move(request));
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

Task<pb::SnapshotHistory> Coordinator::GetHistory(pb::HistoryRequest request) {
  RequireAuthority();
  co_return ListSnapshots(state_, request);
}

Task<pb::ClusterStatus> Coordinator::GetStatus(pb::Empty) {
  RequireLease();
  pb::ClusterStatus status = status_.DescribeCluster();
  sequencer_.DescribeWrites(status);
  switches_.DescribeSwitch(status);
  if (!state_.topology) co_return status;
  capacity_.DescribeHeadroom(sequencer_.GetBacklog(), status);
  domains_.DescribeDomains(status);
  compactions_.DescribeErasureDelay(status);
  repair_.DescribeCollectionDelays(status);
  if (std::ranges::count(status.drained_nodes(), status.coordinator()) > 0) {
    status.add_problems(fmt::format(
        "{} is drained, but is the coordinator until a member that reaches the metadata store takes over",
        status.coordinator()));
  }
  co_return status;
}

Task<> Coordinator::AdvanceCounters(pb::AdminRequest::Advance advance) {
  schedule_.ValidateCutoffTime(advance.cutoff_time_ms());
  const uint64_t max_advance = ComputeMaxAdvance(membership_.GetClusterTimeMs());
  if (std::max(advance.position(), advance.snapshot()) > max_advance) {
    throw Error(ErrorCode::kInvalid, "POSITION {} or SNAPSHOT {} exceeds the limit {}", advance.position(),
                advance.snapshot(), max_advance);
  }
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::Head& head = transaction.head;
    sequencer_.SkipPositions(transaction, advance.position());
    head.set_min_snapshot(std::max(head.min_snapshot(), advance.snapshot()));
    head.set_min_cutoff_time_ms(std::max(head.min_cutoff_time_ms(), advance.cutoff_time_ms()));
  });
}

Task<> Coordinator::DrainNode(std::string name, uint32_t min_copy_count) {
  std::string joining_name;
  for (const auto& [node_name, record] : membership_.GetRecords()) {
    if (membership_.IsAboutToJoin(record)) joining_name = node_name;
  }
  const auto require_headroom = [&] {
    Capacity::UsagesByName absent_usages;
    for (const auto& [node_name, record] : membership_.GetRecords()) {
      if (!membership_.IsLive(record.member) && record.usage.memory_limit_bytes() > 0)
        absent_usages[node_name] = &record.usage;
    }
    capacity_.RequireHeadroomForDrain(name, sequencer_.GetBacklog(), absent_usages);
  };
  try {
    co_await recovery_.DrainNode(name, min_copy_count, require_headroom);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kInvalid || joining_name.empty() || !membership_.HasQuorum()) throw;
    throw Error(ErrorCode::kTryAgain, "the drain of '{}' waits until '{}' has joined", name, joining_name);
  }
}

Task<pb::Empty> Coordinator::RunAdminAction(pb::AdminRequest request) {
  RequireAuthority();
  term_.CheckDeadline(request.fence(), ErrorCode::kTryAgain);
  if (request.has_drain_node()) {
    co_await DrainNode(request.drain_node(), request.drain_copy_count());
  } else if (request.has_undrain_node()) {
    co_await recovery_.UndrainNode(request.undrain_node(), Duration(request.fence().heartbeat_time_ns()),
                                   [&](uint64_t memory_limit_bytes) {
                                     capacity_.RequireMemoryToUndrain(request.undrain_node(),
                                                                      memory_limit_bytes);
                                   });
  } else if (request.has_snapshot_interval_ms()) {
    co_await schedule_.SetInterval(request.snapshot_interval_ms(),
                                   Duration(request.fence().heartbeat_time_ns()));
  } else if (request.has_reads()) {
    co_await read_fence_.SetReads(request);
  } else if (request.has_lock_switch()) {
    co_await read_fence_.LockSwitch(request.lock_switch());
  } else if (request.has_switch_step()) {
    co_await switches_.RunStep(request.switch_step());
  } else if (request.has_start_load()) {
    co_await term_.CommitTransaction(
        [&](Transaction& transaction) { StartLoadRun(state_, request.start_load(), transaction); });
  } else if (request.has_advance()) {
    co_await AdvanceCounters(request.advance());
  } else if (request.has_finalize_upgrade()) {
    co_await term_.CommitTransaction([&](Transaction& transaction) {
      FinalizeUpgrade(membership_, rpc_.GetVersionGate().GetSupportedVersions(), transaction.head);
    });
  } else if (request.has_replan()) {
    replanner_.RequestPlan();
    term_.GetChangeSignal().NotifyAll();
  } else {
    throw Error(ErrorCode::kInvalid, "the coordinator's release does not know this action");
  }
  co_await term_.WaitForStoredRevision(ErrorCode::kTryAgain);
  co_return pb::Empty();
}

}  // namespace snapknn::coordinator
