// The catalog of scenarios. A scenario is a sequence of steps, one per snapshot.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/change_generator.h"

namespace snapknn::benchmarking {

constexpr std::string_view kSteadyStage = "steady";
// A step of this stage waits until the data has moved after a change of the nodes.
constexpr std::string_view kSettledStage = "settled";

enum class Fault : uint8_t { kNone, kKillNode, kKillCoordinator, kDrainNode, kAddNode };

struct Step {
  std::string_view stage;  // The report groups snapshots by it.
  Change spread;           // With scheduled snapshots, this change is written over the whole interval.
  Change burst;            // This change is written at once.
  int64_t cutoff_time_ms = 0;
  Fault fault = Fault::kNone;  // It is injected between the writes and the cutoff.
  // Zipf-distributed users exclude this many of the best items that the cluster lists for them.
  uint64_t exclusion_count = 0;
  // With scheduled snapshots, other clients write the burst as fast as the cluster accepts it, while the
  // later steps go on. The next burst waits for it.
  bool is_bulk = false;
};

class ScriptBuilder;

struct Scenario {
  enum Requirement : uint8_t {
    kFans = 1,
    kSparseUsers = 2,
    kLocalCluster = 4,
    kCutoffTimes = 8,  // Manual snapshots and a window that slides.
    kTopics = 16,      // A generator that has topics.
    kZeroVectors = 32,
    kHotItemLimit = 64,
    kCurrentLists = 128,  // The writes depend on the cluster's answers.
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
