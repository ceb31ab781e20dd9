#include "index/cell_rotation.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace snapknn::index::cell_rotation_test {
namespace {

constexpr size_t kRowCount = CellRotation::kSampleSize;

// Returns points around `center` that vary along `direction_count` random directions.
std::vector<float> DrawPoints(std::span<const float> center, size_t direction_count) {
  std::mt19937_64 generator(center.size());
  const auto draw_normal = [&] { return std::normal_distribution<float>()(generator); };
  std::vector<float> directions(direction_count * center.size());
  std::ranges::generate(directions, draw_normal);
  std::vector<float> points;
  for (size_t row = 0; row < kRowCount; ++row) {
    points.insert(points.end(), center.begin(), center.end());
    for (size_t direction = 0; direction < direction_count; ++direction) {
      const float weight = draw_normal();
      for (size_t axis = 0; axis < center.size(); ++axis)
        points[row * center.size() + axis] += weight * directions[direction * center.size() + axis];
    }
  }
  return points;
}

double SumSquares(std::span<const float> values) {
  return std::accumulate(values.begin(), values.end(), 0.0,
                         [](double sum, double value) { return sum + value * value; });
}

TEST(CellRotationTest, MovesTheVarianceIntoTheBoxAndRoundsEachCoordinateOnce) {
  for (const size_t width : {12, 20, 64, 132, 1024}) {
    SCOPED_TRACE(width);
    const std::vector<float> center(width, 3.3F);
    const std::vector<float> points = DrawPoints(center, 5);
    const std::optional<CellRotation> rotation = CellRotation::FitPoints(points, center);
    ASSERT_TRUE(rotation.has_value());
    std::vector<float> residual(width);
    for (size_t row = 0; row < kRowCount; ++row) {
      rotation->RotateResidual(&points[row * width], center.data(), residual.data());
      double expected = 0;
      for (size_t axis = 0; axis < width; ++axis)
        expected += std::pow(double{points[row * width + axis]} - center[axis], 2);
      ASSERT_NEAR(SumSquares(residual), expected, (0x1p-23 + 1e-9) * expected);
      ASSERT_GT(SumSquares(std::span(residual).first(kernel::kBoxWidth)), 0.999 * expected);
    }
  }
}

TEST(CellRotationTest, IgnoresAnOutlier) {
  const std::vector<float> center(64, 0);
  std::vector<float> points = DrawPoints(center, 5);
  points.front() = points.back() = points[points.size() - center.size()] = 1e12F;
  EXPECT_TRUE(CellRotation::FitPoints(points, center).has_value());
}

TEST(CellRotationTest, RejectsIsotropicAndIdenticalPoints) {
  for (const size_t width : {8, 64, 1024}) {
    const std::vector<float> center(width, 0);
    std::vector<float> points(kRowCount * width, 1);
    EXPECT_FALSE(CellRotation::FitPoints(points, center).has_value());
    std::mt19937_64 generator(1);
    std::ranges::generate(points, [&] { return std::normal_distribution<float>()(generator); });
    EXPECT_FALSE(CellRotation::FitPoints(points, center).has_value());
  }
}

}  // namespace
}  // namespace snapknn::index::cell_rotation_test
