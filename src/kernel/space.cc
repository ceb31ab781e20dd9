#include "kernel/space.h"

#include <array>
#include <cmath>

#include "base/error.h"

namespace snapknn {
namespace {

constexpr std::array<std::string_view, 3> kMetricNames = {"l2", "inner_product", "cosine"};

template <typename Term>
double SumTerms(uint32_t dimension, const float* left, const float* right, Term term) {
  std::array<double, 8> sums{};
  for (uint32_t index = 0; index < dimension; ++index) sums[index % 8] += term(left[index], right[index]);
  return ((sums[0] + sums[4]) + (sums[2] + sums[6])) + ((sums[1] + sums[5]) + (sums[3] + sums[7]));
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
  if (space.metric == Metric::kL2) {
    return SumTerms(space.dimension, user, item, [](double x, double y) { return (x - y) * (x - y); });
  }
  const auto dot = [&](const float* left, const float* right) {
    return SumTerms(space.dimension, left, right, [](double x, double y) { return x * y; });
  };
  if (space.metric == Metric::kInnerProduct) return -dot(user, item);
  return -(dot(user, item) / (std::sqrt(dot(user, user)) * std::sqrt(dot(item, item))));
}

}  // namespace snapknn
