// The users of one shard with their vectors and lists, readable as of the recent snapshots.
// user_shard.cc has the edits, user_shard_reads.cc the reads of earlier rounds, and user_shard_undo.cc the
// methods that revert and free versions.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <list>
#include <mutex>
#include <optional>

#include "base/scheduling.h"
#include "engine/rows/buffer_store.h"
#include "engine/rows/slot_set.h"
#include "engine/shard/filter_gauges.h"
#include "engine/shard/list_patch.h"
#include "engine/shard/reverse_table.h"
#include "engine/shard/undo_log.h"
#include "index/row_checksum.h"
#include "index/tag.h"
#include "row_store/id_table.h"

namespace snapknn::engine {

// A slot is a user's index in its shard. It differs between the copies of the shard.
using Slot = uint32_t;

struct User : UserVersion {
  uint64_t id = 0;
  UndoLink undo;  // This link leads to the record of the user's newest edit.
};

// A user as of some round. It is valid only inside the visitor that receives it.
struct UserView {
  UserState state = UserState::kAbsent;
  row_store::RowId vector_row = row_store::kNoRow;
  ListView list;
};

// A list together with the reference that keeps its row readable. An edit of its user invalidates it.
struct PinnedList : ListView {
  row_store::RowReference row;
  std::vector<std::byte> patched_row;
};

enum class ReadStatus : uint8_t {
  kOk,
  kNoShard,
  kRoundGone,
  kWouldBlock,  // The list is on the disk or another thread has locked it.
};

// Every edit leaves an undo record, which serves both reads of older rounds and aborts. One thread at a time
// writes, and the methods of the first section may run beside it. A method that needs a spilled row throws
// Error(kStorage) if the row is unreadable. The shard must then be replaced, but its reads remain correct.
class UserShard {
 public:
  // The shard is not readable as of rounds before `oldest_round`.
  UserShard(row_store::RowCache& cache, uint32_t dimension, uint32_t k, uint64_t oldest_round);

  // Calls `visit` with the user's state after `round`, and may wait for the disk. Returns false if that round
  // is no longer readable. The round must have published a snapshot, or be the newest committed one.
  bool ReadUser(uint64_t id, uint64_t round, absl::FunctionRef<void(const UserView&)> visit) const;
  bool HasLostRows() const { return has_lost_rows_; }
  // Starts the disk read that ReadUser is likely to need.
  void PrefetchSpilledUser(uint64_t id) const;
  // Returns the packed vector of a user that is not absent.
  std::string ReadVector(const UserView& user) const;

  struct Query {
    const UserShard* shard;  // This pointer may be null.
    uint64_t id;
    uint64_t round;
    uint16_t prefetch_count;  // The visitor will read this many IDs of the list.
  };
  static constexpr size_t kMaxQueryCount = 16;
  // Reads users of several shards so that their cache misses overlap, and never waits for the disk. Calls
  // `visit` for each query in order. `visit` must not read a shard.
  static void ReadResidentUsers(std::span<const Query> queries,
                                absl::FunctionRef<void(size_t index, ReadStatus, const UserView&)> visit);

  // The remaining methods belong to the writer.

  // A primary's lists take precedence in the cache, because lookups go there if the backup's list is spilled.
  // No lookup reads them before their first snapshot, so an initial join keeps its item vectors in memory.
  void SetIsPrimary(bool is_primary);

  // The index is the slot. Unused slots are kAbsent.
  const std::vector<User>& GetUsers() const { return users_; }
  std::optional<Slot> FindSlot(uint64_t id) const {
    return slots_.FindValue(id, [&](Slot slot) { return users_[slot].id; });
  }
  void PrefetchSlot(uint64_t id) const { slots_.PrefetchId(id); }
  size_t CountUsers(UserState state) const { return state_counts_[static_cast<size_t>(state)]; }
  size_t CountPresentUsers() const { return CountUsers(UserState::kPending) + CountUsers(UserState::kReady); }
  size_t CountCurrentEntries() const { return entry_count_; }
  // Returns a bound on the entries that a compaction stores for the present users: the current ones, and
  // those that have left the first k of a list since the oldest readable round.
  size_t CountStoredEntries() const;
  // Returns the bytes that the open round's edits of ready users have added to its deltas.
  size_t GetMeteredDeltaBytes() const { return metered_delta_bytes_; }
  // Returns the first `limit` slots of kPending users.
  std::vector<Slot> FindPendingSlots(size_t limit) const { return pending_slots_.ListSlots(limit); }
  std::vector<Slot> FindReadySlots() const;
  // Reads all lists, unless the reverse table exists. From then on all edits keep it current, until
  // SetIsPrimary(false) discards it.
  void BuildReverseTable(ParallelRunner& runner);
  // See ReverseTable::FindPostings.
  std::optional<std::vector<Posting>> FindPostings(const IdFilter& items, size_t max_count = SIZE_MAX);
  // These two are those of ReverseTable.
  std::vector<Slot> FindHotEntrySlots(const IdFilter& items) const {
    return reverse_table_.FindHotEntrySlots(items);
  }
  void PostHotEntries(Slot slot) { reverse_table_.PostHotEntries(slot); }

  // Returns the row-major vectors of users that are not absent.
  std::vector<float> ReadVectors(std::span<const Slot> slots) const;
  PinnedList ReadList(Slot slot) const;
  // These return the filter of the current version, of the one after `round`, and of a view's.
  index::TagView GetFilter(Slot slot) const { return filters_.GetTag(users_[slot].vector_row); }
  index::TagView GetFilter(Slot slot, uint64_t round) const;
  index::TagView GetFilter(const UserView& user) const { return filters_.GetTag(user.vector_row); }
  const FilterGauges& GetFilterGauges() const { return filter_gauges_; }
  // Sets IndexTuning::category_prefix for those gauges. It visits all users if the prefix changes.
  void SetCategoryPrefix(const std::string& prefix);
  // Includes the older versions.
  uint64_t GetHeldFilterBytes() const { return filters_.GetEncodedBytes(); }
  // The user must be kReady. This reads no row.
  index::RowChecksum GetBallChecksum(Slot slot) const;
  // Calls visit(index) for each index of `slots` in order, after starting to load the first `list_bytes` of
  // that user's list from the disk or from memory. `visit` may edit users.
  template <typename Visitor>
  void VisitSlots(std::span<const Slot> slots, Visitor visit, size_t list_bytes = UINT32_MAX) const;

  // Returns the ascending IDs of the users whose lookups differ from those of the newest snapshot.
  std::vector<uint64_t> FindChangedUsers() const;
  // Appends the edits that create the users of `slots` as they were after `round`.
  void EncodeUsers(std::span<const Slot> slots, uint64_t round, std::string& delta) const;

  // Sets the round of the edits that follow, the round of the newest snapshot, and the size at which a delta
  // is closed and moves to `buffers`.
  void BeginRound(uint64_t round, uint64_t published_round, size_t delta_bytes = SIZE_MAX,
                  const BufferStore& buffers = {});
  // These six methods also record the edit in the round's changes. A caller that has read the user's list
  // passes it as `old_list`, because each read of a spilled list is a system call.
  void EditUser(Slot slot, const UserEdit& edit, const ListView* old_list = nullptr);
  // Works like EditUser, but the added entries go to ReverseTable::AddHotEntries. The edits of a delta share
  // an ID table, so the delta stays open up to `delta_factor` times its size, until CloseFullDelta.
  void EditHotEntries(Slot slot, const UserEdit& edit, const ListView& old_list, size_t delta_factor = 1);
  void SetList(Slot slot, const NeighborList& list, const ListView* old_list = nullptr);
  // Empties the list. `state` is kPending or kAbsent.
  void ResetUser(Slot slot, UserState state) { ReplaceUser(slot, state, {}, {}); }
  // Makes every kReady user kPending, without reading a list.
  void ResetReadyUsers();
  // Without a `filter`, a present user keeps its filter.
  void PutUser(uint64_t id, std::span<const float> vector, std::optional<std::string_view> filter = {});
  // Closes the open delta if it has reached the round's size.
  void CloseFullDelta();

  struct Changes {
    std::vector<Buffer> deltas;              // The deltas must be applied in this order.
    std::vector<uint64_t> removed_ball_ids;  // IDs may repeat, or belong to a ball that was never sent.
    std::vector<Slot> new_ball_slots;  // Slots may repeat, or belong to a user that is no longer kReady.
    size_t hot_edit_bytes = 0;         // EditHotEntries has written this part of the deltas.
  };
  Changes TakeChanges();
  void ApplyDelta(std::string_view delta);

  // Reverts the edits of `round`, which no later round may follow.
  void AbortRound(uint64_t round);
  // Notes that the newest round has published a snapshot.
  void MarkPublished();
  // If the list rows hold more than `entry_budget` entries per user, ReclaimVersions cuts the lists that only
  // snapshots need to k entries. 0 means no limit.
  void SetEntryBudget(uint32_t entry_budget) { entry_budget_ = entry_budget; }
  // Frees everything that neither the current state nor a snapshot from `oldest_round` on needs. No round may
  // be open.
  void ReclaimVersions(uint64_t oldest_round);

 private:
  void UpdateListPriority();
  std::mutex& GetUserMutex(uint64_t id) const { return user_mutexes_[HashItemId(id) % user_mutexes_.size()]; }
  // Returns a copy of the user's fields, or nothing if `round` is gone. The caller holds both mutexes.
  std::optional<User> CopyUser(uint64_t id, uint64_t round) const;
  // The caller is the writer or holds the user's mutex.
  void VisitVersion(const User& user, uint64_t round, absl::FunctionRef<void(const UserView&)> visit) const;
  // Returns a view of `known_list`, or reads the list if that is null.
  PinnedList ReadListUnlessKnown(Slot slot, const ListView* known_list) const {
    return known_list != nullptr ? PinnedList{*known_list} : ReadList(slot);
  }
  PinnedList ReadPatchedList(const UserVersion& version) const;
  void PrefetchSpilledLists(std::span<const Slot> slots, uint64_t round = UINT64_MAX) const;
  void PrefetchSpilledPatches(std::span<const Slot> slots) const;

  // Starts to load the users and the resident lists that follow slots[index] into the CPU's cache.
  void PrefetchAhead(std::span<const Slot> slots, size_t index, size_t list_bytes) const;

  void ScanLists(ReverseTable::ListVisitor visit) const;
  // Makes room for further users in users_ and slots_.
  void GrowTables();
  Slot FindOrAddSlot(uint64_t id);
  void ReplaceUser(Slot slot, UserState state, const NeighborList& list, std::string_view vector,
                   const ListView* known_list = nullptr, std::optional<std::string_view> filter = {});
  // Returns false, and changes nothing, if the edit needs a spilled list but must not read the disk.
  bool ApplyEdit(Slot slot, const UserEdit& edit, bool may_read_disk = true,
                 const ListView* old_list = nullptr);
  void RecordEdit(const UserEdit& edit);
  // Also updates the reverse table, if there is one.
  void ApplyEditWithPostings(Slot slot, const UserEdit& edit, const ListView* old_list = nullptr,
                             bool adds_hot_entries = false);
  void EditInPlace(Slot slot, const UserEdit& edit);
  bool TryEditPatch(Slot slot, const UserEdit& edit, uint16_t list_size);
  void EditCopy(Slot slot, const UserEdit& edit, uint16_t list_size, const ListView* known_list = nullptr);
  // Returns an empty list in row_buffer_, with room for at least `capacity` entries.
  ListEditor CreateBufferedList(size_t capacity);
  void AddVersion(Slot slot, const UserVersion& next, LookupEffect effect);
  void MergeUnpublishedUndoLogs();
  void TruncateRetiredLists();
  void FreeRows(RetiredRows& rows);
  void FreeVectorRow(row_store::RowId row);
  void SetVersion(Slot slot, const UserVersion& version);
  UndoLog& GetUndoLog();
  void CloseDelta();

  const uint32_t dimension_;
  const uint32_t k_;
  std::atomic<bool> has_lost_rows_ = false;
  row_store::RowStore vectors_;
  PatchStore patches_;
  SizeClassStore lists_;
  // A filter belongs to a vector row, and so shares its versions. Only the writer uses this array.
  index::TagArray filters_;
  // By vector row, and by size class and list row. No edit changes the bounds within a list row.
  std::vector<index::RowChecksum> vector_checksums_;
  std::vector<std::vector<index::RowChecksum>> bound_checksums_;

  // A user's mutex guards its fields and its rows. The table mutex guards the next three members, and nobody
  // holds it while waiting for the disk or for a user's mutex. The writer locks only what it changes.
  mutable std::array<std::mutex, 128> user_mutexes_;
  mutable std::mutex table_mutex_;
  uint64_t oldest_round_;
  row_store::IdTable slots_;
  std::vector<User> users_;

  uint64_t round_ = 0;
  uint64_t published_round_ = 0;
  bool is_primary_ = false;
  bool has_published_lists_ = false;
  size_t delta_bytes_ = SIZE_MAX;
  size_t metered_delta_bytes_ = 0;
  uint32_t entry_budget_ = 0;
  size_t entry_count_ = 0;
  FilterGauges filter_gauges_;
  std::array<size_t, 3> state_counts_{};
  SlotSet pending_slots_;
  SlotSet edited_slots_;            // This set includes every user that FindChangedUsers must return.
  std::vector<Slot> absent_slots_;  // These slots are freed once no readable round contains their users.
  std::vector<Slot> free_slots_;
  std::list<UndoLog> undo_logs_;
  ReverseTable reverse_table_;
  Changes changes_;
  UserDeltaWriter open_delta_;
  BufferStore buffers_;
  std::vector<std::byte> row_buffer_;
  std::string patch_buffer_;
  std::vector<uint64_t> id_buffer_;
};

template <typename Visitor>
void UserShard::VisitSlots(std::span<const Slot> slots, Visitor visit, size_t list_bytes) const {
  constexpr size_t kDiskBatchSize = 256;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (index % kDiskBatchSize == 0)
      PrefetchSpilledLists(slots.subspan(index, std::min(kDiskBatchSize, slots.size() - index)));
    PrefetchAhead(slots, index, list_bytes);
    visit(index);
  }
}

inline void UserShard::PrefetchAhead(std::span<const Slot> slots, size_t index, size_t list_bytes) const {
  constexpr size_t kPrefetchDistance = 4;
  CountIterationAndYield();
  __builtin_prefetch(&users_[slots[std::min(index + 2 * kPrefetchDistance, slots.size() - 1)]]);
  const User& user = users_[slots[std::min(index + kPrefetchDistance, slots.size() - 1)]];
  if (user.list_row.IsAllocated())
    lists_.GetStore(user.list_row).PrefetchRow(user.list_row.id, 0, list_bytes);
  if (user.HasPatch()) patches_.PrefetchRow(user.patch_row);
}

}  // namespace snapknn::engine
