// Sends the writes of a scenario's steps, and injects their faults.
#pragma once

#include <future>
#include <random>

#include "tools/benchmarking/bench_context.h"
#include "tools/benchmarking/scenarios.h"

namespace snapknn::benchmarking {

class StepWriter {
 public:
  explicit StepWriter(const BenchContext& context)
      : context_(context), client_(context.connection), random_(context.options.seed) {}

  void WriteAtOnce(const Step& step);

  // Writes one step per snapshot interval from `step_time` on. A burst precedes the end of its
  // interval by BenchOptions::storm_lead_time.
  void WriteOnSchedule(std::span<const Step> steps, Clock::time_point step_time, const std::stop_token& stop);

 private:
  // Returns the step's spread change with its exclusions.
  Change CompleteSpread(const Step& step);
  std::future<void> StartBulkWrite(const Step& step) const;
  void InjectFault(Fault fault);

  const BenchContext& context_;
  client::Client client_;
  std::mt19937_64 random_;
};

}  // namespace snapknn::benchmarking
