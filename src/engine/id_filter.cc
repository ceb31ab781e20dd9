#include "engine/id_filter.h"

#include <algorithm>
#include <bit>

namespace snapknn {
namespace {

uint64_t HashId(uint64_t id) { return (id ^ (id >> 32)) * 0x9e3779b97f4a7c15; }

uint64_t GetBitMask(uint64_t hash) {
  return uint64_t{1} << ((hash >> 20) & 63) | uint64_t{1} << ((hash >> 26) & 63) |
         uint64_t{1} << ((hash >> 32) & 63);
}

// Returns a bit for each of up to 64 entries that passes the Bloom filter. The loop has no branch, so that it
// compiles to vector gathers.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] uint64_t FindCandidates(
    const Neighbor* entries, size_t count, const uint64_t* words, int word_shift) {
  uint64_t candidates = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint64_t hash = HashId(entries[index].item_id);
    candidates |= static_cast<uint64_t>((GetBitMask(hash) & ~words[hash >> word_shift]) == 0) << index;
  }
  return candidates;
}

}  // namespace

IdFilter::IdFilter(std::span<const uint64_t> ids)
    : ids_(ids.begin(), ids.end()),
      words_(std::bit_ceil(std::max<size_t>(ids.size() / 4, 1024))),
      word_shift_(64 - std::countr_zero(words_.size())) {
  for (const uint64_t id : ids) words_[HashId(id) >> word_shift_] |= GetBitMask(HashId(id));
}

void IdFilter::FindMembers(std::span<const Neighbor> entries, std::vector<uint16_t>& indices) const {
  indices.clear();
  for (size_t first = 0; first < entries.size(); first += 64) {
    const size_t count = std::min<size_t>(64, entries.size() - first);
    for (uint64_t bits = FindCandidates(&entries[first], count, words_.data(), word_shift_); bits != 0;
         bits &= bits - 1) {
      const size_t index = first + std::countr_zero(bits);
      if (ids_.contains(entries[index].item_id)) indices.push_back(static_cast<uint16_t>(index));
    }
  }
}

}  // namespace snapknn
