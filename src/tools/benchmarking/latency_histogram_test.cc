#include "tools/benchmarking/latency_histogram.h"

#include <gtest/gtest.h>

namespace snapknn::benchmarking::latency_histogram_test {
namespace {

TEST(LatencyHistogramTest, QuantilesOfAMergedHistogramAreAtMostOnePercentHigh) {
  LatencyHistogram histograms[2];
  for (int latency_ms = 1; latency_ms <= 1000; ++latency_ms) {
    histograms[latency_ms > 100].AddLatency(std::chrono::milliseconds(latency_ms));
  }
  histograms[0].AddHistogram(histograms[1]);
  EXPECT_EQ(histograms[0].GetCount(), 1000);
  for (const double quantile : {0.001, 0.5, 0.99, 0.999}) {
    EXPECT_GE(histograms[0].ComputeQuantileMs(quantile), 1000 * quantile);
    EXPECT_LE(histograms[0].ComputeQuantileMs(quantile), 1010 * quantile);
  }
  EXPECT_EQ(histograms[0].ComputeQuantileMs(1), 1000);
}

}  // namespace
}  // namespace snapknn::benchmarking::latency_histogram_test
