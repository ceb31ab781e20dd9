// The catalog of scenarios. A scenario is a sequence of steps, one per snapshot.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/change_generator.h"

namespace snapknn::benchmarking {

constexpr std::string_view kSteadyStage = "steady";

enum class Fault : uint8_t { kNone, kKillNode, kKillCoordinator };

struct Step {
  std::string_view stage;  // The report groups snapshots by it.
  Change spread;           // With scheduled snapshots, written over the whole interval.
  Change burst;            // Written at once.
  int64_t cutoff_time_ms = 0;
  Fault fault = Fault::kNone;  // Injected between the writes and the cutoff.
};

class ScriptBuilder;

struct Scenario {
  enum Requirement : uint8_t {
    kFans = 1,
    kSparseUsers = 2,
    kLocalCluster = 4,
    kCutoffTimes = 8,  // Manual snapshots and a window that slides.
    kTopics = 16,      // A generator that has topics.
  };

  bool HasRequirement(Requirement requirement) const { return (requirements & requirement) != 0; }

  std::string_view name;
  std::string_view description;
  void (*add_steps)(ScriptBuilder&);
  int requirements = 0;
};

std::span<const Scenario> GetScenarios();

// Throws Error(kInvalid) for an unknown name.
const Scenario& FindScenario(std::string_view name);

// Advances `generator` past the returned steps.
std::vector<Step> CreateSteps(const Scenario& scenario, ChangeGenerator& generator,
                              const BenchOptions& options, const WorkloadSize& size);

}  // namespace snapknn::benchmarking
