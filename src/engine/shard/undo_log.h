// The records from which a user shard reconstructs the earlier versions of its users.
#pragma once

#include <memory_resource>
#include <vector>

#include "engine/rows/size_class_store.h"
#include "engine/shard/stored_list.h"
#include "engine/shard/user_edit.h"

namespace snapknn::engine {

// A user's state and the rows that hold its vector and its list. An absent user has no vector row, and only
// a ready user has a list row.
struct UserVersion {
  bool HasPatch() const { return patch_row != row_store::kNoRow; }

  row_store::RowId vector_row = row_store::kNoRow;
  row_store::RowId patch_row = row_store::kNoRow;  // This ListPatch applies to the list row.
  SizedRow list_row;
  UserState state = UserState::kAbsent;
  uint16_t list_size = 0;
};

// Tells whether an edit changed the answer to a lookup, which consists of the first k entries.
enum class LookupEffect : uint8_t { kUnchanged, kChanged, kUnknown };

struct UndoRecord;

// Points to the record of an edit in `round`. The record is freed when all readable rounds include that edit,
// so a reader follows the link only if `round` is after the round that it reads.
struct UndoLink {
  uint64_t round = 0;
  UndoRecord* record = nullptr;
};

// Describes a user before one edit. A small edit changes a resident list in its row, and its record is
// followed by the removed entries and the indices of the added ones. Any other edit writes new rows and keeps
// the old ones, which the cache can spill. A record is therefore small, whatever the edit.
struct UndoRecord {
  // Reverts a small edit in `list`. Does nothing for any other edit.
  void RevertEntries(ListEditor& list) const;

  UndoLink previous;
  UserVersion version;
  LookupEffect effect = LookupEffect::kUnknown;
  uint8_t removed_count = 0;
  uint8_t added_count = 0;
};

// The rows that edits have replaced.
struct RetiredRows {
  void AddRows(const RetiredRows& other);
  void AddListRow(SizedRow row);

  std::vector<row_store::RowId> vector_rows;
  std::vector<row_store::RowId> patch_rows;
  std::vector<SizedRow> list_rows;
  size_t list_entry_count = 0;  // The rows of list_rows have room for this many entries.
};

// Holds the undo records of one round.
struct UndoLog {
  explicit UndoLog(uint64_t round) : round(round) {}

  // Retires the rows of `replaced` that `next` does not share. `published` is the user in the newest
  // snapshot.
  void RetireRows(const UserVersion& replaced, const UserVersion& next, const UserVersion& published);
  UndoLink AddRecord(UndoRecord record, std::span<const Neighbor> removed_entries,
                     std::span<const uint16_t> added_indices);

  uint64_t round;
  size_t record_count = 0;
  size_t displaced_entry_count = 0;  // At most this many entries have left the first k of their lists.
  bool has_truncated_rows = false;   // UserShard::TruncateRetiredLists has processed published_rows.
  std::pmr::monotonic_buffer_resource records;
  RetiredRows published_rows;    // A published snapshot may contain these rows.
  RetiredRows unpublished_rows;  // Only an abort of the round needs these rows.
};

}  // namespace snapknn::engine
