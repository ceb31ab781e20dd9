// The only source of randomness in a simulation.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/hash.h"
#include "base/runtime.h"

namespace snapknn::simulation {

// SplitMix64. The distributions are defined here because those of <random> differ between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(MixBits(seed)) {}

  uint64_t DrawBits() { return MixBits(state_ += 0x9e3779b97f4a7c15); }
  size_t DrawIndex(size_t size) { return DrawBits() % size; }
  // Both limits are inclusive.
  int64_t DrawInteger(int64_t minimum, int64_t maximum) { return minimum + DrawIndex(maximum - minimum + 1); }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  bool DrawBool(double probability = 0.5) { return DrawFraction() < probability; }
  // Bell-shaped, with mean 0 and variance 1.
  double DrawNoise() { return 2 * (DrawFraction() + DrawFraction() + DrawFraction()) - 3; }

  // Log-uniform, so that every order of magnitude is equally likely. `minimum` is positive.
  Duration DrawDuration(Duration minimum, Duration maximum) {
    const double ratio = static_cast<double>(maximum.count()) / minimum.count();
    return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, DrawFraction()));
  }

  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return DrawElement(values);
  }

  template <typename Container>
  const auto& DrawElement(const Container& values) {
    return *std::next(values.begin(), DrawIndex(values.size()));
  }

  template <typename Container>
  void ShuffleElements(Container& values) {
    for (size_t size = values.size(); size > 1; --size) std::swap(values[size - 1], values[DrawIndex(size)]);
  }

 private:
  uint64_t state_;
};

}  // namespace snapknn::simulation
