// Runs a coordinator on the metadata of a month-old cluster with 300M users and 2B items. For each task it
// prints the duration, and the most CPU time that passed without the event loop serving a timer.
#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "coordinator/placement/placement.h"
#include "coordinator/segments/delta_run_plan.h"
#include "testing/mock_cluster.h"

namespace snapknn::coordinator {
namespace {

constexpr uint64_t kRoundsPerSnapshot = 3;
constexpr uint64_t kRoundsPerGcGeneration = 6;
constexpr uint64_t kLastRound = 30 * 2880 * kRoundsPerSnapshot;

ClusterConfig CreateConfig(uint32_t node_count) {
  return {.space = {64, Metric::kL2}, .node_count = node_count, .snapshot_interval = 0s};
}

pb::Placement CreateFullPlacement(const ClusterConfig& config) {
  std::vector<pb::Member> members(config.node_count);
  for (uint32_t node = 0; node < config.node_count; ++node) {
    members[node].set_name(fmt::format("{:04}", node));
    members[node].set_peer_address(members[node].name());
    members[node].set_failure_domain(members[node].name());
    members[node].set_incarnation(1 + node);
  }
  pb::Placement placement = CreatePlacement(config);
  placement.set_epoch(1);
  SetLiveMembers(placement, members);
  AssignShards(placement);
  pb::Plan& plan = *placement.mutable_plan();
  plan.set_id(1);
  plan.set_item_count(MockCluster::GetGauges().item_count());
  plan.set_ball_count(MockCluster::GetGauges().user_count());
  pb::Plan::Group& group = *plan.add_groups();
  for (uint32_t node = 0; node < config.node_count; ++node) group.add_nodes(node);
  return placement;
}

void AddRow(MockCluster& cluster, std::string_view prefix, uint64_t key,
            const google::protobuf::MessageLite& row) {
  cluster.values[fmt::format("{}{:016x}", prefix, key)] = row.SerializeAsString();
}

// Adds a checkpoint of `round`, and the runs after it. Returns the last round that they replace.
uint64_t AddShardHistory(MockCluster& cluster, uint32_t shard, uint64_t round, uint64_t rounds_per_run) {
  pb::Checkpoint checkpoint;
  checkpoint.set_shard(shard);
  checkpoint.set_round(round);
  for (const auto& stored : cluster.WriteSegments(shard, round / kRoundsPerGcGeneration, cluster.shard_bytes))
    *checkpoint.add_segments() = stored.segment();
  AddRow(cluster, "checkpoint/", GetShardKey(shard, round), checkpoint);
  while (kLastRound - round >= rounds_per_run) {
    pb::DeltaRun run;
    run.set_shard(shard);
    run.set_after_round(round);
    // A small run is extended.
    const auto get_bytes = [&] { return (round - run.after_round()) * cluster.GetDeltaBytes(); };
    while (kLastRound - round >= rounds_per_run && 2 * get_bytes() < MockCluster::kSegmentBytes)
      round += rounds_per_run;
    run.set_last_round(round);
    for (const auto& stored : cluster.WriteSegments(shard, round / kRoundsPerGcGeneration, get_bytes())) {
      *run.add_segments() = stored.segment();
      run.add_segment_rounds(round);
    }
    AddRow(cluster, "delta_run/", GetShardKey(shard, round), run);
  }
  return round;
}

// Builds the state to which the checkpoints and the runs converge. Without `has_runs`, it is that of the
// releases before runs existed, which let the rounds have up to 2^20 segments.
void AddHistory(MockCluster& cluster, bool has_runs) {
  const rpc::Topology topology(cluster.placement);
  const uint32_t shard_count = topology.GetShardCount();
  const uint64_t checkpoint_age =
      std::min({cluster.shard_bytes / cluster.GetDeltaBytes(), cluster.shard_bytes >> 16,
                has_runs ? UINT64_MAX : (1 << 20) / cluster.disks.size()});
  uint64_t replaced_round = kLastRound;
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    const uint64_t round = kLastRound - kRoundsPerSnapshot - checkpoint_age * shard / shard_count;
    const uint64_t rounds_per_run = has_runs ? GetMaxUnpackedAge({}, topology, shard) : UINT64_MAX;
    replaced_round = std::min(replaced_round, AddShardHistory(cluster, shard, round, rounds_per_run));
  }
  pb::RoundRecord record;
  for (const rpc::NodeId node : topology.GetLiveNodes()) {
    const std::vector<uint32_t> shards = cluster.ListPrimaryShards(node);
    record.add_deltas()->mutable_shards()->Assign(shards.begin(), shards.end());
  }
  for (uint64_t round = replaced_round + 1; round <= kLastRound; ++round) {
    for (rpc::NodeId node = 0; pb::RoundRecord::Deltas & deltas : *record.mutable_deltas()) {
      const uint64_t size = deltas.shards_size() * cluster.GetDeltaBytes();
      *deltas.mutable_segment() =
          cluster.WriteSegment(node++, round / kRoundsPerGcGeneration, size).segment();
    }
    AddRow(cluster, "round/", round, record);
  }
}

void AddMetadata(MockCluster& cluster, bool has_runs) {
  constexpr uint64_t kLastSnapshot = kLastRound / kRoundsPerSnapshot;
  AddHistory(cluster, has_runs);
  AddRow(cluster, "placement/", 0, cluster.placement);
  for (uint64_t snapshot = kLastSnapshot - 11'000; snapshot <= kLastSnapshot; ++snapshot) {
    pb::StoredSnapshot stored;
    *stored.mutable_record() = MockCluster::GetGauges();
    stored.mutable_record()->set_snapshot(snapshot);
    stored.mutable_round()->set_number(snapshot * kRoundsPerSnapshot);
    AddRow(cluster, "snapshot/", snapshot, stored);
  }
  pb::Head head;
  *head.mutable_totals() = MockCluster::GetGauges();
  head.set_failure_timeout_ms(GetLeaseDuration(ClusterConfig().failure_timeout) / 1ms);
  head.mutable_round()->set_number(kLastRound);
  head.set_published_snapshot(kLastSnapshot);
  head.set_retained_round(kLastRound - kRoundsPerSnapshot);
  head.set_gc_generation(kLastRound / kRoundsPerGcGeneration);
  head.set_last_deletion_position(0);
  for (const auto& [key, value] : cluster.values)
    head.set_key_checksum(head.key_checksum() ^ XXH3_64bits(key.data(), key.size()));
  cluster.head = head.SerializeAsString();
}

class OldCluster {
 public:
  OldCluster(uint32_t node_count, bool has_runs) : config_(CreateConfig(node_count)) {
    spdlog::set_level(spdlog::level::warn);
    // The coordinator calls every node itself, which costs it more than forwarders do.
    tuning_.max_direct_node_count = node_count;
    tuning_.collection_interval = 2s;
    AddMetadata(cluster_, has_runs);
    members_.assign(cluster_.placement.members().begin(), cluster_.placement.members().end());
  }

  void RunTasks(uint64_t round_count) {
    SpawnTask(runtime_, [&] { return MeasureStalls(); });
    for (rpc::NodeId node = 0; node < members_.size(); ++node)
      SpawnTask(runtime_, [this, node] { return SendHeartbeats(node); });
    SpawnTask(runtime_, [&]() -> Task<> {
      co_await MeasureTasks(round_count);
      context_.stop();
    });
    context_.run();
  }

  Duration GetLongestStall() const { return longest_stall_of_all_tasks_; }

 private:
  Task<> MeasureTasks(uint64_t round_count) {
    PrintSegments();
    co_await MeasureTask("load of the metadata", [&] { return StartTerm(); });
    co_await MeasureTask("first inventories", [&] { return WaitUntilIdle(); });
    co_await MeasureTask("heartbeats and periodic inventories", [&] { return SleepFor(runtime_, 5s); });
    co_await MeasureTask("100 calls of KNN.STATUS", [&]() -> Task<> {
      for (int count = 0; count < 100; ++count) co_await WaitUntilIdle();
    });
    co_await MeasureTask("repair of an empty disk", [&] { return RepairDisk(); });
    co_await MeasureTask("restart of all nodes, with manifests", [&] { return RestartNodes(); });
    fmt::print("  {} manifests had at most {} segments, and took at most {:.2f} s\n",
               cluster_.counts.manifest_count, cluster_.counts.max_manifest_entry_count,
               cluster_.counts.max_manifest_latency / 1.0s);
    const uint64_t written_bytes = cluster_.counts.written_bytes;
    co_await MeasureTask(fmt::format("{} rounds with their retention", round_count), [&]() -> Task<> {
      for (uint64_t count = 0; count < round_count; ++count) co_await RunRound();
    });
    fmt::print("  they wrote {:.2f} times their deltas\n",
               1.0 * (cluster_.counts.written_bytes - written_bytes) /
                   (round_count * MockCluster::kDeltaBytesPerRound));
    PrintSegments();
    co_await MeasureTask("erasure pass with a failover", [&] { return EraseUsers(); });
    fmt::print("  {} compactions of {} shards\n", cluster_.counts.compaction_count,
               cluster_.placement.primaries_size());
    co_await MeasureTask("end of the term", [&] { return EndTerm(); });
  }

  Task<> MeasureTask(std::string name, std::function<Task<>()> task) {
    const Duration start_time = runtime_.GetMonotonicTime();
    const uint64_t inventory_bytes = cluster_.counts.inventory_bytes;
    longest_stall_ = 0s;
    co_await task();
    co_await SleepFor(runtime_, 2ms);
    longest_stall_of_all_tasks_ = std::max(longest_stall_of_all_tasks_, longest_stall_);
    fmt::print("  {:40} {:7.2f} s, longest stall {:6.1f} ms, inventories {:6.2f} MB\n", name,
               (runtime_.GetMonotonicTime() - start_time) / 1.0s, longest_stall_ / 1.0ms,
               (cluster_.counts.inventory_bytes - inventory_bytes) / 1e6);
    std::fflush(stdout);
  }

  Task<> MeasureStalls() {
    const auto read_time = [&] { return ReadThreadCpuTime() - cluster_.counts.cpu_time; };
    for (Duration time = read_time();;) {
      co_await SleepFor(runtime_, 500us);
      const Duration previous_time = std::exchange(time, read_time());
      longest_stall_ = std::max(longest_stall_, time - previous_time);
    }
  }

  void PrintSegments() {
    const Duration start_time = ReadThreadCpuTime();
    size_t file_count = 0;
    for (const auto& disk : cluster_.disks) file_count += disk.size();
    double byte_count = 0;
    for (const auto& [key, value] : cluster_.values) {
      const auto add_bytes = [&](const auto& segments) {
        for (const pb::Segment& segment : segments) byte_count += segment.size();
      };
      if (key.starts_with("checkpoint/")) add_bytes(ParseMessage<pb::Checkpoint>(value).segments());
      if (key.starts_with("delta_run/")) add_bytes(ParseMessage<pb::DeltaRun>(value).segments());
      if (!key.starts_with("round/")) continue;
      const auto record = ParseMessage<pb::RoundRecord>(value);
      add_bytes(std::views::transform(record.deltas(), &pb::RoundRecord::Deltas::segment));
    }
    fmt::print("  {} segments of {:.2f} times the live bytes, {} files per node\n", file_count / 3,
               byte_count / cluster_.shard_bytes / cluster_.placement.primaries_size(),
               file_count / members_.size());
    cluster_.counts.cpu_time += ReadThreadCpuTime() - start_time;
  }

  pb::CopyReport ReportTargetCopies(rpc::NodeId node) const {
    const pb::Placement& placement = cluster_.placement;
    pb::CopyReport report;
    report.set_epoch(placement.epoch());
    for (int shard = 0; shard < placement.target_primaries_size(); ++shard) {
      if (placement.target_primaries(shard) == node || placement.target_backups(shard) == node)
        report.add_loaded_shards(shard);
    }
    return report;
  }

  Task<> SendHeartbeats(rpc::NodeId node) {
    Duration interval = 300ms * node / members_.size();
    for (uint64_t sequence = 1;; ++sequence) {
      co_await SleepFor(runtime_, interval);
      interval = 100ms;
      if (!cluster_.coordinator) continue;
      pb::HeartbeatRequest request;
      *request.mutable_member() = members_[node];
      request.mutable_member()->set_min_cluster_version(GetCurrentRelease().cluster_versions.min);
      request.mutable_member()->set_max_cluster_version(GetCurrentRelease().cluster_versions.max);
      *request.mutable_schema() = cluster_.placement.schema();
      request.set_sequence(sequence);
      request.set_unix_time_ms(runtime_.GetUnixTimeMs());
      request.set_corrupt_segment_count(node == 0 ? corrupt_segment_count_ : 0);
      if (cluster_.are_shards_loaded) *request.mutable_copies() = ReportTargetCopies(node);
      const auto send_heartbeat = [&]() -> Task<> {
        const pb::HeartbeatReply reply = cluster_.coordinator->HandleHeartbeat(request);
        interval = reply.interval_ms() * 1ms;
        for (const pb::SegmentId& id : reply.garbage_ids())
          cluster_.disks[node].erase(segments::SegmentId::FromMessage(id));
        co_return;
      };
      co_await CatchError(send_heartbeat());
    }
  }

  Task<> WaitForStatus(std::function<bool(const pb::ClusterStatus&)> predicate) {
    for (Duration delay = 10us;; delay = 20ms) {
      co_await SleepFor(runtime_, delay);
      Result<pb::ClusterStatus> status = co_await CatchError(cluster_.coordinator->GetStatus({}));
      if (status.IsOk() && predicate(status.GetValue())) co_return;
    }
  }

  Task<> WaitUntilIdle() {
    return WaitForStatus([](const pb::ClusterStatus& status) {
      return status.phase() == "idle" && status.waiting_for().empty() &&
             status.under_replicated_segment_count() == 0;
    });
  }

  Task<> StartTerm() {
    auto head = ParseMessage<pb::Head>(cluster_.head);
    const PreviousTerm previous{head, runtime_.GetMonotonicTime()};
    head.set_has_resigned(false);
    cluster_.head = head.SerializeAsString();
    cluster_.coordinator = std::make_shared<Coordinator>(
        CoordinatorDependencies{runtime_, rpc_, segment_client_, cluster_, config_, tuning_, revision_file_},
        cluster_.head, previous);
    SpawnTask(runtime_, [coordinator = cluster_.coordinator] { return coordinator->RunTerm(); });
    co_await WaitForStatus([](const pb::ClusterStatus&) { return true; });
  }

  Task<> EndTerm() {
    co_await cluster_.coordinator->ResignTerm();
    const std::weak_ptr<Coordinator> coordinator = std::exchange(cluster_.coordinator, nullptr);
    while (!coordinator.expired()) co_await SleepFor(runtime_, 1ms);
  }

  Task<> RepairDisk() {
    cluster_.disks[0].clear();
    ++corrupt_segment_count_;
    co_await WaitForStatus([](const auto& status) { return status.under_replicated_segment_count() > 0; });
    co_await WaitUntilIdle();
  }

  Task<> RestartNodes() {
    co_await EndTerm();
    for (pb::Member& member : members_) member.set_incarnation(member.incarnation() + members_.size());
    cluster_.are_shards_loaded = false;
    co_await StartTerm();
    co_await WaitUntilIdle();
    cluster_.are_shards_loaded = true;
    // The backups load in the background, and keep the retained round from advancing.
    co_await WaitForStatus([&](const auto&) { return cluster_.placement.target_primaries().empty(); });
  }

  Task<> RunRound() {
    pb::RecordRequest request;
    request.set_snapshot((co_await cluster_.coordinator->TakeCutoff({})).snapshot());
    request.set_timeout_ms(60'000);
    co_await cluster_.coordinator->GetRecord(request);
  }

  // A head with a deletion and without a pass makes all shards due at once.
  Task<> EraseUsers() {
    co_await EndTerm();
    auto head = ParseMessage<pb::Head>(cluster_.head);
    head.set_last_deletion_position(1);
    head.clear_erasure_pass();
    cluster_.head = head.SerializeAsString();
    const uint64_t shard_count = cluster_.placement.primaries_size();
    co_await StartTerm();
    co_await WaitForStatus([&](const auto&) { return cluster_.counts.compaction_count > shard_count / 2; });
    co_await EndTerm();
    co_await StartTerm();
    // The pass makes every run and every round obsolete.
    co_await WaitForStatus([&](const auto&) { return !HasRow("delta_run/") && !HasRow("round/"); });
  }

  bool HasRow(const std::string& prefix) const {
    return cluster_.values.lower_bound(prefix)->first.starts_with(prefix);
  }

  const ClusterConfig config_;
  Tuning tuning_;
  boost::asio::io_context context_;
  SystemRuntime runtime_{context_, 1};
  MockCluster cluster_{runtime_, config_, CreateFullPlacement(config_)};
  rpc::Rpc rpc_{runtime_, cluster_, {"coordinator", "coordinator", UINT64_MAX}, config_.failure_timeout};
  segments::SegmentStore store_{runtime_, cluster_, rpc_};
  segments::SegmentClient segment_client_{runtime_, rpc_, store_, config_.failure_timeout};
  segments::RevisionFile revision_file_{runtime_, cluster_};
  std::vector<pb::Member> members_;
  uint64_t corrupt_segment_count_ = 0;
  Duration longest_stall_{};
  Duration longest_stall_of_all_tasks_{};
};

// Arguments: the node count, whether the state has delta runs, and the rounds to run on it.
void RunOldCluster(benchmark::State& state) {
  while (state.KeepRunning()) {
    fmt::print("{} nodes, {} delta runs\n", state.range(0), state.range(1) != 0 ? "with" : "without");
    OldCluster cluster(state.range(0), state.range(1) != 0);
    cluster.RunTasks(state.range(2));
    state.counters["longest_stall_ms"] = cluster.GetLongestStall() / 1.0ms;
  }
}
BENCHMARK(RunOldCluster)
    ->Args({12, 1, 10'000})
    ->Args({384, 1, 500})
    ->Args({12, 0, 1000})
    ->Args({384, 0, 500})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace snapknn::coordinator
