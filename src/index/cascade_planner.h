// Chooses the filters that a block's probes pass through, from a sample of how many each filter keeps.
#pragma once

#include <absl/container/inlined_vector.h>

#include "kernel/quantize.h"

namespace snapknn::index {

struct Cascade {
  bool tests_box = true;
  absl::InlinedVector<uint8_t, kernel::kMaxLevelCount> levels;  // Ascending.
};

class CascadePlanner {
 public:
  // The shares of a block's probes that pass the box, and then each level.
  struct Sample {
    float box_share;
    std::array<float, kernel::kMaxLevelCount> level_shares;
  };

  explicit CascadePlanner(kernel::PointShape shape) : shape_(shape) {}

  const Cascade& GetCascade() const { return cascade_; }

  // Counts a block's probes, and returns whether to sample this block.
  bool CountProbes(size_t probe_count) { return (unsampled_probe_count_ += probe_count) >= sample_interval_; }
  void AddSample(const Sample& sample);

 private:
  kernel::PointShape shape_;
  Cascade cascade_;
  Sample mean_{};
  size_t sample_count_ = 0;
  size_t unsampled_probe_count_ = 0;
  size_t sample_interval_ = 0;
};

}  // namespace snapknn::index
