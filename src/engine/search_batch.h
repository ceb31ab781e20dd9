// The searches that a node's primaries run in one round.
#pragma once

#include "engine/merge_step.h"

namespace snapknn::engine {

// Each query is searched first in its home region, which gives a bound, and then only in the other regions
// that the bound crosses. No pair is scanned twice. Users with one vector and no exclusions share one query.
// Returns how many results to ask of each member of a query's home group.
uint16_t GetHomeLimit(uint32_t target_length, size_t member_count);

class SearchBatch {
 public:
  void SendHomeQueries(StepContext& context, const PrimarySlots& slots);
  void SendRemoteQueries(StepContext& context);
  // Adds the hot items and stores the new lists.
  void StoreLists(StepContext& context, const index::VersionedItemIndex& hot_items);

 private:
  void CreateQueries(StepContext& context);
  void SendQueries(StepContext& context, std::span<const uint32_t> rows, BatchTarget target) const;
  // Merges the hits that have arrived, and lowers each bound to where the candidates are known to be
  // complete.
  void CollectHits(StepContext& context);
  void AddHotItems(StepContext& context, const index::VersionedItemIndex& hot_items,
                   std::span<NeighborList> lists) const;

  PrimarySlots slots_;
  std::vector<std::vector<uint32_t>> slot_rows_;  // Each element of slots_ has the row of its query here.

  // A query has the ID of its first user. The vectors below have one element per query.
  BallRows queries_;
  absl::flat_hash_map<uint64_t, uint32_t> rows_by_id_;
  std::vector<std::vector<uint64_t>> excluded_ids_;
  std::vector<uint32_t> home_regions_;
  std::vector<std::vector<Neighbor>> candidates_;
};

}  // namespace snapknn::engine
