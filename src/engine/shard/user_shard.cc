#include "engine/shard/user_shard.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "engine/rows/vector_growth.h"

namespace snapknn::engine {
namespace {

// An edit that removes or adds more entries writes a new row, which bounds the size of an undo record.
constexpr size_t kMaxInPlaceEntryCount = 8;
// A new row has room for this many further entries, and a list leaves a row that has more than the maximum.
constexpr size_t kMinSpareEntryCount = 2;
constexpr size_t kMaxSpareEntryCount = 24;
// A store with fewer holes is not compacted.
constexpr size_t kMinHoleCount = 32;

}  // namespace

UserShard::UserShard(row_store::RowCache& cache, uint32_t dimension, uint32_t k, uint64_t oldest_round)
    : dimension_(dimension),
      k_(k),
      vectors_(cache, dimension * sizeof(float),
               {.priority = row_store::Priority::kLow,
                .erases_freed_rows = true,
                .keeps_ids_dense = false,
                .loss_flag = &has_lost_rows_}),
      patches_(cache, &has_lost_rows_),
      lists_(cache, &has_lost_rows_),
      oldest_round_(oldest_round) {}

void UserShard::SetCategoryPrefix(const std::string& prefix) {
  if (prefix == filter_gauges_.category_prefix) return;
  filter_gauges_ = {.category_prefix = prefix};
  for (Slot slot = 0; slot < users_.size(); ++slot) {
    CountIterationAndYield();
    filter_gauges_.ReplaceFilter({}, GetFilter(slot));
  }
}

void UserShard::SetIsPrimary(bool is_primary) {
  is_primary_ = is_primary;
  UpdateListPriority();
  if (!is_primary) reverse_table_ = {};
}

void UserShard::MarkPublished() {
  published_round_ = std::max(published_round_, round_);
  edited_slots_ = {};
  if (!users_.empty() && !std::exchange(has_published_lists_, true)) UpdateListPriority();
}

void UserShard::UpdateListPriority() {
  const row_store::Priority priority =
      is_primary_ && has_published_lists_ ? row_store::Priority::kHigh : row_store::Priority::kNormal;
  lists_.SetPriority(priority);
  patches_.SetLargeRowPriority(priority);
}

std::vector<Slot> UserShard::FindReadySlots() const {
  std::vector<Slot> slots;
  slots.reserve(CountUsers(UserState::kReady));
  for (Slot slot = 0; slot < users_.size(); ++slot) {
    if (users_[slot].state == UserState::kReady) slots.push_back(slot);
  }
  return slots;
}

void UserShard::ScanLists(ReverseTable::ListVisitor visit) const {
  const std::vector<Slot> slots = FindReadySlots();
  VisitSlots(
      slots, [&](size_t index) { visit(slots[index], ReadList(slots[index]).GetIds()); }, GetListBytes(k_));
}

void UserShard::BuildReverseTable(ParallelRunner& runner) {
  reverse_table_.BuildTable([&](ReverseTable::ListVisitor visit) { ScanLists(visit); }, runner);
}

std::optional<std::vector<Posting>> UserShard::FindPostings(const IdFilter& items, size_t max_count) {
  return reverse_table_.FindPostings(
      items, users_.size(), [&](ReverseTable::ListVisitor visit) { ScanLists(visit); }, max_count);
}

std::vector<float> UserShard::ReadVectors(std::span<const Slot> slots) const {
  std::vector<row_store::RowId> rows(slots.size());
  std::ranges::transform(slots, rows.begin(), [&](Slot slot) { return users_[slot].vector_row; });
  std::vector<float> vectors(slots.size() * dimension_);
  vectors_.ReadRows(rows, std::as_writable_bytes(std::span(vectors)));
  return vectors;
}

PinnedList UserShard::ReadList(Slot slot) const {
  const SizedRow row = users_[slot].list_row;
  if (!row.IsAllocated()) return {};
  if (users_[slot].HasPatch()) return ReadPatchedList(users_[slot]);
  row_store::RowReference reference = lists_.GetStore(row).ReadRow(row.id);
  return {ListView({reference.GetData(), row.GetBytes()}, users_[slot].list_size), std::move(reference)};
}

PinnedList UserShard::ReadPatchedList(const UserVersion& version) const {
  const row_store::RowReference base_row = lists_.GetStore(version.list_row).ReadRow(version.list_row.id);
  const row_store::RowReference patch = patches_.ReadRow(version.patch_row);
  std::vector<std::byte> buffer;
  const ListView list =
      ListPatch(patch.GetData()).ApplyEdits({base_row.GetData(), version.list_row.GetBytes()}, buffer);
  return {list, {}, std::move(buffer)};
}

// Lookups wait for the table mutex on the event loop, so it is held only to swap in the copies. Only the
// writer changes the originals.
void UserShard::GrowTables() {
  std::vector<User> users;
  users.reserve(users_.size() + users_.size() / 8 + 1);
  users.assign(users_.begin(), users_.end());
  row_store::IdTable slots = slots_;
  slots.FitCapacity(users.capacity(), [&](Slot slot) { return users_[slot].id; });
  const std::lock_guard table_lock(table_mutex_);
  users_.swap(users);
  std::swap(slots_, slots);
}

Slot UserShard::FindOrAddSlot(uint64_t id) {
  if (const std::optional<Slot> slot = FindSlot(id)) return *slot;
  if (free_slots_.empty() && users_.size() == users_.capacity()) GrowTables();
  const std::lock_guard table_lock(table_mutex_);
  if (free_slots_.empty()) {
    free_slots_.push_back(users_.size());
    users_.emplace_back();
    ++state_counts_[static_cast<size_t>(UserState::kAbsent)];
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  users_[slot] = {{}, id};
  slots_.InsertValue(id, slot, [&](Slot other) { return users_[other].id; });
  return slot;
}

void UserShard::BeginRound(uint64_t round, uint64_t published_round, size_t delta_bytes,
                           const BufferStore& buffers) {
  round_ = round;
  published_round_ = std::max(published_round, oldest_round_);
  delta_bytes_ = delta_bytes;
  metered_delta_bytes_ = 0;
  buffers_ = buffers;
}

void UserShard::CloseDelta() {
  if (open_delta_.GetSize() > 0) changes_.deltas.push_back(buffers_.StoreBytes(open_delta_.TakeDelta()));
}

void UserShard::CloseFullDelta() {
  if (open_delta_.GetSize() >= delta_bytes_) CloseDelta();
}

UserShard::Changes UserShard::TakeChanges() {
  CloseDelta();
  return std::exchange(changes_, {});
}

UndoLog& UserShard::GetUndoLog() {
  if (undo_logs_.empty() || undo_logs_.back().round != round_) undo_logs_.emplace_back(round_);
  return undo_logs_.back();
}

void UserShard::SetVersion(Slot slot, const UserVersion& version) {
  UserVersion& user = users_[slot];
  --state_counts_[static_cast<size_t>(user.state)];
  ++state_counts_[static_cast<size_t>(version.state)];
  if (user.state == UserState::kPending) pending_slots_.RemoveSlot(slot);
  if (version.state == UserState::kPending) pending_slots_.AddSlot(slot);
  if (version.state == UserState::kAbsent) absent_slots_.push_back(slot);
  entry_count_ += version.list_size - user.list_size;
  filter_gauges_.ReplaceFilter(GetFilter(slot), filters_.GetTag(version.vector_row));
  user = version;
}

bool UserShard::ApplyEdit(Slot slot, const UserEdit& edit, bool may_read_disk, const ListView* old_list) {
  const User& user = users_[slot];
  SNAPKNN_CHECK(edit.GetRemovedCount() <= user.list_size);
  const size_t list_size = user.list_size - edit.GetRemovedCount() + edit.GetAddedCount();
  SNAPKNN_CHECK(list_size <= UINT16_MAX);
  size_t displaced_count = edit.GetAddedCount();
  for (size_t rank = 0; rank < edit.GetRemovedCount(); ++rank)
    displaced_count += LoadValue<uint16_t>(edit.removed_indices, rank) < k_;
  displaced_count = std::min<size_t>({displaced_count, k_, user.list_size});
  const SizedRow row = user.list_row;
  const bool is_spilled = row.IsAllocated() && !lists_.GetStore(row).IsResident(row.id);
  const bool keeps_ball = edit.state == user.state && edit.bounds.empty() && edit.vector.empty();
  const bool is_small = keeps_ball && edit.hot_bound.empty() &&
                        std::max(edit.GetRemovedCount(), edit.GetAddedCount()) <= kMaxInPlaceEntryCount;
  const bool fits_row = row.GetBytes() >= GetListBytes(list_size) &&
                        row.GetBytes() <= GetListBytes(list_size * 9 / 8 + kMaxSpareEntryCount);
  // Lists that change their size leave holes. Moving the last rows into these lets the store free its end.
  const auto is_beyond_dense_rows = [&] {
    return row.id > lists_.GetStore(row).GetRowCount() * 17 / 16 + kMinHoleCount;
  };
  // A hot edit never copies its list. Any other large edit whose list may be read makes that list resident
  // instead.
  const bool may_patch = keeps_ball && (edit.IsHotEdit() || (is_spilled && (is_small || !may_read_disk)));
  if (is_small && !is_spilled && fits_row && !user.HasPatch() && !is_beyond_dense_rows()) {
    EditInPlace(slot, edit);
  } else if (!(may_patch && TryEditPatch(slot, edit, list_size))) {
    if (is_spilled && edit.state == UserState::kReady && !may_read_disk) return false;
    EditCopy(slot, edit, list_size, old_list);
  }
  GetUndoLog().displaced_entry_count += displaced_count;
  return true;
}

bool UserShard::TryEditPatch(Slot slot, const UserEdit& edit, uint16_t list_size) {
  UserVersion next = users_[slot];
  const row_store::RowReference row =
      next.HasPatch() ? patches_.ReadRow(next.patch_row) : row_store::RowReference();
  const ListPatch patch = next.HasPatch() ? ListPatch(row.GetData()) : ListPatch(next.list_size);
  if (!patch.EncodeEdit(edit, patch_buffer_)) return false;
  next.patch_row = patches_.AddRow(patch_buffer_);
  if (!next.HasPatch()) return false;
  next.list_size = list_size;
  const auto starts_in_lookup = [&](std::string_view indices) {
    return !indices.empty() && LoadValue<uint16_t>(indices) < k_;
  };
  const LookupEffect hot_effect =
      starts_in_lookup(edit.removed_indices) || starts_in_lookup(edit.added_indices)
          ? LookupEffect::kChanged
          : LookupEffect::kUnchanged;
  AddVersion(slot, next, edit.IsHotEdit() ? hot_effect : LookupEffect::kUnknown);
  return true;
}

void UserShard::EditInPlace(Slot slot, const UserEdit& edit) {
  User& user = users_[slot];
  // The lock is taken after a spilled row has been read, and held until it has been written back.
  std::unique_lock user_lock(GetUserMutex(user.id), std::defer_lock);
  lists_.GetStore(user.list_row).ModifyRow(user.list_row.id, [&](std::byte* row) {
    ListEditor list({row, user.list_row.GetBytes()}, user.list_size);
    std::array<Neighbor, kMaxInPlaceEntryCount> entry_buffer;
    std::array<uint16_t, kMaxInPlaceEntryCount> index_buffer;
    const std::span removed_entries(entry_buffer.data(), edit.GetRemovedCount());
    const std::span added_indices(index_buffer.data(), edit.GetAddedCount());
    for (size_t index = 0; index < removed_entries.size(); ++index)
      removed_entries[index] = list.GetEntry(LoadValue<uint16_t>(edit.removed_indices, index));

    user_lock.lock();
    list.RemoveEntries(edit.removed_indices);
    list.AddEntries(edit.added_entries, added_indices);

    LookupEffect effect = LookupEffect::kUnchanged;
    if ((!removed_entries.empty() && LoadValue<uint16_t>(edit.removed_indices) < k_) ||
        (!added_indices.empty() && added_indices[0] < k_)) {
      edited_slots_.AddSlot(slot);
      // A replaced item may return with the same score.
      const bool restores_entry = std::ranges::any_of(added_indices, [&](uint16_t index) {
        return std::ranges::count(removed_entries, list.GetEntry(index)) > 0;
      });
      effect = restores_entry ? LookupEffect::kUnknown : LookupEffect::kChanged;
    }
    user.undo = GetUndoLog().AddRecord({user.undo, user, effect}, removed_entries, added_indices);
    entry_count_ += list.GetSize() - user.list_size;
    user.list_size = list.GetSize();
  });
}

ListEditor UserShard::CreateBufferedList(size_t capacity) {
  row_buffer_.assign(SizeClassStore::RoundUpSize(GetListBytes(capacity)), {});
  return {row_buffer_, 0};
}

void UserShard::EditCopy(Slot slot, const UserEdit& edit, uint16_t list_size, const ListView* known_list) {
  const User& user = users_[slot];
  UserVersion next{.state = edit.state, .list_size = list_size};
  if (edit.state != UserState::kAbsent) {
    next.vector_row =
        edit.vector.empty() ? user.vector_row : vectors_.AddRow(std::as_bytes(std::span(edit.vector)));
  }
  if (edit.state != UserState::kAbsent && !edit.vector.empty()) {
    GrowVector(vector_checksums_, size_t{next.vector_row} + 1);
    const index::Tag filter = edit.filter ? index::Tag(*edit.filter) : index::Tag(GetFilter(slot));
    filters_.SetTag(next.vector_row, filter);
    vector_checksums_[next.vector_row] =
        index::ComputeVectorChecksum(std::as_bytes(std::span(edit.vector))) ^ filter.GetChecksum();
  }
  LookupEffect effect = LookupEffect::kUnknown;
  if (edit.state == UserState::kReady) {
    const PinnedList old_list = ReadListUnlessKnown(slot, known_list);
    ListEditor list = CreateBufferedList(list_size + kMinSpareEntryCount);
    if (edit.bounds.empty()) {
      list.SetBounds(old_list.GetBall(),
                     edit.hot_bound.empty() ? old_list.GetHotBound() : LoadValue<Neighbor>(edit.hot_bound));
    } else {
      list.SetBounds(LoadValue<Neighbor>(edit.bounds, 0), LoadValue<Neighbor>(edit.bounds, 1));
    }
    list.CopyEntries(old_list, edit.removed_indices);
    if (edit.added_indices.empty()) {
      list.AddEntries(edit.added_entries);
    } else {
      list.InsertEntries(edit.added_entries, edit.added_indices);
    }
    next.list_row = lists_.AddRow(row_buffer_);
    GrowVector(bound_checksums_, size_t{next.list_row.size_class} + 1);
    std::vector<index::RowChecksum>& checksums = bound_checksums_[next.list_row.size_class];
    GrowVector(checksums, size_t{next.list_row.id} + 1);
    checksums[next.list_row.id] = index::ComputeBoundChecksum(list.GetBall());
    if (user.state == UserState::kReady)
      effect = list.HasSamePrefix(old_list, k_) ? LookupEffect::kUnchanged : LookupEffect::kChanged;
  }
  AddVersion(slot, next, effect);
}

index::RowChecksum UserShard::GetBallChecksum(Slot slot) const {
  const User& user = users_[slot];
  return vector_checksums_[user.vector_row] ^ bound_checksums_[user.list_row.size_class][user.list_row.id];
}

void UserShard::AddVersion(Slot slot, const UserVersion& next, LookupEffect effect) {
  User& user = users_[slot];
  const UserVersion* published = &user;
  for (UndoLink link = user.undo; link.round > published_round_; link = link.record->previous)
    published = &link.record->version;
  UndoLog& log = GetUndoLog();
  log.RetireRows(user, next, *published);
  edited_slots_.AddSlot(slot);
  const std::lock_guard user_lock(GetUserMutex(user.id));
  user.undo = log.AddRecord({user.undo, user, effect}, {}, {});
  SetVersion(slot, next);
}

void UserShard::FreeVectorRow(row_store::RowId row) {
  vectors_.FreeRow(row);
  filters_.SetTag(row, {});
}

void UserShard::FreeRows(RetiredRows& rows) {
  for (const row_store::RowId row : rows.vector_rows) FreeVectorRow(row);
  for (const row_store::RowId row : rows.patch_rows) patches_.FreeRow(row);
  for (const SizedRow row : rows.list_rows) lists_.FreeRow(row);
  rows = {};
}

void UserShard::RecordEdit(const UserEdit& edit) {
  vectors_.GetCache().RequireCapacity();
  const size_t old_delta_bytes = open_delta_.GetSize();
  open_delta_.AddEdit(edit);
  if (edit.state == UserState::kReady) metered_delta_bytes_ += open_delta_.GetSize() - old_delta_bytes;
}

void UserShard::EditUser(Slot slot, const UserEdit& edit, const ListView* old_list) {
  RecordEdit(edit);
  CloseFullDelta();
  ApplyEditWithPostings(slot, edit, old_list);
}

void UserShard::EditHotEntries(Slot slot, const UserEdit& edit, const ListView& old_list,
                               size_t delta_factor) {
  // The ID table of a burst is a tenth of this size.
  constexpr size_t kMaxWidenedBytes = 4'000'000;
  const size_t old_delta_bytes = open_delta_.GetSize();
  RecordEdit(edit);
  changes_.hot_edit_bytes += open_delta_.GetSize() - old_delta_bytes;
  if (open_delta_.GetSize() >= kMaxWidenedBytes ||
      open_delta_.GetSize() / std::max<size_t>(delta_factor, 1) >= delta_bytes_)
    CloseFullDelta();
  ApplyEditWithPostings(slot, edit, &old_list, /*adds_hot_entries=*/true);
}

void UserShard::ApplyEditWithPostings(Slot slot, const UserEdit& edit, const ListView* old_list,
                                      bool adds_hot_entries) {
  if (reverse_table_.IsBuilt() && edit.GetRemovedCount() > 0) {
    const PinnedList list = ReadListUnlessKnown(slot, old_list);
    id_buffer_.resize(edit.GetRemovedCount());
    for (size_t index = 0; index < id_buffer_.size(); ++index)
      id_buffer_[index] = list.GetIds()[LoadValue<uint16_t>(edit.removed_indices, index)];
    reverse_table_.RemoveEntries(slot, id_buffer_);
  }
  ApplyEdit(slot, edit, /*may_read_disk=*/true, old_list);
  id_buffer_.resize(edit.GetAddedCount());
  for (size_t index = 0; index < id_buffer_.size(); ++index)
    id_buffer_[index] = LoadValue<Neighbor>(edit.added_entries, index).item_id;
  if (adds_hot_entries) return reverse_table_.AddHotEntries(slot, id_buffer_);
  for (const uint64_t id : id_buffer_) reverse_table_.AddEntry(slot, id);
}

void UserShard::ReplaceUser(Slot slot, UserState state, const NeighborList& list, std::string_view vector,
                            const ListView* known_list, std::optional<std::string_view> filter) {
  const User& user = users_[slot];
  // Unless the user stays ready, the whole list is replaced, and its entries need not be compared.
  const bool stays_ready = user.state == UserState::kReady && state == UserState::kReady;
  const PinnedList old_list = stays_ready ? ReadListUnlessKnown(slot, known_list) : PinnedList();
  const auto [removed_indices, added_entries, added_indices] =
      ListDifference(old_list, user.list_size, list.entries);

  const bool has_same_ball = stays_ready ? list.ball == old_list.GetBall()
                                         : user.state != UserState::kReady && state != UserState::kReady;
  const bool has_same_bounds =
      state != UserState::kReady || (has_same_ball && list.hot_bound == old_list.GetHotBound());
  if (state == user.state && has_same_bounds && vector.empty() && removed_indices.empty() &&
      added_entries.empty()) {
    return;
  }
  if (!has_same_ball && user.state == UserState::kReady) changes_.removed_ball_ids.push_back(user.id);
  if (!has_same_ball && state == UserState::kReady) changes_.new_ball_slots.push_back(slot);
  UserEdit edit{user.id, state, {}, vector, ViewBytes(removed_indices), ViewBytes(added_entries)};
  edit.filter = filter;
  if (!has_same_bounds && !has_same_ball) edit.bounds = ViewBounds(list);
  if (!has_same_bounds && has_same_ball) {
    edit.hot_bound = ViewBytes(std::span(&list.hot_bound, 1));
    // These are the entries of a burst, which many users share.
    if (added_entries.size() > kMaxInPlaceEntryCount) edit.added_indices = ViewBytes(added_indices);
  }
  EditUser(slot, edit, stays_ready ? &old_list : nullptr);
}

void UserShard::SetList(Slot slot, const NeighborList& list, const ListView* old_list) {
  ReplaceUser(slot, UserState::kReady, list, {}, old_list);
}

void UserShard::ResetReadyUsers() {
  reverse_table_ = {};
  for (const Slot slot : FindReadySlots()) ResetUser(slot, UserState::kPending);
  ParallelRunner serial_runner;
  BuildReverseTable(serial_runner);
}

void UserShard::PutUser(uint64_t id, std::span<const float> vector, std::optional<std::string_view> filter) {
  ReplaceUser(FindOrAddSlot(id), UserState::kPending, {}, ViewBytes(vector), nullptr, filter);
}

void UserShard::ApplyDelta(std::string_view delta) {
  // Each pass over a batch prefetches for the next one, so that the cache misses of several users overlap.
  constexpr size_t kBatchSize = 256;
  std::vector<UserEdit> edits;
  std::array<Slot, kBatchSize> slots;
  std::vector<UserDeltaReader> inputs;
  // The edits that need the disk, and the later edits of their users, run last with overlapping reads. A
  // reverse table needs the removed entries, so with one, any edit may need the disk.
  SlotSet postponed_set;
  std::vector<Slot> postponed_slots;
  std::vector<UserDeltaReader> postponed_inputs;
  for (UserDeltaReader reader(delta, dimension_); reader.HasEdit(); edits.clear(), inputs.clear()) {
    std::pmr::monotonic_buffer_resource arena;
    while (edits.size() < kBatchSize && reader.HasEdit()) {
      inputs.push_back(reader);
      PrefetchSlot(edits.emplace_back(reader.ReadEdit(arena)).user_id);
    }
    for (size_t index = 0; index < edits.size(); ++index) slots[index] = FindOrAddSlot(edits[index].user_id);
    PrefetchSpilledPatches({slots.data(), edits.size()});
    for (size_t index = 0; index < edits.size(); ++index) {
      PrefetchAhead({slots.data(), edits.size()}, index, UINT32_MAX);
      vectors_.GetCache().RequireCapacity();
      if (!reverse_table_.IsBuilt() && !postponed_set.ContainsSlot(slots[index]) &&
          ApplyEdit(slots[index], edits[index], /*may_read_disk=*/false))
        continue;
      postponed_set.AddSlot(slots[index]);
      postponed_slots.push_back(slots[index]);
      postponed_inputs.push_back(inputs[index]);
    }
  }
  VisitSlots(postponed_slots, [&](size_t index) {
    vectors_.GetCache().RequireCapacity();
    std::pmr::monotonic_buffer_resource arena;
    ApplyEditWithPostings(postponed_slots[index], postponed_inputs[index].ReadEdit(arena));
  });
}

}  // namespace snapknn::engine
