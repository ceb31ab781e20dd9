// The items of a region, with one index per category. A search skips the categories that fail its filter.
#pragma once

#include <deque>

#include "index/category_map.h"
#include "index/versioned_item_index.h"

namespace snapknn::index {

// The methods are those of VersionedItemIndex. An item stays in the index that it has entered, so index 0
// also has the items that preceded their category, and every search visits it.
class CategorizedItemIndex {
 public:
  CategorizedItemIndex(Space space, row_store::RowCache& cache, const IndexTuning& tuning,
                       EntryObserver observer = {});

  const CategoryMap& GetCategories() const { return categories_; }
  size_t GetSize() const;
  bool HasRows() const { return std::ranges::any_of(indexes_, &VersionedItemIndex::HasRows); }
  bool ContainsItem(uint64_t id) const { return ContainsVersion(id, ItemVersion::kStaged); }
  bool ContainsVersion(uint64_t id, ItemVersion version) const;
  void VisitEntries(RowTable::EntryVisitor visit) const;
  std::vector<float> SampleVectors() const { return indexes_[ListIndexesBySize().front()].SampleVectors(); }
  // See JoinHistory.
  void RecordQueries(std::span<const float> vectors) const;
  // Returns whether so few items can pass `filter` that its ball excludes little of the space.
  bool IsSelective(TagView filter) const;
  // Returns the memory that the labels take beside their tags.
  size_t GetLabelBytes() const;

  void AppendItems(std::span<const NewEntry> items, ParallelRunner& runner);
  void IndexItems(ParallelRunner& runner);
  void IndexPage(size_t upcoming_count, ParallelRunner& runner);
  void RemoveItems(std::span<const uint64_t> ids);
  ErasePass RemoveItemsIf(absl::FunctionRef<bool(uint64_t id)> predicate, ParallelRunner& runner,
                          ErasePass pass = {}, size_t max_count = SIZE_MAX);
  void ExtractItems(size_t max_row_count, absl::FunctionRef<void(std::span<const NewEntry>)> visit,
                    ParallelRunner& runner);
  void CommitRound();
  void AbortRound();
  void PublishItems(ParallelRunner& runner);

  SearchResult SearchCurrent(std::span<const ItemQuery> queries, ParallelRunner& runner,
                             const std::stop_token& stop) const;
  std::vector<std::vector<Neighbor>> SearchPublished(std::span<const ItemQuery> queries,
                                                     ParallelRunner& runner,
                                                     const std::stop_token& stop = {}) const;

 private:
  friend class IndexImageLoader;
  friend class IndexImageWriter;

  using IndexSearch = absl::FunctionRef<SearchResult(const VersionedItemIndex&, std::span<const ItemQuery>)>;

  // Adds indexes until there are `count`.
  void AddIndexes(size_t count);
  // The largest is first.
  std::vector<uint32_t> ListIndexesBySize() const;
  SearchResult SearchIndexes(std::span<const ItemQuery> queries, IndexSearch search) const;

  Space space_;
  row_store::RowCache& cache_;
  IndexTuning tuning_;
  EntryObserver observer_;
  CategoryMap categories_;
  std::deque<VersionedItemIndex> indexes_;  // By category.
};

}  // namespace snapknn::index
