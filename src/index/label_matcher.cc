#include "index/label_matcher.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "base/probe.h"
#include "base/scheduling.h"
#include "index/hit_collector.h"
#include "index/label_postings.h"
#include "index/stored_rows.h"
#include "index/versioned_item_index.h"

namespace snapknn::index {
namespace {

// A search of an index costs about as much as this many scores.
constexpr size_t kMaxScoredItemCount = 256;

// Numbers the distinct tags in the order of their first use, and lists the members of each.
struct TagGroups {
  void AddMember(TagView tag, uint32_t member) {
    CountIterationAndYield();
    const auto [entry, is_new] = indices.try_emplace(tag, groups.size());
    if (is_new) groups.push_back({tag});
    groups[entry->second].members.push_back(member);
  }

  struct Group {
    TagView tag;
    absl::InlinedVector<uint32_t, 2> members = {};
  };

  absl::flat_hash_map<TagView, uint32_t> indices;
  std::vector<Group> groups;
};

class LabelMatch {
 public:
  LabelMatch(const RowTable& table, Space space, ItemSpan items, const JoinOptions& options,
             size_t thread_bytes, const HitHandler& handle_hits)
      : table_(table),
        space_(space),
        items_(items),
        options_(options),
        max_hit_count_(thread_bytes / sizeof(Hit) / 2),
        handle_hits_(handle_hits) {
    for (uint32_t item = 0; item < items.ids.size(); ++item)
      label_sets_.AddMember(GetRowTag(items.labels, item), item);
    for (uint32_t index = 0; index < label_sets_.groups.size(); ++index)
      postings_.AddRow(index, label_sets_.groups[index].tag);
  }

  // The tasks take turns at the filters, and share the balls of a frequent one.
  JoinResult MatchBalls(const TagGroups& filters) {
    const size_t task_count = options_.runner.GetThreadCount();
    std::vector<JoinResult> results(task_count + 1);
    std::vector<std::vector<RowId>> searched_rows(task_count);
    options_.runner.RunTasks(task_count, [&](size_t task) {
      for (size_t index = 0; index < filters.groups.size() && !options_.stop.stop_requested(); ++index) {
        const auto& [filter, members] = filters.groups[index];
        const size_t part_count = members.size() > kMaxScoredItemCount ? task_count : 1;
        const size_t part = (task + index) % task_count;
        if (part >= part_count) continue;
        const size_t first = part * members.size() / part_count;
        MatchFilter(filter,
                    std::span(members).subspan(first, (part + 1) * members.size() / part_count - first),
                    results[task], searched_rows[task]);
      }
    });
    for (const std::vector<RowId>& rows : searched_rows) SearchItems(rows, results.back());
    return CombineResults(std::move(results));
  }

 private:
  // Returns the indices of the items that pass, or more than `max_count` of them.
  std::vector<uint32_t> FindPassingItems(TagView filter, size_t max_count) const {
    std::vector<uint32_t> items;
    const auto add_items = [&](uint32_t index) {
      CountIterationAndYield();
      const auto& [labels, members] = label_sets_.groups[index];
      if (filter.AcceptsLabels(labels))
        items.insert(items.end(), members.begin(), members.begin() + std::min(members.size(), max_count + 1));
      return items.size() <= max_count;
    };
    // Without a clause, or with frequent labels, the first sets usually yield enough items.
    if (const auto indices = postings_.FindRows(filter, label_sets_.groups.size() / 8)) {
      for (size_t rank = 0; rank < indices->size() && add_items((*indices)[rank]);) ++rank;
    } else {
      for (uint32_t index = 0; index < label_sets_.groups.size() && add_items(index);) ++index;
    }
    return items;
  }

  // Adds the hits of the balls at `rows` to `result`, or else the balls to `searched_rows`.
  void MatchFilter(TagView filter, std::span<const RowId> rows, JoinResult& result,
                   std::vector<RowId>& searched_rows) const {
    const size_t max_count = options_.marks_bursts ? options_.limit : kMaxScoredItemCount;
    const std::vector<uint32_t> items = FindPassingItems(filter, max_count);
    if (items.empty()) return;
    if (items.size() > max_count) {
      if (!options_.marks_bursts)
        return void(searched_rows.insert(searched_rows.end(), rows.begin(), rows.end()));
      for (const RowId row : rows) AddHits(row, {&kBurstMarker, 1}, result);
      return;
    }
    CountProbe("ball_matched_by_labels");

    constexpr size_t kBatchSize = 64;
    for (size_t first = 0; first < rows.size(); first += kBatchSize) {
      const std::span batch = rows.subspan(first, std::min(kBatchSize, rows.size() - first));
      const StoredRows balls(table_, batch, space_, RowKind::kUser);
      for (size_t index = 0; index < batch.size(); ++index) {
        HitCollector collector(balls.GetBound(space_, index), options_.limit);
        for (const uint32_t item : items) {
          const Neighbor hit{
              ComputeDistance(space_, balls.vectors[index], &items_.vectors[size_t{item} * space_.dimension]),
              items_.ids[item]};
          if (hit <= collector.GetBound()) collector.AddHit(hit);
        }
        AddHits(batch[index], collector.SortHits(), result);
      }
    }
    result.read_vector_count += rows.size();
  }

  void SearchItems(std::span<const RowId> rows, JoinResult& result) {
    const size_t batch_size = std::clamp<size_t>(max_hit_count_ / options_.limit, 1, 4096);
    for (size_t first = 0; first < rows.size() && !options_.stop.stop_requested(); first += batch_size) {
      const std::span batch = rows.subspan(first, std::min(batch_size, rows.size() - first));
      const StoredRows balls(table_, batch, space_, RowKind::kUser);
      std::vector<ItemQuery> queries;
      for (size_t index = 0; index < batch.size(); ++index) {
        queries.push_back({.vector = balls.vectors[index],
                           .limit = options_.limit,
                           .bound = balls.GetBound(space_, index),
                           .filter = table_.GetTag(batch[index])});
      }
      if (!item_index_) {
        CountProbe("new_items_searched_for_filters");
        item_index_.emplace(space_, table_.GetStore().GetCache());
        item_index_->GetJoinHistory().RecordQueries(batch.size(),
                                                    [&](size_t ball) { return balls.vectors[ball]; });
        item_index_->InsertItems(items_, options_.runner);
      }
      const SearchResult search = item_index_->SearchCurrent(queries, options_.runner, options_.stop);
      result.scanned_pair_count += search.scanned_pair_count;
      for (size_t index = 0; index < batch.size(); ++index) AddHits(batch[index], search.hits[index], result);
    }
  }

  void AddHits(RowId row, std::span<const Neighbor> hits, JoinResult& result) const {
    table_.VisitIds(row, kCurrentView, [&](uint64_t user_id) {
      for (const Neighbor& hit : hits) result.hits.push_back({user_id, hit});
      if (result.hits.size() > max_hit_count_) handle_hits_(std::exchange(result.hits, {}));
      return !hits.empty();
    });
  }

  const RowTable& table_;
  const Space space_;
  const ItemSpan items_;
  const JoinOptions& options_;
  const size_t max_hit_count_;
  const HitHandler& handle_hits_;
  TagGroups label_sets_;
  LabelPostings postings_{SIZE_MAX};  // Its rows are indices into label_sets_.
  std::optional<VersionedItemIndex> item_index_;
};

}  // namespace

JoinResult MatchByLabels(const RowTable& table, Space space, ItemSpan items, const JoinOptions& options,
                         size_t thread_bytes, const HitHandler& handle_hits) {
  TagGroups filters;
  table.VisitUnindexedRows([&](RowId row) { filters.AddMember(table.GetTag(row), row); });
  if (filters.groups.empty()) return {};
  return LabelMatch(table, space, items, options, thread_bytes, handle_hits).MatchBalls(filters);
}

}  // namespace snapknn::index
