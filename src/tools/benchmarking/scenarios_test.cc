#include "tools/benchmarking/scenarios.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/error.h"
#include "tools/benchmarking/live_items.h"

namespace snapknn::benchmarking::scenarios_test {
namespace {

using namespace std::chrono_literals;

TEST(WorkloadSizeTest, ScalesEachFamily) {
  const auto get_counts = [](const BenchOptions& options, std::chrono::milliseconds interval) {
    const WorkloadSize size = ComputeWorkloadSize(options, interval);
    return std::vector<uint64_t>{size.user_count,        size.item_count,
                                 size.insert_count,      size.expiry_count,
                                 size.user_update_count, static_cast<uint64_t>(size.lookup_rate)};
  };
  EXPECT_THAT(get_counts({}, 0s), testing::ElementsAre(300'000, 2'000'000, 100, 100, 15, 400));
  EXPECT_THAT(get_counts({.scale = 0.01, .is_slice = true}, 30s),
              testing::ElementsAre(3'000'000, 20'000'000, 100'000, 100'000, 15'000, 4000));
  EXPECT_THAT(get_counts({.scale = 0.01, .is_slice = true, .user_count = 700, .expiry_count = 0}, 1s),
              testing::ElementsAre(700, 20'000'000, 3333, 0, 500, 4000));
  EXPECT_THROW(get_counts({.user_count = 5, .user_update_count = 6}, 0s), Error);
}

// Applies the requests as a cluster would. It never reads timed_out_item_ids.
class ItemModel {
 public:
  void ApplyChange(const Change& change) {
    for (const auto [item_id, expire_time_ms] : change.inserts) expire_times_[item_id] = expire_time_ms;
    for (const uint64_t item_id : change.expired_item_ids) EXPECT_EQ(expire_times_.erase(item_id), 1);
  }

  std::set<uint64_t> ListItems(int64_t cutoff_time_ms) const {
    std::set<uint64_t> item_ids;
    for (const auto [item_id, expire_time_ms] : expire_times_) {
      if (expire_time_ms == -1 || expire_time_ms > cutoff_time_ms) item_ids.insert(item_id);
    }
    return item_ids;
  }

 private:
  std::map<uint64_t, int64_t> expire_times_;
};

std::set<uint64_t> ListItems(const LiveItems& items) {
  std::set<uint64_t> item_ids;
  for (const auto& [first_id, end_id] : items.ListRanges()) {
    for (uint64_t item_id = first_id; item_id < end_id; ++item_id) item_ids.insert(item_id);
  }
  return item_ids;
}

class ScenarioTest : public testing::TestWithParam<bool> {};

TEST_P(ScenarioTest, TheExpectedItemsFollowFromTheRequests) {
  const BenchOptions options{.user_count = 100,
                             .item_count = 9000,
                             .insert_count = 20,
                             .snapshot_count = 3,
                             .uses_expire_times = GetParam(),
                             .viral_item_count = 200,
                             .viral_topic_count = 4,
                             .hot_item_limit = 50,
                             .edge_share = 0.01};
  const WorkloadSize size = ComputeWorkloadSize(options, 0s);
  Dataset dataset(options, size, 4);
  ChangeGenerator generator(dataset, options, size, 1000);
  LiveItems items(size.item_count);
  ItemModel model;
  for (uint64_t row = 0; row < size.item_count; ++row)
    model.ApplyChange({.inserts = {generator.CreateInsert(row)}});

  std::map<std::string, int64_t> growth;  // By scenario and stage.
  for (const Scenario& scenario : GetScenarios()) {
    for (Step& step : CreateSteps(scenario, generator, options, size)) {
      const uint64_t old_count = items.GetItemCount();
      AppendChange(step.burst, step.spread);
      for (size_t part = 0; part < 3; ++part) model.ApplyChange(SliceChange(step.burst, part, 3));
      items.ApplyChange(step.burst);
      ASSERT_EQ(ListItems(items), model.ListItems(step.cutoff_time_ms)) << scenario.name << ' ' << step.stage;
      const auto difference = static_cast<int64_t>(items.GetItemCount() - old_count);
      if (difference != 0) growth[fmt::format("{} {}", scenario.name, step.stage)] += difference;
    }
  }
  EXPECT_THAT(growth, testing::IsSupersetOf(std::map<std::string, int64_t>{{"viral burst", 200},
                                                                           {"viral takedown", -200},
                                                                           {"viral-sustained sustained", 200},
                                                                           {"viral-partial down-to-1%", -98},
                                                                           {"viral-expiry expiry", -200},
                                                                           {"viral-slow takedown", -200},
                                                                           {"viral-copies oldest-1%", -2},
                                                                           {"viral-over-limit one-over", 51},
                                                                           {"viral-hourly takedown", -800},
                                                                           {"edge edge", -90},
                                                                           {"edge-concentrated edge", -90},
                                                                           {"all-storms storms", 110}}));
}

INSTANTIATE_TEST_SUITE_P(ExpireTimes, ScenarioTest, testing::Bool());

}  // namespace
}  // namespace snapknn::benchmarking::scenarios_test
