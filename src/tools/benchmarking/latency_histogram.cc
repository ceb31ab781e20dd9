#include "tools/benchmarking/latency_histogram.h"

#include <algorithm>
#include <cmath>

namespace snapknn::benchmarking {
namespace {

constexpr double kBucketsPerDoubling = 70;

}  // namespace

void LatencyHistogram::AddLatency(std::chrono::nanoseconds latency) {
  const auto nanoseconds = static_cast<double>(latency.count());
  const auto bucket =
      static_cast<size_t>(std::ceil(std::log2(std::max(nanoseconds, 1.0)) * kBucketsPerDoubling));
  if (bucket >= bucket_counts_.size()) bucket_counts_.resize(bucket + 1);
  ++bucket_counts_[bucket];
  ++count_;
  max_ns_ = std::max(max_ns_, nanoseconds);
}

void LatencyHistogram::AddHistogram(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  std::transform(other.bucket_counts_.begin(), other.bucket_counts_.end(), bucket_counts_.begin(),
                 bucket_counts_.begin(), std::plus());
  count_ += other.count_;
  max_ns_ = std::max(max_ns_, other.max_ns_);
}

double LatencyHistogram::ComputeQuantileMs(double quantile) const {
  double missing_count = quantile * static_cast<double>(count_);
  size_t bucket = 0;
  for (; bucket < bucket_counts_.size(); ++bucket) {
    missing_count -= static_cast<double>(bucket_counts_[bucket]);
    if (missing_count <= 0) break;
  }
  const double bucket_limit_ns = std::exp2(static_cast<double>(bucket) / kBucketsPerDoubling);
  return (quantile < 1 ? std::min(bucket_limit_ns, max_ns_) : max_ns_) / 1e6;
}

}  // namespace snapknn::benchmarking
