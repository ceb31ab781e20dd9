#include "engine/undo_log.h"

#include <algorithm>

#include "base/bytes.h"

namespace snapknn::engine {

void UndoRecord::RevertEntries(ListEditor& list) const {
  const std::string_view entries(reinterpret_cast<const char*>(this + 1), removed_count * sizeof(Neighbor));
  list.RemoveEntries({entries.end(), added_count * sizeof(uint16_t)});
  list.AddEntries(entries);
}

UndoLink UndoLog::AddRecord(UndoRecord record, std::span<const Neighbor> removed_entries,
                            std::span<const uint16_t> added_indices) {
  record.removed_count = removed_entries.size();
  record.added_count = added_indices.size();
  const size_t byte_count = sizeof(record) + removed_entries.size_bytes() + added_indices.size_bytes();
  auto* stored = new (records.allocate(byte_count, alignof(UndoRecord))) UndoRecord(record);
  Neighbor* entries_end = std::ranges::copy(removed_entries, reinterpret_cast<Neighbor*>(stored + 1)).out;
  std::ranges::copy(added_indices, reinterpret_cast<uint16_t*>(entries_end));
  return {round, stored};
}

}  // namespace snapknn::engine
