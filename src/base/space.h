// The vector space of a cluster and the canonical score, which defines the order of every list.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string_view>

namespace snapknn {

// The values are part of the stored format.
enum class Metric : uint8_t { kL2 = 0, kInnerProduct = 1, kCosine = 2 };

std::string_view GetMetricName(Metric metric);
// Throws Error(kInvalid) for an unknown name.
Metric ParseMetric(std::string_view name);

struct Space {
  uint32_t dimension = 64;
  Metric metric = Metric::kL2;
};

// Returns the canonical score, negated for kInnerProduct and kCosine, so that smaller is always better.
double ComputeDistance(Space space, const float* user, const float* item);

struct VectorPair {
  const float* user;
  const float* item;
};

// Writes the ComputeDistance of each pair, in less time per pair.
void ComputeDistances(Space space, std::span<const VectorPair> pairs, double* distances);

inline double ConvertDistanceToScore(Metric metric, double distance) {
  return metric == Metric::kL2 ? distance : -distance;
}

// A list entry, and the key that orders lists. As a bound, it admits every key that is less or equal.
struct Neighbor {
  double distance;
  uint64_t item_id;

  friend auto operator<=>(const Neighbor&, const Neighbor&) = default;
};

constexpr Neighbor kUnbounded{std::numeric_limits<double>::infinity(), std::numeric_limits<uint64_t>::max()};

}  // namespace snapknn
