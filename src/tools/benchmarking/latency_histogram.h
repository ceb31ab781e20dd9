// Durations in logarithmic buckets.
#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace snapknn::benchmarking {

class LatencyHistogram {
 public:
  void AddLatency(std::chrono::nanoseconds latency);
  void AddHistogram(const LatencyHistogram& other);

  uint64_t GetCount() const { return count_; }

  // Returns the nearest-rank quantile in milliseconds, too high by at most 1%. Quantile 1 is the exact
  // maximum.
  double ComputeQuantileMs(double quantile) const;

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  double max_ns_ = 0;
};

}  // namespace snapknn::benchmarking
