#include "engine/shard/item_shard.h"

#include "base/error.h"
#include "engine/rows/vector_growth.h"

namespace snapknn::engine {
namespace {

constexpr size_t kBlockSize = 64;
constexpr size_t kPrefetchDistance = 8;

}  // namespace

std::optional<row_store::RowId> ItemShard::FindPublishedRow(uint64_t id) const {
  const std::optional<row_store::RowId> live_row = FindLiveRow(id);
  if (live_row && items_[*live_row].version == index::ItemVersion::kPublished) return live_row;
  return removed_published_rows_.FindValue(id, [&](row_store::RowId row) { return items_[row].id; });
}

std::vector<row_store::RowId> ItemShard::FindRows(absl::FunctionRef<bool(const Item&)> is_selected) const {
  std::vector<row_store::RowId> rows;
  for (row_store::RowId row = 0; row < items_.GetSize(); ++row) {
    const Item& item = items_[row];
    if (item.IsLiveOrPublished() && is_selected(item)) rows.push_back(row);
  }
  return rows;
}

std::vector<row_store::RowId> ItemShard::TakeNextHotRows(size_t limit) {
  if (hot_count_ == 0) return {};
  std::vector<row_store::RowId> rows = hot_rows_.ListSlots(limit, next_hot_row_);
  if (rows.empty()) rows = hot_rows_.ListSlots(limit);
  next_hot_row_ = rows.back() + 1;
  return rows;
}

// The negative expire times, which never expire, convert to the largest values.
void ItemShard::LowerBlockTime(row_store::RowId row) {
  uint64_t& block_time = block_times_[row / kBlockSize];
  block_time = std::min(block_time, static_cast<uint64_t>(items_[row].expire_time_ms));
}

std::vector<uint64_t> ItemShard::FindExpiredItems(int64_t cutoff_time_ms, size_t limit) {
  std::vector<uint64_t> ids;
  for (size_t block = 0; block < block_times_.size() && ids.size() < limit; ++block) {
    if (!IsExpired(static_cast<int64_t>(block_times_[block]), cutoff_time_ms)) continue;
    block_times_[block] = UINT64_MAX;
    for (size_t row = block * kBlockSize; row < std::min((block + 1) * kBlockSize, items_.GetSize()); ++row) {
      if (!items_[row].is_live) continue;
      LowerBlockTime(row);
      if (IsExpired(items_[row].expire_time_ms, cutoff_time_ms)) ids.push_back(uint64_t{items_[row].id});
    }
  }
  ids.resize(std::min(ids.size(), limit));
  std::ranges::sort(ids);
  return ids;
}

std::vector<float> ItemShard::ReadVectors(std::span<const row_store::RowId> rows) const {
  std::vector<float> vectors(rows.size() * GetDimension());
  vectors_.ReadRows(rows, std::as_writable_bytes(std::span(vectors)));
  return vectors;
}

void ItemShard::RemoveItem(uint64_t id) {
  const std::optional<row_store::RowId> row = FindLiveRow(id);
  SNAPKNN_CHECK(row.has_value());
  Item& item = items_[*row];
  live_rows_.GetStripe(id).EraseValue(id, *row);
  --item_count_;
  label_bytes_ -= GetLabels(*row).GetBytes().size();
  removed_rows_.push_back(*row);
  item.is_live = false;
  hot_count_ -= item.is_hot;
  if (item.is_hot) hot_rows_.RemoveSlot(*row);
  if (item.version == index::ItemVersion::kUnpublished) return unpublished_rows_.RemoveSlot(*row);
  item.version = index::ItemVersion::kRemovedButPublished;
  removed_published_rows_.InsertValue(id, *row, [&](row_store::RowId other) { return items_[other].id; });
}

void ItemShard::IndexRows(std::span<const uint64_t> ids, std::span<const row_store::RowId> rows,
                          ParallelRunner& runner) {
  const size_t task_count = std::min({runner.GetThreadCount(), kStripeCount, ids.size()});
  std::vector<std::vector<uint32_t>> indices_by_task(task_count);
  for (uint32_t index = 0; index < ids.size(); ++index)
    indices_by_task[live_rows_.GetStripeIndex(ids[index]) * task_count / kStripeCount].push_back(index);
  runner.RunTasks(task_count, [&](size_t task) {
    const std::vector<uint32_t>& indices = indices_by_task[task];
    for (size_t position = 0; position < indices.size(); ++position) {
      CountIterationAndYield();
      live_rows_.PrefetchId(ids[indices[std::min(position + kPrefetchDistance, indices.size() - 1)]]);
      const uint64_t id = ids[indices[position]];
      SNAPKNN_CHECK(!FindLiveRow(id));
      live_rows_.GetStripe(id).InsertValue(id, rows[indices[position]],
                                           [&](row_store::RowId other) { return items_[other].id; });
    }
  });
}

std::vector<row_store::RowId> ItemShard::ApplyChanges(const ItemChanges& changes, ParallelRunner& runner) {
  for (const uint64_t id : changes.removed_ids) RemoveItem(id);

  std::vector<row_store::RowId> rows(changes.inserted.GetSize());
  std::vector<const std::byte*> sources(rows.size());
  for (size_t index = 0; index < rows.size(); ++index)
    sources[index] =
        std::as_bytes(std::span(changes.inserted.vectors)).data() + index * vectors_.GetRowBytes();
  vectors_.AddRows(sources, rows, runner);
  items_.GrowToSize(vectors_.GetRowIdLimit());
  GrowVector(block_times_, (items_.GetSize() + kBlockSize - 1) / kBlockSize, UINT64_MAX);
  for (size_t index = 0; index < rows.size(); ++index) {
    CountIterationAndYield();
    const uint64_t id = changes.inserted.ids[index];
    const ItemState& state = changes.inserted.attributes[index];
    const index::TagView labels = changes.inserted.GetTag(index);
    labels_.SetTag(rows[index], labels);
    label_bytes_ += labels.GetBytes().size();
    max_label_bytes_ = std::max<uint64_t>(max_label_bytes_, labels.GetBytes().size());
    items_[rows[index]] = {
        id,
        state.expire_time_ms,
        state.is_published ? index::ItemVersion::kPublished : index::ItemVersion::kUnpublished,
        state.is_hot,
        true,
        static_cast<index::RowChecksum>(
            index::ComputeVectorChecksum({sources[index], vectors_.GetRowBytes()}) ^ labels.GetChecksum())};
    ++item_count_;
    LowerBlockTime(rows[index]);
    hot_count_ += state.is_hot;
    if (state.is_hot) hot_rows_.AddSlot(rows[index]);
    if (!state.is_published) unpublished_rows_.AddSlot(rows[index]);
  }
  IndexRows(changes.inserted.ids, rows, runner);

  if (!changes.window_end_ms) return rows;
  for (const row_store::RowId row : unpublished_rows_.ListSlots()) {
    Item& item = items_[row];
    if (item.expire_time_ms == kWindowNotStarted) item.expire_time_ms = *changes.window_end_ms;
    item.version = index::ItemVersion::kPublished;
    LowerBlockTime(row);
    unpublished_rows_.RemoveSlot(row);
  }
  return rows;
}

void ItemShard::MarkPublished() {
  for (const row_store::RowId row : removed_rows_) items_[row].version = index::ItemVersion::kUnpublished;
  removed_published_rows_ = {};
}

void ItemShard::ReclaimVersions() {
  std::erase_if(removed_rows_, [&](row_store::RowId row) {
    if (items_[row].version == index::ItemVersion::kRemovedButPublished) return false;
    vectors_.FreeRow(row);
    labels_.SetTag(row, {});
    return true;
  });
}

}  // namespace snapknn::engine
