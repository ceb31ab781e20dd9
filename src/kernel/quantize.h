// Turns the residual between a point and a cell's center into a length and the 8-bit codes of its direction.
#pragma once

#include <cstddef>
#include <cstdint>

namespace snapknn {

constexpr size_t kQuantizerWidth = 8;

struct QuantizedResidual {
  float squared_length;
  float
      scale;  // The length, or more if that is nearly zero. residual[i] is about scale * codes[i] / max_code.
  int32_t code_sum;
};

// Uses the first `width` coordinates, a multiple of kQuantizerWidth. Writes one code for each.
QuantizedResidual QuantizeResidual(const float* point, const float* center, size_t width, int32_t max_code,
                                   int8_t* codes);

}  // namespace snapknn
