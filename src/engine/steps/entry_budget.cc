#include "engine/steps/entry_budget.h"

#include "base/error.h"
#include "base/probe.h"

namespace snapknn::engine {
namespace {

// Returns the largest length, at least `min_length`, at which the truncated lists have `max_entry_count`
// entries or fewer.
size_t FindMaxLength(const UserShard& users, size_t max_entry_count, size_t min_length) {
  std::vector<size_t> list_counts(min_length + 1);
  for (const User& user : users.GetUsers()) {
    if (user.list_size >= list_counts.size()) list_counts.resize(user.list_size + 1);
    ++list_counts[user.list_size];
  }
  size_t length = list_counts.size() - 1;
  size_t entry_count = users.CountCurrentEntries();
  for (size_t truncated_count = 0; entry_count > max_entry_count && length > min_length; --length) {
    truncated_count += list_counts[length];
    entry_count -= truncated_count;
  }
  return length;
}

void TruncateLongestLists(UserShard& users, const ListPolicy& policy) {
  const size_t budget = policy.entry_budget * users.CountPresentUsers();
  if (policy.entry_budget == 0 || users.CountStoredEntries() <= budget) return;
  CountProbe("entry_budget_reached");
  SNAPKNN_CHECK(policy.entry_budget >= 3 * policy.k);
  const size_t allowed_count = budget - (users.CountStoredEntries() - users.CountCurrentEntries());
  // The margin of a 32nd keeps the next rounds from repeating this pass over all users.
  const size_t length =
      FindMaxLength(users, allowed_count - allowed_count / 32, policy.entry_budget - 2 * policy.k);
  std::vector<Slot> slots = users.FindReadySlots();
  std::erase_if(slots, [&](Slot slot) { return users.GetUsers()[slot].list_size <= length; });
  users.VisitSlots(slots, [&](size_t index) {
    const PinnedList old_list = users.ReadList(slots[index]);
    NeighborList list = old_list.CopyList();
    TruncateList(list, length);
    users.SetList(slots[index], list, &old_list);
  });
}

}  // namespace

void EnforceEntryBudget(StepContext& context) {
  context.VisitPrimaries([&](Shard& shard) { TruncateLongestLists(*shard.users, context.policy); });
  pb::Counters counters;
  for (const Shard* shard : context.primaries)
    counters.set_list_entry_count(counters.list_entry_count() + shard->users->CountStoredEntries());
  context.AddCounters(counters);
}

}  // namespace snapknn::engine
