// A scattered order of indices that needs no memory.
#pragma once

#include <cstdint>
#include <numbers>
#include <numeric>

namespace snapknn {

// Returns a stride near count / phi whose multiples, modulo `count`, visit every index once. Any prefix of
// that order is spread evenly.
inline uint64_t ComputeGoldenStride(uint64_t count) {
  auto stride = static_cast<uint64_t>(count / std::numbers::phi);
  while (std::gcd(stride, count) > 1) ++stride;
  return stride;
}

}  // namespace snapknn
