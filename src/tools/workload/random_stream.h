// Counter-based random numbers: a stream is a pure function of its key and costs nothing to create.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <span>

#include "base/hash.h"

namespace snapknn::workload {

// Separates the streams of one seed. Changing a value changes every benchmark's data.
enum class StreamKind : uint8_t {
  kModel = 1,
  kItem = 2,
  kDuplicate = 3,
  kUser = 4,
  kUserVersion = 5,
  kStormRole = 6,
  kStormUser = 7,
  kViralItem = 8,
  kNewUser = 9,
};

// SplitMix64, started at a hash of the key.
class RandomStream {
 public:
  RandomStream(uint64_t seed, StreamKind kind, uint64_t row = 0, uint64_t version = 0) : state_(seed) {
    for (const uint64_t part : {static_cast<uint64_t>(kind), row, version}) state_ = DrawBits() ^ part;
    state_ = DrawBits();
  }

  // The UniformRandomBitGenerator interface, for library distributions.
  using result_type = uint64_t;
  static constexpr uint64_t min() { return 0; }           // NOLINT(readability-identifier-naming)
  static constexpr uint64_t max() { return UINT64_MAX; }  // NOLINT(readability-identifier-naming)
  uint64_t operator()() { return DrawBits(); }

  uint64_t DrawBits() { return MixBits(state_ += 0x9e3779b97f4a7c15); }

  // Returns a value in [0, 1).
  double DrawUniform() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }

  // Draws from 65,536 quantiles of the standard normal distribution. No value is 0.
  void DrawNormals(std::span<float> values);

  // Draws a vector of length 1 with a uniform direction.
  void DrawDirection(std::span<float> vector);

  // Moves `vector` by `distance` in a uniform direction.
  void AddNoise(float distance, std::span<float> vector);

 private:
  uint64_t state_;
};

constexpr uint32_t kMaxWorkloadDimension = 1024;

// A vector on the stack.
using ScratchVector = Eigen::Matrix<float, Eigen::Dynamic, 1, Eigen::ColMajor, kMaxWorkloadDimension, 1>;

inline Eigen::Map<Eigen::VectorXf> MapVector(std::span<float> vector) {
  return {vector.data(), static_cast<Eigen::Index>(vector.size())};
}

// Scales `vector` to `length`. A zero vector, which cosine refuses, becomes the first axis.
void ScaleToLength(float length, std::span<float> vector);

}  // namespace snapknn::workload
