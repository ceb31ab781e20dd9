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
    // A request holds each user once, and the steady update is the newer one.
    absl::flat_hash_set<uint64_t> updated_ids;
    for (const UserUpdate& update : spread.user_updates) updated_ids.insert(update.user_id);
    std::erase_if(burst.user_updates,
                  [&](const UserUpdate& update) { return updated_ids.contains(update.user_id); });
    return steps.emplace_back(stage, std::move(spread), std::move(burst), generator.GetTime());
  }

  // Replaces the oldest `item_count` items, in place of the steady changes.
  void AddTurnoverStep(std::string_view stage, uint64_t item_count) {
    Change spread = generator.SlideWindow(item_count, item_count, 0);
    steps.emplace_back(stage, std::move(spread), Change(), generator.GetTime());
  }

  void AddSteps(std::string_view stage, uint32_t step_count) {
    for (uint32_t index = 0; index < step_count; ++index) AddStep(stage);
  }
};

namespace {

using enum Scenario::Requirement;

constexpr uint32_t kBaselineStepCount = 3;
constexpr uint32_t kHoldStepCount = 2;
constexpr uint32_t kAfterStepCount = 2;
constexpr uint32_t kTurnoverStepCount = 10;
// A slow topic reaches 200 items, which is more than the longest list of the default k.
constexpr uint32_t kGrowthStepCount = 40;
constexpr uint64_t kItemsPerGrowthStep = 5;
constexpr uint64_t kZeroUserPeriod = 20;  // 5% of the users are zero vectors.

bool SelectEveryUser(uint64_t /*user_id*/) { return true; }
bool SelectNoUser(uint64_t /*user_id*/) { return false; }

uint64_t GetPartSize(uint64_t total, uint64_t part_index, uint64_t part_count) {
  return total * (part_index + 1) / part_count - total * part_index / part_count;
}

uint64_t GetEdgeSize(const ScriptBuilder& script) {
  return std::ceil(script.options.edge_share * static_cast<double>(script.size.item_count));
}

// The report compares the CPU time of a scenario's other stages with that of these steps.
void AddBaseline(ScriptBuilder& script) { script.AddSteps(kSteadyStage, kBaselineStepCount); }

void AddTakedown(ScriptBuilder& script) {
  script.AddStep("takedown", script.generator.ExpireNewestViralItems(0));
  script.AddSteps("after", kAfterStepCount);
}

void AddBurst(ScriptBuilder& script, uint64_t id_prefix, std::optional<int64_t> lifetime_ms = std::nullopt) {
  script.AddStep("burst",
                 script.generator.InsertViralItems(script.options.viral_item_count, id_prefix, lifetime_ms));
  script.AddSteps("hold", kHoldStepCount);
}

void AddSteady(ScriptBuilder& script) { script.AddSteps(kSteadyStage, script.options.snapshot_count); }

template <uint64_t kIdPrefix>
void AddViral(ScriptBuilder& script) {
  AddBurst(script, kIdPrefix);
  AddTakedown(script);
}

// Both topics are inside the balls of the same fans.
void AddTwoTopics(ScriptBuilder& script) {
  Change burst;
  for (uint64_t index = 0; index < 2; ++index) {
    const uint64_t id_prefix = kNearIdenticalPrefix | index * kCommunityCount << kViralTopicShift;
    AppendChange(burst, script.generator.InsertViralItems(
                            GetPartSize(script.options.viral_item_count, index, 2), id_prefix));
  }
  script.AddStep("burst", std::move(burst));
  script.AddSteps("hold", kHoldStepCount);
  AddTakedown(script);
}

void AddSustainedViral(ScriptBuilder& script) {
  const BenchOptions& options = script.options;
  for (uint32_t index = 0; index < options.snapshot_count; ++index) {
    const uint64_t count = GetPartSize(options.viral_item_count, index, options.snapshot_count);
    script.AddStep("sustained", script.generator.InsertViralItems(count, kNearIdenticalPrefix));
  }
  AddTakedown(script);
}

void AddPartialTakedown(ScriptBuilder& script) {
  AddBurst(script, kNearIdenticalPrefix);
  script.AddStep("down-to-50%", script.generator.ExpireNewestViralItems(script.options.viral_item_count / 2));
  script.AddStep("down-to-1%",
                 script.generator.ExpireNewestViralItems(script.options.viral_item_count / 100));
  AddTakedown(script);
}

void AddViralExpiry(ScriptBuilder& script) {
  AddBurst(script, kNearIdenticalPrefix, (kHoldStepCount + 2) * script.size.expiry_count);
  script.AddStep("expiry");
  script.AddSteps("after", kAfterStepCount);
}

// Every tenth step, 1% more users join as fans, and a tenth of the fans get a new vector.
template <bool kEndsInBurst>
void AddSlowViral(ScriptBuilder& script) {
  ChangeGenerator& generator = script.generator;
  AddBaseline(script);
  for (uint32_t index = 1; index <= kGrowthStepCount; ++index) {
    script.AddStep("growth", generator.InsertViralItems(kItemsPerGrowthStep, kNearIdenticalPrefix));
    if (index % 10 != 0) continue;
    Change change = generator.UpdateUsers([&](uint64_t user_id) {
      return generator.GetUser(user_id).version.kind == UserKind::kFan && user_id % 10 == index / 10;
    });
    AppendChange(change, generator.AddUsers(script.size.user_count / 100, UserKind::kFan));
    script.AddStep("fans-change", std::move(change));
  }
  if (kEndsInBurst) AddBurst(script, kNearIdenticalPrefix);
  AddTakedown(script);
  script.AddStep("cleanup", generator.DeleteAddedUsers());
}

void AddViralCopies(ScriptBuilder& script) {
  ChangeGenerator& generator = script.generator;
  const uint64_t count = script.options.viral_item_count;
  AddBaseline(script);
  script.AddStep("near-identical", generator.InsertViralItems(count, kNearIdenticalPrefix));
  script.AddStep("cleanup", generator.ExpireNewestViralItems(0));
  script.AddStep("copies", generator.InsertViralItems(count, kOneVectorPrefix));
  script.AddStep("oldest-1%", generator.ExpireOldestViralItems(count - count / 100));
  AddTakedown(script);
}

void AddViralOverLimit(ScriptBuilder& script) {
  const auto add_topic = [&script](std::string_view stage, std::string_view takedown_stage, uint64_t count) {
    script.AddStep(stage, script.generator.InsertViralItems(count, kNearIdenticalPrefix));
    script.AddStep(takedown_stage, script.generator.ExpireNewestViralItems(0));
  };
  const uint64_t limit = script.options.hot_item_limit;
  AddBaseline(script);
  add_topic("half", "half-takedown", limit / 2);
  add_topic("at-limit", "at-limit-takedown", limit);
  add_topic("one-over", "one-over-takedown", limit + 1);
  add_topic("twice", "twice-takedown", 2 * limit);
}

// Each snapshot stands for an hour. Once the window is full, each new topic displaces the oldest one.
void AddHourlyViral(ScriptBuilder& script) {
  ChangeGenerator& generator = script.generator;
  const uint64_t topic_count = script.options.viral_topic_count;
  const uint64_t item_count = script.options.viral_item_count;
  script.AddStep("setup", generator.SetUserKind(UserKind::kCommunityMember, SelectEveryUser));
  AddBaseline(script);
  for (uint64_t topic = 1; topic <= topic_count + kCommunityCount; ++topic) {
    Change change = generator.ExpireOldestViralItems((topic_count - 1) * item_count);
    AppendChange(change,
                 generator.InsertViralItems(item_count, kNearIdenticalPrefix | topic << kViralTopicShift));
    script.AddStep(topic <= topic_count ? "filling" : "full-window", std::move(change));
  }
  AddTakedown(script);
  script.AddStep("cleanup", generator.SetUserKind(UserKind::kCommunityMember, SelectNoUser));
}

void AddZeroUsers(ScriptBuilder& script) {
  const auto is_zero = [](uint64_t user_id) { return user_id % kZeroUserPeriod == 0; };
  AddBaseline(script);
  script.AddStep("setup", script.generator.SetUserKind(UserKind::kZero, is_zero));
  script.AddSteps("zero-users", script.options.snapshot_count);
  script.AddStep("cleanup", script.generator.SetUserKind(UserKind::kZero, SelectNoUser));
}

void AddOneHot(ScriptBuilder& script) {
  AddBaseline(script);
  script.generator.StartOneHotItems();
  script.AddStep("setup", script.generator.SetUserKind(UserKind::kOneHot, SelectEveryUser));
  script.AddTurnoverStep("setup", script.size.item_count);
  script.AddSteps("after", kAfterStepCount);
  script.AddSteps("one-hot", script.options.snapshot_count);
}

void AddUserRewrite(ScriptBuilder& script) {
  AddBaseline(script);
  script.AddStep("rewrite", script.generator.RewriteUsers());
}

void AddIdenticalUsers(ScriptBuilder& script) {
  AddBaseline(script);
  script.AddStep("arrival",
                 script.generator.AddUsers(script.options.identical_user_count, UserKind::kIdentical));
  script.AddSteps("hold", kHoldStepCount);
  script.AddStep("cleanup", script.generator.DeleteAddedUsers());
}

// A step that runs beside the refresh belongs to the stage of the refresh.
void AddRefreshAndTakedown(ScriptBuilder& script) {
  AddBaseline(script);
  script.AddStep("refresh", script.generator.UpdateUsers(SelectEveryUser)).is_bulk = true;
  script.AddSteps(kSteadyStage, script.options.snapshot_count);
  script.AddStep("takedown", script.generator.SlideWindow(0, GetEdgeSize(script), 0));
  script.AddSteps("after", kAfterStepCount);
}

void AddConsumption(ScriptBuilder& script) {
  AddBaseline(script);
  for (uint32_t index = 0; index < script.options.snapshot_count; ++index)
    script.AddStep("consume").exclusion_count = script.size.exclusion_count;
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
    script.AddTurnoverStep("turnover", count);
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
  AppendChange(burst,
               script.generator.InsertViralItems(script.options.viral_item_count, kNearIdenticalPrefix));
  script.AddStep("storms", std::move(burst)).fault = kFault;
  script.AddSteps("hold", kHoldStepCount);
  AddTakedown(script);
}

template <Fault kFault>
void AddKill(ScriptBuilder& script) {
  script.AddStep("kill").fault = kFault;
  script.AddSteps("after", kAfterStepCount);
}

template <Fault kFault>
void AddNodeChange(ScriptBuilder& script) {
  script.AddStep("change").fault = kFault;
  script.AddSteps("after", script.options.snapshot_count);
  script.AddStep(kSettledStage);
}

constexpr Scenario kScenarios[] = {
    {"steady", "the steady changes alone", AddSteady},
    {"viral", "a sudden viral topic, then its takedown", AddViral<kNearIdenticalPrefix>, kFans},
    {"viral-duplicates", "the same with exact copies of 8 vectors", AddViral<kFewVectorsPrefix>, kFans},
    {"viral-loose", "the same with items as far apart as their fans",
     AddViral<kNearIdenticalPrefix | kLooseTopic << kViralTopicShift>, kFans},
    {"viral-two-topics", "the same with two topics at once", AddTwoTopics, kFans},
    {"viral-sustained", "a viral topic spread over --snapshots, then its takedown", AddSustainedViral, kFans},
    {"viral-partial", "a viral topic taken down to 50%, 1% and 0", AddPartialTakedown, kFans},
    {"viral-expiry", "a viral topic that reaches its expire time", AddViralExpiry, kFans | kCutoffTimes},
    {"viral-slow", "a topic grows by 5 items per snapshot while fans join and change, then its takedown",
     AddSlowViral<false>, kFans},
    {"viral-slow-burst", "the same, with a burst before the takedown", AddSlowViral<true>, kFans},
    {"viral-copies", "exact copies of one vector, whose oldest 1% then expire", AddViralCopies, kFans},
    {"viral-over-limit", "topics below, at, one item over and far over --hot-item-limit", AddViralOverLimit,
     kFans | kHotItemLimit},
    {"viral-hourly", "a topic in every snapshot, of which --viral-topics are live", AddHourlyViral},
    {"zero-users", "5% of the users are zero vectors", AddZeroUsers, kZeroVectors},
    {"one-hot", "all users and items become one-hot vectors, and stay so", AddOneHot},
    {"rewrite-users", "every user is written with its unchanged vector", AddUserRewrite},
    {"identical-users", "--identical-users new users with one vector", AddIdenticalUsers},
    {"refresh-takedown", "a bulk write gives every user a new vector, then items are removed",
     AddRefreshAndTakedown},
    {"consume", "users exclude their best items", AddConsumption, kCurrentLists},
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
    {"lose-node", "a killed node stays down until its data is replaced", AddNodeChange<Fault::kKillNode>,
     kLocalCluster},
    {"drain-node", "a node is drained, and stays out", AddNodeChange<Fault::kDrainNode>, kLocalCluster},
    {"add-node", "a node is added, and stays", AddNodeChange<Fault::kAddNode>, kLocalCluster},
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
