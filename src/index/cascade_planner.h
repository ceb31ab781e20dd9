// Chooses the prefixes on which a block's queries are filtered, from a sample of how many each prefix keeps.
#pragma once

#include <absl/container/inlined_vector.h>

#include "kernel/quantize.h"

namespace snapknn::index {

// The levels of successive filters, in ascending order. The first tests whole blocks, and the others test
// strips.
using Cascade = absl::InlinedVector<uint8_t, kernel::kMaxLevelCount>;

class CascadePlanner {
 public:
  explicit CascadePlanner(kernel::PointShape shape) : shape_(shape) {}

  // The cascade is empty until the first sample.
  const Cascade& GetCascade() const { return cascade_; }
  // This cascade starts with FilterKernel::filter_block_by_tiles.
  const Cascade& GetTileCascade() const { return tile_cascade_; }
  // Returns whether the tile cascade is the cheaper one for a block that `query_count` queries reach.
  bool PrefersTiles(size_t query_count) const {
    return static_cast<float>(query_count) >= min_tile_query_count_;
  }

  // Counts the queries that reach a block, and returns whether to sample this block.
  bool CountQueries(size_t query_count) {
    ++unsampled_block_count_;
    return (unsampled_query_count_ += query_count) >= sample_interval_;
  }
  // `pass_rates` has, for each level, the fraction of the sampled pairs of a query and a strip that pass.
  void AddSample(const kernel::LevelValues& pass_rates);

 private:
  kernel::PointShape shape_;
  Cascade cascade_;
  Cascade tile_cascade_;
  float min_tile_query_count_ = 0;
  kernel::LevelValues mean_pass_rates_ = {};
  size_t sample_count_ = 0;
  size_t unsampled_block_count_ = 0;
  size_t unsampled_query_count_ = 0;
  size_t sample_interval_ = 0;
};

}  // namespace snapknn::index
