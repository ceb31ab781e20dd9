#include "tools/verify/reference_score.h"

#include <array>
#include <cmath>

namespace snapknn::verify {
namespace {

template <typename Term>
double SumTerms(std::span<const float> left, std::span<const float> right, Term compute_term) {
  std::array<double, 8> s{};
  for (size_t index = 0; index < left.size(); ++index)
    s[index % 8] += compute_term(left[index], right[index]);
  return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
}

double ComputeDotProduct(std::span<const float> left, std::span<const float> right) {
  return SumTerms(left, right, [](double u, double x) { return u * x; });
}

}  // namespace

double ComputeReferenceScore(Metric metric, std::span<const float> user, std::span<const float> item) {
  if (metric == Metric::kL2)
    return SumTerms(user, item, [](double u, double x) { return (u - x) * (u - x); });
  const double product = ComputeDotProduct(user, item);
  if (metric == Metric::kInnerProduct) return product;
  return product / (std::sqrt(ComputeDotProduct(user, user)) * std::sqrt(ComputeDotProduct(item, item)));
}

}  // namespace snapknn::verify
