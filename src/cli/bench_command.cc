#include "cli/bench_command.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <memory>
#include <thread>

#include "base/thread_pool.h"
#include "cli/bench_cluster.h"
#include "cli/bench_estimate.h"
#include "cli/bench_text.h"
#include "cli/config_flags.h"
#include "cli/connection_flags.h"
#include "cli/text_table.h"
#include "tools/benchmarking/benchmark.h"
#include "tools/benchmarking/sample.h"
#include "tools/benchmarking/scenarios.h"
#include "tools/benchmarking/vector_export.h"
#include "tools/formats/array_file.h"
#include "tools/formats/output_file.h"

namespace snapknn::cli {
namespace {

struct BenchFlags {
  benchmarking::BenchOptions options{.thread_count =
                                         std::clamp(std::thread::hardware_concurrency(), 2U, 16U)};
  ClusterConfig config{.node_count = 8, .snapshot_interval{0}};
  launcher::LaunchOptions launch;
  client::ClientOptions connection{.retry_timeout = std::chrono::minutes(10)};
  bool prints_json = false;
  std::filesystem::path output_file;
  std::filesystem::path vector_directory;
  std::vector<std::filesystem::path> sample_files;
  std::string loaded_rows;
  EstimateFlags estimate;
};

template <typename T>
CLI::Option* AddRangeFlag(CLI::App& group, const char* name, T& value, T minimum, T maximum,
                          const char* description) {
  return group.add_option(name, value, description)
      ->capture_default_str()
      ->check(CLI::Range(minimum, maximum));
}

void AddWorkloadFlags(CLI::App& group, benchmarking::BenchOptions& options) {
  CLI::Option* const workload = group.add_option_function<std::string>(
      "--workload",
      [&options](const std::string& name) { options.distribution = workload::ParseDistribution(name); },
      "separated, overlapping (default), flat, uneven or isotropic");
  CLI::Option* const users_file =
      group.add_option("--users-file", options.users_file, "Real user vectors (.npy)");
  CLI::Option* const items_file = group.add_option(
      "--items-file", options.items_file, "Real item vectors (.npy); the window slides over the rows");
  users_file->needs(items_file);
  items_file->needs(users_file)->excludes(workload);
  group.add_option_function<std::string>(
      "--filters",
      [&options](const std::string& name) { options.filters = benchmarking::ParseFilterWorkload(name); },
      "Labels and filters: none (default), pass-50, pass-10, pass-1, mistyped, languages or creators");
  group.add_option("--seed", options.seed, "Selects the vectors, samples and lookups")->capture_default_str();

  CLI::Option* const scaled =
      group.add_option("--scaled", options.scale, "Every count and rate is this share of the full size")
          ->capture_default_str();
  group
      .add_option("--slice", options.scale,
                  "Users, items and lookups are this share; changes are at full size")
      ->each([&options](const std::string&) { options.is_slice = true; })
      ->excludes(scaled);
  group.add_option("--users", options.user_count, "Users (full size: 300,000,000)");
  group.add_option("--items", options.item_count, "Live items (full size: 2,000,000,000)");
  group.add_option("--inserts", options.insert_count, "Inserts per snapshot (full size: 100,000 per 30 s)");
  group.add_option("--expiries", options.expiry_count, "Expiries per snapshot (default: as many as inserts)");
  group.add_option("--user-updates", options.user_update_count,
                   "Updates per snapshot (full size: 15,000 per 30 s)");
  group.add_option(
      "--exclusions", options.exclusion_count,
      "Exclusions per snapshot in the scenario consume, or for --estimate (full size: 12,000,000 per 30 s)");
  group.add_option("--consumers", options.consumer_count,
                   "The users that send those exclusions (default: all)");
  group.add_option("--lookup-rate", options.lookup_rate, "Lookups per second (full size: 400,000)");
  group.add_flag("--lookup-scores", options.has_lookup_scores, "The lookups also ask for scores");
  AddRangeFlag(group, "--zipf-exponent", options.zipf_exponent, 0.0, 4.0, "Skew of the lookups; 0: uniform");
  group
      .add_option_function<std::string>(
          "--expiry", [&options](const std::string& mode) { options.uses_expire_times = mode == "time"; },
          "Expire items by id (default) or by expire time")
      ->check(CLI::IsMember({"id", "time"}));
}

void AddScenarioFlags(CLI::App& group, benchmarking::BenchOptions& options) {
  group.add_option("--scenario", options.scenarios, "Scenarios to run in order, separated by commas")
      ->delimiter(',')
      ->capture_default_str();
  AddRangeFlag(group, "--snapshots", options.snapshot_count, 1U, 1'000'000U,
               "Of a steady, sparse or sustained stage");
  AddRangeFlag(group, "--warmup-snapshots", options.warmup_snapshot_count, 0U, 1'000'000U,
               "Unmeasured, after the load");
  AddDurationFlag(group, "--storm-lead-time", options.storm_lead_time,
                  "Time from a storm to its scheduled cutoff, up to half of --snapshot-interval");
  AddRangeFlag<uint64_t>(group, "--viral-items", options.viral_item_count, 1, 10'000'000,
                         "Items of a viral topic");
  AddRangeFlag(group, "--viral-topics", options.viral_topic_count, 1U, 60'000U,
               "Live topics of the scenario viral-hourly");
  AddRangeFlag<uint64_t>(group, "--identical-users", options.identical_user_count, 1, 100'000'000,
                         "New users of the scenario identical-users");
  group.add_flag("--keep-roles", options.keeps_roles,
                 "Load the fans and the sparse users, and keep them in every scenario");
  AddRangeFlag(group, "--fan-share", options.fan_share, 0.0, 0.5,
               "Share of the users around the viral topic");
  AddRangeFlag(group, "--sparse-share", options.sparse_share, 0.0, 0.5, "Share of the users that are sparse");
  AddRangeFlag(group, "--edge-share", options.edge_share, 0.0, 0.5, "Share of the items in a window edge");
}

void AddReportFlags(CLI::App& group, BenchFlags& flags) {
  benchmarking::BenchOptions& options = flags.options;
  AddRangeFlag(group, "--sample-size", options.sample_size, 0U, 1'000'000U,
               "Users verified per snapshot; 0: none");
  AddRangeFlag(group, "--verify-every", options.verify_period, 1U, 1'000'000U,
               "Verify every n-th snapshot, and the first of each stage");
  CLI::Option* const record_samples =
      group.add_option("--record-samples", options.sample_directory,
                       "Write the samples to this new directory instead of verifying them");
  record_samples->check(CLI::NonexistentPath);
  group.add_option("--verify-samples", flags.sample_files, "Only verify these files of --record-samples")
      ->excludes(record_samples);
  AddRangeFlag(group, "--threads", options.thread_count, 1U, 256U, "Threads that write and verify");
  group.add_flag("--count-loopback", options.counts_loopback,
                 "Report the kernel's loopback bytes; use it in a network namespace");
  group.add_flag("--json", flags.prints_json, "Print the report as JSON");
  group.add_option("--output", flags.output_file, "Also write the JSON report to this new file");
  group.add_option("--write-vectors", flags.vector_directory,
                   "Only write the vectors to this directory, as .npy");
}

void AddLocalClusterFlags(CLI::App& group, BenchFlags& flags) {
  AddRangeFlag(group, "--nodes", flags.config.node_count, 1U, 4096U, "Engine nodes");
  group.add_option("--threads-per-node", flags.launch.threads_per_node,
                   "Default: the cores divided by the nodes");
  group.add_option("--directory", flags.launch.directory,
                   "Keep the cluster's files here (default: a temporary one)");
  group.add_flag("--secure", flags.launch.is_secure, "Use TLS and passwords on every port");
  AddLimitFlags(group, flags.launch.memory_limit_bytes, flags.launch.disk_limit_bytes);
  AddConfigFlags(group, flags.config);
}

void AddLargeRunFlags(CLI::App& group, BenchFlags& flags) {
  CLI::Option* const load_only =
      group.add_option("--load-only", flags.loaded_rows, "Only write one part of the items or of the users")
          ->check(CLI::IsMember({"items", "users"}));
  CLI::Option* const lookups_only = AddDurationFlag(group, "--lookups-only", flags.options.lookup_duration,
                                                    "Only send one part of the lookups, for this long")
                                        ->excludes(load_only);
  AddRangeFlag(group, "--parts", flags.options.part.count, 1U, 100'000U,
               "The number of parts of the load with --load-only, and otherwise of the lookups");
  group.add_option("--part", flags.options.part.index, "The index of the part, from 0");
  CLI::Option* const resume = group
                                  .add_flag("--resume", flags.options.resumes,
                                            "Run on a cluster that bench has loaded with the same flags")
                                  ->excludes(load_only)
                                  ->excludes(lookups_only);
  group
      .add_option("--resume-after", flags.options.earlier_scenarios,
                  "The scenarios that have run there, in whole or in part")
      ->delimiter(',')
      ->needs(resume);
}

void VerifySampleFiles(const BenchFlags& flags) {
  ThreadPool pool(flags.options.thread_count);
  std::vector<benchmarking::Sample> samples;
  samples.reserve(flags.sample_files.size());
  for (const std::filesystem::path& path : flags.sample_files)
    samples.push_back(benchmarking::ReadSampleFile(path));
  benchmarking::VerifySamples(samples, pool);
  for (const benchmarking::Sample& sample : samples) {
    fmt::print("snapshot {}: the lists of {} users equal brute force\n", sample.snapshot,
               sample.users.size());
  }
}

std::string DescribeScenarios() {
  TableRows rows;
  for (const benchmarking::Scenario& scenario : benchmarking::GetScenarios()) {
    rows.push_back({"  " + std::string(scenario.name), std::string(scenario.description)});
  }
  return "Scenarios:\n" + FormatTable(rows, 2);
}

boost::json::object RunOnLocalCluster(BenchFlags& flags) {
  if (flags.config.hot_item_limit != kAutomaticHotItemLimit)
    flags.options.hot_item_limit = flags.config.hot_item_limit;
  benchmarking::ValidateBenchOptions(flags.options, flags.config, true);
  flags.launch.node_count = flags.config.node_count;
  flags.launch.config_arguments = FormatConfigArguments(flags.config);
  BenchCluster cluster(flags.launch);
  spdlog::info("starting {} nodes", flags.config.node_count);
  client::ClientOptions connection = cluster.StartProcesses();
  connection.request_timeout = flags.connection.request_timeout;
  connection.retry_timeout = flags.connection.retry_timeout;
  boost::json::object report = benchmarking::RunBenchmark(flags.options, connection, cluster.GetControl());
  report["cluster_arguments"] =
      boost::json::array(flags.launch.config_arguments.begin(), flags.launch.config_arguments.end());
  return report;
}

boost::json::object CreateReport(BenchFlags& flags) {
  if (flags.estimate.is_requested) return RunEstimate(flags.estimate, flags.options, flags.config);
  if (flags.connection.endpoints.empty()) return RunOnLocalCluster(flags);
  return benchmarking::RunBenchmark(flags.options, flags.connection, std::nullopt);
}

void RunBench(BenchFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));
  spdlog::set_pattern("%T %v");
  if (!flags.sample_files.empty()) return VerifySampleFiles(flags);
  workload::CheckOptionRange("--part", flags.options.part.index, 0, flags.options.part.count - 1);
  if (!flags.loaded_rows.empty()) {
    flags.options.loaded_rows =
        flags.loaded_rows == "users" ? benchmarking::RowKind::kUsers : benchmarking::RowKind::kItems;
  }
  if (!flags.options.items_file.empty()) {
    flags.config.space.dimension = formats::ArrayFile(flags.options.items_file).GetColumnCount();
  }
  flags.config.model = flags.connection.model;
  ValidateConfig(flags.config);
  if (!flags.vector_directory.empty())
    return benchmarking::ExportVectors(flags.options, flags.config, flags.vector_directory);

  std::optional<formats::OutputFile> output;  // Opened first, so that a bad path does not waste a run.
  if (!flags.output_file.empty())
    output.emplace(flags.output_file, formats::OutputFile::Mode::kCreatePrivate);
  if (!flags.options.sample_directory.empty())
    std::filesystem::create_directories(flags.options.sample_directory);
  launcher::RaiseOpenFileLimit();  // The lookup threads each hold a connection to every node.
  const boost::json::object report = CreateReport(flags);
  const std::string json_text = boost::json::serialize(report) + '\n';
  const auto format_report = flags.estimate.is_requested ? FormatEstimateReport : FormatBenchReport;
  fmt::print("{}", flags.prints_json ? json_text : format_report(report));
  if (!output) return;
  output->AppendBytes(json_text);
  output->Commit();
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  const auto flags = std::make_shared<BenchFlags>();
  CLI::App& command =
      *app.add_subcommand("bench", "Load a cluster, measure its snapshots and verify their lists");
  // Returns the flags that `add_flags` adds, after putting them under `heading` in the help.
  const auto add_group = [&command](const char* heading, const std::function<void()>& add_flags) {
    const size_t old_count = command.get_options().size();
    command.option_defaults()->group(heading);
    add_flags();
    std::vector<CLI::Option*> options = command.get_options();
    options.erase(options.begin(), options.begin() + static_cast<ptrdiff_t>(old_count));
    return options;
  };
  add_group("Workload", [&] { AddWorkloadFlags(command, flags->options); });
  add_group("Scenario", [&] { AddScenarioFlags(command, flags->options); });
  add_group("Verification and report", [&] { AddReportFlags(command, *flags); });
  CLI::Option* const endpoint =
      AddConnectionFlags(command, flags->connection)
          ->required(false)
          ->envname("")  // The environment must not direct a benchmark at a production cluster.
          ->description("Use this empty cluster instead of starting a local one");
  for (CLI::Option* flag : add_group("Local cluster", [&] { AddLocalClusterFlags(command, *flags); })) {
    flag->excludes(endpoint);
  }
  for (CLI::Option* flag : add_group("Loading and resuming", [&] { AddLargeRunFlags(command, *flags); })) {
    flag->needs(endpoint);
  }
  add_group("Sizing", [&] { AddEstimateFlags(command, flags->estimate); });
  command.footer(DescribeScenarios());
  command.callback([flags, &command] {
    if (flags->estimate.is_requested && command.count("--scaled") + command.count("--slice") == 0)
      flags->options.scale = 1;
    if (command.count("--lookups-only") > 0 && flags->options.lookup_duration.count() <= 0)
      throw Error(ErrorCode::kInvalid, "--lookups-only must be a positive duration");
    RunBench(*flags);
  });
}

}  // namespace snapknn::cli
