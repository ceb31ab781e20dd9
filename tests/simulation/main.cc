// The `simulate` command. See docs/internals/simulation.md.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "simulation/scheduler.h"
#include "simulation/seed_runner.h"

namespace snapknn::simulation {
namespace {

struct Options {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  std::string log_level = "off";
  std::string required_probes_path;
  bool prints_probes = false;
};

// Returns whether the seed passed.
bool PrintFailure(uint64_t seed, const SimulationResult& result) {
  if (result.violation.empty()) return true;
  fmt::print("seed {} failed at {:.6f} s: {}\n", seed, ConvertToSeconds(result.simulated_time),
             result.violation);
  return false;
}

bool CheckRequiredProbes(const std::string& path, const std::map<std::string, uint64_t>& seed_counts) {
  bool are_all_reached = true;
  std::ifstream file(path);
  for (std::string name; std::getline(file, name);) {
    if (name.empty() || name.starts_with('#') || seed_counts.contains(name)) continue;
    fmt::print("no seed reached probe '{}'\n", name);
    are_all_reached = false;
  }
  return are_all_reached;
}

// A single seed runs in this process, for the sake of debuggers.
bool RunSingleSeed(uint64_t seed) {
  const SimulationResult result = RunSimulation(seed);
  fmt::print("{} events, {:.0f} simulated seconds, trace hash {:016x}\n", result.event_count,
             ConvertToSeconds(result.simulated_time), result.trace_hash);
  return PrintFailure(seed, result);
}

bool RunSeedRange(const Options& options) {
  uint64_t failed_count = 0;
  SimulationResult total;
  std::map<std::string, uint64_t> seed_counts;  // By probe.
  RunSeeds(options.first_seed, options.seed_count, options.job_count, [&](const SeedReport& report) {
    failed_count += !PrintFailure(report.seed, report.result);
    total.trace_hash += report.result.trace_hash;
    total.event_count += report.result.event_count;
    total.simulated_time += report.result.simulated_time;
    for (const auto& [name, count] : report.probe_counts) ++seed_counts[name];
  });
  if (options.prints_probes) {
    for (const auto& [name, count] : seed_counts) fmt::print("{:7} seeds reached {}\n", count, name);
  }
  fmt::print("{} of {} seeds passed: {} events, {:.0f} simulated seconds, trace hash {:016x}\n",
             options.seed_count - failed_count, options.seed_count, total.event_count,
             ConvertToSeconds(total.simulated_time), total.trace_hash);
  return CheckRequiredProbes(options.required_probes_path, seed_counts) && failed_count == 0;
}

}  // namespace
}  // namespace snapknn::simulation

int main(int argument_count, char** arguments) {
  snapknn::simulation::Options options;
  CLI::App app("Runs snapknn clusters under simulated faults and checks every reply.", "simulate");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  CLI::Option* count =
      app.add_option("--count", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "The number of seeds that run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--log", options.log_level, "The log level of a single seed")
      ->check(CLI::IsMember({"off", "warn", "info", "debug", "trace"}))
      ->excludes(count);
  app.add_flag("--probes", options.prints_probes, "Print how many seeds reached each probe")->needs(count);
  app.add_option("--required-probes", options.required_probes_path,
                 "Fail unless each probe in this file is reached")
      ->check(CLI::ExistingFile)
      ->needs(count);
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  const bool has_passed =
      count->empty() ? snapknn::simulation::RunSingleSeed(options.first_seed) : RunSeedRange(options);
  return has_passed ? 0 : 1;
}
