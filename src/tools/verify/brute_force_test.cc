#include "tools/verify/brute_force.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <random>

#include "base/error.h"
#include "base/thread_pool.h"
#include "tools/verify/list_sample.h"
#include "tools/verify/reference_score.h"

namespace snapknn::verify::brute_force_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Every component is (offset + a normal value) * 10^exponent, with one exponent per vector.
struct VectorShape {
  double offset;
  int min_exponent;
  int max_exponent;
};

// Every tenth vector repeats its predecessor.
std::vector<float> CreateVectors(size_t count, size_t dimension, VectorShape shape, std::mt19937& random) {
  std::vector<float> values(count * dimension);
  for (size_t row = 0; row < count; ++row) {
    const double scale =
        std::pow(10, std::uniform_int_distribution(shape.min_exponent, shape.max_exponent)(random));
    for (size_t index = row * dimension; index < (row + 1) * dimension; ++index) {
      const auto value = static_cast<float>((shape.offset + std::normal_distribution()(random)) * scale);
      values[index] = row % 10 == 9 ? values[index - dimension] : value == 0 ? 1e-45F : value;
    }
  }
  return values;
}

client::UserList SortAllItems(Space space, size_t k, std::span<const float> user,
                              std::span<const float> items) {
  std::vector<std::tuple<double, uint64_t, double>> entries;
  for (size_t id = 0; id < items.size() / space.dimension; ++id) {
    const double score =
        ComputeReferenceScore(space.metric, user, items.subspan(id * space.dimension, space.dimension));
    entries.emplace_back(GetRankKey(space.metric, score), id, score);
  }
  std::ranges::sort(entries);
  client::UserList list;
  for (const auto& [key, id, score] : std::span(entries).first(std::min(k, entries.size()))) {
    list.item_ids.push_back(id);
    list.scores.push_back(score);
  }
  return list;
}

TEST(ReferenceScoreTest, FollowsTheDefinition) {
  const std::vector<float> user{3, 4};
  const std::vector<float> item{0, 2};
  EXPECT_EQ(ComputeReferenceScore(Metric::kL2, user, item), 13);
  EXPECT_EQ(ComputeReferenceScore(Metric::kInnerProduct, user, item), 8);
  EXPECT_EQ(ComputeReferenceScore(Metric::kCosine, user, item), 0.8);
  // Terms 0 and 4 cancel before term 1 is added; a sequential sum gives 0.
  const std::vector<float> terms{1e30F, 1, 0, 0, -1e30F};
  EXPECT_EQ(ComputeReferenceScore(Metric::kInnerProduct, terms, std::vector<float>(5, 1)), 1);
}

TEST(BruteForceTest, EqualsAFullSortAtEveryMagnitude) {
  constexpr size_t kUserCount = 19;
  constexpr size_t kItemCount = 1700;
  ThreadPool pool(2);
  std::mt19937 random(1);
  std::vector<uint64_t> ids(kItemCount);
  std::iota(ids.begin(), ids.end(), 0);
  for (const Metric metric : {Metric::kL2, Metric::kInnerProduct, Metric::kCosine}) {
    for (const uint32_t dimension : {1, 5, 64}) {
      for (const VectorShape shape : std::vector<VectorShape>{{0, 0, 0},
                                                              {300, 0, 0},
                                                              {1e6, 0, 0},
                                                              {0, -44, -38},
                                                              {0, -22, -17},
                                                              {0, 13, 20},
                                                              {0, -44, 37}}) {
        const std::vector<float> users = CreateVectors(kUserCount, dimension, shape, random);
        const std::vector<float> items = CreateVectors(kItemCount, dimension, shape, random);
        BruteForce brute_force({dimension, metric}, 7, users);
        pool.RunTasks(2, [&](size_t half) {
          const size_t first = half * kItemCount / 2;
          brute_force.AddItems(std::span(ids).subspan(first, kItemCount / 2),
                               std::span(items).subspan(first * dimension, kItemCount / 2 * dimension));
        });
        for (size_t user = 0; user < kUserCount; ++user) {
          const auto vector = std::span(users).subspan(user * dimension, dimension);
          ASSERT_EQ(brute_force.GetList(user), SortAllItems({dimension, metric}, 7, vector, items))
              << GetMetricName(metric) << ", dimension " << dimension << ", exponent " << shape.min_exponent;
        }
      }
    }
  }
}

// Each cluster differs from the others in either its first or its last components, so the short factors
// reject most pairs of one kind, and none of the other.
TEST(BruteForceTest, SharedPassEqualsAFullSortOfClusteredItems) {
  constexpr uint32_t kDimension = 32;
  constexpr size_t kItemCount = 6000;
  std::mt19937 random(2);
  const auto create_clusters = [&random](size_t count) {
    std::vector<float> values = CreateVectors(count, kDimension, {0, -2, -2}, random);
    for (size_t row = 0; row < count; ++row) values[row * kDimension + random() % kDimension] += 1;
    return values;
  };
  const std::vector<float> items = create_clusters(kItemCount);
  std::vector<uint64_t> ids(kItemCount);
  std::iota(ids.begin(), ids.end(), 0);
  for (const Metric metric : {Metric::kL2, Metric::kInnerProduct, Metric::kCosine}) {
    const Space space{kDimension, metric};
    const std::array users{create_clusters(1), create_clusters(17)};
    BruteForce first(space, 3, users[0]);
    BruteForce second(space, 3, users[1]);
    const std::array instances{&first, &second};
    BruteForce::AddItemsToAll(instances, ids, items);
    for (size_t index = 0; index < instances.size(); ++index) {
      for (size_t user = 0; user < users[index].size() / kDimension; ++user) {
        const auto vector = std::span(users[index]).subspan(user * kDimension, kDimension);
        ASSERT_EQ(instances[index]->GetList(user), SortAllItems(space, 3, vector, items));
      }
    }
  }
}

TEST(CompareListsTest, DetectsEveryKindOfDifference) {
  BruteForce expected({1, Metric::kL2}, 5, {0});
  expected.AddItems(std::vector<uint64_t>{9, 8}, std::vector<float>{1, -1});
  const auto compare = [&expected](const client::UserList& list) {
    return [&expected, list] { CompareLists({.snapshot = 3, .user_ids = {42}, .lists = {list}}, expected); };
  };
  EXPECT_NO_THROW(compare(client::UserList{{8, 9}, {1, 1}})());
  EXPECT_THAT(compare(client::UserList{{8}, {1}}), ThrowsMessage<Error>(HasSubstr("user 42 has 1 IDs")));
  EXPECT_THAT(compare(client::UserList{{9, 8}, {1, 1}}), ThrowsMessage<Error>(HasSubstr("at rank 1")));
  EXPECT_THAT(compare(client::UserList{{8, 9}, {1, std::nextafter(1.0, 2.0)}}),
              ThrowsMessage<Error>(HasSubstr("at rank 2")));
}

}  // namespace
}  // namespace snapknn::verify::brute_force_test
