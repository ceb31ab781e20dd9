#include "tools/benchmarking/scenarios.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace snapknn::benchmarking {

// Every step carries the steady changes, and a storm adds to them.
class ScriptBuilder {
 public:
  ChangeGenerator& generator;
  const BenchOptions& options;
  const WorkloadSize& size;
  std::vector<Step> steps;

  Step& AddStep(std::string_view stage, Change burst = {}) {
    Change spread = generator.SlideWindow(size.insert_count, size.expiry_count, size.user_update_count);
    return steps.emplace_back(stage, std::move(spread), std::move(burst), generator.GetTime());
  }

  void AddSteps(std::string_view stage, uint32_t step_count) {
    for (uint32_t index = 0; index < step_count; ++index) AddStep(stage);
  }
};

namespace {

using enum Scenario::Requirement;

constexpr uint32_t kHoldStepCount = 2;
constexpr uint32_t kAfterStepCount = 2;
constexpr uint32_t kTurnoverStepCount = 10;

uint64_t GetPartSize(uint64_t total, uint64_t part_index, uint64_t part_count) {
  return total * (part_index + 1) / part_count - total * part_index / part_count;
}

uint64_t GetEdgeSize(const ScriptBuilder& script) {
  return std::ceil(script.options.edge_share * static_cast<double>(script.size.item_count));
}

void AddTakedown(ScriptBuilder& script) {
  script.AddStep("takedown", script.generator.ExpireViralItems(0));
  script.AddSteps("after", kAfterStepCount);
}

void AddBurst(ScriptBuilder& script, uint64_t id_bit, std::optional<int64_t> lifetime_ms = std::nullopt) {
  script.AddStep("burst",
                 script.generator.InsertViralItems(script.options.viral_item_count, id_bit, lifetime_ms));
  script.AddSteps("hold", kHoldStepCount);
}

void AddSteady(ScriptBuilder& script) { script.AddSteps(kSteadyStage, script.options.snapshot_count); }

template <uint64_t kIdBit>
void AddViral(ScriptBuilder& script) {
  AddBurst(script, kIdBit);
  AddTakedown(script);
}

void AddSustainedViral(ScriptBuilder& script) {
  const BenchOptions& options = script.options;
  for (uint32_t index = 0; index < options.snapshot_count; ++index) {
    const uint64_t count = GetPartSize(options.viral_item_count, index, options.snapshot_count);
    script.AddStep("sustained", script.generator.InsertViralItems(count, kViralIdBit));
  }
  AddTakedown(script);
}

void AddPartialTakedown(ScriptBuilder& script) {
  AddBurst(script, kViralIdBit);
  script.AddStep("down-to-50%", script.generator.ExpireViralItems(script.options.viral_item_count / 2));
  script.AddStep("down-to-1%", script.generator.ExpireViralItems(script.options.viral_item_count / 100));
  AddTakedown(script);
}

void AddViralExpiry(ScriptBuilder& script) {
  AddBurst(script, kViralIdBit, (kHoldStepCount + 2) * script.size.expiry_count);
  script.AddStep("expiry");
  script.AddSteps("after", kAfterStepCount);
}

void AddSparse(ScriptBuilder& script) { script.AddSteps("sparse", script.options.snapshot_count); }

void AddUniformEdge(ScriptBuilder& script) {
  script.AddStep("edge", script.generator.SlideWindow(0, GetEdgeSize(script), 0));
  script.AddSteps("after", kAfterStepCount);
}

void AddConcentratedEdge(ScriptBuilder& script) {
  script.AddStep("edge", script.generator.ExpireTopics(GetEdgeSize(script)));
  script.AddSteps("after", kAfterStepCount);
}

void AddTurnover(ScriptBuilder& script) {
  for (uint32_t index = 0; index < kTurnoverStepCount; ++index) {
    const uint64_t count = GetPartSize(script.size.item_count, index, kTurnoverStepCount);
    script.steps.push_back({.stage = "turnover", .spread = script.generator.SlideWindow(count, count, 0)});
    script.steps.back().cutoff_time_ms = script.generator.GetTime();
  }
  script.AddSteps("after", kAfterStepCount);
  AddSteady(script);
}

void AddDrift(ScriptBuilder& script) {
  script.generator.StartDrift();
  AddTurnover(script);
}

template <Fault kFault>
void AddAllStorms(ScriptBuilder& script) {
  Change burst = script.generator.SlideWindow(0, GetEdgeSize(script), 0);
  AppendChange(burst, script.generator.InsertViralItems(script.options.viral_item_count, kViralIdBit));
  script.AddStep("storms", std::move(burst)).fault = kFault;
  script.AddSteps("hold", kHoldStepCount);
  AddTakedown(script);
}

template <Fault kFault>
void AddKill(ScriptBuilder& script) {
  script.AddStep("kill").fault = kFault;
  script.AddSteps("after", kAfterStepCount);
}

constexpr Scenario kScenarios[] = {
    {"steady", "the steady changes alone", AddSteady},
    {"viral", "a sudden viral topic, then its takedown", AddViral<kViralIdBit>, kFans},
    {"viral-duplicates", "the same with exact copies of 8 vectors", AddViral<kDuplicateIdBit>, kFans},
    {"viral-sustained", "a viral topic spread over --snapshots, then its takedown", AddSustainedViral, kFans},
    {"viral-partial", "a viral topic taken down to 50%, 1% and 0", AddPartialTakedown, kFans},
    {"viral-expiry", "a viral topic that reaches its expire time", AddViralExpiry, kFans | kCutoffTimes},
    {"sparse", "the steady changes with sparse users", AddSparse, kSparseUsers},
    {"edge", "the oldest items expire at once", AddUniformEdge},
    {"edge-concentrated", "as many expire, in a few topics", AddConcentratedEdge},
    {"turnover", "every item is replaced within 10 snapshots", AddTurnover},
    {"drift", "a turnover with strongly drifting topics, which then keep drifting", AddDrift, kTopics},
    {"all-storms", "sparse users, a viral topic and an edge at once", AddAllStorms<Fault::kNone>,
     kFans | kSparseUsers},
    {"all-storms-kill", "the same, and a node is killed", AddAllStorms<Fault::kKillNode>,
     kFans | kSparseUsers | kLocalCluster},
    {"kill-node", "a node is killed just before a cutoff", AddKill<Fault::kKillNode>, kLocalCluster},
    {"kill-coordinator", "the same for the coordinator", AddKill<Fault::kKillCoordinator>, kLocalCluster},
};

}  // namespace

std::span<const Scenario> GetScenarios() { return kScenarios; }

const Scenario& FindScenario(std::string_view name) {
  const auto* const scenario = std::ranges::find(kScenarios, name, &Scenario::name);
  if (scenario == std::end(kScenarios)) {
    throw Error(ErrorCode::kInvalid, "--scenario is \"{}\", but must be one that --help lists", name);
  }
  return *scenario;
}

std::vector<Step> CreateSteps(const Scenario& scenario, ChangeGenerator& generator,
                              const BenchOptions& options, const WorkloadSize& size) {
  ScriptBuilder script{generator, options, size};
  scenario.add_steps(script);
  return std::move(script.steps);
}

}  // namespace snapknn::benchmarking
