#include <gtest/gtest.h>

#include <random>

#include "engine/steps/hot_items.h"
#include "testing/single_node.h"

namespace snapknn::engine::arrival_baseline_test {
namespace {

// The last component of an item is its creation time, and that of a user its weight.
constexpr Space kSpace{9, Metric::kInnerProduct};
constexpr uint64_t kUserCount = 2000;
constexpr uint64_t kFanCount = 400;
// The minimum of 4 balls decides in a cluster of this size.
constexpr uint64_t kOrdinaryItemCount = 100'000'000;

// An ordinary item of the time 1 is inside about 1.5% of the balls, and one of the time 0.5 inside none.
class ArrivalBaselineTest : public testing::Test, public SingleNode {
 protected:
  ArrivalBaselineTest() : SingleNode(kSpace, {.k = 5, .target_length = 21}, 1) {
    UserShard& users = *shards[0].users;
    for (uint64_t id = 0; id < kUserCount; ++id) {
      users.PutUser(id, id < kFanCount ? DrawNear(topic_, 0.1F, 1) : DrawVector(1));
      users.SetList(*users.FindSlot(id), {.ball = {-1.75, 0}});
    }
    ItemChanges items;
    for (uint64_t id = 0; id < 1000; ++id) items.inserted.AddRow(id, DrawVector(id / 1000.0F), {});
    shards[0].items->ApplyChanges(items);
  }

  // Returns a unit vector near `center`, followed by `last_component`.
  std::vector<float> DrawNear(std::vector<float> center, float deviation, float last_component) {
    center.resize(kSpace.dimension - 1);
    for (float& value : center) value += std::normal_distribution<float>(0, deviation)(generator_);
    const float length = std::sqrt(std::inner_product(center.begin(), center.end(), center.begin(), 0.0F));
    for (float& value : center) value /= length;
    center.push_back(last_component);
    return center;
  }
  std::vector<float> DrawVector(float last_component) { return DrawNear({}, 1, last_component); }

  // Tests one round's new items. Returns how many of the ordinary ones and of the topic's are hot.
  std::pair<size_t, size_t> CountHotItems(size_t ordinary_count, size_t topic_count) {
    Rows<ItemState>& items = changes[0].items.inserted = {};
    for (size_t row = 0; row < ordinary_count + topic_count; ++row)
      items.AddRow(row, row < ordinary_count ? DrawVector(1) : DrawNear(topic_, 0.001F, 1), {});
    HotItemTest(context, sample_, kOrdinaryItemCount, 16).FindCandidates(changes);
    const std::span states(items.attributes);
    return {std::ranges::count(states.first(ordinary_count), true, &ItemState::is_hot),
            std::ranges::count(states.last(topic_count), true, &ItemState::is_hot)};
  }

  std::mt19937 generator_;
  const std::vector<float> topic_ = DrawVector(0);
  BallSample sample_{kSpace};
};

// The items that lie among the fans are unusual too.
constexpr size_t kMaxHotCountPerThousand = 30;

TEST_F(ArrivalBaselineTest, RecentItemsAreNotHot) {
  for (int round = 0; round < 5; ++round) EXPECT_LE(CountHotItems(1000, 0).first, kMaxHotCountPerThousand);
}

TEST_F(ArrivalBaselineTest, SmallRoundsAddUpToABaseline) {
  for (size_t round = 0; round < ArrivalBaseline::kSampleSize; ++round) CountHotItems(1, 0);
  size_t hot_count = 0;
  for (int round = 0; round < 1000; ++round) hot_count += CountHotItems(1, 0).first;
  EXPECT_LE(hot_count, kMaxHotCountPerThousand);
}

TEST_F(ArrivalBaselineTest, BurstIsHotWhateverItsShareOfTheRound) {
  EXPECT_EQ(CountHotItems(0, 1000).second, 1000);
  for (const size_t topic_count : {100, 400, 1000, 3000, 100'000}) {
    CountHotItems(1000, 0);
    const auto [ordinary_hot_count, topic_hot_count] = CountHotItems(1000, topic_count);
    EXPECT_LE(ordinary_hot_count, kMaxHotCountPerThousand) << topic_count;
    EXPECT_EQ(topic_hot_count, topic_count);
  }
}

TEST_F(ArrivalBaselineTest, LongBurstStaysHot) {
  CountHotItems(1000, 0);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(CountHotItems(0, 200).second, 200);
}

}  // namespace
}  // namespace snapknn::engine::arrival_baseline_test
