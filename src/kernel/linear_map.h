// Dense float32 matrix products whose results are bit-identical on every CPU and in every batch.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace snapknn::kernel {

// Computes output[j] = bias[j] + the sum of weights[j][i] * input[i], added in index order without fused
// multiply-add.
class LinearMap {
 public:
  static constexpr size_t kPanelWidth = 16;

  LinearMap() = default;
  // `weights` is row-major, with one row of `input_count` values per element of `bias`. The outputs that pad
  // a row to GetOutputStride() equal `padding`.
  LinearMap(size_t input_count, std::span<const float> weights, std::span<const float> bias,
            float padding = 0);

  size_t GetOutputStride() const { return bias_.size(); }

  // Reads `row_count` rows of input_count values and writes as many rows of GetOutputStride() values.
  void MapRows(const float* inputs, size_t row_count, float* outputs) const;

 private:
  size_t input_count_ = 0;
  std::vector<float> panels_;  // [panel][input][kPanelWidth]
  std::vector<float> bias_;
};

}  // namespace snapknn::kernel
