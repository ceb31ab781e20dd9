#include "engine/reverse_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/probe.h"
#include "base/scheduling.h"
#include "engine/radix_sort.h"

namespace snapknn::engine {
namespace {

constexpr size_t kPostingsPerBucket = 8;
// Reading one list costs about as much as this many lookups in the table (journal/removals.md).
constexpr size_t kLookupsPerList = 24;
// A lookup first tests this many postings from the start of its bucket, whatever the bucket's size.
constexpr uint32_t kWindowSize = 32;

// Returns the index of the first member from `first` on whose bucket may have a posting with its hash, or the
// member count. The window test has no branch, so that it compiles to vector instructions.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] size_t FindCandidate(
    std::span<const uint64_t> members, size_t first, const uint32_t* bucket_offsets, const uint32_t* postings,
    int bucket_bits) {
  constexpr size_t kPrefetchDistance = 32;
  const auto get_bucket = [&](size_t index) {
    return &bucket_offsets[HashItemId(members[std::min(index, members.size() - 1)]) >> (32 - bucket_bits)];
  };
  for (size_t index = first; index < members.size(); ++index) {
    __builtin_prefetch(get_bucket(index + 2 * kPrefetchDistance));
    const uint32_t* next_window = postings + *get_bucket(index + kPrefetchDistance);
    __builtin_prefetch(next_window);
    __builtin_prefetch(next_window + kWindowSize / 2);
    __builtin_prefetch(next_window + kWindowSize - 1);
    const uint32_t* bucket = get_bucket(index);
    const uint32_t* window = postings + bucket[0];
    const uint32_t key = HashItemId(members[index]) << bucket_bits;
    bool has_match = false;
#pragma clang loop vectorize(enable) unroll(disable)
    for (uint32_t offset = 0; offset < kWindowSize; ++offset)
      has_match |= window[offset] - key < 1U << bucket_bits;
    if (has_match || bucket[1] - bucket[0] > kWindowSize) return index;
  }
  return members.size();
}

std::vector<Posting> ScanLists(const IdFilter& items, ReverseTable::ListScanner scan_lists) {
  CountProbe("list_scan");
  std::vector<Posting> matches;
  std::vector<uint16_t> indices;
  scan_lists([&](uint32_t slot, std::span<const uint64_t> ids) {
    items.FindMembers(ids, indices);
    for (const uint16_t index : indices) matches.push_back({slot, ids[index]});
  });
  return matches;
}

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

void ReverseTable::BuildTable(uint32_t slot_count, ListScanner scan_lists) {
  std::vector<uint32_t> hashes;
  std::vector<uint16_t> list_sizes(slot_count);
  scan_lists([&](uint32_t slot, std::span<const uint64_t> ids) {
    list_sizes[slot] = ids.size();
    hashes.resize(hashes.size() + ids.size());
    std::ranges::transform(ids, hashes.end() - ids.size(), HashItemId);
  });
  const size_t entry_count = hashes.size();

  // A counting sort. There are at least as many buckets as slots, so that a posting has room for a slot.
  bucket_bits_ = std::bit_width(std::max<size_t>(slot_count, entry_count / kPostingsPerBucket / 2));
  const int bucket_shift = 32 - bucket_bits_;
  bucket_offsets_.resize((size_t{1} << bucket_bits_) + 1);
  for (const uint32_t hash : hashes) ++bucket_offsets_[hash >> bucket_shift];
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
  postings_.resize(entry_count + kWindowSize);
  const uint32_t* next_hash = hashes.data();
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    CountIterationAndYield();
    for (const uint32_t* end = next_hash + list_sizes[slot]; next_hash < end; ++next_hash) {
      postings_[--bucket_offsets_[*next_hash >> bucket_shift]] = *next_hash << bucket_bits_ | slot;
    }
  }
  // A quarter of the table on average. The spread keeps the shards from rebuilding in the same round.
  log_capacity_ = MixBits(std::reduce(hashes.begin(), hashes.end())) % (entry_count / 2 + 1);
}

std::optional<std::vector<Posting>> ReverseTable::SearchTable(const IdFilter& items) const {
  const size_t max_match_count = postings_.size() + log_hashes_.size();
  const std::span<const uint64_t> members = items.GetMembers();
  std::vector<Posting> matches;
  for (size_t index = 0;; ++index) {
    CountIterationAndYield();
    index = FindCandidate(members, index, bucket_offsets_.data(), postings_.data(), bucket_bits_);
    if (index == members.size()) break;
    const uint64_t id = members[index];
    const uint32_t hash = HashItemId(id);
    const uint32_t* bucket = &bucket_offsets_[hash >> (32 - bucket_bits_)];
    for (uint32_t offset = bucket[0]; offset < bucket[1]; ++offset) {
      const uint32_t slot = postings_[offset] ^ (hash << bucket_bits_);
      if (slot >> bucket_bits_ == 0) matches.push_back({slot, id});
    }
    if (matches.size() > max_match_count) return std::nullopt;
  }
  std::vector<uint32_t> log_indices;
  items.FindHashes(log_hashes_, log_indices);
  for (const uint32_t index : log_indices) {
    for (const uint64_t id : items.GetMembers(log_hashes_[index])) matches.push_back({log_slots_[index], id});
    if (matches.size() > max_match_count) return std::nullopt;
  }
  return matches;
}

std::vector<Posting> ReverseTable::FindPostings(const IdFilter& items, uint32_t slot_count,
                                                ListScanner scan_lists) {
  if (items.GetMembers().empty()) return {};
  if (items.GetMembers().size() > kLookupsPerList * slot_count) return ScanLists(items, scan_lists);
  if (bucket_offsets_.empty()) BuildTable(slot_count, scan_lists);
  std::optional<std::vector<Posting>> matches = SearchTable(items);
  if (!matches) return ScanLists(items, scan_lists);
  SortByKey(*matches, slot_count, &Posting::slot);
  return *std::move(matches);
}

}  // namespace snapknn::engine
