#include "engine/steps/consumer_reserves.h"

#include "base/hash.h"
#include "base/probe.h"

namespace snapknn::engine {
namespace {

// An edit may remove one entry by its index for each entry that it adds.
constexpr size_t kEditBytesPerEntry = sizeof(Neighbor) + sizeof(uint16_t);
constexpr size_t kEntriesPerSearchWeight = 64;

ListPolicy RaiseReserve(ListPolicy policy, uint32_t reserve) {
  policy.extra_length = reserve - std::min(reserve, policy.GetReserve());
  return policy;
}

uint32_t FindMaxReserve(const ListPolicy& policy, const Shard& shard) {
  if (shard.exclusions->GetExclusionCount() == 0) return 0;
  const size_t user_count = shard.users->CountPresentUsers();
  return policy.FindLargestReserve([&](uint32_t max_reserve) {
    // A round without other edits must be able to search any one user.
    const size_t extra_edit_bytes =
        RaiseReserve(policy, max_reserve).GetMaxEditBytes() - policy.GetMaxEditBytes();
    if (policy.delta_quota_bytes > 0 && 2 * extra_edit_bytes > policy.delta_quota_bytes * user_count)
      return false;
    size_t entry_count = 0;
    for (uint64_t exclusion_count = 1; const size_t count : shard.exclusions->GetUserCountsByLog2()) {
      const uint32_t reserve = std::min(ComputeConsumerReserve(exclusion_count), max_reserve);
      entry_count += count * RaiseReserve(policy, reserve).extra_length;
      exclusion_count *= 2;
    }
    return entry_count <= policy.GetMeanExtraLength() * user_count;
  });
}

struct DueExtension {
  friend auto operator<=>(const DueExtension&, const DueExtension&) = default;

  uint16_t list_size;
  uint32_t shard_index;  // An index into StepContext::primaries.
  Slot slot;
};

// An extension is due once less than this is left of the reserve.
uint32_t GetMargin(const ListPolicy& policy) {
  return policy.GetReserve() - GetExtensionLength(policy.GetReserve());
}

// A round that ends at a cutoff adds to the lag, so it extends only the lists below this size. Those include
// all that one more snapshot could exhaust. The size differs by ball, which spreads the extensions of users
// that consume in step over several snapshots, and keeps the users of a shared query together.
uint32_t GetCutoffThreshold(const ListPolicy& policy, Neighbor ball) {
  const uint32_t margin = GetMargin(policy);
  return policy.k + (margin <= policy.k ? margin : policy.k + MixBits(ball.item_id) % (margin - policy.k));
}

std::vector<DueExtension> FindDueExtensions(const ConsumerReserves& reserves, Shard& shard,
                                            uint32_t shard_index, const MergeInput& input) {
  std::vector<Slot> slots = std::exchange(shard.postponed_extensions, {});
  for (const Posting& posting : input.changes.at(shard.index).excluded_entries) {
    if (slots.empty() || slots.back() != posting.slot) slots.push_back(posting.slot);
  }
  SortAndDeduplicate(slots);
  const std::vector<User>& users = shard.users->GetUsers();
  std::erase_if(slots, [&](Slot slot) {
    CountIterationAndYield();
    if (slot >= users.size() || users[slot].state != UserState::kReady) return true;
    const ListPolicy policy = reserves.GetPolicy(slot);
    return policy.extra_length == 0 || users[slot].list_size >= policy.k + GetMargin(policy);
  });
  std::vector<DueExtension> extensions;
  const auto add_if_due = [&](size_t index) {
    const Slot slot = slots[index];
    const Neighbor ball = shard.users->ReadList(slot).GetBall();
    if (ball != kUnbounded &&
        (!input.ends_at_cutoff || users[slot].list_size < GetCutoffThreshold(reserves.GetPolicy(slot), ball)))
      extensions.push_back({users[slot].list_size, shard_index, slot});
  };
  shard.users->VisitSlots(slots, add_if_due, kListBoundsBytes);
  return extensions;
}

}  // namespace

// The reserve is 8, 32, 128 or 512, from a quarter as many exclusions on.
uint32_t ComputeConsumerReserve(uint64_t exclusion_count) {
  uint32_t reserve = kMaxConsumerReserve;
  while (reserve > kMaxReservePerExclusion * exclusion_count) reserve /= 4;
  return reserve < 8 ? 0 : reserve;
}

ConsumerReserves::ConsumerReserves(const ListPolicy& policy, const Shard& shard)
    : policy_(policy), shard_(shard), max_reserve_(FindMaxReserve(policy, shard)) {}

ListPolicy ConsumerReserves::GetPolicy(Slot slot) const {
  if (max_reserve_ <= policy_.GetReserve()) return policy_;
  const uint64_t exclusion_count = shard_.exclusions->GetVersion(shard_.users->GetUsers()[slot].id).id_count;
  return RaiseReserve(policy_, std::min(ComputeConsumerReserve(exclusion_count), max_reserve_));
}

// The list may date from a round with larger budgets.
size_t ConsumerReserves::CountMaxExtraEntries(Slot slot) const {
  const size_t hot_length = policy_.GetMaxHotLength();
  return std::max<size_t>(GetPolicy(slot).GetMaxLength() + hot_length,
                          shard_.users->GetUsers()[slot].list_size) -
         (policy_.GetMaxLength() + hot_length);
}

bool ConsumerReserves::CanStartEdit(Slot slot, size_t quota_bytes) const {
  // The first test saves most edits the lookup of the user's exclusions.
  return quota_bytes > kEditBytesPerEntry * 2 * kMaxConsumerReserve ||
         quota_bytes > kEditBytesPerEntry * CountMaxExtraEntries(slot);
}

bool ConsumerReserves::TryChargeEdit(Slot slot, size_t& quota_bytes) const {
  if (!CanStartEdit(slot, quota_bytes)) return false;
  quota_bytes -=
      std::min(quota_bytes, policy_.GetMaxEditBytes() + kEditBytesPerEntry * CountMaxExtraEntries(slot));
  return true;
}

size_t ConsumerReserves::GetExtraSearchWeight(Slot slot) const {
  return GetPolicy(slot).extra_length / kEntriesPerSearchWeight;
}

size_t ChooseListExtensions(const StepContext& context, const MergeInput& input, size_t limit,
                            std::span<size_t> quota_bytes, PrimarySlots& slots) {
  std::vector<ConsumerReserves> reserves;
  std::vector<size_t> free_entry_counts;
  for (size_t index = 0; const Shard* shard : context.primaries) {
    reserves.emplace_back(context.policy, *shard);
    const size_t budget = context.policy.entry_budget == 0
                              ? SIZE_MAX
                              : context.policy.entry_budget * shard->users->CountPresentUsers();
    size_t entry_count = shard->users->CountStoredEntries();
    for (const Slot slot : slots[index++]) entry_count += reserves.back().GetPolicy(slot).GetSearchLength();
    free_entry_counts.push_back(budget - std::min(budget, entry_count));
  }
  std::vector<std::vector<DueExtension>> shard_extensions(reserves.size());
  context.runner.RunTasks(reserves.size(), [&](size_t index) {
    shard_extensions[index] = FindDueExtensions(reserves[index], *context.primaries[index], index, input);
  });
  std::vector<DueExtension> extensions;
  for (const std::vector<DueExtension>& part : shard_extensions)
    extensions.insert(extensions.end(), part.begin(), part.end());
  std::ranges::sort(extensions);

  size_t count = 0;
  for (size_t weight = 0; const auto& [list_size, index, slot] : extensions) {
    if (weight >= limit) {
      context.primaries[index]->postponed_extensions.push_back(slot);
      continue;
    }
    // The entry budget would truncate the list again, and its user's next exclusion would repeat the search.
    const uint32_t length = GetExtensionLength(reserves[index].GetPolicy(slot).GetReserve());
    if (length > free_entry_counts[index] || !reserves[index].TryChargeEdit(slot, quota_bytes[index])) {
      CountProbe("list_extension_skipped");
      continue;
    }
    free_entry_counts[index] -= length;
    weight += 1 + length / kEntriesPerSearchWeight;
    slots[index].push_back(slot);
    ++count;
  }
  return count;
}

}  // namespace snapknn::engine
