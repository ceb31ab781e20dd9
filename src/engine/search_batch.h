// The searches that a node's primaries run in one round.
//
// Each user is searched first in its home region, which gives a bound, and then only in the other regions
// that the bound crosses. No pair is scanned twice.
#pragma once

#include "engine/step_context.h"
#include "index/item_index.h"

namespace snapknn::engine {

class SearchBatch {
 public:
  // Sends `queries`, whose bounds are kUnbounded, to their home regions.
  void SendHomeQueries(StepContext& context, BallRows queries);
  void SendRemoteQueries(StepContext& context);
  // Adds the hot items and stores the new lists.
  void StoreLists(StepContext& context, const index::ItemIndex& hot_items);

 private:
  // Merges the hits that have arrived, and lowers each bound to where the candidates are known to be
  // complete.
  void CollectHits(StepContext& context);

  BallRows queries_;
  absl::flat_hash_map<uint64_t, uint32_t> rows_;  // By user ID.
  std::vector<uint32_t> home_regions_;
  std::vector<std::vector<Neighbor>> candidates_;
};

}  // namespace snapknn::engine
