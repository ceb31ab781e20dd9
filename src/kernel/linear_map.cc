#include "kernel/linear_map.h"

#include <algorithm>
#include <cstring>

namespace snapknn::kernel {
namespace {

using Panel [[gnu::vector_size(LinearMap::kPanelWidth * sizeof(float)), gnu::aligned(4)]] = float;

struct Product {
  const float* panels;
  const float* bias;
  size_t input_count;
  size_t stride;
  const float* inputs;
  size_t row_count;
  float* outputs;
};

// Computes the outputs from `column` on, kPanelCount panels at a time, and returns the first column that
// remains.
template <size_t kPanelCount>
[[gnu::always_inline]] inline size_t MultiplyPanels(const Product product, size_t column) {
  constexpr size_t kRowCount = 6;
  constexpr size_t kWidth = kPanelCount * LinearMap::kPanelWidth;
  for (; column + kWidth <= product.stride; column += kWidth) {
    const auto* weights = reinterpret_cast<const Panel*>(product.panels + column * product.input_count);
    for (size_t first_row = 0; first_row < product.row_count; first_row += kRowCount) {
      const auto get_row = [&](size_t index) {
        return std::min(first_row + index / kPanelCount, product.row_count - 1);
      };
      Panel sums[kRowCount * kPanelCount];
#pragma unroll
      for (size_t index = 0; index < kRowCount * kPanelCount; ++index)
        sums[index] = reinterpret_cast<const Panel*>(product.bias + column)[index % kPanelCount];
      for (size_t input = 0; input < product.input_count; ++input) {
#pragma unroll
        for (size_t index = 0; index < kRowCount * kPanelCount; ++index) {
          sums[index] += weights[index % kPanelCount * product.input_count + input] *
                         product.inputs[get_row(index) * product.input_count + input];
        }
      }
#pragma unroll
      for (size_t index = 0; index < kRowCount * kPanelCount; ++index)
        reinterpret_cast<Panel*>(product.outputs + get_row(index) * product.stride +
                                 column)[index % kPanelCount] = sums[index];
    }
  }
  return column;
}

#ifdef __x86_64__
// Only AVX-512 has the registers for several panels.
[[gnu::target("avx512f")]] void MultiplyWithAvx512(const Product& product) {
  MultiplyPanels<1>(product, MultiplyPanels<4>(product, 0));
}
#endif

[[gnu::target_clones("avx2", "default")]] void MultiplyWithFewRegisters(const Product& product) {
  MultiplyPanels<1>(product, 0);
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
  const Product product{panels_.data(), bias_.data(), input_count_, bias_.size(), inputs, row_count, outputs};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return MultiplyWithAvx512(product);
#endif
  MultiplyWithFewRegisters(product);
}

}  // namespace snapknn::kernel
