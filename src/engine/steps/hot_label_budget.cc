#include "engine/steps/hot_label_budget.h"

namespace snapknn::engine {

void LimitHotLabels(StepContext& context, RoundChanges& changes, const index::VersionedItemIndex& hot_items,
                    uint64_t budget_bytes) {
  uint64_t free_bytes = (budget_bytes - std::min(budget_bytes, hot_items.GetMaxLabelBytes())) *
                        context.primaries.size() / context.topology.GetShardCount();
  uint64_t refused_count = 0;
  for (auto& [shard, shard_changes] : changes) {
    Rows<ItemState>& items = shard_changes.items.inserted;
    for (size_t row = 0; row < items.tags.size(); ++row) {
      bool& is_hot = items.attributes[row].is_hot;
      if (!is_hot) continue;
      const uint64_t byte_count = items.tags[row].GetMaxIndexedBytes();
      is_hot = byte_count <= free_bytes;
      free_bytes -= is_hot ? byte_count : 0;
      refused_count += is_hot ? 0 : 1;
    }
  }
  pb::Counters counters;
  counters.set_hot_candidate_count(-refused_count);  // All sums are taken modulo 2^64.
  context.AddCounters(counters);
}

}  // namespace snapknn::engine
