// The skewed choice of users for lookups and for consumption.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

namespace snapknn::benchmarking {

// Inverts the distribution function of the continuous power law on [1, user_count + 1).
template <typename Generator>
uint64_t DrawZipfUser(Generator& random, uint64_t user_count, double exponent) {
  const double uniform = std::uniform_real_distribution()(random);
  const double limit = static_cast<double>(user_count) + 1;
  const double power = 1 - exponent;
  const double rank = std::abs(power) < 1e-6
                          ? std::pow(limit, uniform)
                          : std::pow(1 + uniform * (std::pow(limit, power) - 1), 1 / power);
  return std::clamp<uint64_t>(static_cast<uint64_t>(rank), 1, user_count) - 1;
}

}  // namespace snapknn::benchmarking
