// A loaded image has the entries and the join results of the saved indexes, whatever changed during the
// writing.
#include "index/index_image.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/probe.h"
#include "base/thread_pool.h"
#include "testing/memory_scratch_file.h"
#include "testing/test_vectors.h"

namespace snapknn::index::index_image_test {
namespace {

using Entries = std::set<std::tuple<uint64_t, ViewSet, RowChecksum>>;
using Lists = std::map<uint64_t, std::vector<Neighbor>>;

constexpr uint32_t kDimension = 20;
constexpr uint32_t kLimit = 6;
constexpr size_t kSectionBytes = 20'000;

struct Indexes {
  Indexes(Space space, row_store::RowCache& cache, const IndexTuning& tuning)
      : items(space, cache, tuning), balls(space, cache, tuning, items) {}

  CategorizedItemIndex items;
  CategorizedBallIndex balls;
};

Entries ListEntries(const auto& index) {
  Entries entries;
  index.VisitEntries(
      [&](uint64_t id, ViewSet views, RowChecksum checksum) { entries.emplace(id, views, checksum); });
  return entries;
}

std::string EncodeLabel(const std::string& label) { return static_cast<char>(label.size()) + label; }

// The flag gives the indexes cones instead of separate cells.
class IndexImageTest : public testing::TestWithParam<std::tuple<Metric, bool>> {
 protected:
  IndexImageTest() { cache_.SetBudget(300'000); }

  std::string DrawLanguage() { return EncodeLabel(fmt::format("lang:{}", random_() % (1 + random_() % 5))); }
  // Some vectors repeat, so that rows are shared.
  std::vector<float> DrawVectors(size_t count) {
    std::vector<float> vectors = generator_.DrawVectors(count);
    for (size_t row = 0; row < count; row += 9)
      std::copy_n(&queries_[random_() % 4 * kDimension], kDimension, &vectors[row * kDimension]);
    return vectors;
  }
  // Returns distinct IDs, most of which were used before.
  std::vector<uint64_t> DrawIds(size_t count) {
    id_limit_ += count;
    std::set<uint64_t> ids;
    while (ids.size() < count) ids.insert(random_() % id_limit_);
    return {ids.begin(), ids.end()};
  }

  void StageItems(size_t count) {
    const std::vector<uint64_t> ids = DrawIds(count);
    const std::vector<float> vectors = DrawVectors(count);
    saved_.items.RemoveItems(ids);
    std::vector<Tag> labels;
    std::vector<NewEntry> entries;
    for (size_t row = 0; row < count; ++row) {
      labels.emplace_back(row % 3 == 0 ? "" : DrawLanguage());
      if (row % 10 != 1)
        entries.push_back(
            CreateItemEntry(ids[row], &vectors[row * kDimension], ItemVersion::kStaged, labels[row]));
    }
    saved_.items.AppendItems(entries, pool_);
    saved_.items.IndexItems(pool_);
  }
  void ReplaceBalls(size_t count) {
    const std::vector<uint64_t> ids = DrawIds(count);
    const std::vector<float> vectors = DrawVectors(count);
    std::vector<Neighbor> bounds;
    std::vector<Tag> filters;
    for (size_t row = 0; row < count; ++row) {
      const double distance =
          ComputeDistance(space_, &vectors[row * kDimension], &queries_[row % 3 * kDimension]);
      bounds.push_back(row % 50 == 1 ? kUnbounded : Neighbor{distance, UINT64_MAX});
      const std::set<std::string> clause{DrawLanguage(), DrawLanguage()};
      filters.emplace_back(row % 3 == 0 ? "" : '\0' + fmt::format("{}", fmt::join(clause, "")));
    }
    saved_.balls.RemoveBalls(ids);
    const BallSpan balls{ids, vectors, bounds, filters};
    saved_.balls.AppendBalls({&balls, 1}, pool_);
    saved_.balls.IndexBalls(pool_);
  }
  void CommitRound(size_t count, bool publishes) {
    StageItems(count);
    saved_.items.CommitRound();
    ReplaceBalls(count / 2);
    if (publishes) saved_.items.PublishItems(pool_);
  }

  void WriteSections(IndexImageWriter& writer, size_t max_bytes) {
    std::ranges::move(writer.WriteSections(max_bytes, /*may_finish=*/true, pool_),
                      std::back_inserter(sections_));
  }
  void WriteImage() {
    IndexImageWriter writer(saved_.items, saved_.balls, kSectionBytes);
    while (!writer.IsFinished()) WriteSections(writer, SIZE_MAX);
  }
  void LoadImage(const std::function<bool(uint64_t)>& is_selected = {}) {
    loaded_.emplace(space_, cache_, tuning_);
    IndexImageLoader loader(
        loaded_->items, loaded_->balls, sections_.size(), [&](uint32_t index) { return sections_.at(index); },
        is_selected);
    while (!loader.LoadSections(3, pool_)) {
    }
  }
  void IndexLoadedRows() {
    loaded_->items.IndexItems(pool_);
    loaded_->balls.IndexBalls(pool_);
  }

  // Returns the hits in the current view, in the published one, and of a match.
  std::array<Lists, 3> JoinQueries(const Indexes& indexes) {
    std::array<Lists, 3> lists;
    std::vector<ItemQuery> queries;
    for (size_t row = 0; row < query_ids_.size(); ++row)
      queries.push_back(
          {.vector = &queries_[row * kDimension], .limit = kLimit, .filter = query_filters_[row % 2]});
    const auto current_hits = indexes.items.SearchCurrent(queries, pool_, {}).hits;
    const auto published_hits = indexes.items.SearchPublished(queries, pool_);
    for (size_t row = 0; row < queries.size(); ++row) {
      lists[0][row] = current_hits[row];
      lists[1][row] = published_hits[row];
    }
    Mutex mutex;
    const auto add_hits = [&](std::span<const Hit> hits) {
      const MutexLock lock(mutex);
      for (const Hit& hit : hits) lists[2][hit.user_id].push_back(hit.neighbor);
    };
    std::vector<Tag> labels;
    for (size_t row = 0; row < 40; ++row) labels.emplace_back(EncodeLabel(fmt::format("lang:{}", row % 5)));
    const ItemSpan items{std::span(query_ids_).first(40), std::span(queries_).first(40 * kDimension), labels};
    add_hits(indexes.balls.MatchItems(items, {1000, pool_}, SIZE_MAX, add_hits).hits);
    for (auto& [id, hits] : lists[2]) std::ranges::sort(hits);
    return lists;
  }
  void ExpectEqualIndexes() {
    EXPECT_TRUE(ListEntries(loaded_->items) == ListEntries(saved_.items));
    EXPECT_TRUE(ListEntries(loaded_->balls) == ListEntries(saved_.balls));
    EXPECT_EQ(loaded_->balls.GetExtraCopyCount(), saved_.balls.GetExtraCopyCount());
    EXPECT_TRUE(JoinQueries(*loaded_) == JoinQueries(saved_));
  }

  const Space space_{kDimension, std::get<0>(GetParam())};
  const bool has_cones_ = std::get<1>(GetParam());
  const IndexTuning tuning_{.min_rows_per_component = 16,
                            .rows_per_cone = 100,
                            .min_cone_count = has_cones_ ? 1 : IndexTuning().min_cone_count,
                            .max_box_fraction_for_cones = 1,
                            .min_cone_cosine = -1,
                            .max_turnover = 1,
                            .migrated_rows_per_thread = 50,
                            .category_prefix = "lang:",
                            .min_category_item_count = 300};
  ThreadPool pool_{3};
  row_store::RowCache cache_{std::make_unique<row_store::MemoryScratchFile>(), 4096};
  std::mt19937_64 random_{1};
  VectorGenerator generator_{kClusters, kDimension, 1, has_cones_ ? 3000U : 16U};
  const std::vector<uint64_t> query_ids_ = CreateIds(1000);
  const std::vector<float> queries_ = generator_.DrawVectors(query_ids_.size());
  const std::array<Tag, 2> query_filters_{Tag(), Tag('\0' + EncodeLabel("lang:1"))};
  uint64_t id_limit_ = 0;
  Indexes saved_{space_, cache_, tuning_};
  std::optional<Indexes> loaded_;
  std::vector<std::string> sections_;
};

TEST_P(IndexImageTest, EmptyIndexesLoad) {
  WriteImage();
  LoadImage();
  ExpectEqualIndexes();
}

TEST_P(IndexImageTest, UnchangedIndexesLoadWithAllCodes) {
  const uint64_t old_count = GetProbeCounts()["cones_trained"];
  CommitRound(20'000, /*publishes=*/true);
  ASSERT_EQ(GetProbeCounts()["cones_trained"] > old_count, has_cones_);
  CommitRound(1000, /*publishes=*/false);
  ASSERT_GT(saved_.balls.GetExtraCopyCount(), 0);
  WriteImage();
  // A row without codes is invisible until it is indexed.
  LoadImage();
  ExpectEqualIndexes();

  saved_.items.PublishItems(pool_);
  loaded_->items.PublishItems(pool_);
  const std::vector<uint64_t> ids = DrawIds(15'000);
  for (Indexes* indexes : {&saved_, &*loaded_}) {
    indexes->items.RemoveItems(ids);
    indexes->balls.RemoveBalls(ids);
  }
  ExpectEqualIndexes();
}

TEST_P(IndexImageTest, ImageHasTheStateOfTheLastCall) {
  const uint64_t old_count = GetProbeCounts()["image_row_rewritten"];
  CommitRound(6000, /*publishes=*/true);
  IndexImageWriter writer(saved_.items, saved_.balls, kSectionBytes);
  for (size_t round = 0; !writer.IsFinished(); ++round) {
    CommitRound(round % 8 == 3 && round < 60 ? 3000 : 40, round % 3 == 0);
    StageItems(30);
    WriteSections(writer, kSectionBytes);
    ASSERT_FALSE(writer.IsFinished());
    round % 2 == 0 ? saved_.items.AbortRound() : saved_.items.CommitRound();
    WriteSections(writer, round < 60 ? kSectionBytes : 5 * kSectionBytes);
  }
  EXPECT_GT(GetProbeCounts()["image_row_rewritten"], old_count);
  LoadImage();
  IndexLoadedRows();
  ExpectEqualIndexes();
}

TEST_P(IndexImageTest, RefitMayStartAfterAnySection) {
  const uint64_t old_count = GetProbeCounts()["image_subtree_replaced"];
  for (size_t call_count = 1; call_count < 20; ++call_count) {
    id_limit_ = 0;
    sections_.clear();
    CommitRound(1500, /*publishes=*/true);
    IndexImageWriter writer(saved_.items, saved_.balls, kSectionBytes);
    while (sections_.size() < call_count && !writer.IsFinished()) WriteSections(writer, 1);
    if (writer.IsFinished()) break;
    CommitRound(3000, /*publishes=*/false);
    while (!writer.IsFinished()) WriteSections(writer, SIZE_MAX);
    LoadImage();
    IndexLoadedRows();
    ExpectEqualIndexes();
  }
  EXPECT_GT(GetProbeCounts()["image_subtree_replaced"], old_count);
}

TEST_P(IndexImageTest, RefitOfTheBallsKeepsTheJoinResults) {
  CommitRound(3000, /*publishes=*/true);
  saved_.balls.RemoveBallsIf([](uint64_t id) { return id % 7 == 0; }, pool_);
  for (const bool refits_balls : {false, true}) {
    sections_.clear();
    IndexImageWriter writer(saved_.items, saved_.balls, kSectionBytes, refits_balls);
    while (!writer.IsFinished()) WriteSections(writer, SIZE_MAX);
    EXPECT_NE(writer.HasOutdatedBallFit(), refits_balls);
    LoadImage();
    ExpectEqualIndexes();
  }
}

TEST_P(IndexImageTest, LoadOmitsTheIdsThatAreNotSelected) {
  CommitRound(8000, /*publishes=*/true);
  CommitRound(1000, /*publishes=*/false);
  WriteImage();
  const auto is_omitted = [](uint64_t id) { return id % 3 != 0; };
  LoadImage(std::not_fn(is_omitted));
  saved_.items.RemoveItemsIf(is_omitted, pool_);
  saved_.balls.RemoveBallsIf(is_omitted, pool_);
  ExpectEqualIndexes();
}

TEST_P(IndexImageTest, WriterGivesUpIfRowsChangeFasterThanItWrites) {
  CommitRound(2000, /*publishes=*/true);
  IndexImageWriter writer(saved_.items, saved_.balls, kSectionBytes);
  const auto write_beside_rounds = [&] {
    for (size_t round = 0; round < 1000 && !writer.IsFinished(); ++round) {
      id_limit_ = 0;
      CommitRound(2000, /*publishes=*/true);
      WriteSections(writer, 2 * kSectionBytes);
    }
  };
  EXPECT_THROW(write_beside_rounds(), Error);
}

INSTANTIATE_TEST_SUITE_P(
    Metrics, IndexImageTest,
    testing::Combine(testing::Values(Metric::kL2, Metric::kInnerProduct, Metric::kCosine), testing::Bool()));

}  // namespace
}  // namespace snapknn::index::index_image_test
