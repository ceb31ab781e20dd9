#include "partition/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/thread_pool.h"
#include "tools/workload/storm_source.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn::partition::planner_test {
namespace {

constexpr Space kSpace;

// Items, and balls of one radius.
struct Sample {
  Sample(const workload::VectorSource& source, uint64_t first_row, size_t item_count, size_t ball_count,
         double radius)
      : items(item_count * kSpace.dimension),
        ids(ball_count),
        users(ball_count * kSpace.dimension),
        bounds(ball_count, {radius * radius, 0}) {
    for (size_t row = 0; row < item_count; ++row) {
      source.ReadItem(first_row + row, {&items[row * kSpace.dimension], kSpace.dimension});
    }
    for (size_t row = 0; row < ball_count; ++row) {
      ids[row] = row;
      source.ReadUser(first_row + row, 0, {&users[row * kSpace.dimension], kSpace.dimension});
    }
  }

  PlannerInput CreateInput(uint32_t node_count, uint32_t region_count = 0) const {
    return {kSpace, node_count, region_count, 2'000'000, 300'000, items, {ids, users, bounds}};
  }

  std::vector<float> items;
  std::vector<uint64_t> ids;
  std::vector<float> users;
  std::vector<Neighbor> bounds;
};

struct Copies {
  double item = 0;
  double ball = 0;
  double search = 0;
  double item_skew = 0;
};

Copies MeasureCopies(const PlannerOutput& plan, const Sample& sample) {
  ParallelRunner runner;
  const std::vector<uint32_t> item_regions = plan.regions.LocateItems(sample.items, runner);
  const auto rows = plan.regions.FindCrossingBalls({sample.ids, sample.users, sample.bounds}, runner);
  const double node_count = std::accumulate(plan.group_sizes.begin(), plan.group_sizes.end(), 0U);
  Copies copies;
  for (size_t region = 0; region < rows.size(); ++region) {
    const double item_share =
        static_cast<double>(std::ranges::count(item_regions, region)) / item_regions.size();
    const double ball_share = static_cast<double>(rows[region].size()) / sample.ids.size();
    copies.item += item_share * plan.group_sizes[region];
    copies.ball += ball_share;
    copies.search += ball_share * plan.group_sizes[region];
    copies.item_skew = std::max(copies.item_skew, item_share / plan.group_sizes[region] * node_count);
  }
  return copies;
}

PlannerOutput CreateCheckedPlan(const PlannerInput& input) {
  ParallelRunner runner;
  PlannerOutput plan = CreatePlan(input, runner);
  EXPECT_EQ(plan.group_sizes.size(), plan.regions.GetRegionCount());
  EXPECT_EQ(std::accumulate(plan.group_sizes.begin(), plan.group_sizes.end(), 0U), input.node_count);
  const bool has_pairs = input.node_count >= 2 * std::max<size_t>(input.region_count, 1);
  EXPECT_THAT(plan.group_sizes, testing::Each(testing::Ge(has_pairs ? 2 : 1)));
  return plan;
}

TEST(PlannerTest, UsesASquareGridOfFewCellsWhenNothingPrunes) {
  const auto source = workload::CreateSyntheticSource({.distribution = workload::Distribution::kIsotropic});
  const Sample sample(*source, 0, 8000, 200, 1);
  const Sample new_sample(*source, 1'000'000, 20'000, 200, 1);
  for (const uint32_t node_count : {4, 6, 8, 9, 12, 16, 50, 64}) {
    const PlannerOutput plan = CreateCheckedPlan(sample.CreateInput(node_count));
    const Copies copies = MeasureCopies(plan, new_sample);
    EXPECT_LE(copies.item, 1.25 * std::sqrt(node_count));
    EXPECT_LE(copies.ball, 1.25 * std::sqrt(node_count));
    EXPECT_LE(copies.item_skew, 1.2);
    EXPECT_LE(plan.regions.GetCellCount(), 128);
  }
}

TEST(PlannerTest, SpendsSpareMemoryOnRegionsOnlyIfThatSavesScanTime) {
  const auto count_regions = [](workload::Distribution distribution, uint64_t user_count,
                                double spare_copies) {
    const auto source = workload::CreateSyntheticSource({.distribution = distribution});
    const Sample sample(*source, 0, 8000, 200, 1);
    PlannerInput input = sample.CreateInput(16);
    input.user_count = user_count;
    input.item_count = 7 * user_count;
    input.spare_memory_bytes = spare_copies * user_count * GetBallCopyBytes(kSpace);
    const PlannerOutput plan = CreateCheckedPlan(input);
    EXPECT_LE(plan.copies_per_ball, 4 + spare_copies);
    return plan.group_sizes.size();
  };
  using enum workload::Distribution;
  EXPECT_EQ(count_regions(kOverlapping, 3'000'000, 0), 4);
  EXPECT_EQ(count_regions(kOverlapping, 3'000'000, 1.5), 5);
  EXPECT_EQ(count_regions(kOverlapping, 3'000'000, 100), 8);
  EXPECT_EQ(count_regions(kOverlapping, 30'000, 100), 4);
  EXPECT_EQ(count_regions(kIsotropic, 3'000'000, 100), 4);
}

TEST(PlannerTest, UsesFewerRegionsOnlyIfTheCopiesOfASquareGridDoNotFit) {
  const auto count_regions = [](workload::Distribution distribution, double radius, double max_ball_copies) {
    const Sample sample(*workload::CreateSyntheticSource({.distribution = distribution}), 0, 8000, 200,
                        radius);
    PlannerInput input = sample.CreateInput(36);
    input.max_ball_copies = max_ball_copies;
    const PlannerOutput plan = CreateCheckedPlan(input);
    EXPECT_LE(MeasureCopies(plan, sample).ball, max_ball_copies + 1e-9);
    return plan.group_sizes.size();
  };
  using enum workload::Distribution;
  EXPECT_EQ(count_regions(kIsotropic, 1, 6.5), 6);
  EXPECT_EQ(count_regions(kIsotropic, 1, 3.5), 3);
  EXPECT_EQ(count_regions(kIsotropic, 1, 1), 1);
  EXPECT_GE(count_regions(kSeparated, 0.2, 3.5), 6);
}

TEST(PlannerTest, UsesFewerRegionsIfTheBallsOfOneTopicDoNotFitIntoAGroup) {
  Sample sample(*workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated}), 0,
                8000, 200, 0.01);
  for (size_t index = kSpace.dimension; index < sample.users.size(); ++index)
    sample.users[index] = sample.users[index - kSpace.dimension];
  PlannerInput input = sample.CreateInput(36);
  input.item_count = 8000;
  input.max_node_row_count = input.user_count / 15.0;
  EXPECT_GE(std::ranges::max(CreateCheckedPlan(input).group_sizes), 15);
  input.max_node_row_count = INFINITY;
  input.max_region_count = 3;
  EXPECT_EQ(CreateCheckedPlan(input).group_sizes.size(), 3);
}

// An item's scan is proportional to the size of its topic.
TEST(PlannerTest, BalancesBothTheItemsAndTheScansOfSeparatedTopics) {
  constexpr uint32_t kNodeCount = 38;
  const auto source = workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated});
  const Sample sample(*source, 0, 32'768, 4096, 0.2);
  PlannerInput input = sample.CreateInput(kNodeCount);
  input.item_count = 2'000'000'000;
  input.user_count = 300'000'000;
  const PlannerOutput plan = CreateCheckedPlan(input);
  ParallelRunner runner;
  const std::vector<uint32_t> regions = plan.regions.LocateItems(sample.items, runner);
  std::vector<double> topic_sizes(1000);
  for (size_t row = 0; row < regions.size(); ++row) ++topic_sizes[source->GetItemTopic(row)];
  std::vector<double> pair_counts(plan.group_sizes.size());
  for (size_t row = 0; row < regions.size(); ++row)
    pair_counts[regions[row]] += topic_sizes[source->GetItemTopic(row)];
  const double mean_pair_count = std::accumulate(pair_counts.begin(), pair_counts.end(), 0.0) / kNodeCount;
  for (size_t region = 0; region < pair_counts.size(); ++region)
    EXPECT_LT(pair_counts[region] / plan.group_sizes[region], 1.5 * mean_pair_count);
  EXPECT_LT(MeasureCopies(plan, sample).item_skew, 1.5);
}

// Where the indexes prune well, a member's time in an initial join follows the queries of its region.
TEST(PlannerTest, BalancesTheUsersAndKeepsTopicsWholeIfFewPairsAreScanned) {
  constexpr uint32_t kNodeCount = 38;
  constexpr double kFanFraction = 1.0 / 15;
  const workload::StormSource source(
      workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated}),
      {.fan_share = kFanFraction});
  const SampleSizes sizes = GetSampleSizes(kSpace, kNodeCount);
  const Sample sample(source, 0, sizes.item_count, sizes.ball_count, 0.2);
  PlannerInput input = sample.CreateInput(kNodeCount);
  input.item_count = 200'000'000;
  input.user_count = 30'000'000;
  input.scan_share = 6e-4;
  const PlannerOutput plan = CreateCheckedPlan(input);

  const Sample new_sample(source, 1'000'000, 40'000, 40'000, 0.2);
  ParallelRunner runner;
  std::vector<double> user_shares(plan.group_sizes.size());
  for (const uint32_t region : plan.regions.FindHomeRegions(new_sample.users, runner))
    user_shares[region] += 1.0 / new_sample.ids.size();
  // The fans are in one cell, which also has the users of their topic.
  EXPECT_THAT(user_shares, testing::Each(testing::Lt(1.5 * kFanFraction)));
  const Copies copies = MeasureCopies(plan, new_sample);
  EXPECT_LT(copies.ball, 1.15);
  EXPECT_LT(copies.item_skew, 1.2);
}

// The searches before the initial plan reach every node, so they overstate the scanned pairs.
TEST(PlannerTest, LimitsTheUsersOfARegionIfManyPairsAreScanned) {
  constexpr uint32_t kNodeCount = 43;
  const workload::StormSource source(
      workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated}),
      {.fan_share = 1.0 / 15});
  const SampleSizes sizes = GetSampleSizes(kSpace, kNodeCount);
  const Sample sample(source, 0, sizes.item_count, sizes.ball_count, 0.15);
  PlannerInput input = sample.CreateInput(kNodeCount);
  input.item_count = 200'000'000;
  input.user_count = 30'000'000;
  const PlannerOutput plan = CreateCheckedPlan(input);

  const Sample new_sample(source, 1'000'000, 40'000, 40'000, 0.15);
  ParallelRunner runner;
  std::vector<double> user_skews(plan.group_sizes.size());
  for (const uint32_t region : plan.regions.FindHomeRegions(new_sample.users, runner))
    user_skews[region] += 1.0 * user_skews.size() / new_sample.ids.size();
  EXPECT_THAT(user_skews, testing::Each(testing::Lt(2)));
  EXPECT_LT(MeasureCopies(plan, new_sample).item_skew, 1.25);
}

// One cell has the fans, and a group of the usual size would do 14 times the mean work in a burst.
TEST(PlannerTest, SizesTheGroupOfAPopularCellByItsUsers) {
  constexpr uint32_t kNodeCount = 420;
  const workload::StormSource source(
      workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated}),
      {.fan_share = 1.0 / 15});
  const SampleSizes sizes = GetSampleSizes(kSpace, kNodeCount);
  const Sample sample(source, 0, sizes.item_count, sizes.ball_count, 0.12);
  PlannerInput input = sample.CreateInput(kNodeCount);
  input.item_count = 2'000'000'000;
  input.user_count = 300'000'000;
  const PlannerOutput plan = CreateCheckedPlan(input);

  const Sample new_sample(source, 1'000'000, 200'000, 40'000, 0.12);
  ParallelRunner runner;
  std::vector<double> user_loads(plan.group_sizes.size());
  for (const uint32_t region : plan.regions.FindHomeRegions(new_sample.users, runner))
    user_loads[region] += 1.0 * kNodeCount / new_sample.ids.size() / plan.group_sizes[region];
  EXPECT_THAT(user_loads, testing::Each(testing::Lt(2.5)));
  EXPECT_LT(MeasureCopies(plan, new_sample).item_skew, 1.6);
}

TEST(PlannerTest, UsesSmallGroupsForSeparatedTopics) {
  const auto source = workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated});
  const PlannerOutput plan = CreateCheckedPlan(Sample(*source, 0, 32'768, 4096, 0.4).CreateInput(500));
  const Copies copies = MeasureCopies(plan, Sample(*source, 1'000'000, 20'000, 2000, 0.4));
  EXPECT_LE(copies.item, 4.5);
  EXPECT_LE(copies.search, 25);
  EXPECT_LE(plan.regions.Serialize().size(), 1 << 20);
}

TEST(PlannerTest, LimitsTheCopiesOfWideBalls) {
  const workload::StormSource source(
      workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated}),
      {.sparse_share = 0.4});
  const Sample sample(source, 0, 16'384, 1000, 0.4);
  const PlannerOutput plan = CreateCheckedPlan(sample.CreateInput(100));
  EXPECT_LE(MeasureCopies(plan, sample).ball, 10);
  EXPECT_GT(plan.regions.GetRegionCount(), 10);
}

TEST(PlannerTest, LimitsTheGroupOfARegionThatCannotBeSplit) {
  Sample sample(*workload::CreateSyntheticSource({}), 0, 4000, 100, 1);
  std::fill_n(sample.items.begin(), sample.items.size() / 2, 0.125F);
  EXPECT_THAT(CreateCheckedPlan(sample.CreateInput(100)).group_sizes, testing::Each(testing::Le(12)));
}

TEST(PlannerTest, UsesASquareGridWithoutBallsOrUnderInnerProduct) {
  const auto source = workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated});
  EXPECT_EQ(CreateCheckedPlan(Sample(*source, 0, 2000, 0, 0).CreateInput(64)).group_sizes.size(), 8);
  const Sample sample(*source, 0, 2000, 100, 0.1);
  PlannerInput input = sample.CreateInput(64);
  input.space.metric = Metric::kInnerProduct;
  EXPECT_EQ(CreateCheckedPlan(input).group_sizes.size(), 8);
}

TEST(PlannerTest, AcceptsAnySampleSizeNodeCountAndRegionCount) {
  const auto source = workload::CreateSyntheticSource({.distribution = workload::Distribution::kIsotropic});
  for (const size_t item_count : {0, 1, 2, 3, 9, 100}) {
    for (const size_t ball_count : {0, 1, 20}) {
      const Sample sample(*source, 0, item_count, ball_count, 0.01);
      for (const uint32_t node_count : {1, 2, 3, 5, 1000}) {
        for (const uint32_t region_count : {0U, 1U, 2U, 7U, UINT32_MAX}) {
          const PlannerOutput plan = CreateCheckedPlan(sample.CreateInput(node_count, region_count));
          if (region_count == 0) continue;
          const size_t training_count = std::max<size_t>((item_count + 1) / 2, 1);
          EXPECT_EQ(plan.group_sizes.size(), std::min<size_t>({region_count, node_count, training_count}));
        }
      }
    }
  }
}

TEST(PlannerTest, UsesOneRegionForIdenticalItems) {
  Sample sample(*workload::CreateSyntheticSource({}), 0, 100, 10, 1);
  std::ranges::fill(sample.items, 1);
  EXPECT_THAT(CreateCheckedPlan(sample.CreateInput(16)).group_sizes, testing::ElementsAre(16));
}

TEST(PlannerTest, PlanDoesNotDependOnTheThreadCount) {
  const Sample sample(*workload::CreateSyntheticSource({.distribution = workload::Distribution::kSeparated}),
                      0, 8000, 1000, 0.3);
  const PlannerOutput expected = CreateCheckedPlan(sample.CreateInput(30));
  ThreadPool pool(2);
  const PlannerOutput plan = CreatePlan(sample.CreateInput(30), pool);
  EXPECT_EQ(plan.regions.Serialize(), expected.regions.Serialize());
  EXPECT_EQ(plan.group_sizes, expected.group_sizes);
}

TEST(PlannerTest, SpreadsNewItemsWhoseLastComponentIsTheirCreationTime) {
  constexpr size_t kItemCount = 4000;
  std::mt19937 generator(1);
  std::vector<float> items(2 * kItemCount * kSpace.dimension);
  std::ranges::generate(items, [&] { return std::normal_distribution<float>(0, 0.125F)(generator); });
  for (size_t row = 1; row <= 2 * kItemCount; ++row)
    items[row * kSpace.dimension - 1] = 168.0F * static_cast<float>(row) / kItemCount;
  const PlannerOutput plan = CreateCheckedPlan({{kSpace.dimension, Metric::kInnerProduct},
                                                16,
                                                4,
                                                2'000'000,
                                                300'000,
                                                std::span(items).first(items.size() / 2)});
  ParallelRunner runner;
  const std::vector<uint32_t> regions =
      plan.regions.LocateItems(std::span(items).last(items.size() / 2), runner);
  for (uint32_t region = 0; region < 4; ++region)
    EXPECT_NEAR(std::ranges::count(regions, region), 0.25 * kItemCount, 0.05 * kItemCount);
}

}  // namespace
}  // namespace snapknn::partition::planner_test
