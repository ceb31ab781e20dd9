#include "engine/user_shard.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::engine {
namespace {

// An undo record is this link to the user's previous record, then the inverse edit.
struct UndoLink {
  uint64_t round;
  const char* record;
};

// Returns the inverse edit at `link` and moves `link` to the previous record.
UserEdit FollowLink(UndoLink& link, uint32_t dimension) {
  const char* input = link.record + sizeof(UndoLink);
  link = LoadValue<UndoLink>({link.record, sizeof(UndoLink)});
  return UserEdit::DecodeEdit(input, dimension);
}

// Holds the distinct mutexes of a batch of queries. It locks them in the order of their addresses.
class LockSet {
 public:
  LockSet() = default;
  LockSet(const LockSet&) = delete;
  LockSet& operator=(const LockSet&) = delete;
  ~LockSet() {
    for (std::mutex* mutex : std::span(mutexes_).first(count_)) mutex->unlock();
  }

  void AddMutex(std::mutex& mutex) { mutexes_[count_++] = &mutex; }

  void LockAll() {
    std::ranges::sort(std::span(mutexes_).first(count_));
    count_ = std::unique(mutexes_.begin(), mutexes_.begin() + count_) - mutexes_.begin();
    for (std::mutex* mutex : std::span(mutexes_).first(count_)) mutex->lock();
  }

 private:
  std::array<std::mutex*, UserShard::kMaxQueryCount> mutexes_;
  size_t count_ = 0;
};

}  // namespace

bool UserShard::ReadUser(uint64_t id, uint64_t round, absl::FunctionRef<void(const UserView&)> visit) const {
  bool is_readable = false;
  ReadUsers({{{this, id, round, 0}}}, [&](size_t, const UserView* user) {
    is_readable = user != nullptr;
    if (is_readable) visit(*user);
  });
  return is_readable;
}

// A user costs three dependent cache misses, most with a TLB miss: the hash slot, the user and the list. An
// atomic instruction waits for the page walks before it, so no loop that prefetches takes a lock.
void UserShard::ReadUsers(std::span<const Query> queries,
                          absl::FunctionRef<void(size_t, const UserView*)> visit) {
  SNAPKNN_CHECK(queries.size() <= kMaxQueryCount);
  LockSet table_locks;
  for (const Query& query : queries) {
    if (query.shard != nullptr) table_locks.AddMutex(query.shard->table_mutex_);
  }
  table_locks.LockAll();
  for (const Query& query : queries) {
    if (query.shard != nullptr) query.shard->slots_.prefetch(query.id);
  }

  std::array<const User*, kMaxQueryCount> users{};
  LockSet user_locks;
  for (size_t index = 0; index < queries.size(); ++index) {
    const UserShard* shard = queries[index].shard;
    const std::optional<Slot> slot = shard != nullptr ? shard->FindSlot(queries[index].id) : std::nullopt;
    if (!slot) continue;
    users[index] = &shard->users_[*slot];
    user_locks.AddMutex(shard->GetUserMutex(*slot));
    __builtin_prefetch(&shard->GetUserMutex(*slot));
  }
  for (const User* user : std::span(users).first(queries.size())) {
    if (user != nullptr) PrefetchUserFields(*user);
  }
  user_locks.LockAll();
  // The first cache lines start all page walks, before the other lines fill the miss queue.
  for (const User* user : std::span(users).first(queries.size())) {
    if (user != nullptr) user->list.PrefetchIds(1);
  }
  for (size_t index = 0; index < queries.size(); ++index) {
    if (users[index] != nullptr) users[index]->list.PrefetchIds(queries[index].prefetch_count);
  }

  for (size_t index = 0; index < queries.size(); ++index) {
    const auto& [shard, id, round, prefetch_count] = queries[index];
    if (shard == nullptr || round < shard->oldest_round_) {
      visit(index, nullptr);
      continue;
    }
    static const StoredList empty_list;
    const UserView view = users[index] != nullptr
                              ? shard->ViewUser(users[index] - shard->users_.data(), round)
                              : UserView{UserState::kAbsent, {}, empty_list};
    visit(index, &view);
  }
}

UserView UserShard::ViewUser(Slot slot, uint64_t round) const {
  const User& user = users_[slot];
  UserState state = user.state;
  std::string_view vector = ViewBytes(GetVector(slot));
  if (user.undo_round <= round) return {state, vector, user.list};
  thread_local StoredList list;
  thread_local DisplacedEntries displaced;
  list = user.list;
  for (UndoLink link{user.undo_round, user.undo_record}; link.round > round;) {
    const UserEdit edit = FollowLink(link, dimension_);
    list.ApplyEdit(edit, displaced);
    state = edit.state;
    if (!edit.vector.empty()) vector = edit.vector;
  }
  return {state, vector, list};
}

std::optional<UserShard::Slot> UserShard::FindSlot(uint64_t id) const {
  const auto found = slots_.find(id);
  return found == slots_.end() ? std::nullopt : std::optional(found->second);
}

UserShard::Slot UserShard::FindOrAddSlot(uint64_t id) {
  if (const std::optional<Slot> slot = FindSlot(id)) return *slot;
  const std::lock_guard table_lock(table_mutex_);
  if (free_slots_.empty()) {
    free_slots_.push_back(users_.size());
    users_.emplace_back();
    vectors_.resize(vectors_.size() + dimension_);
    ++state_counts_[static_cast<size_t>(UserState::kAbsent)];
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  users_[slot] = {.id = id};
  slots_.emplace(id, slot);
  return slot;
}

std::vector<ItemHolder> UserShard::FindHolders(const IdFilter& items) {
  return reverse_table_.FindHolders(items, users_.size(),
                                    [&](Slot slot) { return users_[slot].list.GetIds(); });
}

void UserShard::BeginRound(uint64_t round, size_t delta_bytes) {
  round_ = round;
  delta_bytes_ = delta_bytes;
}

void UserShard::SetStateAndVector(Slot slot, const UserEdit& edit) {
  User& user = users_[slot];
  --state_counts_[static_cast<size_t>(user.state)];
  ++state_counts_[static_cast<size_t>(edit.state)];
  if (user.state == UserState::kPending) pending_slots_.RemoveSlot(slot);
  if (edit.state == UserState::kPending) pending_slots_.AddSlot(slot);
  user.state = edit.state;
  if (edit.state == UserState::kAbsent) absent_slots_.push_back(slot);
  if (!edit.vector.empty())
    std::memcpy(&vectors_[size_t{slot} * dimension_], edit.vector.data(), edit.vector.size());
}

void UserShard::ApplyEdit(Slot slot, const UserEdit& edit) {
  reverse_table_.AddEntries(slot, edit.added_entries);
  CountIterationAndYield();
  const std::lock_guard user_lock(GetUserMutex(slot));
  User& user = users_[slot];
  const std::array old_bounds{user.list.GetBall(), user.list.GetHotBound()};
  user.list.ApplyEdit(edit, displaced_);
  if (round_ > oldest_round_) {
    // A deleted user keeps its vector, so that the vector needs an undo record only when it is overwritten.
    const bool is_new_slot = user.state == UserState::kAbsent && user.undo_round <= oldest_round_;
    const UserEdit inverse{.user_id = user.id,
                           .state = user.state,
                           .bounds = edit.bounds.empty() ? "" : ViewBytes(old_bounds),
                           .vector = edit.vector.empty() || is_new_slot ? "" : ViewBytes(GetVector(slot)),
                           .removed_indices = ViewBytes(displaced_.added_indices),
                           .added_entries = ViewBytes(displaced_.removed_entries)};
    if (undo_logs_.empty() || undo_logs_.back().round != round_) undo_logs_.emplace_back(round_);
    auto* record = static_cast<char*>(
        undo_logs_.back().records.allocate(sizeof(UndoLink) + inverse.GetEncodedSize(), 1));
    const UndoLink link{std::exchange(user.undo_round, round_), std::exchange(user.undo_record, record)};
    std::memcpy(record, &link, sizeof(link));
    inverse.EncodeEdit(record + sizeof(link));
  }
  SetStateAndVector(slot, edit);
}

void UserShard::EditUser(Slot slot, const UserEdit& edit) {
  const User& user = users_[slot];
  if (edit.state != user.state ||
      (!edit.bounds.empty() && LoadValue<Neighbor>(edit.bounds) != user.list.GetBall())) {
    if (user.state == UserState::kReady) changes_.removed_ball_ids.push_back(user.id);
    if (edit.state == UserState::kReady) changes_.new_ball_slots.push_back(slot);
  }
  edit.AppendTo(changes_.deltas, delta_bytes_);
  ApplyEdit(slot, edit);
}

void UserShard::ReplaceUser(Slot slot, UserState state, const NeighborList& list, std::string_view vector) {
  const User& user = users_[slot];
  std::vector<uint16_t> removed_indices;
  std::vector<Neighbor> added_entries;
  added_entries.reserve(list.entries.size());
  auto next = list.entries.begin();
  for (size_t index = 0; index < user.list.GetSize(); ++index) {
    const Neighbor old_entry = user.list.GetEntry(index);
    while (next != list.entries.end() && *next < old_entry) added_entries.push_back(*next++);
    if (next != list.entries.end() && *next == old_entry) {
      ++next;
    } else {
      removed_indices.push_back(static_cast<uint16_t>(index));
    }
  }
  added_entries.insert(added_entries.end(), next, list.entries.end());
  const bool has_same_bounds = list.ball == user.list.GetBall() && list.hot_bound == user.list.GetHotBound();
  if (state == user.state && has_same_bounds && vector.empty() && removed_indices.empty() &&
      added_entries.empty()) {
    return;
  }
  EditUser(slot, {user.id, state, has_same_bounds ? "" : ViewBounds(list), vector, ViewBytes(removed_indices),
                  ViewBytes(added_entries)});
}

void UserShard::SetList(Slot slot, UserState state, const NeighborList& list) {
  ReplaceUser(slot, state, list, {});
}

void UserShard::PutUser(uint64_t id, std::span<const float> vector) {
  ReplaceUser(FindOrAddSlot(id), UserState::kPending, {}, ViewBytes(vector));
}

void UserShard::DeleteUser(uint64_t id) {
  if (const std::optional<Slot> slot = FindSlot(id)) SetList(*slot, UserState::kAbsent, {});
}

void UserShard::ApplyDelta(std::string_view delta) {
  // Each pass over a batch prefetches for the next one, so that the cache misses of several users overlap.
  constexpr size_t kBatchSize = 128;
  constexpr size_t kPrefetchDistance = 4;
  std::vector<UserEdit> edits;
  std::array<Slot, kBatchSize> slots;
  for (const char* input = delta.data(); input < delta.data() + delta.size(); edits.clear()) {
    while (edits.size() < kBatchSize && input < delta.data() + delta.size())
      PrefetchSlot(edits.emplace_back(UserEdit::DecodeEdit(input, dimension_)).user_id);
    for (size_t index = 0; index < edits.size(); ++index) {
      slots[index] = FindOrAddSlot(edits[index].user_id);
      PrefetchUserFields(users_[slots[index]]);
    }
    for (size_t index = 0; index < edits.size(); ++index) {
      const size_t next_index = std::min(index + kPrefetchDistance, edits.size() - 1);
      users_[slots[next_index]].list.PrefetchEdit(edits[next_index]);
      ApplyEdit(slots[index], edits[index]);
    }
  }
}

void UserShard::AbortRound(uint64_t round) {
  changes_ = {};
  if (undo_logs_.empty() || undo_logs_.back().round != round) return;
  for (Slot slot = 0; slot < users_.size(); ++slot) {
    const std::lock_guard user_lock(GetUserMutex(slot));
    User& user = users_[slot];
    UndoLink link{user.undo_round, user.undo_record};
    while (link.round == round) {
      const UserEdit edit = FollowLink(link, dimension_);
      reverse_table_.AddEntries(slot, edit.added_entries);
      user.list.ApplyEdit(edit, displaced_);
      SetStateAndVector(slot, edit);
    }
    user.undo_round = link.round;
    user.undo_record = link.record;
  }
  undo_logs_.pop_back();
}

void UserShard::DiscardRoundsBefore(uint64_t round) {
  {
    const std::lock_guard table_lock(table_mutex_);
    oldest_round_ = std::max(oldest_round_, round);
    std::erase_if(absent_slots_, [&](Slot slot) {
      const User& user = users_[slot];
      if (user.state != UserState::kAbsent || FindSlot(user.id) != slot) return true;
      if (user.undo_round > oldest_round_) return false;
      slots_.erase(user.id);
      free_slots_.push_back(slot);
      return true;
    });
  }
  while (!undo_logs_.empty() && undo_logs_.front().round <= oldest_round_) undo_logs_.pop_front();
}

std::vector<std::string> UserShard::CreateCheckpoint(size_t delta_bytes) const {
  std::vector<std::string> deltas;
  for (Slot slot = 0; slot < users_.size(); ++slot) {
    const User& user = users_[slot];
    if (user.state == UserState::kAbsent) continue;
    const NeighborList list = user.list.CopyList();
    const UserEdit edit{
        user.id, user.state, ViewBounds(list), ViewBytes(GetVector(slot)), {}, ViewBytes(list.entries)};
    const size_t delta_count = deltas.size();
    edit.AppendTo(deltas, delta_bytes);
    if (deltas.size() > delta_count)
      deltas.back().reserve(std::min(delta_bytes, (users_.size() - slot) * edit.GetEncodedSize()) * 5 / 4);
  }
  return deltas;
}

}  // namespace snapknn::engine
