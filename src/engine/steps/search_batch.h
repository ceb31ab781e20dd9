// The searches that a node's primaries run in one round.
#pragma once

#include "engine/steps/consumer_reserves.h"

namespace snapknn::engine {

// Returns how many results to ask of each member of a group for the best `target_length` items of its region.
uint32_t GetHomeLimit(uint32_t target_length, size_t member_count);

// A query is searched first in its home region, which gives a bound, and then only in the other regions that
// the bound crosses. No pair is scanned twice. A query that has a seed goes to all regions that the seed
// crosses at once. Users with one vector and filter share one query, which ignores their exclusions and
// fetches that many more items instead.
//
// The search of a ready user extends its list. It starts beyond the ball, where few items are excluded, so it
// carries no exclusions. With `may_verify`, it verifies the list instead. The list then keeps its bounds, so
// a correct one is not edited.
class SearchBatch {
 public:
  // `region_quota` is the most search weight that one region may get from this node, or 0 for no limit. If
  // the queries of either step exceed it, only users of that total weight are searched, and the others stay
  // pending.
  void SendHomeQueries(StepContext& context, const PrimarySlots& slots, const BoundSeeds& seeds,
                       size_t region_quota, bool may_verify);
  void SendRemoteQueries(StepContext& context);
  // Adds the hot items and stores the new lists.
  void StoreLists(StepContext& context, const index::VersionedItemIndex& hot_items);

 private:
  // The limit of a key is the length of its queries.
  using RowsByRegion = std::map<BatchTarget, std::vector<uint32_t>>;

  // Returns the number of ordinary items that the query at `row` fetches.
  uint16_t GetLength(const StepContext& context, size_t row) const {
    return (verifies_lists_ ? context.policy.GetMaxLength() + 1 : lengths_[row]) + extra_lengths_[row];
  }
  // Returns whether the list depends on the user's exclusions.
  bool HasExclusions(size_t row) const { return extra_lengths_[row] > 0 || !excluded_ids_[row].empty(); }
  // Returns the policy of the list that this batch builds for a user of the primary at `index`.
  ListPolicy GetPolicy(const StepContext& context, size_t index, Slot slot) const {
    return reserves_.empty() ? context.policy : reserves_[index].GetPolicy(slot);
  }
  // Returns what the user at slots_[index][rank] counts toward the region quota. The merge step chooses
  // extensions only while all searches together stay within that quota, so none is deferred.
  size_t GetSearchWeight(const StepContext& context, size_t index, size_t rank) const;
  void CreateQueries(StepContext& context, bool may_verify);
  void SendQueries(StepContext& context, const RowsByRegion& rows_by_region,
                   absl::FunctionRef<uint16_t(BatchTarget)> get_limit) const;
  // Returns the queries at `rows` whose bounds cross each region of each plan, apart from the regions that
  // they have searched.
  RowsByRegion FindUnsearchedRegions(StepContext& context, std::span<const uint32_t> rows) const;
  // Counts the queries toward their regions' quotas, and removes those of the users that it then defers.
  void EnforceRegionQuota(StepContext& context, std::span<RowsByRegion> parts);
  void DeferUsers(StepContext& context);
  // Merges the hits that have arrived, and lowers each bound to where the candidates are known to be
  // complete.
  void CollectHits(StepContext& context);

  PrimarySlots slots_;
  std::vector<ConsumerReserves> reserves_;  // By primary. It is empty if the round may verify lists.
  bool verifies_lists_ = false;  // Some users are ready, so the queries must reach beyond the longest list.
  std::vector<std::vector<uint32_t>> slot_rows_;  // Each element of slots_ has the row of its query here.

  size_t region_quota_ = 0;
  std::map<BatchTarget, size_t> region_weights_;  // The keys have no limit.
  size_t max_region_weight_ = 0;

  // A query has the ID of its first user. The vectors below have one element per query.
  BallRows queries_;
  absl::flat_hash_map<uint64_t, uint32_t> rows_by_id_;
  std::vector<std::vector<uint64_t>> excluded_ids_;
  std::vector<uint16_t> lengths_;
  std::vector<std::optional<Neighbor>> starts_;  // The query of an extension has the old ball here.
  // A shared query fetches this many items beyond its length, so that each of its users can drop its
  // excluded items and fill its reserve.
  std::vector<uint16_t> extra_lengths_;
  std::vector<uint32_t> searched_regions_;  // An element may also be kNoRegion or kAllRegions.
  std::vector<std::vector<Neighbor>> candidates_;
};

}  // namespace snapknn::engine
