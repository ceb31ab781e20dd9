#include "simulation/simulation.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "simulation/script.h"

namespace snapknn::simulation {
namespace {

// While it exists, log lines start with the simulated time and the name of the running process.
class ScopedLogFormat {
 public:
  explicit ScopedLogFormat(const Scheduler& scheduler) {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<Prefix>('*', scheduler).set_pattern("%* %L %v");
    spdlog::set_formatter(std::move(formatter));
  }
  ~ScopedLogFormat() { spdlog::set_pattern("%+"); }

 private:
  class Prefix : public spdlog::custom_flag_formatter {
   public:
    explicit Prefix(const Scheduler& scheduler) : scheduler_(scheduler) {}

    void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& output) override {
      fmt::format_to(std::back_inserter(output), "{:11.6f} {:7}", ConvertToSeconds(scheduler_.GetTime()),
                     Process::GetRunningName());
    }
    std::unique_ptr<custom_flag_formatter> clone() const override {
      return std::make_unique<Prefix>(scheduler_);
    }

   private:
    const Scheduler& scheduler_;
  };
};

}  // namespace

SimulationResult RunSimulation(uint64_t seed) {
  Scheduler scheduler(seed);
  const ScopedLogFormat log_format(scheduler);
  const Scenario scenario = DrawScenario(scheduler.GetRandom());
  spdlog::info("seed {}: {}", seed, DescribeScenario(scenario));
  const uint64_t mismatch_count = GetProbeCounts()["transfer_mismatch"];
  std::string message;
  try {
    Cluster cluster(scheduler, scenario);
    Script script(cluster);
    bool is_finished = false;
    SpawnTask(cluster.GetClient(), [&]() -> Task<> {
      co_await script.RunPhases();
      is_finished = true;
    });
    cluster.GetClient().ResumeProcess();
    while (!is_finished) {
      RequireThat(scheduler.RunNextEvent(), "every process is blocked");
      script.CheckDeadline();
    }
  } catch (const Violation& violation) {
    message = violation.what();
  }
  if (GetProbeCounts()["transfer_mismatch"] > mismatch_count)
    message = "a transferred partition differed from its shard. " + message;
  return {message, scheduler.GetTraceHash(), scheduler.GetEventCount(), scheduler.GetTime()};
}

}  // namespace snapknn::simulation
