#include "node/write/burst_detector.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"

namespace snapknn::node::burst_detector_test {
namespace {

// Every `burst_period`-th item is near-identical. With 0, none is.
std::string DrawItems(std::mt19937& random, size_t count, size_t burst_period, float offset = 0) {
  std::normal_distribution<float> normal;
  std::string bytes;
  for (size_t index = 0; index < count * 64; ++index) {
    const bool is_burst = burst_period > 0 && index / 64 % burst_period == 0;
    AppendValue(bytes, offset + (is_burst ? 1 + 0.01F * normal(random) : normal(random)));
  }
  return bytes;
}

TEST(BurstDetectorTest, CountsOnlyNearIdenticalItemsInRequestsOfAnySize) {
  std::mt19937 random(1);
  for (const Metric metric : {Metric::kL2, Metric::kInnerProduct, Metric::kCosine}) {
    BurstDetector detector({64, metric});
    EXPECT_EQ(detector.CountBurstItems(std::string(1000, '\xff'), 0s), 0);
    EXPECT_EQ(detector.CountBurstItems(DrawItems(random, 5000, 0), 0s), 0);
    uint64_t count = 0;
    for (int request = 0; request < 100; ++request)
      count += detector.CountBurstItems(DrawItems(random, 1, 1), 0s);
    EXPECT_EQ(count, 99);
    EXPECT_EQ(detector.CountBurstItems(DrawItems(random, 5000, 1), 20s), 5000);
    EXPECT_NEAR(detector.CountBurstItems(DrawItems(random, 5120, 2), 20s), 2560, 600);
  }
}

TEST(BurstDetectorTest, ComparesWithOlderItemsIfAllAreFarFromTheOrigin) {
  std::mt19937 random(1);
  BurstDetector detector({64, Metric::kL2});
  detector.CountBurstItems(DrawItems(random, 1, 0, 1000), 0s);
  EXPECT_EQ(detector.CountBurstItems(DrawItems(random, 200, 0, 1000), 10s), 0);
  EXPECT_EQ(detector.CountBurstItems(DrawItems(random, 200, 1, 1000), 10s), 199);
}

}  // namespace
}  // namespace snapknn::node::burst_detector_test
