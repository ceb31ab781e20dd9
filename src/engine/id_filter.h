// A set of item IDs, built for scanning lists in which almost no ID is a member.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "kernel/space.h"

namespace snapknn {

class IdFilter {
 public:
  explicit IdFilter(std::span<const uint64_t> ids);

  bool IsEmpty() const { return ids_.empty(); }

  // Replaces `indices` with the ascending indices of the entries whose items are members.
  void FindMembers(std::span<const Neighbor> entries, std::vector<uint16_t>& indices) const;

 private:
  absl::flat_hash_set<uint64_t> ids_;
  // A Bloom filter that sets three bits of one word per ID. With 16 to 32 bits per ID it stays in the cache
  // and passes about 1% of the other IDs or fewer.
  std::vector<uint64_t> words_;
  int word_shift_;
};

}  // namespace snapknn
