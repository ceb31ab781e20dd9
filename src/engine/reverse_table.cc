#include "engine/reverse_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/probe.h"
#include "base/scheduling.h"
#include "engine/slot_set.h"

namespace snapknn {
namespace {

constexpr size_t kPostingsPerBucket = 8;
// Reading one list costs about as much as this many probes of the table (journal/removals.md).
constexpr size_t kProbesPerList = 8;

}  // namespace

void ReverseTable::AddEntries(uint32_t slot, std::string_view entries) {
  if (bucket_offsets_.empty()) return;
  const size_t count = entries.size() / sizeof(Neighbor);
  if (log_hashes_.size() + count > log_capacity_) {
    CountProbe("reverse_table_discarded");
    *this = {};
    return;
  }
  for (size_t index = 0; index < count; ++index) {
    log_hashes_.push_back(HashItemId(LoadValue<Neighbor>(entries, index).item_id));
    log_slots_.push_back(slot);
  }
}

void ReverseTable::BuildTable(uint32_t slot_count, ListGetter get_list) {
  size_t entry_count = 0;
  for (uint32_t slot = 0; slot < slot_count; ++slot) entry_count += get_list(slot).size();
  std::vector<uint32_t> hashes(entry_count);
  uint32_t* next_hash = hashes.data();
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    CountIterationAndYield();
    for (const uint64_t id : get_list(slot)) *next_hash++ = HashItemId(id);
  }

  // A counting sort. There are at least as many buckets as slots, so that a posting has room for a slot.
  bucket_bits_ = std::bit_width(std::max<size_t>(slot_count, entry_count / kPostingsPerBucket / 2));
  const int bucket_shift = 32 - bucket_bits_;
  bucket_offsets_.resize((size_t{1} << bucket_bits_) + 1);
  for (const uint32_t hash : hashes) ++bucket_offsets_[hash >> bucket_shift];
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
  postings_.resize(entry_count);
  next_hash = hashes.data();
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    CountIterationAndYield();
    for (const uint32_t* end = next_hash + get_list(slot).size(); next_hash < end; ++next_hash) {
      postings_[--bucket_offsets_[*next_hash >> bucket_shift]] = *next_hash << bucket_bits_ | slot;
    }
  }
  // A quarter of the table on average. The spread keeps the shards from rebuilding in the same round.
  log_capacity_ = MixBits(std::reduce(hashes.begin(), hashes.end())) % (entry_count / 2 + 1);
}

std::vector<uint32_t> ReverseTable::FindSlots(const IdFilter& items, uint32_t slot_count,
                                              ListGetter get_list) {
  constexpr size_t kPrefetchDistance = 16;
  const std::span<const uint32_t> hashes = items.GetHashes();
  if (hashes.empty()) return {};
  if (hashes.size() > kProbesPerList * slot_count) {
    CountProbe("list_scan");
    std::vector<uint32_t> slots(slot_count);
    std::iota(slots.begin(), slots.end(), 0);
    return slots;
  }
  if (bucket_offsets_.empty()) BuildTable(slot_count, get_list);

  SlotSet slots;
  const auto get_bucket = [&](size_t index) {
    return &bucket_offsets_[hashes[std::min(index, hashes.size() - 1)] >> (32 - bucket_bits_)];
  };
  for (size_t index = 0; index < hashes.size(); ++index) {
    __builtin_prefetch(get_bucket(index + 2 * kPrefetchDistance));
    __builtin_prefetch(postings_.data() + *get_bucket(index + kPrefetchDistance));
    CountIterationAndYield();
    const uint32_t* bucket = get_bucket(index);
    for (uint32_t offset = bucket[0]; offset < bucket[1]; ++offset) {
      const uint32_t slot = postings_[offset] ^ (hashes[index] << bucket_bits_);
      if (slot >> bucket_bits_ == 0) slots.AddSlot(slot);
    }
  }
  std::vector<uint32_t> log_indices;
  items.FindHashes(log_hashes_, log_indices);
  for (const uint32_t index : log_indices) slots.AddSlot(log_slots_[index]);
  return slots.ListSlots();
}

}  // namespace snapknn
