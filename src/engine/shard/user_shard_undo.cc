// The methods of UserShard that revert, merge and free undo records.
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/probe.h"
#include "engine/shard/past_version.h"
#include "engine/shard/user_shard.h"

namespace snapknn::engine {

void UserShard::AbortRound(uint64_t round) {
  // TakeChanges would store the open delta, which throws if the row cache has no capacity.
  open_delta_ = {};
  changes_ = {};
  if (undo_logs_.empty() || undo_logs_.back().round != round) return;
  std::vector<Slot> slots;
  for (Slot slot = 0; slot < users_.size(); ++slot) {
    if (users_[slot].undo.round == round) slots.push_back(slot);
  }
  VisitSlots(slots, [&](size_t index) {
    User& user = users_[slots[index]];
    if (reverse_table_.IsBuilt()) {
      const PinnedList list = ReadList(slots[index]);
      reverse_table_.RemoveEntries(slots[index], list.GetIds());
    }
    const std::lock_guard user_lock(GetUserMutex(user.id));
    while (user.undo.round == round) {
      const UndoRecord& record = *user.undo.record;
      const UserVersion aborted = user;
      const auto restore_version = [&] {
        user.undo = record.previous;
        SetVersion(slots[index], record.version);
      };
      if (aborted.list_row.IsAllocated() && aborted.list_row == record.version.list_row &&
          !aborted.HasPatch()) {
        lists_.GetStore(aborted.list_row).ModifyRow(aborted.list_row.id, [&](std::byte* row) {
          ListEditor list({row, aborted.list_row.GetBytes()}, aborted.list_size);
          record.RevertEntries(list);
          restore_version();
        });
      } else {
        restore_version();
        aborted.HasPatch() ? patches_.FreeRow(aborted.patch_row) : lists_.FreeRow(aborted.list_row);
        if (aborted.vector_row != user.vector_row && aborted.vector_row != row_store::kNoRow)
          FreeVectorRow(aborted.vector_row);
      }
    }
  });
  undo_logs_.pop_back();
  if (!reverse_table_.IsBuilt()) return;
  VisitSlots(slots, [&](size_t index) {
    const PinnedList list = ReadList(slots[index]);
    for (const uint64_t id : list.GetIds()) reverse_table_.AddEntry(slots[index], id);
  });
}

// Any number of rounds may run between two snapshots. Nobody reads their versions, so each user needs only
// one record, which leads to the newest snapshot.
void UserShard::MergeUnpublishedUndoLogs() {
  constexpr size_t kMaxRecordsPerUser = 2;
  // A log and the unused part of its buffer take about as much memory as this many records.
  constexpr size_t kOverheadRecordCount = 32;
  const auto first_log =
      std::ranges::find_if(undo_logs_, [&](const UndoLog& log) { return log.round > published_round_; });
  size_t record_count = 0;
  for (auto log = first_log; log != undo_logs_.end(); ++log)
    record_count += log->record_count + (log == first_log ? 0 : kOverheadRecordCount);
  if (record_count <= kMaxRecordsPerUser * users_.size()) return;

  CountProbe("undo_logs_merged");
  round_ = undo_logs_.back().round;
  UndoLog& merged_log = undo_logs_.emplace_back(round_);
  for (Slot slot = 0; slot < users_.size(); ++slot) {
    CountIterationAndYield();
    User& user = users_[slot];
    if (user.undo.round <= published_round_) continue;
    const PastVersion published(user, published_round_);
    const SizedRow row = published.GetListRow();
    if (published.HasRowEdits() && user.list_row == row) EditCopy(slot, {}, user.list_size);
    UndoLink previous = user.undo;
    while (previous.round > published_round_) previous = previous.record->previous;
    const UndoLink link = merged_log.AddRecord({previous, published.GetVersion()}, {}, {});

    const std::lock_guard user_lock(GetUserMutex(user.id));
    if (!published.HasRowEdits()) {
      user.undo = link;
      continue;
    }
    lists_.GetStore(row).ModifyRow(row.id, [&](std::byte* bytes) {
      published.RevertRowEdits({bytes, row.GetBytes()});
      user.undo = link;
    });
  }
  for (auto log = first_log; &*log != &merged_log; log = undo_logs_.erase(log)) {
    FreeRows(log->unpublished_rows);
    merged_log.published_rows.AddRows(log->published_rows);
    merged_log.displaced_entry_count += log->displaced_entry_count;
  }
}

size_t UserShard::CountStoredEntries() const {
  // Each of the two readable snapshots has at most k readable entries per user.
  std::array<size_t, 2> displaced_counts{};
  for (const UndoLog& log : undo_logs_)
    displaced_counts[log.round > published_round_ ? 1 : 0] += log.displaced_entry_count;
  const size_t max_count = k_ * CountPresentUsers();
  return entry_count_ + std::min(displaced_counts[0], max_count) + std::min(displaced_counts[1], max_count);
}

// Lookups read only k entries. So a snapshot whose list row is retired gets a new row with just those.
void UserShard::TruncateRetiredLists() {
  size_t entry_count = entry_count_;
  bool has_whole_lists = false;
  for (const UndoLog& log : undo_logs_) {
    entry_count += log.published_rows.list_entry_count;
    has_whole_lists |= !log.has_truncated_rows && !log.published_rows.list_rows.empty();
  }
  if (entry_budget_ == 0 || entry_count <= entry_budget_ * CountPresentUsers() || !has_whole_lists) return;

  struct Replacement {
    uint64_t round;
    SizedRow old_row;
    SizedRow new_row;
    uint16_t list_size;
  };
  absl::flat_hash_set<std::pair<row_store::RowId, uint8_t>> freed_rows;
  const auto get_key = [](SizedRow row) { return std::pair(row_store::RowId{row.id}, row.size_class); };
  std::map<uint64_t, std::vector<SizedRow>> new_rows_by_round;
  for (User& user : users_) {
    CountIterationAndYield();
    absl::InlinedVector<Replacement, 2> replacements;
    for (const uint64_t round : {published_round_, oldest_round_}) {
      const UserVersion version = PastVersion(user, round).GetVersion();
      if (!version.list_row.IsAllocated() || version.list_row == user.list_row) continue;
      if (replacements.empty() ||
          FindFirstEdit(user, round).record != FindFirstEdit(user, published_round_).record)
        replacements.push_back({round, version.list_row, {}, version.list_size});
    }
    if (std::ranges::none_of(replacements, [&](const Replacement& old) { return old.list_size > k_; }))
      continue;

    for (Replacement& replacement : replacements) {
      NeighborList list;
      VisitVersion(user, replacement.round, [&](const UserView& view) { list = view.list.CopyList(); });
      TruncateList(list, k_);
      ListEditor editor = CreateBufferedList(list.GetSize());
      editor.SetBounds(list.ball, list.hot_bound);
      editor.AddEntries(ViewBytes(list.entries));
      replacement.new_row = lists_.AddRow(row_buffer_);
      replacement.list_size = list.GetSize();
    }
    std::unique_lock user_lock(GetUserMutex(user.id));
    for (const auto& [round, old_row, new_row, list_size] : replacements) {
      // The record of an unreadable version may name a freed row whose ID new_row has reused.
      for (UndoLink link = user.undo; link.round > oldest_round_; link = link.record->previous) {
        if (link.record->version.list_row == new_row) link.record->version.list_row = {};
      }
      const UndoLink link = FindFirstEdit(user, round);
      link.record->version = {link.record->version.vector_row, row_store::kNoRow, new_row, UserState::kReady,
                              list_size};
      new_rows_by_round[link.round].push_back(new_row);
    }
    user_lock.unlock();
    if (replacements.front().old_row == replacements.back().old_row) replacements.resize(1);
    for (const Replacement& replacement : replacements) {
      lists_.FreeRow(replacement.old_row);
      freed_rows.insert(get_key(replacement.old_row));
    }
  }
  if (!freed_rows.empty()) CountProbe("retired_lists_truncated");
  for (UndoLog& log : undo_logs_) {
    log.has_truncated_rows = true;
    log.published_rows.list_entry_count = 0;
    for (const SizedRow row : std::exchange(log.published_rows.list_rows, {})) {
      if (!freed_rows.contains(get_key(row))) log.published_rows.AddListRow(row);
    }
    for (const SizedRow row : new_rows_by_round[log.round]) log.published_rows.AddListRow(row);
  }
}

void UserShard::ReclaimVersions(uint64_t oldest_round) {
  {
    const std::lock_guard table_lock(table_mutex_);
    oldest_round_ = std::max(oldest_round_, oldest_round);
  }
  std::erase_if(absent_slots_, [&](Slot slot) {
    CountIterationAndYield();
    const User& user = users_[slot];
    if (user.state != UserState::kAbsent || FindSlot(user.id) != slot) return true;
    if (user.undo.round > oldest_round_) return false;
    free_slots_.push_back(slot);
    const std::lock_guard table_lock(table_mutex_);
    slots_.EraseValue(user.id, slot);
    return true;
  });
  published_round_ = std::max(published_round_, oldest_round_);
  MergeUnpublishedUndoLogs();
  for (UndoLog& log : undo_logs_) FreeRows(log.unpublished_rows);
  if (!undo_logs_.empty() && undo_logs_.front().round <= oldest_round_) {
    // Readers that passed the check of oldest_round_ before it changed still hold their users' mutexes.
    for (std::mutex& mutex : user_mutexes_) const std::lock_guard user_lock(mutex);
    for (; !undo_logs_.empty() && undo_logs_.front().round <= oldest_round_; undo_logs_.pop_front())
      FreeRows(undo_logs_.front().published_rows);
  }
  TruncateRetiredLists();
}

}  // namespace snapknn::engine
