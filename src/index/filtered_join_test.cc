// Every path of a join with labels and filters equals filtered brute force.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/probe.h"
#include "base/thread_pool.h"
#include "index/ball_index.h"
#include "index/burst_index.h"
#include "index/categorized_ball_index.h"
#include "index/versioned_item_index.h"
#include "testing/test_vectors.h"

namespace snapknn::index::filtered_join_test {
namespace {

using Lists = std::map<uint64_t, std::vector<Neighbor>>;
using Labels = std::set<std::string>;
// The first group is none_of.
using Groups = std::vector<Labels>;

constexpr uint32_t kLimit = 8;

Tag CreateTag(const Groups& groups) {
  std::string bytes;
  for (const Labels& labels : groups) {
    if (&labels != &groups.front()) bytes += '\0';
    for (const std::string& label : labels) bytes += static_cast<char>(label.size()) + label;
  }
  return Tag(bytes);
}

bool PassesGroups(const Labels& labels, const Groups& filter) {
  return std::ranges::all_of(filter, [&](const Labels& group) {
    const bool has_label = std::ranges::any_of(labels, [&](auto& label) { return group.contains(label); });
    return has_label != (&group == &filter.front());
  });
}

Lists GroupHits(const JoinResult& result) {
  Lists lists;
  for (const Hit& hit : result.hits) lists[hit.user_id].push_back(hit.neighbor);
  return lists;
}

// A quarter of the vectors repeat their predecessor, usually with another tag.
std::vector<float> DrawVectors(VectorGenerator& generator, size_t count, size_t dimension) {
  std::vector<float> vectors = generator.DrawVectors(count);
  for (size_t row = 3; row < count; row += 4)
    std::copy_n(&vectors[(row - 1) * dimension], dimension, &vectors[row * dimension]);
  return vectors;
}

struct Feed {
  Feed(Space feed_space, size_t user_count, size_t item_count)
      : space(feed_space), item_ids(CreateIds(item_count)), user_ids(CreateIds(user_count)) {
    VectorGenerator generator(static_cast<Shape>(0), space.dimension, user_count);
    items = DrawVectors(generator, item_count, space.dimension);
    users = DrawVectors(generator, user_count, space.dimension);
    if (space.metric == Metric::kInnerProduct) std::fill_n(users.begin(), 20 * space.dimension, 0);
    std::vector<Labels> label_sets;
    for (size_t item = 0; item < item_count; ++item) {
      labels.push_back(CreateTag({label_sets.emplace_back(
          item % 11 == 0 ? Labels()
                         : Labels{DrawLanguage(), item % 7 == 0 ? DrawLanguage() : "short",
                                  DrawLabel("rating", 2), DrawLabel("creator", 2000)})}));
    }
    for (size_t user = 0; user < user_count; ++user) {
      const Groups filter = DrawFilter();
      filters.push_back(CreateTag(filter));
      std::vector<Neighbor> keys;
      for (size_t item = 0; item < item_count; ++item) {
        if (!PassesGroups(label_sets[item], filter)) continue;
        keys.push_back(
            {ComputeDistance(space, &users[user * space.dimension], &items[item * space.dimension]),
             item_ids[item]});
      }
      std::ranges::sort(keys);
      const size_t rank = user % 13;
      bounds.push_back(user % 5 == 0 || rank >= keys.size() ? kUnbounded : keys[rank]);
      std::erase_if(keys, [&](const Neighbor& key) { return key > bounds.back(); });
      keys.resize(std::min<size_t>(keys.size(), kLimit));
      if (!keys.empty()) expected[user_ids[user]] = keys;
    }
  }

  std::string DrawLabel(std::string_view name, size_t count) {
    return fmt::format("{}:{}", name, random() % count);
  }
  std::string DrawLanguage() { return DrawLabel("lang", 1 + random() % 30); }
  Groups DrawFilter() {
    Groups filter(1);
    if (random() % 2 == 0) filter.push_back({DrawLanguage(), DrawLanguage()});
    if (random() % 8 == 0) filter.push_back({DrawLanguage()});
    if (random() % 8 == 0) filter.push_back({DrawLabel("creator", 2500), DrawLabel("creator", 2500)});
    if (random() % 3 == 0) filter.push_back({DrawLabel("rating", 2)});
    if (random() % 8 == 0) filter.front().insert({DrawLabel("rating", 2), DrawLabel("rating", 2)});
    for (size_t count = random() % 4 == 0 ? 300 : 0; count > 0; --count)
      filter.front().insert(DrawLabel("creator", 2000));
    return filter;
  }

  std::vector<ItemQuery> CreateQueries() const {
    std::vector<ItemQuery> queries;
    for (size_t user = 0; user < user_ids.size(); ++user)
      queries.push_back({.vector = &users[user * space.dimension],
                         .limit = kLimit,
                         .bound = bounds[user],
                         .filter = filters[user]});
    return queries;
  }
  Lists GroupSearchHits(const SearchResult& result) const {
    Lists lists;
    for (size_t user = 0; user < user_ids.size(); ++user) {
      if (!result.hits[user].empty()) lists[user_ids[user]] = result.hits[user];
    }
    return lists;
  }

  ItemSpan GetItems() const { return {item_ids, items, labels}; }
  BallSpan GetBalls() const { return {user_ids, users, bounds, filters}; }

  std::mt19937 random{1};
  Space space;
  std::vector<uint64_t> item_ids;
  std::vector<uint64_t> user_ids;
  std::vector<float> items;
  std::vector<float> users;
  std::vector<Tag> labels;
  std::vector<Tag> filters;
  std::vector<Neighbor> bounds;
  Lists expected;
};

class FilteredJoinTest : public testing::TestWithParam<Metric> {
 protected:
  ThreadPool pool_{2};
};

TEST_P(FilteredJoinTest, SearchesEqualBruteForce) {
  const Feed feed({17, GetParam()}, 600, 12'000);
  const uint64_t initial_count = GetProbeCounts()["search_by_labels"];
  VersionedItemIndex items(feed.space);
  // The first version of each item has the labels of its neighbor, and stays in the published view.
  const std::span shifted_labels = std::span(feed.labels).subspan(1);
  items.InsertItems({feed.item_ids, feed.items, shifted_labels}, pool_);
  for (const bool publishes : {true, false}) {
    items.CommitRound();
    items.PublishItems(pool_);
    items.RemoveItems(feed.item_ids);
    items.InsertItems(feed.GetItems(), pool_);
    EXPECT_EQ(GroupHits(items.SearchBalls(feed.GetBalls(), {kLimit, pool_})), feed.expected) << publishes;
  }
  EXPECT_GT(GetProbeCounts()["search_by_labels"], initial_count);

  const BurstIndex burst(feed.space, feed.GetItems());
  EXPECT_EQ(feed.GroupSearchHits(burst.SearchItems(feed.CreateQueries())), feed.expected);
}

TEST_P(FilteredJoinTest, MatchesEqualBruteForce) {
  const Feed feed({17, GetParam()}, 2500, 5000);
  BallIndex balls(feed.space);
  const BallSpan batch = feed.GetBalls();
  for (int pass = 0; pass < 2; ++pass) {
    balls.RemoveBalls(feed.user_ids);
    balls.AppendBalls({&batch, 1}, pool_, [&](TagView filter) { return filter.GetHash() % 3 == 0; });
    balls.IndexBalls(pool_);
  }
  const auto initial_counts = GetProbeCounts();
  EXPECT_EQ(GroupHits(balls.MatchItems(feed.GetItems(), {kLimit, pool_})), feed.expected);
  for (const std::string probe : {"ball_matched_by_labels", "new_items_searched_for_filters"})
    EXPECT_GT(GetProbeCounts()[probe], initial_counts.contains(probe) ? initial_counts.at(probe) : 0)
        << probe;

  Mutex mutex;
  JoinResult handled;
  const auto handle_hits = [&](std::span<const Hit> hits) {
    const MutexLock lock(mutex);
    handled.hits.insert(handled.hits.end(), hits.begin(), hits.end());
  };
  handle_hits(balls.MatchItems(feed.GetItems(), {kLimit, pool_}, 4000, handle_hits).hits);
  EXPECT_EQ(GroupHits(handled), feed.expected);

  Lists lists = GroupHits(balls.MatchItems(feed.GetItems(), {kLimit - 1, pool_, {}, /*marks_bursts=*/true}));
  for (const auto& [id, hits] : feed.expected)
    EXPECT_TRUE(lists[id] == hits || lists[id] == std::vector{kBurstMarker}) << id;
  for (const auto& [id, hits] : lists)
    EXPECT_TRUE(feed.expected.contains(id) || hits == std::vector{kBurstMarker}) << id;
}

TEST_P(FilteredJoinTest, CategoriesChangeNoResult) {
  const Feed feed({17, GetParam()}, 1500, 9000);
  const IndexTuning tuning{.category_prefix = "lang:", .min_category_item_count = 100};
  CategorizedItemIndex items(feed.space, row_store::GetUnlimitedRowCache(), tuning);
  std::vector<NewEntry> entries;
  for (size_t row = 0; row < feed.item_ids.size(); ++row)
    entries.push_back(CreateItemEntry(feed.item_ids[row], &feed.items[row * feed.space.dimension],
                                      ItemVersion::kStaged, feed.labels[row]));
  // The first items precede most categories, and the last ones are removed and return.
  items.AppendItems(std::span(entries).first(1000), pool_);
  items.AppendItems(std::span(entries).subspan(1000), pool_);
  items.RemoveItems(std::span(feed.item_ids).last(3000));
  items.AppendItems(std::span(entries).last(3000), pool_);
  items.IndexItems(pool_);
  ASSERT_GT(items.GetCategories().GetSize(), 10);
  EXPECT_EQ(feed.GroupSearchHits(items.SearchCurrent(feed.CreateQueries(), pool_, {})), feed.expected);

  CategorizedBallIndex balls(feed.space, row_store::GetUnlimitedRowCache(), tuning, items);
  const BallSpan batch = feed.GetBalls();
  balls.AppendBalls({&batch, 1}, pool_);
  ASSERT_GT(balls.GetExtraCopyCount(), 0);
  size_t tested_count = 0;
  for (ErasePass pass; !pass.is_finished;)
    pass = balls.RemoveBallsIf([&](uint64_t) { return ++tested_count > 0; }, pool_, pass, 100);
  EXPECT_EQ(tested_count, feed.user_ids.size());
  EXPECT_EQ(balls.GetSize() + balls.GetExtraCopyCount(), 0);
  balls.AppendBalls({&batch, 1}, pool_);
  balls.IndexBalls(pool_);
  EXPECT_EQ(balls.GetSize(), feed.user_ids.size());
  Mutex mutex;
  Lists lists;
  const auto handle_hits = [&](std::span<const Hit> hits) {
    const MutexLock lock(mutex);
    for (const Hit& hit : hits) lists[hit.user_id].push_back(hit.neighbor);
  };
  handle_hits(balls.MatchItems(feed.GetItems(), {kLimit, pool_}, SIZE_MAX, handle_hits).hits);
  for (auto& [id, hits] : lists) {
    std::ranges::sort(hits);
    hits.resize(std::min<size_t>(hits.size(), kLimit));
  }
  EXPECT_EQ(lists, feed.expected);
}

INSTANTIATE_TEST_SUITE_P(Metrics, FilteredJoinTest,
                         testing::Values(Metric::kL2, Metric::kInnerProduct, Metric::kCosine));

TEST(FilterCostTest, ScansNothingForAFilterThatNoItemPasses) {
  const Feed feed({17, Metric::kL2}, 100, 5000);
  const std::vector filters(100, CreateTag({{}, {"rating:0"}, {"mistyped"}}));
  const std::vector bounds(100, kUnbounded);
  const BallSpan users{feed.user_ids, feed.users, bounds, filters};
  ParallelRunner runner;
  VersionedItemIndex items(feed.space);
  items.InsertItems(feed.GetItems(), runner);
  BallIndex balls(feed.space);
  balls.InsertBalls(users, runner);
  for (const JoinResult& result :
       {items.SearchBalls(users, {kLimit, runner}), balls.MatchItems(feed.GetItems(), {kLimit, runner})}) {
    EXPECT_TRUE(result.hits.empty());
    EXPECT_EQ(result.scanned_pair_count + result.read_vector_count, 0);
  }
}

TEST(FilterCostTest, CountsOnlyTheBallsWhoseFiltersPass) {
  const Space space{2, Metric::kL2};
  const std::vector<float> vectors(6, 1);
  const std::vector tags{CreateTag({{"a"}}), CreateTag({{"b"}}), CreateTag({{"a", "b"}})};
  ParallelRunner runner;
  BallIndex balls(space);
  balls.InsertBalls({CreateIds(3), vectors, std::vector(3, Neighbor{1, 0}), tags}, runner);
  EXPECT_EQ(balls.CountBalls({CreateIds(3), vectors, std::span(tags).first(2)}, 10),
            (std::vector<uint32_t>{1, 1, 3}));
}

TEST(FilterCostTest, CopiesNoLargeFilterForItsCategories) {
  const Space space{1, Metric::kL2};
  const IndexTuning tuning{.category_prefix = "lang:", .min_category_item_count = 1};
  const std::vector<float> vectors{0, 1};
  ParallelRunner runner;
  CategorizedItemIndex items(space, row_store::GetUnlimitedRowCache(), tuning);
  const std::vector labels{CreateTag({{"lang:a"}}), CreateTag({{"lang:b"}})};
  items.AppendItems(std::vector{CreateItemEntry(0, vectors.data(), ItemVersion::kStaged, labels[0]),
                                CreateItemEntry(1, &vectors[1], ItemVersion::kStaged, labels[1])},
                    runner);
  Labels blocked;
  for (size_t index = 0; index < 100; ++index) blocked.insert(fmt::format("creator:{}", index));
  const std::vector filters{CreateTag({{}, {"lang:a", "lang:b"}}),
                            CreateTag({blocked, {"lang:a", "lang:b"}})};
  const std::vector<uint64_t> ids = CreateIds(2);
  const std::vector bounds(2, Neighbor{1, 0});
  const BallSpan batch{ids, vectors, bounds, filters};
  CategorizedBallIndex balls(space, row_store::GetUnlimitedRowCache(), tuning, items);
  balls.AppendBalls({&batch, 1}, runner);
  EXPECT_EQ(balls.GetExtraCopyCount(), 1);
}

TEST(TagTest, StoresEqualTagsOnceAndFreesThemWithTheirRows) {
  const uint64_t initial_bytes = Tag::GetTotalBytes();
  ParallelRunner runner;
  VersionedItemIndex items({1, Metric::kL2});
  items.InsertItems({CreateIds(1), std::vector{0.0F}, std::vector{CreateTag({{"a"}})}}, runner);
  const uint64_t bytes = Tag::GetTotalBytes();
  EXPECT_GT(bytes, initial_bytes);
  EXPECT_EQ((CreateTag({{"a"}}), Tag::GetTotalBytes()), bytes);
  items.AbortRound();
  EXPECT_EQ(Tag::GetTotalBytes(), initial_bytes);
}

TEST(TagTest, DistinguishesLabelsWithOneHash) {
  std::map<uint32_t, std::string> labels;
  for (size_t index = 0;; ++index) {
    const std::string label = std::to_string(index);
    const Tag tag = CreateTag({{label}});
    const auto [other, is_new] = labels.emplace(tag.GetLabels()[0].hash, label);
    if (is_new) continue;
    // The further labels set all bits of the signatures.
    Labels clause{other->second};
    for (size_t count = 0; count < 1000; ++count) clause.insert(fmt::format("x{}", count));
    EXPECT_FALSE(CreateTag({{}, clause}).AcceptsLabels(tag));
    EXPECT_TRUE(CreateTag({clause}).AcceptsLabels(tag));
    return;
  }
}

TEST(TagTest, RefusesMalformedEncodings) {
  EXPECT_THROW(Tag("\3ab"), Error);
  EXPECT_THROW(Tag(std::string(TagView::kMaxClauseCount + 1, '\0')), Error);
}

}  // namespace
}  // namespace snapknn::index::filtered_join_test
