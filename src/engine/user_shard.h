// The users of one shard with their lists, readable as of recent rounds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory_resource>
#include <mutex>
#include <optional>

#include "engine/reverse_table.h"
#include "engine/slot_set.h"
#include "engine/stored_list.h"

namespace snapknn::engine {

struct User {
  uint64_t id = 0;
  UserState state = UserState::kAbsent;
  // The newest undo record. It may be followed only if undo_round is after the shard's oldest round.
  uint64_t undo_round = 0;
  const char* undo_record = nullptr;
  StoredList list;
};

// A user as of some round. The references are valid only inside the visitor that received them.
struct UserView {
  UserState state;
  std::string_view vector;
  const StoredList& list;
};

// Edits apply in place and leave undo records, which serve both reads of older rounds and aborts.
// One thread at a time writes; ReadUser and ReadUsers may run beside it.
class UserShard {
 public:
  using Slot = uint32_t;

  // The shard is not readable as of rounds before `oldest_round`.
  UserShard(uint32_t dimension, uint64_t oldest_round) : dimension_(dimension), oldest_round_(oldest_round) {}

  // Calls `visit` with the user's state after `round`. Returns false if that round is no longer readable.
  bool ReadUser(uint64_t id, uint64_t round, absl::FunctionRef<void(const UserView&)> visit) const;

  struct Query {
    const UserShard* shard;  // May be null.
    uint64_t id;
    uint64_t round;
    uint16_t prefetch_count;  // Of the list's IDs.
  };
  static constexpr size_t kMaxQueryCount = 16;

  // Reads users of several shards so that their cache misses overlap. Calls `visit` for each query in order,
  // with null if it has no shard or its round is no longer readable. `visit` must not read a shard.
  static void ReadUsers(std::span<const Query> queries,
                        absl::FunctionRef<void(size_t index, const UserView* user)> visit);

  // The remaining methods belong to the writer.

  // Indexed by slot; unused slots are kAbsent.
  const std::vector<User>& GetUsers() const { return users_; }
  std::span<const float> GetVector(Slot slot) const {
    return {&vectors_[size_t{slot} * dimension_], dimension_};
  }
  std::optional<Slot> FindSlot(uint64_t id) const;
  void PrefetchSlot(uint64_t id) const { slots_.prefetch(id); }
  size_t CountUsers(UserState state) const { return state_counts_[static_cast<size_t>(state)]; }
  // Returns the first `limit` slots of kPending users.
  std::vector<Slot> FindPendingSlots(size_t limit) const { return pending_slots_.ListSlots(limit); }
  // See ReverseTable::FindHolders.
  std::vector<ItemHolder> FindHolders(const IdFilter& items);

  // Sets the round of the edits that follow, and the size at which a delta of their changes is closed.
  void BeginRound(uint64_t round, size_t delta_bytes = SIZE_MAX);

  // These methods also record the edit in the round's changes.
  void EditUser(Slot slot, const UserEdit& edit);
  void SetList(Slot slot, UserState state, const NeighborList& list);
  void PutUser(uint64_t id, std::span<const float> vector);
  void DeleteUser(uint64_t id);

  struct Changes {
    std::vector<std::string> deltas;         // To be applied in this order.
    std::vector<uint64_t> removed_ball_ids;  // May repeat IDs, or list a ball that was never sent.
    std::vector<Slot> new_ball_slots;        // May repeat slots, or list a user that is no longer kReady.
  };
  Changes TakeChanges() { return std::exchange(changes_, {}); }

  void ApplyDelta(std::string_view delta);
  // Reverts the edits of `round`, which no later round may follow.
  void AbortRound(uint64_t round);
  // Frees what only reads of rounds before `round` need.
  void DiscardRoundsBefore(uint64_t round);

  // Returns deltas of about `delta_bytes` each that turn an empty shard into this one.
  std::vector<std::string> CreateCheckpoint(size_t delta_bytes) const;

 private:
  struct UndoLog {
    explicit UndoLog(uint64_t round) : round(round) {}
    uint64_t round;
    std::pmr::monotonic_buffer_resource records;
  };

  // The caller holds both mutexes.
  UserView ViewUser(Slot slot, uint64_t round) const;
  Slot FindOrAddSlot(uint64_t id);
  void ReplaceUser(Slot slot, UserState state, const NeighborList& list, std::string_view vector);
  void ApplyEdit(Slot slot, const UserEdit& edit);
  void SetStateAndVector(Slot slot, const UserEdit& edit);
  std::mutex& GetUserMutex(Slot slot) const { return user_mutexes_[slot % user_mutexes_.size()]; }

  const uint32_t dimension_;
  // Readers hold table_mutex_ and the user's mutex. The writer takes the first only to add or free a slot.
  mutable std::mutex table_mutex_;
  mutable std::array<std::mutex, 256> user_mutexes_;
  uint64_t oldest_round_;
  absl::flat_hash_map<uint64_t, Slot> slots_;
  std::vector<User> users_;
  std::vector<float> vectors_;

  uint64_t round_ = 0;
  size_t delta_bytes_ = SIZE_MAX;
  std::array<size_t, 3> state_counts_{};
  SlotSet pending_slots_;
  std::vector<Slot> absent_slots_;  // Freed once no readable round holds their users.
  std::vector<Slot> free_slots_;
  std::deque<UndoLog> undo_logs_;
  ReverseTable reverse_table_;
  Changes changes_;
  DisplacedEntries displaced_;
};

// Starts to load a user, apart from the entries of its list.
inline void PrefetchUserFields(const User& user) {
  __builtin_prefetch(&user);
  __builtin_prefetch(reinterpret_cast<const char*>(&user + 1) - 1);
}

}  // namespace snapknn::engine
