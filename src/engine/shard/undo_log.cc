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
}

void UndoLog::RetireRows(const UserVersion& replaced, const UserVersion& next, const UserVersion& published) {
  const auto retire_row = [&](auto row, auto rows) {
    if (replaced.*row == next.*row || replaced.*row == UserVersion().*row) return;
    ((replaced.*row == published.*row ? published_rows : unpublished_rows).*rows).push_back(replaced.*row);
  };
  retire_row(&UserVersion::vector_row, &RetiredRows::vector_rows);
  retire_row(&UserVersion::patch_row, &RetiredRows::patch_rows);
  retire_row(&UserVersion::list_row, &RetiredRows::list_rows);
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
