// Vectors for the tests of the indexes, in shapes that strain their rounding margins.
#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>
#include <vector>

namespace snapknn::index {

enum Shape {
  kClusters,
  kUlpNeighbors,
  kSubnormal,
  kNearLimit,
  kLargeOffset,
  kUnevenNorms,
  kOutliers,
  kGrid,
  kBurst,
  kShapeCount
};

class VectorGenerator {
 public:
  VectorGenerator(Shape shape, uint32_t dimension, uint64_t seed, size_t center_count = 16)
      : shape_(shape), dimension_(dimension), generator_(seed), centers_(center_count * dimension) {
    for (float& value : centers_) value = normal_(generator_);
  }

  std::vector<float> DrawVectors(size_t count) {
    std::vector<float> vectors;
    for (size_t row = 0; row < count; ++row) {
      const float* center = &centers_[generator_() % (centers_.size() / dimension_) * dimension_];
      const float norm = std::pow(10.0F, 3 * normal_(generator_));
      const bool is_rare = generator_() % 200 == 0;
      for (uint32_t index = 0; index < dimension_; ++index) {
        const float value =
            DrawValue(center[index], normal_(generator_) / static_cast<float>(1 + index), norm, is_rare);
        vectors.push_back(index == 0 && value == 0 ? std::numeric_limits<float>::denorm_min() : value);
      }
    }
    return vectors;
  }

 private:
  float DrawValue(float center, float noise, float norm, bool is_rare) {
    const float value = center + 0.3F * noise;
    switch (shape_) {
      case kUlpNeighbors:
        return std::bit_cast<float>(std::bit_cast<uint32_t>(center) +
                                    static_cast<uint32_t>(generator_() % 2));
      case kSubnormal:
        return value * 1e-43F;
      case kNearLimit:
        return std::clamp(value / 2, -1.0F, 1.0F) * std::numeric_limits<float>::max();
      case kLargeOffset:
        return value + 1e6F;
      case kUnevenNorms:
        return value * norm;
      case kOutliers:
        return is_rare ? value * 1e35F : value * 1e-3F;
      case kGrid:
        return std::round(value);
      case kBurst:
        return center + 1e-5F * noise;
      default:
        return value;
    }
  }

  Shape shape_;
  uint32_t dimension_;
  std::mt19937_64 generator_;
  std::normal_distribution<float> normal_;
  std::vector<float> centers_;
};

// Returns consecutive IDs that wrap around.
inline std::vector<uint64_t> CreateIds(size_t count) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), UINT64_MAX - 4);
  return ids;
}

}  // namespace snapknn::index
