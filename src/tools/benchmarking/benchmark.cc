#include "tools/benchmarking/benchmark.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/array.hpp>

#include "tools/benchmarking/step_runner.h"

namespace snapknn::benchmarking {
namespace {

namespace json = boost::json;
using std::chrono::milliseconds;

constexpr Duration kSettleTimeout = 1h;
constexpr Duration kIdleMeasurementTime = 1s;

ClusterConfig ConvertStatusToConfig(const pb::ClusterStatus& status) {
  return {.space = {status.dimension(), ParseMetric(status.metric())},
          .k = status.k(),
          .window = milliseconds(status.window_ms()),
          .node_count = static_cast<uint32_t>(status.nodes_size()),
          .shard_count = status.shard_count(),
          .snapshot_interval = milliseconds(status.snapshot_interval_ms())};
}

// Adds the endpoints of all nodes, so that the writes are spread over them.
client::ClientOptions AddNodeEndpoints(client::ClientOptions connection, const pb::ClusterStatus& status) {
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.state() == "live" && std::ranges::count(connection.endpoints, node.endpoint()) == 0) {
      connection.endpoints.push_back(node.endpoint());
    }
  }
  return connection;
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
        writer_(dataset_, connection_, options.thread_count, config_.window > 0ms),
        checker_(dataset_, options, size_, status, pool_),
        meter_(local_cluster),
        context_{options, size_,   connection_, local_cluster, config_.snapshot_interval,
                 client_, writer_, checker_,    meter_} {}

  json::object DescribeSettings() const {
    return {{"workload", options_.items_file.empty()
                             ? std::string(workload::GetDistributionName(options_.distribution))
                             : options_.items_file.string()},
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
            {"lookup_rate", size_.lookup_rate},
            {"expiry", options_.uses_expire_times ? "time" : "id"},
            {"cpu_source", context_.local_cluster ? "kernel, all processes" : "status, engine nodes only"}};
  }

  json::object LoadCluster() {
    json::object report;
    meter_.TakeUsage(client_.GetStatus());
    spdlog::info("loading {} items", size_.item_count);
    Clock::time_point start_time = Clock::now();
    writer_.LoadRows(size_.item_count, [this](uint64_t row, Change& change) {
      change.inserts.push_back(generator_.CreateInsert(row));
    });
    report["item_write_seconds"] = GetSecondsSince(start_time);
    PublishWrites(context_, generator_.GetTime());
    report["item_load_seconds"] = GetSecondsSince(start_time);
    report["item_load_core_seconds"] = meter_.TakeUsage(WaitUntilIdle(client_, kSettleTimeout)).core_seconds;

    spdlog::info("loading {} users", size_.user_count);
    start_time = Clock::now();
    writer_.LoadRows(size_.user_count,
                     [](uint64_t row, Change& change) { change.user_updates.push_back({row}); });
    report["user_write_seconds"] = GetSecondsSince(start_time);
    checker_.AdvanceSnapshot(PublishWrites(context_, generator_.GetTime()), {});
    report["initial_join_seconds"] = GetSecondsSince(start_time);
    const pb::ClusterStatus status = WaitUntilIdle(client_, kSettleTimeout);
    report["settled_seconds"] = GetSecondsSince(start_time);
    const Usage usage = meter_.TakeUsage(status);
    report["initial_join_core_seconds"] = usage.core_seconds;
    report["resident_bytes"] = usage.resident_bytes;
    report["disk_bytes"] = meter_.MeasureDiskBytes(status);

    for (uint32_t index = 0; index < options_.warmup_snapshot_count; ++index) {
      WriteUnmeasured(
          generator_.SlideWindow(size_.insert_count, size_.expiry_count, size_.user_update_count));
    }
    meter_.TakeUsage(client_.GetStatus());
    start_time = Clock::now();
    std::this_thread::sleep_for(kIdleMeasurementTime);
    report["idle_cores"] = meter_.TakeUsage(client_.GetStatus()).core_seconds / GetSecondsSince(start_time);
    return report;
  }

  json::object RunScenario(const Scenario& scenario) {
    spdlog::info("scenario {}", scenario.name);
    json::object report{{"name", scenario.name}, {"setup", AssignStormRoles(scenario)}};
    const std::vector<Measurement> measurements =
        RunSteps(context_, CreateSteps(scenario, generator_, options_, size_));
    AddMeasurements(measurements, report);
    report["stages"].at(measurements.back().stage).as_object()["disk_bytes"] =
        meter_.MeasureDiskBytes(client_.GetStatus());

    if (scenario.HasRequirement(Scenario::kLocalCluster)) RestoreCluster();
    const Clock::time_point start_time = Clock::now();
    checker_.VerifySamples();
    spdlog::info("verified the samples in {:.1f} s", GetSecondsSince(start_time));
    return report;
  }

 private:
  pb::SnapshotRecord WriteUnmeasured(const Change& change) {
    writer_.WriteChange(change);
    pb::SnapshotRecord record = PublishWrites(context_, generator_.GetTime());
    writer_.TakeWrites(record.cutoff_position());
    checker_.AdvanceSnapshot(record, change);
    WaitUntilIdle(client_, kSettleTimeout);
    return record;
  }

  // Turns users into fans and sparse users, or back, so that each scenario has only its own.
  json::object AssignStormRoles(const Scenario& scenario) {
    json::object report;
    const Change fans =
        generator_.SetStormRole(&workload::StormSource::IsFan, scenario.HasRequirement(Scenario::kFans));
    if (!fans.user_updates.empty()) WriteUnmeasured(fans);

    const bool has_sparse_users = scenario.HasRequirement(Scenario::kSparseUsers);
    const Change sparse = generator_.SetStormRole(&workload::StormSource::IsSparseUser, has_sparse_users);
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

  void AddMeasurements(const std::vector<Measurement>& measurements, json::object& report) const {
    const ReportOptions report_options{
        .broadcast_bytes_per_item = sizeof(float) * config_.space.dimension * config_.node_count,
        .has_loopback_bytes = options_.counts_loopback};
    json::object stages;
    json::array snapshots;
    for (const Measurement& measurement : measurements) {
      snapshots.push_back({{"snapshot", measurement.record.snapshot()},
                           {"stage", measurement.stage},
                           {"figures", SummarizeMeasurements({&measurement, 1}, report_options)}});
      if (stages.contains(measurement.stage)) continue;
      std::vector<Measurement> group;
      std::ranges::copy_if(measurements, std::back_inserter(group),
                           [&](const Measurement& other) { return other.stage == measurement.stage; });
      stages[measurement.stage] = SummarizeMeasurements(group, report_options);
    }
    report["stages"] = std::move(stages);
    report["snapshots"] = std::move(snapshots);
  }

  void RestoreCluster() {
    context_.local_cluster->restart_dead_processes();
    WriteUnmeasured(generator_.SlideWindow(size_.insert_count, size_.expiry_count, size_.user_update_count));
  }

  const BenchOptions& options_;
  ClusterConfig config_;
  WorkloadSize size_;
  client::ClientOptions connection_;
  client::Client client_;
  ThreadPool pool_;
  Dataset dataset_;
  ChangeGenerator generator_;
  ChangeWriter writer_;
  SnapshotChecker checker_;
  UsageMeter meter_;
  BenchContext context_;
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
  for (const std::string& name : options.scenarios) {
    const Scenario& scenario = FindScenario(name);
    const auto require = [&](Scenario::Requirement requirement, bool is_met, std::string_view description) {
      RequireSetting(is_met || !scenario.HasRequirement(requirement), "--scenario " + name, description);
    };
    require(Scenario::kLocalCluster, is_local && config.node_count >= 4,
            "a local cluster of at least 4 nodes");
    require(Scenario::kCutoffTimes, is_manual && size.expiry_count > 0,
            "--snapshot-interval 0 and --expiries above 0");
    require(Scenario::kTopics,
            options.items_file.empty() && options.distribution != workload::Distribution::kIsotropic,
            "--workload separated or overlapping");
  }
}

json::object RunBenchmark(const BenchOptions& options, const client::ClientOptions& connection,
                          const std::optional<LocalClusterControl>& local_cluster) {
  const pb::ClusterStatus status = client::Client(connection).GetStatus();
  ValidateBenchOptions(options, ConvertStatusToConfig(status), local_cluster.has_value());
  if (status.snapshot().user_count() + status.snapshot().item_count() + status.backlog_bytes() > 0) {
    throw Error(ErrorCode::kInvalid,
                "bench needs an empty cluster, but this one has {} users, {} items and {} unprocessed bytes",
                status.snapshot().user_count(), status.snapshot().item_count(), status.backlog_bytes());
  }

  Benchmark benchmark(options, connection, status, local_cluster);
  json::object report{{"settings", benchmark.DescribeSettings()}, {"load", benchmark.LoadCluster()}};
  json::array scenarios;
  for (const std::string& name : options.scenarios)
    scenarios.push_back(benchmark.RunScenario(FindScenario(name)));
  report["scenarios"] = std::move(scenarios);
  return report;
}

}  // namespace snapknn::benchmarking
