#include "engine/id_filter.h"

#include <algorithm>
#include <bit>

#include "engine/radix_sort.h"

namespace snapknn::engine {
namespace {

constexpr size_t kBatchSize = 32;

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

}  // namespace

IdFilter::IdFilter(std::span<const uint64_t> ids)
    : words_(std::bit_ceil(std::max<size_t>(ids.size(), 4096))),
      word_shift_(32 - std::countr_zero(words_.size())) {
  members_.reserve(ids.size());
  for (const uint64_t id : ids) members_.push_back({HashItemId(id), id});
  SortByKey(members_, UINT32_MAX, &Member::hash);
  for (const Member& member : members_) words_[member.hash >> word_shift_] |= GetBitMask(member.hash);
}

std::span<const IdFilter::Member> IdFilter::GetMembers(uint32_t hash) const {
  return std::ranges::equal_range(members_, hash, {}, &Member::hash);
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
  std::call_once(has_ids_, [&] {
    ids_.reserve(members_.size());
    for (const Member& member : members_) ids_.insert(member.id);
  });
  ScanElements(ids, indices, [&](uint64_t id) { return ids_.contains(id); });
}

void IdFilter::FindHashes(std::span<const uint32_t> hashes, std::vector<uint32_t>& indices) const {
  ScanElements(hashes, indices, [&](uint32_t hash) { return !GetMembers(hash).empty(); });
}

}  // namespace snapknn::engine
