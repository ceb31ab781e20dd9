// A set of item IDs, built for scans in which almost no ID is a member. Thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace snapknn::engine {

constexpr uint32_t HashItemId(uint64_t id) { return ((id ^ (id >> 32)) * 0x9e3779b97f4a7c15) >> 32; }

class IdFilter {
 public:
  struct Member {
    uint32_t hash;
    uint64_t id;
  };

  explicit IdFilter(std::span<const uint64_t> ids);

  // In ascending order of the hash.
  std::span<const Member> GetMembers() const { return members_; }
  std::span<const Member> GetMembers(uint32_t hash) const;

  // Both replace `indices` with the ascending indices of the members.
  void FindMembers(std::span<const uint64_t> ids, std::vector<uint16_t>& indices) const;
  void FindHashes(std::span<const uint32_t> hashes, std::vector<uint32_t>& indices) const;

 private:
  template <typename Element, typename Index, typename Predicate>
  void ScanElements(std::span<const Element> elements, std::vector<Index>& indices,
                    Predicate is_member) const;

  std::vector<Member> members_;
  // Built by the first FindMembers, which most rounds never call.
  mutable std::once_flag has_ids_;
  mutable absl::flat_hash_set<uint64_t> ids_;
  // A Bloom filter that sets three bits of one word per ID. With 32 to 64 bits per ID it stays in the cache
  // and passes under 0.5% of the other IDs.
  std::vector<uint32_t> words_;
  int word_shift_;
};

}  // namespace snapknn::engine
