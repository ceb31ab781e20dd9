#include "simulation/script.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/metadata.pb.h"
#include "protocol/records.h"

namespace snapknn::simulation {
namespace {

// How much longer than planned a phase may take.
constexpr Duration kProgressTimeout = 120s;
// Longer than every timeout in the client's requests.
constexpr Duration kMaxCallDuration = 90s;
constexpr int kStepsPerRound = 10;

// Returns the longest duration of a step on working machines, with relays.
Duration ComputeMaxStepDuration(const Scenario& scenario) {
  return 3 * scenario.max_job_duration + 8 * scenario.max_network_latency;
}

// Returns the longest duration of the rounds that apply `byte_count` backlog bytes on working machines.
Duration ComputeMaxDrainDuration(const Scenario& scenario, uint64_t byte_count, size_t node_count) {
  const double round_count =
      static_cast<double>(byte_count) / scenario.tuning.round_bytes_per_node / node_count;
  return std::chrono::duration_cast<Duration>(round_count * kStepsPerRound *
                                              ComputeMaxStepDuration(scenario));
}

// Returns whether the position of a stored cutoff is strictly between the two positions.
bool HasCutoffBetween(const MetadataServer& metadata, uint64_t start_position, uint64_t end_position) {
  return std::ranges::any_of(
      metadata.GetEntries(metadata.GetVersion()), [&](const metadata::KeyValue& entry) {
        if (!entry.key.starts_with("snapshot/")) return false;
        const uint64_t position = ParseMessage<pb::StoredSnapshot>(entry.value).record().cutoff_position();
        return start_position < position && position < end_position;
      });
}

}  // namespace

Script::Script(Cluster& cluster)
    : cluster_(cluster),
      scenario_(cluster.GetScenario()),
      random_(cluster.GetScheduler().GetRandom()),
      history_(cluster.GetScheduler(), scenario_),
      client_(cluster, history_),
      workload_(cluster, history_, client_),
      faults_(cluster, history_, client_) {}

Task<> Script::RunPhases() {
  BeginPhase("traffic under faults", scenario_.fault_phase_duration);
  workload_.StartTraffic(true);
  if (scenario_.has_read_fences) workload_.StartFenceTraffic();
  if (random_.DrawBool(0.8)) co_await WaitForStatus([](const pb::ClusterStatus&) { return true; });
  faults_.StartFaults();
  co_await SleepFor(cluster_.GetClient(), scenario_.fault_phase_duration);

  BeginPhase("healing");
  workload_.StopFenceCuts();
  co_await faults_.HealFaults();
  BeginPhase("completing the pending requests");
  co_await workload_.StopTraffic();
  co_await WaitUntilRepaired();
  // Writes need three live nodes.
  if (cluster_.GetMachines().size() > 3 && random_.DrawBool(0.3)) co_await SurviveLastingFault();
  if (cluster_.GetMachines().size() > 3 && random_.DrawBool(0.3)) co_await CheckStallBound();
  if (cluster_.GetMachines().size() > 4 && random_.DrawBool(0.3)) co_await CheckProgressUnderNoise();
  if (scenario_.has_slow_rounds_phase) co_await CheckPacingWithSlowRounds();
  BeginPhase("reading a whole snapshot");
  co_await ReadWholeSnapshot();
  BeginPhase("reading the feed");
  co_await CheckFeed();
  const bool has_many_pages = scenario_.item_id_count >= scenario_.tuning.partition_page_bytes;
  if (has_many_pages && cluster_.GetMachines().size() < kMaxMachineCount)
    co_await ResumeMoveWithOtherPageSize();
  if (scenario_.has_erasure_phase) co_await CheckErasure();
  if (scenario_.has_long_idle_phase) co_await CheckLogTrimming();
  co_await CheckStorageBounds();
  BeginPhase("reading every record");
  co_await ReadAllRecords();
  history_.CheckContents();
  cluster_.CheckCallsAnswered(kMaxCallDuration);

  if (!scenario_.has_metadata_rollback) co_return;
  BeginPhase("traffic after a metadata rollback");
  co_await RollBackMetadata();
  history_.CheckContents();
}

void Script::BeginPhase(std::string name, Duration planned_duration) {
  spdlog::info("phase: {}", name);
  phase_name_ = std::move(name);
  deadline_ = cluster_.GetScheduler().GetTime() + planned_duration + kProgressTimeout;
}

void Script::CheckDeadline() const {
  if (cluster_.GetScheduler().GetTime() <= deadline_) return;
  const pb::ClusterStatus& status = client_.GetLastStatus();
  std::string states;
  for (const pb::NodeStatus& node : status.nodes())
    states += fmt::format(" {}={}", node.name(), node.state());
  throw Violation(
      "no progress in phase '{}'; last status: phase '{}', waiting for '{}', {} under-replicated, {} backlog "
      "bytes,{}",
      phase_name_, status.phase(), status.waiting_for(), status.under_replicated_segment_count(),
      status.backlog_bytes(), states);
}

Task<> Script::RetryUntil(std::function<Task<bool>(size_t)> attempt) {
  while (!co_await attempt(cluster_.DrawMachine())) co_await SleepFor(cluster_.GetClient(), 300ms);
}

Task<> Script::WaitForStatus(std::function<bool(const pb::ClusterStatus&)> predicate) {
  co_await RetryUntil([&](size_t machine) -> Task<bool> {
    const std::optional<pb::ClusterStatus> status = co_await client_.GetStatus(machine);
    co_return status&& predicate(*status);
  });
}

Task<> Script::RetryLookup(const node::LookupRequest& request, std::optional<size_t> fixed_machine) {
  co_await RetryUntil([&](size_t machine) -> Task<bool> {
    co_return (co_await client_.SendLookup(fixed_machine.value_or(machine), request)).has_value();
  });
}

Task<uint64_t> Script::PublishSnapshot() {
  std::optional<pb::SnapshotRecord> record;
  co_await RetryUntil([&](size_t machine) -> Task<bool> {
    co_return (record = co_await client_.TakeSnapshot(machine)).has_value();
  });
  co_return record->snapshot();
}

Task<> Script::WaitUntilRepaired() {
  BeginPhase("repairing and draining the backlog");
  Duration request_time{};
  std::optional<uint64_t> min_backlog_bytes;
  Duration previous_request_time{};
  co_await RetryUntil([&](size_t machine) -> Task<bool> {
    request_time = cluster_.GetScheduler().GetTime();
    const std::optional<pb::ClusterStatus> status = co_await client_.GetStatus(machine);
    if (!status) co_return false;
    // A lowered round_bytes_per_node splits the backlog into hundreds of rounds. The time in which the
    // backlog shrinks is exempt, up to what that many rounds take on working machines.
    if (!min_backlog_bytes || status->backlog_bytes() < *min_backlog_bytes) {
      const uint64_t drained_bytes =
          min_backlog_bytes.value_or(status->backlog_bytes()) - status->backlog_bytes();
      deadline_ += std::min(request_time - previous_request_time,
                            ComputeMaxDrainDuration(scenario_, drained_bytes, cluster_.GetMachines().size()));
      min_backlog_bytes = status->backlog_bytes();
    }
    previous_request_time = request_time;
    co_return faults_.IsHealthy(*status) && status->backlog_bytes() == 0;
  });
  // The status may predate the newest commits.
  cluster_.GetSegmentAudit().CheckFullReplication(request_time - scenario_.config.failure_timeout);
}

// Writes, snapshots and lookups must resume although the fault is never healed.
Task<> Script::SurviveLastingFault() {
  // Each call to a paused node costs the client a timeout.
  BeginPhase("progress under a lasting fault", 120s);
  workload_.StartTraffic(true);
  co_await SleepFor(cluster_.GetClient(), random_.DrawDuration(100ms, 2s));
  faults_.StartLastingFault();
  co_await SleepFor(cluster_.GetClient(), 2 * scenario_.config.failure_timeout);
  co_await workload_.StopTraffic();
  co_await PublishSnapshot();
  const node::LookupRequest request{.user_ids = workload_.GetUserIds()};
  co_await RetryLookup(request);
  co_await CheckFeed();
  CountProbe("client.progress_under_lasting_fault");
  co_await faults_.HealFaults();
  co_await WaitUntilRepaired();
}

// Sets `item_count` to that of the snapshot that has the write.
Task<Duration> Script::MeasureVisibilityDelay(size_t machine, uint64_t& item_count) {
  const Duration start_time = cluster_.GetScheduler().GetTime();
  pb::WriteRequest request = workload_.GetGenerator().DrawNewUser();
  request.set_token(fmt::format("visibility-{}", start_time.count()));
  const Knowledge before = history_.GetKnowledge();
  co_await RetryUntil([&](size_t) -> Task<bool> {
    co_return co_await client_.SendWrite(machine, request, before, false) == WriteOutcome::kAcknowledged;
  });
  co_await RetryUntil([&](size_t) -> Task<bool> {
    const std::optional<pb::SnapshotRecord> record = co_await client_.TakeSnapshot(machine);
    if (record) item_count = record->item_count();
    co_return record.has_value();
  });
  co_return cluster_.GetScheduler().GetTime() - start_time;
}

// A node that sends heartbeats but cannot do its part may delay snapshots once, and the status must name it.
Task<> Script::CheckStallBound() {
  constexpr Duration kMaxDelay = 10s;
  constexpr Duration kFaultDuration = 45s;  // This outlasts several probations.
  BeginPhase("bounded delay under a stalling fault", kFaultDuration);
  Duration usual_delay{};
  uint64_t item_count = 0;
  Duration min_delay = Duration::max();
  for (int index = 0; index < 3; ++index) {
    usual_delay = co_await MeasureVisibilityDelay(cluster_.DrawMachine(), item_count);
    min_delay = std::min(min_delay, usual_delay);
  }
  const size_t target = faults_.StartStallingFault();
  size_t observer = target;
  while (observer == target) observer = cluster_.DrawMachine();

  const std::string name = GetNodeName(target);
  const auto is_quarantined = [&](const pb::ClusterStatus& status) {
    return std::ranges::any_of(status.problems(), [&](const std::string& problem) {
      return problem.starts_with(name + " is quarantined, because ");
    });
  };
  // Lowered thresholds split the transfer of a few shards into hundreds of steps, as on a far larger node.
  // Their time is exempt, up to what that many steps take on working machines.
  const Duration max_step_duration = ComputeMaxStepDuration(scenario_);
  const auto count_transfer_steps = [] {
    return static_cast<int64_t>(GetProbeCounts()["transfer_step"] + GetProbeCounts()["paged_drop"]);
  };
  const auto get_transfer_duration = [&] {
    Duration duration{};
    for (const auto& [phase, seconds] : client_.GetLastStatus().phase_seconds()) {
      if (phase == "rebuild" || phase == "replan")
        duration += std::chrono::duration_cast<Duration>(seconds * 1s);
    }
    return duration;
  };
  const Duration start_time = cluster_.GetScheduler().GetTime();
  bool was_quarantined = false;
  Duration longest_delay{};
  while (cluster_.GetScheduler().GetTime() < start_time + kFaultDuration) {
    const std::string coordinator = client_.GetLastStatus().coordinator();
    const Duration previous_transfer_duration = get_transfer_duration();
    const int64_t previous_step_count = count_transfer_steps();
    const uint64_t previous_split_count = GetProbeCounts()["expiry_split"];
    const uint64_t previous_item_count = item_count;
    const Duration delay = co_await MeasureVisibilityDelay(observer, item_count);
    const int64_t step_count = count_transfer_steps() - previous_step_count;
    co_await RetryUntil(
        [&](size_t) -> Task<bool> { co_return (co_await client_.GetStatus(observer)).has_value(); });
    const pb::ClusterStatus& status = client_.GetLastStatus();
    const Duration transfer_duration = std::min<Duration>(
        step_count * max_step_duration,
        get_transfer_duration() - (status.coordinator() == coordinator ? previous_transfer_duration : 0s));
    spdlog::info("visibility delay {:.3f} s, usual {:.3f} s, transfers {:.3f} s", ConvertToSeconds(delay),
                 ConvertToSeconds(usual_delay), ConvertToSeconds(transfer_duration));
    // With a lowered searches_per_round, the refills of a mass expiry take dozens of usual rounds.
    const uint64_t refill_round_count =
        status.snapshot().refill_count() / scenario_.tuning.searches_per_round;
    // With a lowered round_bytes_per_node, so does the expiry itself. Only the rounds that it needs without a
    // fault are exempt, and at most those that ran during this measurement.
    const uint64_t expired_item_count = previous_item_count - std::min(previous_item_count, item_count);
    const uint64_t expiry_round_count =
        std::min<uint64_t>(GetProbeCounts()["expiry_split"] - previous_split_count,
                           expired_item_count / (scenario_.tuning.round_bytes_per_node / sizeof(uint64_t) +
                                                 status.shard_count()));
    const Duration expected_delay = static_cast<int64_t>(1 + refill_round_count) * usual_delay +
                                    static_cast<int64_t>(expiry_round_count) * min_delay;
    longest_delay = std::max(longest_delay, delay - expected_delay - transfer_duration);
    RequireThat(longest_delay <= kMaxDelay, "{} delays a snapshot by {:.3f} s", name,
                ConvertToSeconds(longest_delay));
    RequireThat(is_quarantined(status) || !was_quarantined,
                "{} has left its quarantine, although its fault lasts", name);
    was_quarantined = is_quarantined(status);
    co_await SleepFor(cluster_.GetClient(), 1s);
  }
  RequireThat(was_quarantined, "the status does not name the faulty {}", name);
  CountProbe("client.stall_bounded");
  // These probes form a histogram over the seeds.
  CountProbe(fmt::format("client.stall_of_{}_to_{}_s", longest_delay / 1s, longest_delay / 1s + 1));
  co_await faults_.HealFaults();
  co_await WaitUntilRepaired();
}

void Script::SetBusyJobDuration(Duration duration) {
  for (const size_t machine : cluster_.GetMachines())
    cluster_.GetConditions(machine).min_busy_job_duration = duration;
}

// The rounds are about as long as the gaps between the faults, which never end. Like every phase, this one
// fails after kProgressTimeout beyond its planned duration.
Task<> Script::CheckProgressUnderNoise() {
  const auto publish_all_users = [this]() -> Task<Duration> {
    const Duration start_time = cluster_.GetScheduler().GetTime();
    co_await workload_.WriteWithRetries(workload_.GetGenerator().DrawAllUsers());
    co_await PublishSnapshot();
    co_return cluster_.GetScheduler().GetTime() - start_time;
  };
  SetBusyJobDuration(random_.DrawDuration(10ms, 40ms));
  BeginPhase("a snapshot with slow rounds", 5min);
  const Duration quiet_duration = co_await publish_all_users();
  faults_.StartNoise();
  for (int snapshot = 0; snapshot < 3; ++snapshot) {
    BeginPhase("a snapshot under lasting noise", 4 * quiet_duration);
    co_await publish_all_users();
  }
  CountProbe("client.progress_under_noise");
  SetBusyJobDuration(0s);
  BeginPhase("healing");
  co_await faults_.HealFaults();
  co_await WaitUntilRepaired();
}

// Rows take no simulated time, so the cluster can carry any steady load, and must not pace it.
Task<> Script::CheckPacingWithSlowRounds() {
  constexpr Duration kWritePeriod = 250ms;
  BeginPhase("a steady load with slow rounds", 2min);
  SetBusyJobDuration(random_.DrawDuration(30ms, 80ms));
  uint64_t paced_count = 0;
  // The first stage lets the coordinator measure the rounds.
  for (const Duration stage_duration : {90s, 30s}) {
    paced_count = GetProbeCounts()["write_paced"];
    co_await RunConcurrently(cluster_.GetClient(), stage_duration / kWritePeriod,
                             [&](size_t index) -> Task<> {
                               co_await SleepFor(cluster_.GetClient(), index * kWritePeriod);
                               co_await workload_.WriteWithRetries(
                                   workload_.GetGenerator().DrawItems(client_.GetCutoffClockMs(), 10));
                             });
  }
  paced_count = GetProbeCounts()["write_paced"] - paced_count;
  RequireThat(paced_count == 0, "{} writes of a steady load were paced", paced_count);
  SetBusyJobDuration(0s);
  CountProbe("client.steady_load_with_slow_rounds");
}

// The page size depends on whether the newest snapshot has lists. Here they appear or vanish while partitions
// move to a new node, and the epoch that switches its shards in resumes that move.
Task<> Script::ResumeMoveWithOtherPageSize() {
  BeginPhase("a move while the lists appear or vanish", 60s);
  co_await workload_.WriteWithRetries(
      workload_.GetGenerator().DrawItems(client_.GetCutoffClockMs(), scenario_.item_id_count));
  co_await PublishSnapshot();
  const size_t slow_machine = cluster_.DrawMachine();
  pb::WriteRequest deletion;
  deletion.set_deleted_user_ids(std::string(ViewBytes(workload_.GetUserIds())));
  const std::array requests = {deletion, workload_.GetGenerator().DrawAllUsers()};
  const size_t move_index = random_.DrawBool() ? 1 : 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (index == move_index) {
      const uint64_t page_count = GetProbeCounts()["paged_move"];
      cluster_.GetConditions(slow_machine).min_busy_job_duration = 30ms;
      cluster_.AddMachine();
      cluster_.GetConditions(*cluster_.GetMachines().rbegin()).background_job_delay = 500ms;
      for (int poll = 0; poll < 500 && GetProbeCounts()["paged_move"] == page_count; ++poll)
        co_await SleepFor(cluster_.GetClient(), 10ms);
    }
    co_await workload_.WriteWithRetries(requests[index]);
    co_await PublishSnapshot();
    cluster_.GetConditions(*cluster_.GetMachines().rbegin()).background_job_delay = 0s;
  }
  co_await WaitUntilRepaired();
  cluster_.GetConditions(slow_machine).min_busy_job_duration = 0s;
  BeginPhase("reading a whole snapshot after the move");
  co_await workload_.WriteWithRetries(workload_.GetGenerator().DrawAllUsers());
  co_await ReadWholeSnapshot();
}

Task<> Script::ReadWholeSnapshot() {
  const uint64_t snapshot = co_await PublishSnapshot();
  // Only without a schedule is the newest round certain to be that of `snapshot`.
  for (uint64_t index = 0; index < 4 && scenario_.config.snapshot_interval == 0ms; ++index) {
    pb::InspectRequest request;
    random_.DrawBool() ? request.set_user_id(ConvertIndexToId(index))
                       : request.set_item_id(ConvertIndexToId(index));
    co_await RetryUntil([&](size_t machine) -> Task<bool> {
      const std::optional<pb::InspectReply> reply = co_await client_.InspectId(machine, request);
      if (reply) history_.RecordInspection(snapshot, request, *reply);
      co_return reply.has_value();
    });
  }
  for (const size_t machine : cluster_.GetMachines()) {
    const node::LookupRequest request{.with_scores = true, .user_ids = workload_.GetUserIds()};
    co_await RetryLookup(request, machine);
  }
  if (scenario_.has_exports) co_await ExportShards();
}

Task<> Script::ExportShards() {
  pb::ExportRequest request;
  request.set_with_users(true);
  request.set_with_labels(true);
  request.set_with_items(true);
  for (uint32_t shard = 0; shard < client_.GetLastStatus().shard_count();
       shard += random_.DrawInteger(1, 4)) {
    request.set_shard(shard);
    co_await RetryUntil([&](size_t machine) -> Task<bool> {
      request.set_snapshot(history_.GetKnowledge().snapshot);
      const std::optional<Error> error = co_await client_.ExportShard(machine, request);
      if (error) co_await client_.GetRecord(machine, {});
      co_return !error;
    });
  }
}

// Each kind of read must be answered, and the snapshot interval that was set last must be in force.
Task<> Script::CheckFeed() {
  FeedWorkload& feed = workload_.GetFeed();
  if (scenario_.has_searches) co_await RetryUntil([&](size_t machine) { return feed.SearchItems(machine); });
  if (scenario_.has_change_readers)
    co_await RetryUntil([&](size_t machine) { return feed.ReadChanges(machine); });
  if (scenario_.has_sources) co_await RetryUntil([&](size_t machine) { return feed.ReadOffset(machine); });
  if (!scenario_.has_interval_changes) co_return;
  const uint64_t snapshot = history_.GetKnowledge().snapshot;
  co_await WaitForStatus([&](const pb::ClusterStatus& status) {
    if (status.snapshot().snapshot() < snapshot) return false;
    feed.CheckInterval(status.snapshot_interval_ms());
    return status.snapshot_interval_ms() == 0 || status.snapshot().snapshot() >= snapshot + 2;
  });
}

Task<> Script::WriteAndDeleteUsers(bool may_publish, UserTraces& traces) {
  std::vector<uint64_t> user_ids(4);
  for (uint64_t& user_id : user_ids) user_id = random_.DrawBits();
  pb::WriteRequest deletion;
  deletion.mutable_deleted_user_ids()->assign(ViewBytes(user_ids));
  for (int version = 0; version < 2; ++version) {
    if (version > 0 && random_.DrawBool()) co_await workload_.WriteWithRetries(deletion);
    const pb::WriteRequest request = workload_.GetGenerator().DrawUniqueUsers(user_ids);
    co_await workload_.WriteWithRetries(request);
    traces.AddUsers(request);
    RequireThat(!traces.FindTraces(cluster_).empty(), "no file contains the data of a live user");
    if (!may_publish) {
      co_await WaitForStatus([](const pb::ClusterStatus& status) { return status.backlog_bytes() == 0; });
    } else if (random_.DrawBool()) {
      co_await PublishSnapshot();
      if (scenario_.has_exports) co_await ExportShards();
    }
  }
  co_await workload_.WriteWithRetries(deletion);
}

// Everything about a deleted user must leave all files, although the cluster gets no request, and however
// often it restarts.
Task<> Script::CheckErasure() {
  const Duration timeout = scenario_.config.erase_timeout;
  // An export keeps its snapshot and all later ones readable for this long.
  const Duration pin_lifetime = scenario_.has_exports ? 10min : 0min;
  BeginPhase("erasing deleted users", 2 * timeout + pin_lifetime);
  UserTraces traces;
  co_await WriteAndDeleteUsers(/*may_publish=*/true, traces);
  // The two newest snapshots are readable.
  for (int index = 0; index < 2; ++index) co_await PublishSnapshot();
  if (scenario_.config.snapshot_interval == 0ms && !scenario_.has_interval_changes) {
    const uint64_t start_position = history_.GetKnowledge().acknowledged_position;
    co_await WriteAndDeleteUsers(/*may_publish=*/false, traces);
    // A delayed attempt of an earlier snapshot request may have taken a cutoff that includes these users,
    // even if no node reports that snapshot yet. Any later cutoff follows their deletion.
    if (HasCutoffBetween(cluster_.GetMetadata(), start_position,
                         history_.GetKnowledge().acknowledged_position)) {
      for (int index = 0; index < 2; ++index) co_await PublishSnapshot();
    }
  }

  co_await SleepFor(cluster_.GetClient(), pin_lifetime);
  traces.ExemptChangeFiles(cluster_);

  const std::vector<size_t> machines(cluster_.GetMachines().begin(), cluster_.GetMachines().end());
  // A compaction needs three live nodes, and an intact copy of each segment among them.
  std::optional<size_t> down_machine;
  if (machines.size() > 3 && random_.DrawBool(0.3)) {
    down_machine = faults_.DrawLastingTarget();
    cluster_.KillProcess(*down_machine);
  }
  Duration remaining_time = timeout;
  for (int count = down_machine ? 0 : random_.DrawOneOf({0, 1, 3}); count > 0; --count) {
    const Duration restart_delay = random_.DrawDuration(1ms, timeout / 4);
    co_await SleepFor(cluster_.GetClient(), restart_delay);
    remaining_time -= restart_delay;
    for (const size_t machine : machines) cluster_.KillProcess(machine);
    for (const size_t machine : machines) cluster_.StartProcess(machine);
  }
  co_await SleepFor(cluster_.GetClient(), remaining_time);
  if (down_machine) {
    cluster_.StartProcess(*down_machine);
    co_await SleepFor(cluster_.GetClient(), timeout / 2);
    CountProbe("client.users_erased_after_downtime");
  }
  const std::vector<std::string> findings = traces.FindTraces(cluster_);
  RequireThat(findings.empty(), "deleted users are stored after the erase timeout: {}", findings);
  CountProbe(scenario_.has_exports ? "client.users_erased_after_export" : "client.users_erased");
}

size_t Script::CountMetadataRows(std::string_view key_prefix) const {
  const MetadataServer& metadata = cluster_.GetMetadata();
  return std::ranges::count_if(metadata.GetEntries(metadata.GetVersion()),
                               [key_prefix](const auto& entry) { return entry.key.starts_with(key_prefix); });
}

// One snapshot must free any number of log records. A limit per round would fall behind a high write rate.
Task<> Script::CheckLogTrimming() {
  constexpr int kWriteCount = 300;  // Their rows exceed the limit of a metadata transaction.
  BeginPhase("trimming the log", kWriteCount * 1s);
  pb::WriteRequest request;
  AppendValue(*request.mutable_expired_item_ids(), ConvertIndexToId(0));
  for (int index = 0; index < kWriteCount; ++index) co_await workload_.WriteWithRetries(request);
  co_await PublishSnapshot();
  co_await RetryUntil([this](size_t) -> Task<bool> { co_return CountMetadataRows("log/") == 0; });
}

// The history requires both attempts to return the same position.
Task<> Script::RetryTokenAfter(Duration delay) {
  pb::WriteRequest request;
  request.set_token("long-lived");
  AppendValue(*request.mutable_expired_item_ids(), ConvertIndexToId(0));
  const Knowledge before = history_.GetKnowledge();
  const auto send_write = [&](size_t machine) -> Task<bool> {
    co_return co_await client_.SendWrite(machine, request, before, false) == WriteOutcome::kAcknowledged;
  };
  co_await RetryUntil(send_write);
  co_await PublishSnapshot();
  co_await SleepFor(cluster_.GetClient(), delay);
  // Tokens expire after a round.
  co_await PublishSnapshot();
  co_await RetryUntil(send_write);
}

// With no user or item left, nothing may remain of the run's writes, rounds and faults.
Task<> Script::CheckStorageBounds() {
  constexpr Duration kRetentionTime = 12min;  // This outlasts tokens, changes and exports.
  constexpr size_t kFixedFileCount = 4;       // The cluster marker, the revision and two region maps.
  constexpr size_t kFixedRowCount = 3;        // The placement, the term history and snapshot 0.
  BeginPhase("freeing the disks and the metadata", scenario_.has_long_idle_phase ? kRetentionTime : 0s);
  co_await workload_.WriteWithRetries(workload_.GetGenerator().CreateFullDeletion());
  const uint64_t last_changed_snapshot = co_await PublishSnapshot();
  if (scenario_.has_long_idle_phase) {
    constexpr Duration kPromisedTokenLifetime = 10min;
    co_await RetryTokenAfter(kPromisedTokenLifetime);
    co_await SleepFor(cluster_.GetClient(), kRetentionTime - kPromisedTokenLifetime);
  } else if (scenario_.has_exports && !scenario_.has_erasure_phase) {
    co_return;
  }
  const size_t token_row_count = scenario_.has_long_idle_phase ? 0 : history_.GetWrites().size();
  co_await RetryUntil([&](size_t) -> Task<bool> {
    const uint64_t snapshot = co_await PublishSnapshot();
    size_t file_count = 0;
    size_t max_image_file_count = 0;
    uint64_t max_image_bytes = 0;
    uint64_t byte_count = 0;
    uint64_t corrupt_byte_count = 0;  // A node counts such a file with its original size, or not at all.
    for (const size_t machine : cluster_.GetMachines()) {
      const Disk::Image& files = cluster_.GetDisk(machine).GetImage();
      const size_t image_file_count =
          std::ranges::count_if(files, [](const auto& file) { return file.first.starts_with("image-"); });
      file_count = std::max(file_count, files.size() - image_file_count);
      max_image_file_count = std::max(max_image_file_count, image_file_count);
      uint64_t image_bytes = 0;
      for (const auto& [name, contents] : files) {
        if (name.starts_with("image-")) image_bytes += contents->size();
        if (!name.ends_with(".segment")) continue;
        const std::optional<uint64_t> original_size = cluster_.GetDisk(machine).GetOriginalSize(name);
        (original_size ? corrupt_byte_count : byte_count) += original_size.value_or(contents->size());
      }
      max_image_bytes = std::max(max_image_bytes, image_bytes);
    }
    co_await client_.GetStatus(cluster_.DrawMachine());
    uint64_t reported_bytes = 0;
    for (const pb::NodeStatus& node : client_.GetLastStatus().nodes()) reported_bytes += node.disk_bytes();
    // A row of changes has at most one segment per node, and a row of a token run has one segment.
    const size_t change_row_count = snapshot - (scenario_.has_long_idle_phase ? last_changed_snapshot : 0);
    const size_t change_file_count =
        scenario_.has_long_idle_phase ? 0 : CountMetadataRows("changes/") * kMaxMachineCount;
    const size_t max_file_count = kFixedFileCount + change_file_count + CountMetadataRows("token_run/");
    const size_t max_row_count = kFixedRowCount + snapshot + client_.GetLastStatus().shard_count() +
                                 token_row_count + change_row_count + (scenario_.has_sources ? 1 : 0);
    const size_t row_count = CountMetadataRows("");
    spdlog::info("a disk has {} files, limit {}; the metadata has {} rows, limit {}", file_count,
                 max_file_count, row_count, max_row_count);
    // A node has an image per region and owner at most, with a base and a few logs.
    const size_t image_count =
        client_.GetLastStatus().snapshot().region_count() * cluster_.GetMachines().size();
    // Removed rows stay in an image until a rewrite saves the indexing of min_image_row_count rows. The limit
    // is about twice the largest size in the first few hundred seeds.
    const uint64_t image_byte_limit = (512 << 10) + 32 * scenario_.tuning.min_image_row_count;
    spdlog::info("a disk has {} bytes of images, limit {}", max_image_bytes, image_byte_limit);
    const bool are_counts_bounded = file_count <= max_file_count && row_count <= max_row_count &&
                                    max_image_file_count <= 4 * image_count &&
                                    max_image_bytes <= image_byte_limit;
    co_return byte_count <= reported_bytes&& reported_bytes <=
        byte_count + corrupt_byte_count&& are_counts_bounded;
  });
  CountProbe(scenario_.has_long_idle_phase ? "client.tokens_freed" : "client.storage_freed");
}

Task<> Script::ReadAllRecords() {
  for (uint64_t snapshot = 0; snapshot <= history_.GetKnowledge().snapshot; ++snapshot) {
    pb::RecordRequest request;
    request.set_snapshot(snapshot);
    if (history_.HasRecord(snapshot)) continue;
    co_await RetryUntil([&](size_t machine) -> Task<bool> {
      co_return (co_await client_.GetRecord(machine, request)).has_value();
    });
  }
}

// Nodes may refuse every request and exit. The answers that they do give must fit the earlier history.
Task<> Script::RollBackMetadata() {
  cluster_.AllowFatalErrors();
  MetadataServer& metadata = cluster_.GetMetadata();
  const bool restarts_nodes = random_.DrawBool();
  if (restarts_nodes) {
    for (const size_t machine : cluster_.GetMachines()) cluster_.KillProcess(machine);
  }
  const size_t max_lost_count = std::min(metadata.GetVersion(), random_.DrawOneOf<size_t>({3, 30, SIZE_MAX}));
  metadata.RollBackTo(random_.DrawBool(0.1) ? 0
                                            : metadata.GetVersion() - random_.DrawInteger(1, max_lost_count));
  CountProbe("fault.metadata_rollback");
  for (const size_t machine : cluster_.GetMachines()) cluster_.StartProcess(machine);
  workload_.StartTraffic(false);
  co_await SleepFor(cluster_.GetClient(), 6 * scenario_.config.failure_timeout);
  co_await workload_.StopTraffic();
}

}  // namespace snapknn::simulation
