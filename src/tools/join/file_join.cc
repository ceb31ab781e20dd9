#include "tools/join/file_join.h"

#include <algorithm>
#include <future>
#include <optional>
#include <span>
#include <vector>

#include "base/allocator.h"
#include "base/bytes.h"
#include "base/directories.h"
#include "base/thread_pool.h"
#include "index/versioned_item_index.h"
#include "protocol/time_limits.h"
#include "tools/backup/export_files.h"
#include "tools/import/import.h"
#include "tools/import/progress_bar.h"

namespace snapknn::transfer {
namespace {

using NeighborLists = std::vector<std::vector<Neighbor>>;

constexpr size_t kBatchBytes = 1 << 20;
constexpr size_t kMaxGroupBytes = 64 << 20;
// A search reads the codes once per group of users. Its memory follows the list entries of the group.
constexpr size_t kGroupEntriesPerThread = 1 << 19;
constexpr size_t kMinEntriesPerUser = 32;

struct VectorRows {
  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<index::Tag> tags;  // It is empty, or has the labels or the filter of each row.
};

// Omits the items that have expired, as a snapshot does.
VectorRows DecodeLiveRows(const ImportPlan& plan, const PlannedBatch& batch,
                          const formats::TableChunk& chunk) {
  const RowBatch reread_rows = batch.cached_rows ? RowBatch() : RereadRows(plan, batch, chunk);
  const RowBatch& rows = batch.cached_rows ? *batch.cached_rows : reread_rows;
  const size_t dimension = plan.rules.space.dimension;
  VectorRows live_rows;
  live_rows.vectors.reserve(batch.row_count * dimension);
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    const int64_t time_ms = rows.expire_times.empty() ? kNeverExpires : rows.expire_times[row];
    if (batch.is_superseded[row] || plan.IsExpired(time_ms)) continue;
    live_rows.ids.push_back(rows.ids[row]);
    if (!rows.labels.empty()) live_rows.tags.emplace_back(rows.GetLabels().GetRow(row));
    const std::span vector = std::span(rows.vectors).subspan(row * dimension, dimension);
    live_rows.vectors.insert(live_rows.vectors.end(), vector.begin(), vector.end());
  }
  return live_rows;
}

// Visits the rows of `kind` in the order of the files. A group ends with the batch that reaches `group_size`.
void VisitRowGroups(const ImportPlan& plan, RowKind kind, size_t group_size, ParallelRunner& runner,
                    absl::FunctionRef<void(std::span<const VectorRows>)> visit) {
  group_size = std::min(group_size, kMaxGroupBytes / ComputeRowBytes(plan.rules.space.dimension));
  std::vector<const PlannedBatch*> batches;
  for (const PlannedBatch& batch : plan.batches) {
    if (plan.sources[batch.source_index].kind == kind) batches.push_back(&batch);
  }
  ChunkCursor cursor;
  std::vector<VectorRows> group;
  size_t row_count = 0;
  for (size_t first = 0, end = 0; first < batches.size(); first = end) {
    // The text of a chunk may be far larger than its rows, so only one chunk per thread is in memory.
    std::vector<formats::TableChunk> chunks;
    for (; end < batches.size() && chunks.size() < runner.GetThreadCount() && row_count < group_size; ++end) {
      chunks.push_back(cursor.ReadChunk(plan, *batches[end]));
      row_count += batches[end]->row_count;
    }
    group.resize(group.size() + chunks.size());
    const std::span new_rows = std::span(group).last(chunks.size());
    runner.RunTasks(chunks.size(), [&](size_t index) {
      new_rows[index] = DecodeLiveRows(plan, *batches[first + index], chunks[index]);
    });
    if (row_count < group_size && end < batches.size()) continue;
    visit(group);
    group.clear();
    row_count = 0;
  }
}

void LoadItems(const ImportPlan& plan, index::VersionedItemIndex& items, ParallelRunner& runner) {
  ProgressBar progress_bar("Indexing", plan.item_count);
  VisitRowGroups(plan, RowKind::kItem, SIZE_MAX, runner, [&](std::span<const VectorRows> group) {
    std::vector<index::NewEntry> entries;
    for (const VectorRows& rows : group) {
      for (size_t row = 0; row < rows.ids.size(); ++row) {
        entries.push_back(
            index::CreateItemEntry(rows.ids[row], &rows.vectors[row * plan.rules.space.dimension],
                                   index::ItemVersion::kPublished, index::GetRowTag(rows.tags, row)));
      }
    }
    items.AppendItems(entries, runner);
    progress_bar.AddProgress(entries.size());
  });
  items.IndexItems(runner);
}

pb::ExportReply BuildListPage(std::span<const uint64_t> user_ids, const NeighborLists& lists, Metric metric) {
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> item_ids;
  std::vector<double> scores;
  for (const std::vector<Neighbor>& list : lists) {
    lengths.push_back(list.size());
    for (const Neighbor& neighbor : list) {
      item_ids.push_back(neighbor.item_id);
      scores.push_back(ConvertDistanceToScore(metric, neighbor.distance));
    }
  }
  pb::ExportReply page;
  page.set_user_ids(std::string(ViewBytes(user_ids)));
  page.set_list_lengths(std::string(ViewBytes(lengths)));
  page.set_neighbor_ids(std::string(ViewBytes(item_ids)));
  page.set_neighbor_scores(std::string(ViewBytes(scores)));
  return page;
}

// Writes the lists of each group during the search of the next one.
void SearchUsers(const ImportPlan& plan, const index::VersionedItemIndex& items, uint32_t k,
                 ParallelRunner& runner, ExportFiles& files) {
  const Space space = plan.rules.space;
  const size_t group_size =
      runner.GetThreadCount() * kGroupEntriesPerThread / std::max<size_t>(k, kMinEntriesPerUser);
  ProgressBar progress_bar("Joining", plan.user_count);
  std::future<void> pending_write;
  VisitRowGroups(plan, RowKind::kUser, group_size, runner, [&](std::span<const VectorRows> group) {
    std::vector<uint64_t> user_ids;
    std::vector<index::ItemQuery> queries;
    for (const VectorRows& rows : group) {
      user_ids.insert(user_ids.end(), rows.ids.begin(), rows.ids.end());
      for (size_t row = 0; row < rows.ids.size(); ++row)
        queries.push_back({.vector = &rows.vectors[row * space.dimension],
                           .limit = k,
                           .filter = index::GetRowTag(rows.tags, row)});
    }
    NeighborLists lists = items.SearchCurrent(queries, runner, /*stop=*/{}).hits;
    if (pending_write.valid()) pending_write.get();
    pending_write =
        std::async(std::launch::async, [&, user_ids = std::move(user_ids), lists = std::move(lists)] {
          files.AppendPage(BuildListPage(user_ids, lists, space.metric));
          progress_bar.AddProgress(user_ids.size());
        });
  });
  if (pending_write.valid()) pending_write.get();
}

// The rows must be valid for a cluster on Unix time that has no window.
ImportPlan CheckJoinInput(const FileJoinOptions& options) {
  pb::ClusterStatus cluster;
  cluster.set_dimension(ReadFirstDimension(options.input));
  cluster.set_metric(std::string(GetMetricName(options.metric)));
  cluster.set_snapshot_interval_ms(1);
  ImportOptions import_options{
      .input = options.input, .cache_bytes = options.cache_bytes, .thread_count = options.thread_count};
  import_options.input.dimension_origin = "the first row";
  import_options.send.batch_bytes = kBatchBytes;
  return CheckInput(import_options, cluster);
}

}  // namespace

void RunFileJoin(const FileJoinOptions& options) {
  CheckOutputDirectory(options.directory);
  const ImportPlan plan = CheckJoinInput(options);
  SetAllocatorMode(AllocatorMode::kFast);
  ThreadPool pool(options.thread_count);
  index::VersionedItemIndex items(plan.rules.space);
  LoadItems(plan, items, pool);

  CreateDurableDirectory(options.directory);
  ExportFiles files({.directory = options.directory,
                     .list_format = options.list_format,
                     .has_signed_ids = options.input.table.has_signed_ids},
                    {.dimension = plan.rules.space.dimension,
                     .k = options.k,
                     .metric = std::string(GetMetricName(options.metric)),
                     .cutoff_time_ms = plan.now_ms,
                     .user_count = plan.user_count,
                     .item_count = items.GetSize(),
                     .export_time_ms = plan.now_ms},
                    /*offsets=*/{});
  SearchUsers(plan, items, options.k, pool, files);
  files.Commit();
  fmt::print("Wrote the lists of {} users over {} items to {}.\n", plan.user_count, items.GetSize(),
             options.directory.string());
}

}  // namespace snapknn::transfer
