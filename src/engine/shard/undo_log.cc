#include "engine/shard/undo_log.h"

#include <algorithm>

#include "base/bytes.h"

namespace snapknn::engine {

void UndoRecord::RevertEntries(ListEditor& list) const {
  const std::string_view entries(reinterpret_cast<const char*>(this + 1), removed_count * sizeof(Neighbor));
  list.RemoveEntries({entries.end(), added_count * sizeof(uint16_t)});
  list.AddEntries(entries);
}

void RetiredRows::AddRows(const RetiredRows& other) {
  std::ranges::copy(other.vector_rows, std::back_inserter(vector_rows));
  std::ranges::copy(other.patch_rows, std::back_inserter(patch_rows));
  std::ranges::copy(other.list_rows, std::back_inserter(list_rows));
  list_entry_count += other.list_entry_count;
}

void RetiredRows::AddListRow(SizedRow row) {
  list_rows.push_back(row);
  list_entry_count += (row.GetBytes() - kListBoundsBytes) / sizeof(Neighbor);
}

void UndoLog::RetireRows(const UserVersion& replaced, const UserVersion& next, const UserVersion& published) {
  const auto find_destination = [&](auto row) -> RetiredRows* {
    if (replaced.*row == next.*row || replaced.*row == UserVersion().*row) return nullptr;
    return replaced.*row == published.*row ? &published_rows : &unpublished_rows;
  };
  if (auto* rows = find_destination(&UserVersion::vector_row))
    rows->vector_rows.push_back(replaced.vector_row);
  if (auto* rows = find_destination(&UserVersion::patch_row)) rows->patch_rows.push_back(replaced.patch_row);
  if (auto* rows = find_destination(&UserVersion::list_row)) {
    rows->AddListRow(replaced.list_row);
    // A load reclaims versions between the deltas of one round.
    if (rows == &published_rows) has_truncated_rows = false;
  }
}

UndoLink UndoLog::AddRecord(UndoRecord record, std::span<const Neighbor> removed_entries,
                            std::span<const uint16_t> added_indices) {
  ++record_count;
  record.removed_count = removed_entries.size();
  record.added_count = added_indices.size();
  const size_t byte_count = sizeof(record) + removed_entries.size_bytes() + added_indices.size_bytes();
  auto* stored = new (records.allocate(byte_count, alignof(UndoRecord))) UndoRecord(record);
  Neighbor* entries_end = std::ranges::copy(removed_entries, reinterpret_cast<Neighbor*>(stored + 1)).out;
  std::ranges::copy(added_indices, reinterpret_cast<uint16_t*>(entries_end));
  return {round, stored};
}

}  // namespace snapknn::engine
