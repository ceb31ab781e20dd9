#include "engine/rows/id_filter.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "engine/rows/radix_sort.h"

namespace snapknn::engine {
namespace {

constexpr size_t kBatchSize = 32;
constexpr size_t kWordsPerGroup = 8;
// Few groups have more members than this.
constexpr size_t kMemberWindowSize = 16;

// The word index takes the hash's high bits, so the mask takes the low ones.
uint32_t GetBitMask(uint32_t hash) {
  return 1U << (hash & 31) | 1U << ((hash >> 5) & 31) | 1U << ((hash >> 10) & 31);
}

// Returns a bit for each of up to kBatchSize hashes that passes the Bloom filter. The loop has no branch, so
// that it compiles to vector gathers.
template <typename Getter>
[[gnu::always_inline]] inline uint32_t TestHashes(Getter get_hash, uint32_t count, const uint32_t* words,
                                                  int word_shift) {
  uint32_t candidates = 0;
  for (uint32_t index = 0; index < count; ++index) {
    const uint32_t hash = get_hash(index);
    candidates |= static_cast<uint32_t>((GetBitMask(hash) & ~words[hash >> word_shift]) == 0) << index;
  }
  return candidates;
}

[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] uint32_t FindCandidates(
    const uint64_t* ids, uint32_t count, const uint32_t* words, int word_shift) {
  return TestHashes([&](uint32_t index) { return HashItemId(ids[index]); }, count, words, word_shift);
}

[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] uint32_t FindCandidates(
    const uint32_t* hashes, uint32_t count, const uint32_t* words, int word_shift) {
  return TestHashes([&](uint32_t index) { return hashes[index]; }, count, words, word_shift);
}

// The loop has no branch, so that the cache misses of successive calls overlap.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] bool IsInWindow(const uint64_t* window,
                                                                                      uint64_t id) {
  uint64_t match_count = 0;
#pragma clang loop vectorize(enable) unroll(disable)
  for (size_t index = 0; index < kMemberWindowSize; ++index) match_count += window[index] == id ? 1 : 0;
  return match_count != 0;
}

}  // namespace

IdFilter::IdFilter(std::vector<uint64_t> ids) : members_(std::move(ids)) {
  SortByKey(members_, UINT32_MAX, [](uint64_t id) { return HashItemId(id); });
  words_.resize(std::bit_ceil(std::max<size_t>(members_.size(), 4096)));
  word_shift_ = 32 - std::countr_zero(words_.size());
  group_offsets_.resize(words_.size() / kWordsPerGroup + 1);
  for (auto first = members_.begin(), end = first; first != members_.end(); first = end) {
    const uint32_t hash = HashItemId(*first);
    end = std::find_if(first + 1, members_.end(), [&](uint64_t id) { return HashItemId(id) != hash; });
    if (end - first > 1) std::sort(first, end);
    words_[hash >> word_shift_] |= GetBitMask(hash);
    group_offsets_[(hash >> word_shift_) / kWordsPerGroup + 1] += end - first;
  }
  std::partial_sum(group_offsets_.begin(), group_offsets_.end(), group_offsets_.begin());
}

std::span<const uint64_t> IdFilter::GetMembers(uint32_t hash) const {
  const uint32_t* offsets = &group_offsets_[(hash >> word_shift_) / kWordsPerGroup];
  return std::ranges::equal_range(GetMembers().first(offsets[1]).subspan(offsets[0]), hash, {},
                                  [](uint64_t id) { return HashItemId(id); });
}

template <typename Element, typename Index, typename Predicate>
void IdFilter::ScanElements(std::span<const Element> elements, std::vector<Index>& indices,
                            Predicate is_member) const {
  indices.clear();
  for (size_t first = 0; first < elements.size(); first += kBatchSize) {
    const size_t count = std::min(kBatchSize, elements.size() - first);
    for (uint32_t bits = FindCandidates(&elements[first], count, words_.data(), word_shift_); bits != 0;
         bits &= bits - 1) {
      const size_t index = first + std::countr_zero(bits);
      if (is_member(elements[index])) indices.push_back(static_cast<Index>(index));
    }
  }
}

void IdFilter::FindMembers(std::span<const uint64_t> ids, std::vector<uint16_t>& indices) const {
  ScanElements(ids, indices, [&](uint64_t id) {
    const uint32_t first = group_offsets_[(HashItemId(id) >> word_shift_) / kWordsPerGroup];
    return (first + kMemberWindowSize <= members_.size() && IsInWindow(&members_[first], id)) ||
           std::ranges::binary_search(GetMembers(HashItemId(id)), id);
  });
}

void IdFilter::FindHashes(std::span<const uint32_t> hashes, std::vector<uint32_t>& indices) const {
  ScanElements(hashes, indices, [&](uint32_t hash) { return !GetMembers(hash).empty(); });
}

}  // namespace snapknn::engine
