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

// Lane j of the vectors is the partial sum s[j]. The padding adds +0.0, which changes no sum.
[[gnu::target_clones("avx512f", "avx2", "default")]] double ComputeCanonicalDistance(Space space,
                                                                                     const float* user,
                                                                                     const float* item) {
  Doubles sums{};
  Doubles user_squares{};
  Doubles item_squares{};
  for (uint32_t index = 0; index < space.dimension; index += 8) {
    Floats user_values{};
    Floats item_values{};
    if (index + 8 <= space.dimension) [[likely]] {
      std::memcpy(&user_values, user + index, sizeof(Floats));
      std::memcpy(&item_values, item + index, sizeof(Floats));
    } else {
      for (uint32_t lane = 0; index + lane < space.dimension; ++lane) {
        user_values[lane] = user[index + lane];
        item_values[lane] = item[index + lane];
      }
    }
    const Doubles left = __builtin_convertvector(user_values, Doubles);
    const Doubles right = __builtin_convertvector(item_values, Doubles);
    sums += space.metric == Metric::kL2 ? (left - right) * (left - right) : left * right;
    if (space.metric != Metric::kCosine) continue;
    user_squares += left * left;
    item_squares += right * right;
  }
  const auto add_lanes = [](const Doubles& s) {
    return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
  };
  if (space.metric == Metric::kL2) return add_lanes(sums);
  if (space.metric == Metric::kInnerProduct) return -add_lanes(sums);
  return -(add_lanes(sums) / (std::sqrt(add_lanes(user_squares)) * std::sqrt(add_lanes(item_squares))));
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

}  // namespace snapknn
