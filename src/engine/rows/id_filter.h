// A set of item IDs, built for scans in which almost no ID is a member. Thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace snapknn::engine {

constexpr uint32_t HashItemId(uint64_t id) { return ((id ^ (id >> 32)) * 0x9e3779b97f4a7c15) >> 32; }

class IdFilter {
 public:
  // The filter needs at most 17 bytes per ID, because one round may remove most of the cluster's items.
  explicit IdFilter(std::vector<uint64_t> ids);

  // The members are in ascending order of their hashes, and then of their IDs.
  std::span<const uint64_t> GetMembers() const { return members_; }
  std::span<const uint64_t> GetMembers(uint32_t hash) const;

  // Both replace `indices` with the ascending indices of the members.
  void FindMembers(std::span<const uint64_t> ids, std::vector<uint16_t>& indices) const;
  void FindHashes(std::span<const uint32_t> hashes, std::vector<uint32_t>& indices) const;

 private:
  template <typename Element, typename Index, typename Predicate>
  void ScanElements(std::span<const Element> elements, std::vector<Index>& indices,
                    Predicate is_member) const;

  std::vector<uint64_t> members_;
  // The members whose hashes select one group of `words_` start at that group's offset.
  std::vector<uint32_t> group_offsets_;
  // A Bloom filter that sets three bits of one word per ID. With 32 to 64 bits per ID it stays in the cache
  // and passes under 0.5% of the other IDs.
  std::vector<uint32_t> words_;
  int word_shift_;
};

}  // namespace snapknn::engine
