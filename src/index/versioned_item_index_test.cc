// Compares the item index with a model of its three states, while its vectors move to and from a scratch
// file.
#include "index/versioned_item_index.h"

#include <gtest/gtest.h>

#include "testing/memory_scratch_file.h"
#include "testing/test_vectors.h"

namespace snapknn::index::versioned_item_index_test {
namespace {

using Items = std::map<uint64_t, std::vector<float>>;

std::vector<Neighbor> SearchModel(const Items& items, Space space, const ItemQuery& query) {
  std::vector<Neighbor> hits;
  for (const auto& [id, vector] : items) {
    const Neighbor key{ComputeDistance(space, query.vector, vector.data()), id};
    if (key <= query.bound && key > query.after && std::ranges::count(query.excluded_ids, id) == 0)
      hits.push_back(key);
  }
  std::ranges::sort(hits);
  hits.resize(std::min<size_t>(hits.size(), query.limit));
  return hits;
}

class VersionedItemIndexTest : public testing::TestWithParam<std::tuple<Metric, int>> {
 protected:
  // A third of the vectors are copies, and some of the inner product's queries are zero.
  std::vector<float> DrawVector(bool is_query) {
    if (is_query && space.metric == Metric::kInnerProduct && random() % 5 == 0)
      return std::vector<float>(space.dimension);
    if (random() % 3 == 0) return VectorGenerator(shape, space.dimension, random() % 6).DrawVectors(1);
    return generator.DrawVectors(1);
  }

  void StageChanges(size_t count) {
    std::vector<uint64_t> removed_ids;
    std::vector<uint64_t> ids;
    std::vector<float> vectors;
    while (removed_ids.size() < count) current.erase(removed_ids.emplace_back(random() % 1500));
    for (size_t attempt = 0; attempt < count; ++attempt) {
      const auto [item, is_new] = current.emplace(random() % 1500, DrawVector(false));
      if (!is_new) continue;
      ids.push_back(item->first);
      vectors.insert(vectors.end(), item->second.begin(), item->second.end());
    }
    index.RemoveItems(removed_ids);
    index.InsertItems({ids, vectors}, runner);
  }

  // Every other shape is refitted all the time, so that most searches span two generations.
  VersionedItemIndex CreateIndex() {
    const IndexTuning refit_tuning{.max_turnover = 0.1, .migrated_rows_per_thread = 20};
    return VersionedItemIndex(space, cache, kernel::GetDefaultFilterKernel(),
                              shape % 2 == 0 ? refit_tuning : IndexTuning{});
  }

  void RebuildIndex() {
    index = CreateIndex();
    std::vector<NewEntry> entries;
    for (const auto& [id, vector] : published) {
      const bool is_live = committed.contains(id) && committed[id] == vector;
      entries.push_back(CreateItemEntry(
          id, vector.data(), is_live ? ItemVersion::kPublished : ItemVersion::kRemovedButPublished));
    }
    for (const auto& [id, vector] : committed) {
      if (!published.contains(id) || published[id] != vector)
        entries.push_back(CreateItemEntry(id, vector.data(), ItemVersion::kUnpublished));
    }
    index.AppendItems(entries, runner);
    index.IndexItems(runner);
  }

  // The bound and the `after` key lie exactly on items, and most of the best items are excluded.
  void CheckSearch(bool is_published) {
    const Items& items = is_published ? published : current;
    const std::vector<float> vector = DrawVector(true);
    const std::vector<Neighbor> all = SearchModel(items, space, {vector.data(), UINT32_MAX});
    ItemQuery query{vector.data(), static_cast<uint32_t>(random() % 8 == 0 ? 1000 : 1 + random() % 20)};
    std::vector<uint64_t> excluded_ids;
    for (size_t count = all.empty() ? 0 : random() % 2 * 80; count > 0; --count)
      excluded_ids.push_back(all[random() % std::min<size_t>(all.size(), 40)].item_id);
    std::ranges::sort(excluded_ids);
    query.excluded_ids = excluded_ids;
    if (!all.empty() && random() % 3 == 0) query.bound = all[random() % 60 % all.size()];
    if (!all.empty() && is_published && random() % 2 == 0) query.after = all[random() % all.size()];
    std::vector<Neighbor> hits;
    if (is_published) {
      hits = index.SearchPublished({&query, 1}, runner).front();
    } else {
      const uint64_t user_id = 1;
      for (const Hit& hit : index
                                .SearchBalls({{&user_id, 1}, vector, {&query.bound, 1}},
                                             {query.limit, runner}, {&query.excluded_ids, 1})
                                .hits)
        hits.push_back(hit.neighbor);
    }
    ASSERT_EQ(hits, SearchModel(items, space, query));
  }

  const Space space{12, std::get<0>(GetParam())};
  const Shape shape = static_cast<Shape>(std::get<1>(GetParam()));
  std::mt19937_64 random{shape};
  VectorGenerator generator{shape, space.dimension, 0};
  ParallelRunner runner;
  row_store::RowCache cache{std::make_unique<row_store::MemoryScratchFile>(), 512};
  VersionedItemIndex index = CreateIndex();
  Items current;
  Items committed;
  Items published;
};

TEST_P(VersionedItemIndexTest, EqualsAModelOfItsStates) {
  for (size_t round = 0; round < 30; ++round) {
    SCOPED_TRACE(round);
    cache.SetBudget(random() % 50'000);
    cache.RebalanceChunks();
    StageChanges(random() % 1000);
    ASSERT_EQ(index.GetSize(), current.size());
    for (size_t query = 0; query < 12; ++query) ASSERT_NO_FATAL_FAILURE(CheckSearch(query % 2 == 0));
    if (random() % 4 == 0) {
      index.AbortRound();
      current = committed;
    } else {
      index.CommitRound();
      committed = current;
    }
    if (random() % 3 == 0) {
      index.PublishItems(runner);
      published = committed;
    }
    if (round % 11 == 10) RebuildIndex();
    if (round % 7 != 6) continue;
    index.RemoveItemsIf([](uint64_t id) { return id % 3 == 0; }, runner);
    for (Items* items : {&current, &committed, &published})
      std::erase_if(*items, [](const auto& item) { return item.first % 3 == 0; });
  }
  EXPECT_GT(cache.GetStatistics().file_read_row_count, 0);
  for (const auto& [id, vector] : current) index.RemoveItems({&id, 1});
  index.CommitRound();
  index.PublishItems(runner);
  for (size_t call = 0; call < 30; ++call) cache.RebalanceChunks();
  EXPECT_EQ(cache.GetResidentBytes() + cache.GetSpilledBytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(AllShapes, VersionedItemIndexTest,
                         testing::Combine(testing::Values(Metric::kL2, Metric::kInnerProduct,
                                                          Metric::kCosine),
                                          testing::Range<int>(0, kShapeCount)));

}  // namespace
}  // namespace snapknn::index::versioned_item_index_test
