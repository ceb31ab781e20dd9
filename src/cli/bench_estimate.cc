#include "cli/bench_estimate.h"

#include <CLI/CLI.hpp>

#include "base/allocator.h"
#include "base/byte_size.h"
#include "base/error.h"
#include "base/thread_pool.h"
#include "cli/config_flags.h"

namespace snapknn::cli {
namespace {

// A benchmark is limited to the rows of its files and to the full size, but a target is not.
sizing::TargetLoad ComputeTarget(benchmarking::BenchOptions options,
                                 std::chrono::milliseconds snapshot_interval) {
  options.items_file.clear();
  const std::optional<uint64_t> user_count = std::exchange(options.user_count, {});
  const std::optional<uint64_t> item_count = std::exchange(options.item_count, {});
  const std::optional<uint64_t> consumer_count = std::exchange(options.consumer_count, {});
  const benchmarking::WorkloadSize size = benchmarking::ComputeWorkloadSize(options, snapshot_interval);
  sizing::TargetLoad target{.user_count = user_count.value_or(size.user_count),
                            .item_count = item_count.value_or(size.item_count),
                            .insert_count = size.insert_count,
                            .user_update_count = size.user_update_count,
                            .lookup_rate = size.lookup_rate,
                            .exclusion_count = options.exclusion_count.value_or(0)};
  workload::CheckOptionRange("--users", target.user_count, 1, 1e12);
  workload::CheckOptionRange("--items", target.item_count, 1, 1e12);
  if (target.exclusion_count == 0) {
    if (consumer_count) throw Error(ErrorCode::kInvalid, "--consumers needs --exclusions");
    return target;
  }
  target.consumer_count = consumer_count.value_or(target.user_count);
  workload::CheckOptionRange("--consumers", target.consumer_count, 1, target.user_count);
  return target;
}

}  // namespace

void AddEstimateFlags(CLI::App& command, EstimateFlags& flags) {
  CLI::Option* const estimate =
      command.add_flag("--estimate", flags.is_requested,
                       "Only estimate the machines for the counts and rates above (default: the full size)");
  for (const char* name :
       {"--endpoint", "--scenario", "--expiries", "--write-vectors", "--verify-samples", "--record-samples"})
    estimate->excludes(name);
  command
      .add_option("--estimate-slices", flags.slices,
                  "The shares of the users and items to measure, separated by commas")
      ->delimiter(',')
      ->check(CLI::Range(1e-9, 1.0))
      ->needs(estimate);
  command.add_option("--machine-cores", flags.machine.core_count, "Cores of one machine")
      ->capture_default_str()
      ->check(CLI::Range(1, 4096))
      ->needs(estimate);
  AddParsedFlag(command, "--machine-memory", flags.machine.memory_bytes, ParseByteSize,
                "Memory of one machine (default: 128GiB)")
      ->needs(estimate);
}

boost::json::object RunEstimate(const EstimateFlags& flags, benchmarking::BenchOptions options,
                                ClusterConfig config) {
  if (config.snapshot_interval.count() == 0) config.snapshot_interval = ClusterConfig().snapshot_interval;
  const sizing::VectorSupply supply =
      options.items_file.empty()
          ? sizing::VectorSupply(options.distribution, config.space, options.seed)
          : sizing::VectorSupply(options.users_file, options.items_file, config.space.metric);
  ThreadPool pool(options.thread_count);
  const sizing::EstimateOptions estimate{
      .target = ComputeTarget(std::move(options), config.snapshot_interval),
      .config = config,
      .machine = flags.machine,
      .slices = flags.slices};
  SetAllocatorMode(AllocatorMode::kFast);  // A large node uses this mode too.
  return sizing::CreateEstimateReport(estimate, sizing::MeasureSlices(supply, estimate, pool));
}

}  // namespace snapknn::cli
