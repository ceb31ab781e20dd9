#include "kernel/linear_map.h"

#include <algorithm>
#include <cstring>

namespace snapknn::kernel {
namespace {

using Panel [[gnu::vector_size(LinearMap::kPanelWidth * sizeof(float)), gnu::aligned(4)]] = float;

__attribute__((target_clones("avx512f", "avx2", "default"))) void MultiplyPanels(
    const float* panels, const float* bias, size_t input_count, size_t stride, const float* inputs,
    size_t row_count, float* outputs) {
  constexpr size_t kRowCount = 6;
  for (size_t first_row = 0; first_row < row_count; first_row += kRowCount) {
    size_t rows[kRowCount];
    for (size_t row = 0; row < kRowCount; ++row) rows[row] = std::min(first_row + row, row_count - 1);
    for (size_t column = 0; column < stride; column += LinearMap::kPanelWidth) {
      const auto* weights = reinterpret_cast<const Panel*>(panels + column * input_count);
      Panel sums[kRowCount];
      for (Panel& sum : sums) sum = *reinterpret_cast<const Panel*>(bias + column);
      for (size_t input = 0; input < input_count; ++input) {
#pragma unroll
        for (size_t row = 0; row < kRowCount; ++row) {
          sums[row] += weights[input] * inputs[rows[row] * input_count + input];
        }
      }
#pragma unroll
      for (size_t row = 0; row < kRowCount; ++row) {
        *reinterpret_cast<Panel*>(outputs + rows[row] * stride + column) = sums[row];
      }
    }
  }
}

}  // namespace

LinearMap::LinearMap(size_t input_count, std::span<const float> weights, std::span<const float> bias,
                     float padding)
    : input_count_(input_count), bias_(bias.begin(), bias.end()) {
  bias_.resize((bias.size() + kPanelWidth - 1) / kPanelWidth * kPanelWidth, padding);
  panels_.resize(bias_.size() * input_count);
  for (size_t output = 0; output < bias.size(); ++output) {
    for (size_t input = 0; input < input_count; ++input) {
      panels_[(output / kPanelWidth * input_count + input) * kPanelWidth + output % kPanelWidth] =
          weights[output * input_count + input];
    }
  }
}

void LinearMap::MapRows(const float* inputs, size_t row_count, float* outputs) const {
  MultiplyPanels(panels_.data(), bias_.data(), input_count_, bias_.size(), inputs, row_count, outputs);
}

}  // namespace snapknn::kernel
