// The methods of UserShard that read users as of an earlier round.
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "engine/shard/past_version.h"
#include "engine/shard/user_shard.h"

namespace snapknn::engine {
namespace {

// Holds the distinct mutexes of a batch of queries.
class LockSet {
 public:
  LockSet() = default;
  LockSet(const LockSet&) = delete;
  LockSet& operator=(const LockSet&) = delete;
  ~LockSet() {
    for (std::mutex* mutex : GetMutexes()) mutex->unlock();
  }

  // Returns false if another thread holds `mutex`.
  bool TryLock(std::mutex& mutex) {
    if (std::ranges::count(GetMutexes(), &mutex) > 0) return true;
    if (!mutex.try_lock()) return false;
    AddMutex(mutex);
    return true;
  }

  // LockAll locks the added mutexes in the order of their addresses.
  void AddMutex(std::mutex& mutex) { mutexes_[count_++] = &mutex; }
  void LockAll() {
    std::ranges::sort(GetMutexes());
    count_ -= std::ranges::unique(GetMutexes()).size();
    for (std::mutex* mutex : GetMutexes()) mutex->lock();
  }

 private:
  std::span<std::mutex*> GetMutexes() { return {mutexes_.data(), count_}; }

  std::array<std::mutex*, UserShard::kMaxQueryCount> mutexes_;
  size_t count_ = 0;
};

// Returns the combined effect of a user's edits after `round`. Two changes may cancel each other.
LookupEffect GetEffectSince(const User& user, uint64_t round) {
  LookupEffect effect = LookupEffect::kUnchanged;
  for (UndoLink link = user.undo; link.round > round; link = link.record->previous) {
    if (link.record->effect == LookupEffect::kUnchanged) continue;
    effect = effect == LookupEffect::kUnchanged ? link.record->effect : LookupEffect::kUnknown;
    const bool was_absent = link.record->version.state == UserState::kAbsent;
    if (link.record->previous.round <= round && was_absent != (user.state == UserState::kAbsent))
      return LookupEffect::kChanged;
  }
  return effect;
}

}  // namespace

std::optional<User> UserShard::CopyUser(uint64_t id, uint64_t round) const {
  if (round < oldest_round_) return std::nullopt;
  const std::optional<Slot> slot = FindSlot(id);
  return slot ? users_[*slot] : User();
}

void UserShard::VisitVersion(const User& user, uint64_t round,
                             absl::FunctionRef<void(const UserView&)> visit) const {
  const PastVersion version(user, round);
  const auto& [vector_row, patch_row, row, state, list_size] = version.GetVersion();
  visit(version.CreateView(
      row.IsAllocated() ? lists_.GetStore(row).ReadRow(row.id) : row_store::RowReference(),
      patch_row != row_store::kNoRow ? patches_.ReadRow(patch_row) : row_store::RowReference()));
}

bool UserShard::ReadUser(uint64_t id, uint64_t round, absl::FunctionRef<void(const UserView&)> visit) const {
  const std::lock_guard user_lock(GetUserMutex(id));
  std::unique_lock table_lock(table_mutex_);
  const std::optional<User> user = CopyUser(id, round);
  table_lock.unlock();
  if (user) VisitVersion(*user, round, visit);
  return user.has_value();
}

void UserShard::PrefetchSpilledUser(uint64_t id) const {
  const std::lock_guard user_lock(GetUserMutex(id));
  std::unique_lock table_lock(table_mutex_);
  const SizedRow row = CopyUser(id, UINT64_MAX)->list_row;
  table_lock.unlock();
  lists_.PrefetchSpilledRows({&row, 1});
}

void UserShard::PrefetchSpilledLists(std::span<const Slot> slots, uint64_t round) const {
  if (!lists_.MayHaveSpilledRows()) return;
  std::vector<SizedRow> rows(slots.size());
  std::ranges::transform(slots, rows.begin(),
                         [&](Slot slot) { return PastVersion(users_[slot], round).GetListRow(); });
  lists_.PrefetchSpilledRows(rows);
  PrefetchSpilledPatches(slots);
}

void UserShard::PrefetchSpilledPatches(std::span<const Slot> slots) const {
  if (!lists_.MayHaveSpilledRows()) return;
  std::vector<row_store::RowId> rows(slots.size());
  std::ranges::transform(slots, rows.begin(), [&](Slot slot) { return users_[slot].patch_row; });
  patches_.PrefetchSpilledRows(rows);
}

index::TagView UserShard::GetFilter(Slot slot, uint64_t round) const {
  if (filters_.IsUnused()) return {};
  return filters_.GetTag(PastVersion(users_[slot], round).GetVersion().vector_row);
}

std::string UserShard::ReadVector(const UserView& user) const {
  return {vectors_.ReadRow(user.vector_row).GetData<char>(), vectors_.GetRowBytes()};
}

// A user costs three dependent cache misses, most with a TLB miss: the hash bucket, the user and the list. An
// atomic instruction waits for the page walks before it, so no loop that prefetches takes a lock or a pin.
void UserShard::ReadResidentUsers(std::span<const Query> queries,
                                  absl::FunctionRef<void(size_t, ReadStatus, const UserView&)> visit) {
  SNAPKNN_CHECK(queries.size() <= kMaxQueryCount);
  struct Read {
    ReadStatus status;
    PastVersion version;
    row_store::RowReference row;
    row_store::RowReference patch;
  };
  LockSet user_locks;
  absl::InlinedVector<Read, kMaxQueryCount> reads;
  const auto run_stage = [&](auto run) {
    for (size_t index = 0; index < queries.size(); ++index) {
      if (reads[index].status == ReadStatus::kOk) run(*queries[index].shard, queries[index], reads[index]);
    }
  };
  for (const Query& query : queries) reads.push_back({query.shard ? ReadStatus::kOk : ReadStatus::kNoShard});
  run_stage([](const UserShard& shard, const Query& query, Read&) {
    __builtin_prefetch(&shard.GetUserMutex(query.id));
  });
  run_stage([&](const UserShard& shard, const Query& query, Read& read) {
    if (!user_locks.TryLock(shard.GetUserMutex(query.id))) read.status = ReadStatus::kWouldBlock;
  });
  {
    LockSet table_locks;
    run_stage([&](const UserShard& shard, const Query&, Read&) { table_locks.AddMutex(shard.table_mutex_); });
    table_locks.LockAll();
    run_stage([](const UserShard& shard, const Query& query, Read&) { shard.PrefetchSlot(query.id); });
    run_stage([](const UserShard& shard, const Query& query, Read&) {
      if (const auto slot = shard.slots_.FindValueIf(query.id, [](Slot) { return true; })) {
        __builtin_prefetch(&shard.users_[*slot]);
        __builtin_prefetch(reinterpret_cast<const char*>(&shard.users_[*slot] + 1) - 1);
      }
    });
    run_stage([](const UserShard& shard, const Query& query, Read& read) {
      if (const std::optional<User> user = shard.CopyUser(query.id, query.round)) {
        read.version = {*user, query.round};
      } else {
        read.status = ReadStatus::kRoundGone;
      }
    });
  }
  // The first cache lines start all page walks, before the other lines fill the miss queue.
  run_stage([](const UserShard& shard, const Query&, const Read& read) {
    if (const SizedRow row = read.version.GetListRow(); row.IsAllocated())
      shard.lists_.GetStore(row).PrefetchRow(row.id, kListBoundsBytes, 1);
  });
  run_stage([](const UserShard& shard, const Query& query, const Read& read) {
    if (const SizedRow row = read.version.GetListRow(); row.IsAllocated())
      shard.lists_.GetStore(row).PrefetchRow(row.id, kListBoundsBytes,
                                             query.prefetch_count * sizeof(uint64_t));
  });
  run_stage([](const UserShard& shard, const Query&, Read& read) {
    const auto read_row = [&](const auto& rows, row_store::RowId id, row_store::RowReference& reference) {
      if (auto resident_row = rows.ReadRowIfResident(id)) {
        reference = *std::move(resident_row);
      } else {
        read.status = ReadStatus::kWouldBlock;
      }
    };
    const UserVersion& version = read.version.GetVersion();
    if (version.list_row.IsAllocated())
      read_row(shard.lists_.GetStore(version.list_row), version.list_row.id, read.row);
    if (version.HasPatch()) read_row(shard.patches_, version.patch_row, read.patch);
  });
  for (size_t index = 0; const auto& [status, version, row, patch] : reads)
    visit(index++, status, status == ReadStatus::kOk ? version.CreateView(row, patch) : UserView());
}

std::vector<uint64_t> UserShard::FindChangedUsers() const {
  std::vector<uint64_t> ids;
  std::vector<Slot> undecided_slots;
  for (const Slot slot : edited_slots_.ListSlots()) {
    CountIterationAndYield();
    const LookupEffect effect = GetEffectSince(users_[slot], published_round_);
    if (effect == LookupEffect::kChanged) ids.push_back(users_[slot].id);
    if (effect == LookupEffect::kUnknown) undecided_slots.push_back(slot);
  }
  const auto read_lookup = [&](const User& user, uint64_t round, std::string& bytes) {
    VisitVersion(user, round, [&](const UserView& view) {
      const size_t count = std::min<size_t>(k_, view.list.GetSize());
      bytes.assign(1, static_cast<char>(view.state));
      bytes.append(ViewBytes(view.list.GetIds().first(count)));
      bytes.append(ViewBytes(view.list.GetDistances().first(count)));
    });
  };
  PrefetchSpilledLists(undecided_slots, published_round_);
  std::string old_lookup;
  std::string new_lookup;
  VisitSlots(undecided_slots, [&](size_t index) {
    const User& user = users_[undecided_slots[index]];
    read_lookup(user, published_round_, old_lookup);
    read_lookup(user, round_, new_lookup);
    if (old_lookup != new_lookup) ids.push_back(user.id);
  });
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  return ids;
}

void UserShard::EncodeUsers(std::span<const Slot> slots, uint64_t round, std::string& delta) const {
  std::vector<row_store::RowId> vector_rows;
  for (const Slot slot : slots) {
    if (users_[slot].state != UserState::kAbsent) vector_rows.push_back(users_[slot].vector_row);
  }
  vectors_.PrefetchSpilledRows(vector_rows);
  VisitSlots(slots, [&](size_t index) {
    const User& user = users_[slots[index]];
    VisitVersion(user, round, [&](const UserView& view) {
      if (view.state == UserState::kAbsent) return;
      const NeighborList list = view.list.CopyList();
      const std::string vector = ReadVector(view);
      UserEdit edit{user.id, view.state, ViewBounds(list), vector, {}, ViewBytes(list.entries)};
      if (!GetFilter(view).IsEmpty()) edit.filter = GetFilter(view).GetBytes();
      edit.AppendTo(delta);
    });
  });
}

}  // namespace snapknn::engine
