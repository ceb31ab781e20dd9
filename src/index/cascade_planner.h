// Chooses the prefixes on which a block's queries are filtered, from a sample of how many each prefix keeps.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "base/index_tuning.h"
#include "kernel/quantize.h"

namespace snapknn::index {

// The levels of successive filters, in ascending order. The first tests whole blocks, and the others test
// strips.
using Cascade = absl::InlinedVector<uint8_t, kernel::kMaxLevelCount>;

// The first filter of a cascade.
enum class BlockFilter : uint8_t {
  kPlain,
  kTiles,      // FilterKernel::filter_block_by_tiles
  kTailBound,  // FilterKernel::filter_block after ConeChunk::AddTailBound
};

class CascadePlanner {
 public:
  CascadePlanner(kernel::PointShape shape, const kernel::FilterKernel& kernel, const IndexTuning& tuning)
      : shape_(shape),
        has_tiles_(kernel.filter_block_by_tiles != nullptr),
        tail_bound_cost_factor_(tuning.tail_bound_cost_factor) {}

  // Returns the cheapest filter for a block that `query_count` queries reach. It needs a sample.
  BlockFilter ChooseFilter(size_t query_count) const {
    const auto get_cost = [&](const Plan& plan) {
      return plan.call_cost + plan.query_cost * static_cast<float>(query_count);
    };
    return static_cast<BlockFilter>(std::ranges::min_element(plans_, {}, get_cost) - plans_.begin());
  }
  const Cascade& GetCascade(BlockFilter filter) const { return plans_[static_cast<size_t>(filter)].cascade; }

  // Counts the queries that reach a block, and returns whether to sample this block.
  bool CountQueries(size_t query_count) {
    ++unsampled_block_count_;
    return (unsampled_query_count_ += query_count) >= sample_interval_;
  }
  // `pass_rates` has, for each level, the fraction of the sampled pairs of a query and a strip that pass.
  // Either every sample has `tail_pass_rates`, the same with the tail bound, or none.
  void AddSample(const kernel::LevelValues& pass_rates,
                 const std::optional<kernel::LevelValues>& tail_pass_rates);

 private:
  // The costs are in CPU cycles. That of an unavailable filter is infinite.
  struct Plan {
    Cascade cascade;
    float call_cost = std::numeric_limits<float>::infinity();
    float query_cost = 0;
  };

  kernel::PointShape shape_;
  bool has_tiles_;
  float tail_bound_cost_factor_;
  std::array<Plan, 3> plans_;  // The index is a BlockFilter.
  kernel::LevelValues mean_pass_rates_ = {};
  kernel::LevelValues mean_tail_pass_rates_ = {};
  size_t sample_count_ = 0;
  size_t unsampled_block_count_ = 0;
  size_t unsampled_query_count_ = 0;
  size_t sample_interval_ = 0;
};

}  // namespace snapknn::index
