#include "base/space.h"

#include <array>
#include <cmath>
#include <cstring>

#include "base/error.h"

namespace snapknn {
namespace {

constexpr std::array<std::string_view, 3> kMetricNames = {"l2", "inner_product", "cosine"};

using Doubles [[gnu::vector_size(64)]] = double;
using Floats [[gnu::vector_size(32)]] = float;

// Lane j of the vectors is the partial sum s[j]. The padding adds +0.0, which changes no sum. The sums of
// several pairs hide each other's latency.
template <Metric kMetric, size_t kPairCount>
[[gnu::always_inline]] inline void ScorePairs(uint32_t dimension, const VectorPair* pairs,
                                              double* distances) {
  Doubles sums[kPairCount] = {};
  Doubles user_squares[kPairCount] = {};
  Doubles item_squares[kPairCount] = {};
  const auto add_terms = [&](uint32_t first, uint32_t count) __attribute__((always_inline)) {
    const auto load_values = [&](const float* vector, Doubles& output) __attribute__((always_inline)) {
      Floats values{};
      if (count == 8) std::memcpy(&values, vector + first, sizeof(values));
      for (uint32_t lane = 0; count < 8 && lane < count; ++lane) values[lane] = vector[first + lane];
      output = __builtin_convertvector(values, Doubles);
    };
#pragma unroll
    for (size_t pair = 0; pair < kPairCount; ++pair) {
      Doubles left;
      Doubles right;
      load_values(pairs[pair].user, left);
      load_values(pairs[pair].item, right);
      sums[pair] += kMetric == Metric::kL2 ? (left - right) * (left - right) : left * right;
      if (kMetric != Metric::kCosine) continue;
      user_squares[pair] += left * left;
      item_squares[pair] += right * right;
    }
  };
  for (uint32_t first = 0; first + 8 <= dimension; first += 8) add_terms(first, 8);
  if (dimension % 8 != 0) add_terms(dimension / 8 * 8, dimension % 8);
  const auto add_lanes = [](const Doubles& s) __attribute__((always_inline)) {
    const auto halves = __builtin_shufflevector(s, s, 0, 1, 2, 3) + __builtin_shufflevector(s, s, 4, 5, 6, 7);
    const auto quarters =
        __builtin_shufflevector(halves, halves, 0, 1) + __builtin_shufflevector(halves, halves, 2, 3);
    return quarters[0] + quarters[1];
  };
#pragma unroll
  for (size_t pair = 0; pair < kPairCount; ++pair) {
    const double sum = add_lanes(sums[pair]);
    if (kMetric == Metric::kCosine) {
      distances[pair] =
          -(sum / (std::sqrt(add_lanes(user_squares[pair])) * std::sqrt(add_lanes(item_squares[pair]))));
    } else {
      distances[pair] = kMetric == Metric::kL2 ? sum : -sum;
    }
  }
}

template <size_t kPairCount>
[[gnu::always_inline]] inline void ScorePairs(Space space, const VectorPair* pairs, double* distances) {
  if (space.metric == Metric::kL2) {
    ScorePairs<Metric::kL2, kPairCount>(space.dimension, pairs, distances);
  } else if (space.metric == Metric::kInnerProduct) {
    ScorePairs<Metric::kInnerProduct, kPairCount>(space.dimension, pairs, distances);
  } else {
    ScorePairs<Metric::kCosine, kPairCount>(space.dimension, pairs, distances);
  }
}

[[gnu::target_clones("avx512f", "avx2", "default")]] double ComputeCanonicalDistance(Space space,
                                                                                     const float* user,
                                                                                     const float* item) {
  double distance = 0;
  const VectorPair pair{user, item};
  ScorePairs<1>(space, &pair, &distance);
  return distance;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void ComputeCanonicalDistances(
    Space space, std::span<const VectorPair> pairs, double* distances) {
  constexpr size_t kGroupSize = 4;
  size_t first = 0;
  for (; first + kGroupSize <= pairs.size(); first += kGroupSize)
    ScorePairs<kGroupSize>(space, &pairs[first], distances + first);
  for (; first < pairs.size(); ++first) ScorePairs<1>(space, &pairs[first], distances + first);
}

}  // namespace

std::string_view GetMetricName(Metric metric) { return kMetricNames.at(static_cast<size_t>(metric)); }

Metric ParseMetric(std::string_view name) {
  for (size_t index = 0; index < kMetricNames.size(); ++index) {
    if (kMetricNames[index] == name) return static_cast<Metric>(index);
  }
  throw Error(ErrorCode::kInvalid, "metric '{}' is not one of l2, inner_product, cosine", name);
}

double ComputeDistance(Space space, const float* user, const float* item) {
  return ComputeCanonicalDistance(space, user, item);
}

void ComputeDistances(Space space, std::span<const VectorPair> pairs, double* distances) {
  ComputeCanonicalDistances(space, pairs, distances);
}

}  // namespace snapknn
