#include "index/row_table.h"

#include <xxhash.h>

#include <bit>
#include <cstring>
#include <numeric>
#include <queue>

#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

constexpr size_t kPrefetchDistance = 8;
constexpr size_t kTaskEntryCount = 2048;
constexpr ViewSet kSearchableViews = GetViewBit(kSearchableViewCount) - 1;

bool HasView(ViewSet views, size_t view) { return (views & GetViewBit(view)) != 0; }

ViewSet CopyViewBit(ViewSet views, View source, View target) {
  return HasView(views, source) ? views | GetViewBit(target) : views & ~GetViewBit(target);
}

}  // namespace

ErasePass ContinueErasePass(ErasePass pass, size_t index_count, size_t max_count,
                            absl::FunctionRef<ErasePass(ErasePass, size_t)> erase) {
  while (true) {
    pass = erase(pass, max_count);
    if (!pass.is_finished || pass.index + 1 == index_count) return pass;
    max_count -= pass.cost;
    pass = {.index = pass.index + 1};
  }
}

std::optional<RowTable::EntryIndex> RowTable::FindEntry(uint64_t id, ViewSet views) const {
  return id_table_.GetStripe(id).FindValueIf(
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

void RowTable::VisitEntries(EntryVisitor visit) const {
  const auto visit_entry = [&](Entry entry) {
    CountIterationAndYield();
    if (entry.views != 0 && entry.views != kSharedRow)
      visit(uint64_t{entry.id}, entry.views, RowChecksum{entry.checksum});
  };
  for (size_t row = 0; row < row_entries_.GetSize(); ++row) visit_entry(row_entries_[row]);
  for (size_t index = 0; index < shared_entries_.GetSize(); ++index)
    visit_entry(shared_entries_[index].entry);
}

void RowTable::VisitRowEntries(RowId row, absl::FunctionRef<void(uint64_t, ViewSet)> visit) const {
  const Entry entry = row_entries_[row];
  if (entry.views != kSharedRow) {
    if (entry.views != 0) visit(uint64_t{entry.id}, entry.views);
    return;
  }
  for (const View view : {kCurrentView, kPublishedView}) {
    for (const uint64_t id : GetSharedRow(row).ids[view]) {
      CountIterationAndYield();
      const ViewSet views = GetEntry(FindEntry(id, GetViewBit(view)).value()).views;
      if (view == kCurrentView || !HasView(views, kCurrentView)) visit(id, views);
    }
  }
}

RowId RowTable::ReadEntries(RowId first_row, size_t max_row_count,
                            absl::FunctionRef<void(std::span<const NewEntry>)> visit) const {
  std::vector<RowId> rows;
  RowId row = first_row;
  for (; row < row_entries_.GetSize() && rows.size() < max_row_count; ++row) {
    if (IsLive(row)) rows.push_back(row);
  }
  std::vector<std::byte> contents(rows.size() * store_.GetRowBytes());
  store_.ReadRows(rows, contents);
  std::vector<NewEntry> entries;
  for (size_t index = 0; index < rows.size(); ++index) {
    VisitRowEntries(rows[index], [&](uint64_t id, ViewSet views) {
      entries.push_back({id, &contents[index * store_.GetRowBytes()], views, GetTag(rows[index])});
    });
  }
  visit(entries);
  return row;
}

void RowTable::VisitRowsByMinId(absl::FunctionRef<bool(RowId, RowId, uint64_t)> visit) const {
  std::vector<std::pair<uint64_t, RowId>> ranges;
  for (size_t range = 0; range < min_ids_.size(); ++range)
    ranges.emplace_back(min_ids_[range], range * kRangeRowCount);
  for (std::priority_queue queue(std::greater<>(), std::move(ranges)); !queue.empty(); queue.pop()) {
    const auto [min_id, first_row] = queue.top();
    if (!visit(first_row, std::min(first_row + kRangeRowCount, row_entries_.GetSize()), min_id)) return;
  }
}

void RowTable::AddEntries(std::span<const NewEntry> entries, ParallelRunner& runner) {
  constexpr size_t kRowsPerRecentRow = 8;
  constexpr size_t kMaxRecentRowCount = 1 << 16;
  const size_t row_count = store_.GetRowCount() + entries.size();
  recent_rows_.resize(
      std::bit_ceil(std::clamp<size_t>(row_count / kRowsPerRecentRow, 64, kMaxRecentRowCount)));
  const size_t batch_size = GetBatchSize(runner);
  for (size_t first = 0; first < entries.size(); first += batch_size)
    AddEntryBatch(entries.subspan(first, std::min(batch_size, entries.size() - first)), runner);
}

void RowTable::ReserveIds(size_t count) {
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
    id_table_.GetStripeAt(stripe).FitCapacity(count / kStripeCount, GetIdGetter());
}

std::vector<RowId> RowTable::AddRows(std::span<const NewEntry> entries, ParallelRunner& runner) {
  std::vector<uint32_t> indices(entries.size());
  std::iota(indices.begin(), indices.end(), 0);
  return AddUnsharedEntries(entries, indices, runner);
}

void RowTable::AddEntryToRow(const NewEntry& entry, RowId row) {
  ParallelRunner runner;
  if (!AddSharedEntry(entry, HashContents(entry), row)) AddRows({&entry, 1}, runner);
}

void RowTable::EraseEntries(std::span<const NewEntry> entries) {
  for (const NewEntry& entry : entries) {
    CountIterationAndYield();
    SetViews(FindEntry(entry.id, entry.views).value(), 0);
  }
  RecomputeMinIds();
}

void RowTable::VisitUnindexedRows(absl::FunctionRef<void(RowId)> visit) const {
  for (RowId word = 0; word < unindexed_rows_.size(); ++word) {
    for (uint64_t bits = unindexed_rows_[word]; bits != 0; bits &= bits - 1)
      visit(64 * word + std::countr_zero(bits));
  }
}

void RowTable::SetRowTag(RowId row, TagView tag, bool is_indexed) {
  if (!has_bounds_ && tag != GetTag(row)) {
    label_postings_.RemoveRow(row, GetTag(row));
    label_postings_.AddRow(row, tag);
    max_label_bytes_ += tag.GetMaxIndexedBytes() - GetTag(row).GetMaxIndexedBytes();
  }
  tags_.SetTag(row, tag);
  if (is_indexed != IsUnindexed(row)) return;
  unindexed_rows_.resize(std::max<size_t>(unindexed_rows_.size(), row / 64 + 1));
  unindexed_rows_[row / 64] ^= uint64_t{1} << row % 64;
}

uint64_t RowTable::HashContents(const NewEntry& entry) const {
  return XXH3_64bits(entry.row_bytes, store_.GetRowBytes()) ^ entry.tag.GetHash();
}

RowChecksum RowTable::ComputeChecksum(const NewEntry& entry) const {
  const std::byte* row_bytes = entry.row_bytes;
  if (!has_bounds_) return ComputeVectorChecksum({row_bytes, store_.GetRowBytes()}) ^ entry.tag.GetChecksum();
  const size_t vector_bytes = store_.GetRowBytes() - sizeof(Neighbor);
  Neighbor bound;
  std::memcpy(&bound, row_bytes + vector_bytes, sizeof(bound));
  return ComputeVectorChecksum({row_bytes, vector_bytes}) ^ ComputeBoundChecksum(bound) ^
         entry.tag.GetChecksum();
}

void RowTable::AddEntryBatch(std::span<const NewEntry> entries, ParallelRunner& runner) {
  std::vector<uint64_t> hashes(entries.size());
  std::vector<uint8_t> have_shared_row(entries.size());
  runner.VisitRanges(entries.size(), kTaskEntryCount, [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) {
      hashes[index] = HashContents(entries[index]);
      have_shared_row[index] = GetSharedRows(hashes[index]).contains(hashes[index]);
    }
  });

  // A copy is an entry whose bytes are probably those of an existing row or of an earlier entry. Until the
  // other entries have their rows, this bit and a position in `originals` stand for a RowId.
  constexpr RowId kPendingRow = kFirstSharedEntry;
  std::vector<uint32_t> originals;
  std::vector<uint32_t> copies;
  absl::flat_hash_map<uint64_t, RowId> copied_rows;  // The key is the hash.
  for (uint32_t index = 0; index < entries.size(); ++index) {
    CountIterationAndYield();
    const uint64_t hash = hashes[index];
    RecentRow& recent = GetRecentRow(hash);
    if (have_shared_row[index] || recent.hash_bits == static_cast<uint32_t>(hash) ||
        copied_rows.contains(hash)) {
      copied_rows.try_emplace(hash, recent.row);
      copies.push_back(index);
    } else {
      recent = {static_cast<uint32_t>(hash), kPendingRow + static_cast<RowId>(originals.size())};
      originals.push_back(index);
    }
  }
  const std::vector<RowId> rows = AddUnsharedEntries(entries, originals, runner);
  for (size_t position = 0; position < rows.size(); ++position)
    GetRecentRow(hashes[originals[position]]).row = rows[position];

  for (const uint32_t index : copies) {
    CountIterationAndYield();
    RowId& row = copied_rows.at(hashes[index]);
    if (row >= kPendingRow && row != kNoRow) row = rows[row - kPendingRow];
    if (AddSharedEntry(entries[index], hashes[index], row)) continue;
    row = GetRecentRow(hashes[index]).row = AddUnsharedEntries(entries, {&index, 1}, runner).front();
  }
}

std::vector<RowId> RowTable::AddUnsharedEntries(std::span<const NewEntry> entries,
                                                std::span<const uint32_t> indices, ParallelRunner& runner) {
  std::vector<const std::byte*> sources;
  sources.reserve(indices.size());
  for (const uint32_t index : indices) sources.push_back(entries[index].row_bytes);
  std::vector<RowId> rows(indices.size());
  store_.AddRows(sources, rows, runner);
  SNAPKNN_CHECK(store_.GetRowIdLimit() <= kFirstSharedEntry);
  row_entries_.GrowToSize(store_.GetRowIdLimit());
  min_ids_.resize((row_entries_.GetSize() + kRangeRowCount - 1) / kRangeRowCount, UINT64_MAX);
  if (tracker_ != nullptr) tracker_->SetRowIdLimit(row_entries_.GetSize());
  runner.VisitRanges(rows.size(), kTaskEntryCount, [&](size_t first, size_t end) {
    for (size_t position = first; position < end; ++position) {
      const NewEntry& entry = entries[indices[position]];
      row_entries_[rows[position]] = {entry.id, 0, ComputeChecksum(entry)};
    }
  });

  // Each task inserts into adjacent stripes of the ID table.
  std::vector<std::vector<RowId>> tasks(std::min(kStripeCount, rows.size() / kTaskEntryCount + 1));
  for (size_t position = 0; position < rows.size(); ++position) {
    CountIterationAndYield();
    const NewEntry& entry = entries[indices[position]];
    SetRowTag(rows[position], entry.tag, entry.is_indexed);
    SetViews(rows[position], entry.views);
    tasks[id_table_.GetStripeIndex(entry.id) * tasks.size() / kStripeCount].push_back(rows[position]);
  }
  runner.RunTasks(tasks.size(), [&](size_t task) {
    const std::vector<RowId>& task_rows = tasks[task];
    for (size_t position = 0; position < task_rows.size(); ++position) {
      if (position + kPrefetchDistance < task_rows.size())
        id_table_.PrefetchId(row_entries_[task_rows[position + kPrefetchDistance]].id);
      InsertIntoIdTable(task_rows[position]);
    }
  });
  return rows;
}

bool RowTable::AddSharedEntry(const NewEntry& entry, uint64_t hash, RowId candidate) {
  SharedRows& shared_rows = GetSharedRows(hash);
  auto shared_row = shared_rows.find(hash);
  const RowId row = shared_row == shared_rows.end() ? candidate : shared_row->second.row;
  if (row == kNoRow || !IsLive(row) || GetTag(row) != entry.tag ||
      std::memcmp(store_.ReadRow(row).GetData(), entry.row_bytes, store_.GetRowBytes()) != 0)
    return false;
  if (shared_row == shared_rows.end()) {
    const Entry first_entry = std::exchange(row_entries_[row], {hash, kSharedRow});
    shared_row = shared_rows.emplace(hash, SharedRow{row}).first;
    id_table_.GetStripe(first_entry.id).EraseValue(first_entry.id, row);
    id_count_ -= HasView(first_entry.views, kCurrentView) ? 1 : 0;
    if (observer_)
      observer_(uint64_t{first_entry.id}, first_entry.views, 0, RowChecksum{first_entry.checksum});
    CreateSharedEntry(shared_row->second, first_entry);
  }
  CreateSharedEntry(shared_row->second, {entry.id, entry.views, ComputeChecksum(entry)});
  return true;
}

void RowTable::CreateSharedEntry(SharedRow& shared_row, Entry entry) {
  if (free_shared_entries_.empty()) {
    free_shared_entries_.push_back(kFirstSharedEntry + shared_entries_.GetSize());
    shared_entries_.AppendValue({});
  }
  const EntryIndex index = free_shared_entries_.back();
  free_shared_entries_.pop_back();
  shared_entries_[index - kFirstSharedEntry] = {{entry.id, 0, entry.checksum}, shared_row.row};
  ++shared_row.entry_count;
  SetViews(index, entry.views);
  InsertIntoIdTable(index);
}

void RowTable::InsertIntoIdTable(EntryIndex index) {
  const Entry entry = GetEntry(index);
  SNAPKNN_CHECK(!FindEntry(entry.id, entry.views));
  id_table_.GetStripe(entry.id).InsertValue(entry.id, index, GetIdGetter());
}

void RowTable::EraseEntry(EntryIndex index) {
  const uint64_t id = GetEntry(index).id;
  row_store::IdTable& stripe = id_table_.GetStripe(id);
  stripe.EraseValue(id, index);
  stripe.FitCapacity(0, GetIdGetter());

  const RowId row = GetRow(index);
  changed_rows_.push_back(row);
  if (id == min_ids_[row / kRangeRowCount]) stale_ranges_.push_back(row / kRangeRowCount);
  if (index >= kFirstSharedEntry) {
    free_shared_entries_.push_back(index);
    if (--GetSharedRow(row).entry_count > 0) return;
    const uint64_t hash = row_entries_[row].id;
    GetSharedRows(hash).erase(hash);
  }
  row_entries_[row].views = 0;
  SetRowTag(row, {}, /*is_indexed=*/true);
  store_.FreeRow(row);
  if (tracker_ != nullptr) tracker_->MarkFreed(row);
}

void RowTable::StoreViews(EntryIndex index, ViewSet views) {
  const uint64_t id = GetEntry(index).id;
  const ViewSet old_views = std::exchange(GetEntry(index).views, views);
  const RowId row = GetRow(index);
  if (observer_) observer_(id, old_views, views, RowChecksum{GetEntry(index).checksum});
  if (tracker_ != nullptr) tracker_->MarkUnsaved(row);
  uint64_t& min_id = min_ids_[row / kRangeRowCount];
  min_id = std::min(min_id, id);
  if (index < kFirstSharedEntry) return;
  SharedRow& shared_row = GetSharedRow(row);
  for (size_t view = 0; view < kSearchableViewCount; ++view) {
    absl::btree_multiset<uint64_t>& ids = shared_row.ids[view];
    if (HasView(views & ~old_views, view)) ids.insert(id);
    if (HasView(old_views & ~views, view)) ids.erase(ids.find(id));
  }
}

void RowTable::SetViews(EntryIndex index, ViewSet views) {
  const ViewSet changed_views = views ^ GetEntry(index).views;
  if (changed_views == 0) return;
  StoreViews(index, views);
  if (HasView(changed_views, kCurrentView)) id_count_ += HasView(views, kCurrentView) ? 1 : -1;
  if (HasView(views, kCurrentView) != HasView(views, kCommittedView)) staged_entries_.push_back(index);
  if (HasView(views, kPublishedView) != HasView(views, kCommittedView))
    unpublished_entries_.AppendValue(index);
  if (views == 0) {
    EraseEntry(index);
  } else if ((changed_views & kSearchableViews) != 0) {
    changed_rows_.push_back(GetRow(index));
  }
}

void RowTable::RemoveIds(std::span<const uint64_t> ids, ViewSet views) {
  for (size_t position = 0; position < ids.size() && id_count_ > 0; ++position) {
    CountIterationAndYield();
    id_table_.PrefetchId(ids[std::min(position + kPrefetchDistance, ids.size() - 1)]);
    if (const std::optional<EntryIndex> index = FindEntry(ids[position], GetViewBit(kCurrentView)))
      SetViews(*index, GetEntry(*index).views & ~views);
  }
  RecomputeMinIds();
}

// An entry changes its index only when its row becomes shared, so the shared entries come last.
ErasePass RowTable::EraseIdsIf(absl::FunctionRef<bool(uint64_t)> predicate, ErasePass pass,
                               size_t max_count) {
  constexpr size_t kTestsPerErasure = 32;
  size_t erased_count = 0;
  EntryIndex& index = pass.next_entry;
  for (size_t tested_count = 0; (pass.cost = erased_count + tested_count / kTestsPerErasure) < max_count;
       ++tested_count) {
    CountIterationAndYield();
    if (index == row_entries_.GetSize()) index = kFirstSharedEntry;
    pass.is_finished |= index == kFirstSharedEntry + shared_entries_.GetSize();
    if (pass.is_finished) break;
    const Entry entry = GetEntry(index++);
    if (entry.views == 0 || entry.views == kSharedRow || !predicate(uint64_t{entry.id})) continue;
    SetViews(index - 1, 0);
    ++erased_count;
  }
  RecomputeMinIds();
  return pass;
}

// A listed entry may have been erased or reused since. Copying its view is then harmless.
void RowTable::CopyView(View source, View target, std::span<const EntryIndex> indices) {
  for (size_t position = 0; position < indices.size(); ++position) {
    CountIterationAndYield();
    __builtin_prefetch(&GetEntry(indices[std::min(position + kPrefetchDistance, indices.size() - 1)]));
    SetViews(indices[position], CopyViewBit(GetEntry(indices[position]).views, source, target));
  }
}

void RowTable::CommitRound() {
  CopyView(kCurrentView, kCommittedView, std::exchange(staged_entries_, {}));
  RecomputeMinIds();
}

void RowTable::AbortRound() {
  CopyView(kCommittedView, kCurrentView, std::exchange(staged_entries_, {}));
  RecomputeMinIds();
}

void RowTable::PublishCommittedView(ParallelRunner& runner,
                                    absl::FunctionRef<void(std::span<const RowId>)> visit_changed_rows) {
  const row_store::PagedVector<EntryIndex> indices = std::exchange(unpublished_entries_, {});
  // Every task reads all indices, and takes those of its own ranges of rows. Erasures change shared state, so
  // they follow on this thread.
  const size_t task_count =
      std::bit_floor(std::min(runner.GetThreadCount(), indices.GetSize() / kTaskEntryCount + 1));
  std::vector<std::vector<EntryIndex>> erased_indices(task_count);
  runner.RunTasks(task_count, [&](size_t task) {
    std::vector<RowId> changed_rows;
    for (size_t position = 0; position < indices.GetSize(); ++position) {
      if (position % kTaskEntryCount == 0) YieldIfDue();
      const EntryIndex index = indices[position];
      if ((GetRow(index) / kRangeRowCount & (task_count - 1)) != task) continue;
      const ViewSet views = CopyViewBit(GetEntry(index).views, kCommittedView, kPublishedView);
      if (views == GetEntry(index).views) continue;
      if (views == 0) {
        erased_indices[task].push_back(index);
        continue;
      }
      StoreViews(index, views);
      changed_rows.push_back(GetRow(index));
      if (changed_rows.size() == 256) visit_changed_rows(std::exchange(changed_rows, {}));
    }
    visit_changed_rows(changed_rows);
  });
  for (const std::vector<EntryIndex>& task_indices : erased_indices)
    CopyView(kCommittedView, kPublishedView, task_indices);
  RecomputeMinIds();
}

void RowTable::RecomputeMinIds() {
  std::ranges::sort(stale_ranges_);
  stale_ranges_.erase(std::ranges::unique(stale_ranges_).begin(), stale_ranges_.end());
  for (const size_t range : std::exchange(stale_ranges_, {})) {
    uint64_t min_id = UINT64_MAX;
    const size_t end_row = std::min((range + 1) * kRangeRowCount, row_entries_.GetSize());
    for (RowId row = range * kRangeRowCount; row < end_row; ++row) {
      CountIterationAndYield();
      const Entry entry = row_entries_[row];
      if (entry.views != kSharedRow) {
        if (entry.views != 0) min_id = std::min(min_id, uint64_t{entry.id});
        continue;
      }
      for (const absl::btree_multiset<uint64_t>& ids : GetSharedRow(row).ids) {
        if (!ids.empty()) min_id = std::min(min_id, *ids.begin());
      }
    }
    min_ids_[range] = min_id;
  }
}

}  // namespace snapknn::index
