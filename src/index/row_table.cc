#include "index/row_table.h"

#include <xxhash.h>

#include <cstring>

#include "base/error.h"
#include "base/scheduling.h"
#include "index/aligned_vector.h"

namespace snapknn::index {
namespace {

constexpr size_t kPrefetchDistance = 8;
constexpr ViewSet kSearchableViews = GetViewBit(kSearchableViewCount) - 1;

bool HasView(ViewSet views, size_t view) { return (views & GetViewBit(view)) != 0; }

}  // namespace

std::optional<RowTable::EntryIndex> RowTable::FindEntry(uint64_t id, ViewSet views) const {
  return id_table_.FindValueIf(
      id, [&](EntryIndex index) { return GetEntry(index).id == id && (GetEntry(index).views & views) != 0; });
}

std::optional<RowId> RowTable::FindRow(uint64_t id) const {
  const std::optional<EntryIndex> index = FindEntry(id, GetViewBit(kCurrentView));
  return index ? std::optional(GetRow(*index)) : std::nullopt;
}

ViewSet RowTable::GetViews(RowId row) const {
  if (row_entries_[row].views != kSharedRow) return row_entries_[row].views & kSearchableViews;
  ViewSet views = 0;
  for (size_t view = 0; view < kSearchableViewCount; ++view)
    views |= GetSharedRow(row).ids[view].empty() ? 0 : GetViewBit(view);
  return views;
}

void RowTable::ReserveEntries(size_t count) {
  constexpr size_t kRowsPerRecentRow = 8;
  constexpr size_t kMaxRecentRowCount = 1 << 16;
  const size_t entry_count = id_table_.GetSize() + count;
  id_table_.FitCapacity(entry_count, GetIdGetter());
  recent_rows_.resize(
      std::bit_ceil(std::clamp<size_t>(entry_count / kRowsPerRecentRow, 64, kMaxRecentRowCount)));
}

void RowTable::AddEntries(std::span<const uint64_t> ids, std::span<const std::byte> rows, ViewSet views) {
  const size_t row_bytes = store_.GetRowBytes();
  SNAPKNN_CHECK(rows.size() == ids.size() * row_bytes);
  // The rows that have no likely copy are added in runs, which lets the store batch its writes.
  std::vector<uint64_t> run_hashes;
  const auto add_run = [&](size_t end) {
    const size_t first = end - run_hashes.size();
    AddUnsharedEntries(ids.subspan(first, end - first), run_hashes,
                       rows.subspan(first * row_bytes, (end - first) * row_bytes), views);
    run_hashes.clear();
  };
  for (size_t index = 0; index < ids.size(); ++index) {
    constexpr size_t kMaxRunSize = 256;
    CountIterationAndYield();
    const std::span<const std::byte> bytes = rows.subspan(index * row_bytes, row_bytes);
    const uint64_t hash = XXH3_64bits(bytes.data(), row_bytes);
    const auto hash_bits = static_cast<uint32_t>(hash);
    const bool has_likely_copy =
        std::exchange(GetRecentRow(hash).hash_bits, hash_bits) == hash_bits || shared_rows_.contains(hash);
    if (has_likely_copy || run_hashes.size() == kMaxRunSize) add_run(index);
    if (const std::optional<RowId> row = has_likely_copy ? ShareIdenticalRow(hash, bytes) : std::nullopt) {
      InitializeEntry(AllocateSharedEntry(*row), ids[index], views);
    } else {
      id_table_.PrefetchId(ids[index]);
      run_hashes.push_back(hash);
    }
  }
  add_run(ids.size());
}

void RowTable::AddUnsharedEntries(std::span<const uint64_t> ids, std::span<const uint64_t> hashes,
                                  std::span<const std::byte> rows, ViewSet views) {
  if (ids.empty()) return;
  std::vector<RowId> new_rows(ids.size());
  store_.AddRows(rows, new_rows);
  SNAPKNN_CHECK(store_.GetRowIdLimit() <= kFirstSharedEntry);
  ResizeTightly(row_entries_, store_.GetRowIdLimit());
  for (size_t index = 0; index < ids.size(); ++index) {
    GetRecentRow(hashes[index]).row = new_rows[index];
    InitializeEntry(new_rows[index], ids[index], views);
  }
}

std::optional<RowId> RowTable::ShareIdenticalRow(uint64_t hash, std::span<const std::byte> bytes) {
  const auto shared_row = shared_rows_.find(hash);
  const RowId row = shared_row == shared_rows_.end() ? GetRecentRow(hash).row : shared_row->second.row;
  if (row == kNoRow || !IsLive(row) ||
      std::memcmp(store_.ReadRow(row).GetData(), bytes.data(), bytes.size()) != 0)
    return std::nullopt;
  if (shared_row == shared_rows_.end()) {
    const Entry first_entry = std::exchange(row_entries_[row], {hash, kSharedRow});
    shared_rows_.emplace(hash, SharedRow{row});
    id_table_.EraseValue(first_entry.id, row);
    id_count_ -= HasView(first_entry.views, kCurrentView) ? 1 : 0;
    InitializeEntry(AllocateSharedEntry(row), first_entry.id, first_entry.views);
  }
  return row;
}

RowTable::EntryIndex RowTable::AllocateSharedEntry(RowId row) {
  if (free_shared_entries_.empty()) {
    free_shared_entries_.push_back(kFirstSharedEntry + shared_entries_.size());
    ResizeTightly(shared_entries_, shared_entries_.size() + 1);
  }
  const EntryIndex index = free_shared_entries_.back();
  free_shared_entries_.pop_back();
  shared_entries_[index - kFirstSharedEntry].row = row;
  ++shared_rows_.at(uint64_t{row_entries_[row].id}).entry_count;
  return index;
}

void RowTable::InitializeEntry(EntryIndex index, uint64_t id, ViewSet views) {
  SNAPKNN_CHECK(!FindEntry(id, views));
  GetEntry(index) = {id, 0};
  id_table_.InsertValue(id, index, GetIdGetter());
  SetViews(index, views);
}

void RowTable::SetViews(EntryIndex index, ViewSet views) {
  const uint64_t id = GetEntry(index).id;
  const ViewSet old_views = GetEntry(index).views;
  if (views == old_views) return;
  GetEntry(index).views = views;
  const ViewSet changed_views = views ^ old_views;
  if (HasView(changed_views, kCurrentView)) id_count_ += HasView(views, kCurrentView) ? 1 : -1;
  if (HasView(views, kCurrentView) != HasView(views, kCommittedView)) staged_entries_.push_back(index);
  if (HasView(views, kPublishedView) != HasView(views, kCommittedView)) unpublished_entries_.push_back(index);
  if (views == 0) id_table_.EraseValue(id, index);

  const RowId row = GetRow(index);
  bool is_row_free = views == 0;
  if (index >= kFirstSharedEntry) {
    const auto shared_row = shared_rows_.find(uint64_t{row_entries_[row].id});
    for (size_t view = 0; view < kSearchableViewCount; ++view) {
      absl::btree_multiset<uint64_t>& ids = shared_row->second.ids[view];
      if (HasView(changed_views & views, view)) ids.insert(id);
      if (HasView(changed_views & old_views, view)) ids.erase(ids.find(id));
    }
    if (views == 0) free_shared_entries_.push_back(index);
    is_row_free = views == 0 && --shared_row->second.entry_count == 0;
    if (is_row_free) shared_rows_.erase(shared_row);
  }
  if (is_row_free) {
    row_entries_[row].views = 0;
    store_.FreeRow(row);
  }
  if (is_row_free || (changed_views & kSearchableViews) != 0) changed_rows_.push_back(row);
}

void RowTable::RemoveIds(std::span<const uint64_t> ids, ViewSet views) {
  for (size_t position = 0; position < ids.size() && id_count_ > 0; ++position) {
    CountIterationAndYield();
    id_table_.PrefetchId(ids[std::min(position + kPrefetchDistance, ids.size() - 1)]);
    if (const std::optional<EntryIndex> index = FindEntry(ids[position], GetViewBit(kCurrentView)))
      SetViews(*index, GetEntry(*index).views & ~views);
  }
}

void RowTable::EraseIdsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  const auto erase_entries = [&](EntryIndex first, size_t count) {
    for (EntryIndex index = first; index < first + count; ++index) {
      CountIterationAndYield();
      const Entry entry = GetEntry(index);
      if (entry.views != 0 && entry.views != kSharedRow && predicate(uint64_t{entry.id})) SetViews(index, 0);
    }
  };
  erase_entries(0, row_entries_.size());
  erase_entries(kFirstSharedEntry, shared_entries_.size());
  id_table_.FitCapacity(0, GetIdGetter());
}

// A listed entry may have been erased or reused since. Copying its view is then harmless.
void RowTable::CopyView(View source, View target, std::vector<EntryIndex>& differing_entries) {
  const std::vector<EntryIndex> indices = std::exchange(differing_entries, {});
  for (size_t position = 0; position < indices.size(); ++position) {
    CountIterationAndYield();
    __builtin_prefetch(&GetEntry(indices[std::min(position + kPrefetchDistance, indices.size() - 1)]));
    const ViewSet views = GetEntry(indices[position]).views;
    SetViews(indices[position],
             HasView(views, source) ? views | GetViewBit(target) : views & ~GetViewBit(target));
  }
}

}  // namespace snapknn::index
