#include "tools/benchmarking/benchmark.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/array.hpp>

#include "engine/shard/size_estimates.h"
#include "tools/benchmarking/lookup_load.h"
#include "tools/benchmarking/step_runner.h"

namespace snapknn::benchmarking {
namespace {

namespace json = boost::json;
using std::chrono::milliseconds;

constexpr Duration kSettleTimeout = 1h;
constexpr Duration kIdleMeasurementTime = 1s;
// The data has settled once none has moved for this long, which spans a few heartbeats and repair passes.
constexpr Duration kSettledTime = 3s;
constexpr Duration kSettlePollPeriod = 250ms;
// Writes and measurements go on soon after their node's machine is destroyed.
constexpr milliseconds kSilenceTimeout = 5s;

ClusterConfig ConvertStatusToConfig(const pb::ClusterStatus& status) {
  return {.space = {status.dimension(), ParseMetric(status.metric())},
          .k = status.k(),
          .window = milliseconds(status.window_ms()),
          .exclusion_limit = status.exclusion_limit(),
          .node_count = static_cast<uint32_t>(status.nodes_size()),
          .shard_count = status.shard_count(),
          .snapshot_interval = milliseconds(status.snapshot_interval_ms())};
}

// Adds the endpoints of all nodes, so that the writes are spread over them.
client::ClientOptions AddNodeEndpoints(client::ClientOptions connection, const pb::ClusterStatus& status) {
  connection.silence_timeout = kSilenceTimeout;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.state() == "live" && std::ranges::count(connection.endpoints, node.endpoint()) == 0) {
      connection.endpoints.push_back(node.endpoint());
    }
  }
  return connection;
}

// Returns the mean bytes of a node's segments, shards, backups and partitions, in the form in which they
// move.
uint64_t EstimateNodeDataBytes(const ClusterConfig& config, const pb::ClusterStatus& status) {
  pb::Head head;
  *head.mutable_totals() = status.snapshot();
  // Only the users have backups.
  double byte_count = 2 * engine::EstimateCheckpointBytes(config, head);
  head.mutable_totals()->clear_user_count();
  byte_count -= engine::EstimateCheckpointBytes(config, head);
  byte_count += static_cast<double>(status.snapshot().item_count() + status.snapshot().ball_copy_count()) *
                (sizeof(float) * config.space.dimension + sizeof(uint64_t));
  size_t node_count = 0;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.state() == "down") continue;
    ++node_count;
    byte_count += static_cast<double>(node.disk_bytes()) - node.spilled_bytes();
  }
  return static_cast<uint64_t>(byte_count / node_count);
}

bool IsMovingData(const pb::ClusterStatus& status) {
  const auto is_changing = [](const pb::NodeStatus& node) {
    return node.state() == "joining" || node.state() == "draining";
  };
  return status.under_replicated_segment_count() > 0 || std::ranges::any_of(status.nodes(), is_changing);
}

std::vector<Measurement> SelectStage(const std::vector<Measurement>& measurements, std::string_view stage) {
  std::vector<Measurement> selected;
  std::ranges::copy_if(measurements, std::back_inserter(selected),
                       [stage](const Measurement& entry) { return entry.stage == stage; });
  return selected;
}

class Benchmark {
 public:
  Benchmark(const BenchOptions& options, const client::ClientOptions& connection,
            const pb::ClusterStatus& status, const std::optional<LocalClusterControl>& local_cluster)
      : options_(options),
        config_(ConvertStatusToConfig(status)),
        size_(ComputeWorkloadSize(options, config_.snapshot_interval)),
        connection_(AddNodeEndpoints(connection, status)),
        client_(connection_),
        pool_(options.thread_count),
        dataset_(options, size_, config_.space.dimension),
        generator_(dataset_, options, size_, status.snapshot().cutoff_time_ms()),
        writer_(dataset_, ledger_, client::RotateEndpoints(connection_, options.part.index),
                options.thread_count, config_.window > 0ms),
        checker_(dataset_, options, size_, config_, pool_),
        meter_(local_cluster),
        context_{options,  size_,   config_, connection_, local_cluster,
                 dataset_, client_, ledger_, writer_,     meter_} {
    if (!options.keeps_roles) return;
    checker_.ApplyChange(SetFans(true));
    checker_.ApplyChange(SetSparseUsers(true));
  }

  json::object DescribeSettings() const {
    return {{"workload", options_.items_file.empty()
                             ? std::string(workload::GetDistributionName(options_.distribution))
                             : options_.items_file.string()},
            {"filters", GetFilterWorkloadName(options_.filters)},
            {"seed", options_.seed},
            {"node_count", config_.node_count},
            {"shard_count", config_.shard_count},
            {"dimension", config_.space.dimension},
            {"k", config_.k},
            {"metric", GetMetricName(config_.space.metric)},
            {"snapshot_interval_ms", config_.snapshot_interval.count()},
            {"user_count", size_.user_count},
            {"item_count", size_.item_count},
            {"insert_count", size_.insert_count},
            {"expiry_count", size_.expiry_count},
            {"user_update_count", size_.user_update_count},
            {"lookup_rate", GetLookupOptions(options_, size_).rate},
            {"lookup_scores", options_.has_lookup_scores},
            {"expiry", options_.uses_expire_times ? "time" : "id"},
            {"cpu_source", context_.local_cluster ? "kernel, all processes" : "status, engine nodes only"}};
  }

  // A benchmark replaces and removes rows, so it must never run on other data. Before its first write, it
  // marks an empty cluster with the offset of a source whose name describes the load.
  void ClaimCluster() {
    const std::string name = fmt::format(
        "snapknn-bench/{}/{}/{}/{}/{}/{}",
        options_.items_file.empty() ? workload::GetDistributionName(options_.distribution) : "files",
        options_.seed, size_.user_count, size_.item_count, options_.keeps_roles,
        GetFilterWorkloadName(options_.filters));
    const pb::ClusterStatus status = client_.GetStatus();
    const bool accepts_own_rows = options_.resumes || options_.loaded_rows;
    const bool is_marked = client_.GetOffset(name) > 0;
    if (accepts_own_rows && is_marked) return;
    const pb::SnapshotRecord& record = status.snapshot();
    if (options_.resumes || record.user_count() + record.item_count() + status.backlog_bytes() > 0 ||
        status.has_users() || status.has_items()) {
      throw Error(
          ErrorCode::kInvalid,
          "bench needs {}, but this one has {} published users, {} published items and {} unprocessed bytes",
          accepts_own_rows
              ? "a cluster that it has loaded with the same workload, filters, seed, size and roles"
              : "an empty cluster",
          record.user_count(), record.item_count(), status.backlog_bytes());
    }
    pb::WriteRequest request;
    request.mutable_source()->set_name(name);
    request.mutable_source()->set_next_offset(1);
    request.set_token(name);  // Several machines may start their parts at once.
    if (!is_marked) client_.SendWrite(request);
  }

  json::object LoadCluster() {
    json::object report;
    meter_.TakeUsage(client_.GetStatus());
    Clock::time_point start_time = Clock::now();
    WritePart(RowKind::kItems, {});
    report["item_write_seconds"] = GetSecondsSince(start_time);
    PublishWrites(context_, generator_.GetTime());
    report["item_load_seconds"] = GetSecondsSince(start_time);
    const Usage item_usage = meter_.TakeUsage(WaitUntilIdle(client_, kSettleTimeout));
    report["item_load_core_seconds"] = item_usage.core_seconds;
    for (const auto& [phase, seconds] : item_usage.phase_seconds)
      report[fmt::format("item_load_{}_seconds", phase)] = seconds;

    start_time = Clock::now();
    WritePart(RowKind::kUsers, {});
    report["user_write_seconds"] = GetSecondsSince(start_time);
    checker_.AdvanceSnapshot(PublishWrites(context_, generator_.GetTime()));
    report["initial_join_seconds"] = GetSecondsSince(start_time);
    const pb::ClusterStatus status = WaitUntilIdle(client_, kSettleTimeout);
    report["settled_seconds"] = GetSecondsSince(start_time);
    const Usage usage = meter_.TakeUsage(status);
    report["initial_join_core_seconds"] = usage.core_seconds;
    report["resident_bytes"] = usage.resident_bytes;
    if (context_.local_cluster) {
      report["peak_resident_bytes"] = usage.peak_resident_bytes;
      report["peak_node_resident_bytes"] = usage.peak_node_resident_bytes;
    }
    report["disk_bytes"] = meter_.MeasureDiskBytes(status);

    for (uint32_t index = 0; index < options_.warmup_snapshot_count; ++index)
      WriteUnmeasured(CreateSteadyChange());
    meter_.TakeUsage(client_.GetStatus());
    start_time = Clock::now();
    std::this_thread::sleep_for(kIdleMeasurementTime);
    report["idle_cores"] = meter_.TakeUsage(client_.GetStatus()).core_seconds / GetSecondsSince(start_time);
    return report;
  }

  json::object LoadOnlyPart(RowKind kind) {
    const Clock::time_point start_time = Clock::now();
    WritePart(kind, options_.part);
    return {{"write_seconds", GetSecondsSince(start_time)}, {"last_position", ledger_.GetLastPosition()}};
  }

  // Writing a sequence of changes again gives the same state, however much of it an earlier run had written.
  json::object ResumeCluster() {
    const Clock::time_point start_time = Clock::now();
    spdlog::info("waiting until the load is published");
    pb::SnapshotRequest request;
    if (config_.snapshot_interval == 0ms) request.set_cutoff_time_ms(generator_.GetTime());
    const pb::SnapshotRecord record = client_.TakeSnapshot(request);
    if (record.user_count() < size_.user_count) {
      throw Error(ErrorCode::kInvalid,
                  "--resume needs a cluster with the {} loaded users, but this one has {}", size_.user_count,
                  record.user_count());
    }
    ledger_.RecordPosition(record.cutoff_position());

    const auto write_change = [this](const Change& change) {
      writer_.WriteChange(change);
      ledger_.TakeWrites(UINT64_MAX);
      checker_.ApplyChange(change);
    };
    for (uint32_t index = 0; index < options_.warmup_snapshot_count; ++index)
      write_change(CreateSteadyChange());
    for (const std::string& name : options_.earlier_scenarios) {
      const Scenario& scenario = FindScenario(name);
      write_change(SetFans(scenario.HasRequirement(Scenario::kFans)));
      write_change(SetSparseUsers(scenario.HasRequirement(Scenario::kSparseUsers)));
      for (const Step& step : CreateSteps(scenario, generator_, options_, size_)) {
        write_change(step.burst);
        write_change(step.spread);
      }
    }
    WriteUnmeasured({});
    return {{"resume_seconds", GetSecondsSince(start_time)},
            {"resident_bytes", meter_.TakeUsage(client_.GetStatus()).resident_bytes}};
  }

  json::object RunScenario(const Scenario& scenario) {
    spdlog::info("scenario {}", scenario.name);
    json::object report{{"name", scenario.name}, {"setup", AssignStormRoles(scenario)}};
    const std::vector<Step> steps = CreateSteps(scenario, generator_, options_, size_);
    const auto settled_step = std::ranges::find(steps, kSettledStage, &Step::stage);
    const pb::ClusterStatus status = client_.GetStatus();
    meter_.TakeUsage(status);
    const uint64_t old_moved_bytes = meter_.GetTotalMovedBytes();
    const Clock::time_point first_step_time = Clock::now();
    std::vector<Measurement> measurements = RunSteps(context_, checker_, {steps.begin(), settled_step});
    json::object movement;
    if (settled_step != steps.end()) {
      movement["settled_seconds"] =
          std::chrono::duration<double>(WaitUntilSettled() - first_step_time).count();
      std::ranges::move(RunSteps(context_, checker_, {settled_step, steps.end()}),
                        std::back_inserter(measurements));
    }
    const uint64_t moved_bytes = meter_.GetTotalMovedBytes() - old_moved_bytes;
    const uint64_t node_data_bytes = EstimateNodeDataBytes(config_, status);
    movement["moved_bytes"] = moved_bytes;
    movement["node_data_bytes"] = node_data_bytes;
    movement["moved_node_shares"] = 1.0 * moved_bytes / std::max<uint64_t>(node_data_bytes, 1);
    report["movement"] = std::move(movement);
    AddMeasurements(measurements, report);
    report["stages"].at(measurements.back().stage).as_object()["disk_bytes"] =
        meter_.MeasureDiskBytes(client_.GetStatus());

    if (scenario.HasRequirement(Scenario::kLocalCluster)) RestoreCluster();
    const Clock::time_point start_time = Clock::now();
    checker_.FinishSamples();
    if (options_.sample_directory.empty())
      spdlog::info("verified the samples in {:.1f} s", GetSecondsSince(start_time));
    return report;
  }

 private:
  void WritePart(RowKind kind, Part part) {
    const bool has_users = kind == RowKind::kUsers;
    const uint64_t row_count = has_users ? size_.user_count : size_.item_count;
    const IdRange rows(row_count * part.index / part.count, row_count * (part.index + 1) / part.count);
    spdlog::info("loading {} {}", rows.second - rows.first, has_users ? "users" : "items");
    writer_.LoadRows(rows, [&](uint64_t row, Change& change) {
      has_users ? change.user_updates.push_back(generator_.GetUser(row))
                : change.inserts.push_back(generator_.CreateInsert(row));
    });
  }

  Change CreateSteadyChange() {
    return generator_.SlideWindow(size_.insert_count, size_.expiry_count, size_.user_update_count);
  }

  Change SetFans(bool is_enabled) {
    return generator_.SetUserKind(UserKind::kFan, [&](uint64_t user_id) {
      return (is_enabled || options_.keeps_roles) && dataset_.GetStormSource().IsFan(user_id);
    });
  }

  Change SetSparseUsers(bool is_enabled) {
    return generator_.SetUserKind(UserKind::kSparse, [&](uint64_t user_id) {
      return (is_enabled || options_.keeps_roles) && dataset_.GetStormSource().IsSparseUser(user_id);
    });
  }

  pb::SnapshotRecord WriteUnmeasured(const Change& change) {
    writer_.WriteChange(change);
    pb::SnapshotRecord record = PublishWrites(context_, generator_.GetTime());
    ledger_.TakeWrites(record.cutoff_position());
    checker_.ApplyChange(change);
    checker_.AdvanceSnapshot(record);
    WaitUntilIdle(client_, kSettleTimeout);
    return record;
  }

  // Turns users into fans and sparse users, or back, so that each scenario has only its own.
  json::object AssignStormRoles(const Scenario& scenario) {
    json::object report;
    const Change fans = SetFans(scenario.HasRequirement(Scenario::kFans));
    if (!fans.user_updates.empty()) WriteUnmeasured(fans);

    const bool has_sparse_users = scenario.HasRequirement(Scenario::kSparseUsers);
    const Change sparse = SetSparseUsers(has_sparse_users);
    if (sparse.user_updates.empty()) return report;
    const auto old_copy_count = static_cast<double>(client_.GetRecord().ball_copy_count());
    const pb::SnapshotRecord record = WriteUnmeasured(sparse);
    if (!has_sparse_users) return report;
    const double old_mean = old_copy_count / static_cast<double>(size_.user_count);
    report["sparse_user_count"] = sparse.user_updates.size();
    report["region_count"] = record.region_count();
    report["ball_copies_per_other_user"] = old_mean;
    report["ball_copies_per_sparse_user"] =
        old_mean + (static_cast<double>(record.ball_copy_count()) - old_copy_count) /
                       static_cast<double>(sparse.user_updates.size());
    return report;
  }

  void AddMeasurements(const std::vector<Measurement>& measurements, json::object& report) {
    if (std::vector<Measurement> steady = SelectStage(measurements, kSteadyStage); !steady.empty())
      steady_measurements_ = std::move(steady);
    const ReportOptions report_options{
        .broadcast_bytes_per_item = sizeof(float) * config_.space.dimension * config_.node_count,
        .has_loopback_bytes = options_.counts_loopback,
        .are_samples_verified = options_.sample_directory.empty(),
        .steady_measurements = steady_measurements_};
    json::object stages;
    json::array snapshots;
    for (const Measurement& measurement : measurements) {
      snapshots.push_back({{"snapshot", measurement.record.snapshot()},
                           {"stage", measurement.stage},
                           {"figures", SummarizeMeasurements({&measurement, 1}, report_options)}});
      if (stages.contains(measurement.stage)) continue;
      stages[measurement.stage] =
          SummarizeMeasurements(SelectStage(measurements, measurement.stage), report_options);
    }
    report["stages"] = std::move(stages);
    report["snapshots"] = std::move(snapshots);
  }

  // Returns the time at which data last moved or waited to move.
  Clock::time_point WaitUntilSettled() {
    const Clock::time_point start_time = Clock::now();
    Clock::time_point move_time = start_time;
    while (Clock::now() - move_time < kSettledTime) {
      if (Clock::now() - start_time > kSettleTimeout)
        throw Error(ErrorCode::kTryAgain, "the cluster is still moving data after an hour");
      std::this_thread::sleep_for(kSettlePollPeriod);
      const pb::ClusterStatus status = client_.GetStatus();
      if (meter_.TakeUsage(status).moved_bytes > 0 || IsMovingData(status)) move_time = Clock::now();
    }
    return move_time;
  }

  void RestoreCluster() {
    context_.local_cluster->restart_dead_processes();
    WaitUntilSettled();
    WriteUnmeasured(CreateSteadyChange());
  }

  const BenchOptions& options_;
  ClusterConfig config_;
  WorkloadSize size_;
  client::ClientOptions connection_;
  client::Client client_;
  ThreadPool pool_;
  Dataset dataset_;
  ChangeGenerator generator_;
  WriteLedger ledger_;
  ChangeWriter writer_;
  SnapshotChecker checker_;
  UsageMeter meter_;
  BenchContext context_;
  std::vector<Measurement> steady_measurements_;  // These are of the newest scenario with a steady stage.
};

void RequireSetting(bool is_met, std::string_view subject, std::string_view requirement) {
  if (!is_met) throw Error(ErrorCode::kInvalid, "{} needs {}", subject, requirement);
}

}  // namespace

void ValidateBenchOptions(const BenchOptions& options, const ClusterConfig& config, bool is_local) {
  const WorkloadSize size = ComputeWorkloadSize(options, config.snapshot_interval);
  const uint32_t dimension = Dataset(options, size, config.space.dimension).GetDimension();
  RequireSetting(dimension == config.space.dimension, fmt::format("--items-file with {} columns", dimension),
                 fmt::format("that --dimension, not {}", config.space.dimension));
  const bool is_manual = config.snapshot_interval == 0ms;
  RequireSetting(is_manual || !options.uses_expire_times, "--expiry time", "--snapshot-interval 0");
  RequireSetting(!options.uses_expire_times || !(options.resumes || options.loaded_rows),
                 "--resume or --load-only", "--expiry id");
  for (const std::string& name : options.earlier_scenarios) {
    RequireSetting(!FindScenario(name).HasRequirement(Scenario::kCurrentLists), "--resume-after",
                   "scenarios whose writes can be repeated, not " + name);
  }
  std::vector<std::string> names = options.earlier_scenarios;
  names.insert(names.end(), options.scenarios.begin(), options.scenarios.end());
  for (const std::string& name : names) {
    const Scenario& scenario = FindScenario(name);
    const auto require = [&](Scenario::Requirement requirement, bool is_met, std::string_view description) {
      RequireSetting(is_met || !scenario.HasRequirement(requirement), "--scenario " + name, description);
    };
    require(Scenario::kLocalCluster, is_local && config.node_count >= 4,
            "a local cluster of at least 4 nodes");
    require(Scenario::kCutoffTimes, is_manual && size.expiry_count > 0,
            "--snapshot-interval 0 and --expiries above 0");
    require(Scenario::kZeroVectors, config.space.metric != Metric::kCosine, "--metric l2 or inner_product");
    require(Scenario::kHotItemLimit, options.hot_item_limit > 0,
            "a local cluster with --hot-item-limit above 0");
    require(Scenario::kTopics,
            options.items_file.empty() && options.distribution != workload::Distribution::kIsotropic,
            "--workload separated, overlapping or uneven");
  }
}

json::object RunBenchmark(const BenchOptions& options, const client::ClientOptions& connection,
                          const std::optional<LocalClusterControl>& local_cluster) {
  const pb::ClusterStatus status = client::Client(connection).GetStatus();
  ValidateBenchOptions(options, ConvertStatusToConfig(status), local_cluster.has_value());
  if (options.lookup_duration > 0ms) {
    const WorkloadSize size = ComputeWorkloadSize(options, milliseconds(status.snapshot_interval_ms()));
    return {{"lookups", RunLookups(AddNodeEndpoints(connection, status), GetLookupOptions(options, size),
                                   options.lookup_duration)}};
  }

  Benchmark benchmark(options, connection, status, local_cluster);
  if (!local_cluster) benchmark.ClaimCluster();
  json::object report;
  report["settings"] = benchmark.DescribeSettings();
  json::array scenarios;
  if (options.loaded_rows) {
    report["load"] = benchmark.LoadOnlyPart(*options.loaded_rows);
  } else {
    report["load"] = options.resumes ? benchmark.ResumeCluster() : benchmark.LoadCluster();
    for (const std::string& name : options.scenarios)
      scenarios.push_back(benchmark.RunScenario(FindScenario(name)));
  }
  report["scenarios"] = std::move(scenarios);
  return report;
}

}  // namespace snapknn::benchmarking
