// Finds the deltas of one shard in the rounds' records without reading those of other shards.
#pragma once

#include <absl/container/btree_set.h>

#include <compare>
#include <ranges>
#include <vector>

#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

// Identifies element `index` of a round's RoundRecord.deltas. A shard's deltas apply in this order.
struct DeltaPosition {
  uint64_t round;
  int index = 0;

  friend auto operator<=>(const DeltaPosition&, const DeltaPosition&) = default;
};

class DeltaIndex {
 public:
  void AddRound(uint64_t round, const pb::RoundRecord& record);
  void RemoveRound(uint64_t round, const pb::RoundRecord& record);

  // Returns a view of the ascending positions of the shard's deltas in the rounds after `after_round`.
  auto ViewDeltas(uint32_t shard, uint64_t after_round) const {
    const Keys& keys = shard < keys_by_shard_.size() ? keys_by_shard_[shard] : no_keys_;
    return std::ranges::subrange(keys.lower_bound(EncodeKey({after_round + 1})), keys.end()) |
           std::views::transform(DecodeKey);
  }

 private:
  using Keys = absl::btree_set<uint64_t>;
  // A RoundRecord of 2^16 deltas would exceed the size limit of a transaction.
  static constexpr int kIndexBits = 16;

  static uint64_t EncodeKey(DeltaPosition position) { return position.round << kIndexBits | position.index; }
  static DeltaPosition DecodeKey(uint64_t key) {
    return {key >> kIndexBits, static_cast<int>(key % (1 << kIndexBits))};
  }

  std::vector<Keys> keys_by_shard_;
  Keys no_keys_;
};

}  // namespace snapknn::coordinator
