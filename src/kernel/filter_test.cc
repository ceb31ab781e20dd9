// Seeded property tests: the quantizer's bounds hold, and every kernel computes the documented tests.
#include "kernel/filter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "kernel/quantize.h"

namespace snapknn {
namespace {

enum class Signs : uint8_t { kRandom, kPositive, kNegative };

// Points around the origin, and their codes.
struct EncodedPoints {
  // Only the first `active_width` coordinates of each group but the last are not 0. Without random signs they
  // are equal, which gives the largest sums.
  EncodedPoints(PointShape shape, size_t count, size_t active_width, Signs signs, CodeLimits limits,
                uint8_t offset, std::mt19937& generator)
      : width(shape.GetWidth()),
        stride((count + kListPadding - 1) / kListPadding * kListPadding),
        code_offset(offset),
        points(count * width),
        codes(stride * width / kGroupWidth),
        squared_lengths(stride * shape.level_count),
        coordinates(stride * kBoxWidth) {
    std::normal_distribution<float> normal;
    for (size_t index = 0; index < points.size(); ++index) {
      if (index % kGroupWidth >= active_width || index % width + kGroupWidth >= width) continue;
      points[index] = signs == Signs::kRandom ? normal(generator) : signs == Signs::kPositive ? 1 : -1;
    }
    std::vector<uint32_t> indices(count);
    std::iota(indices.begin(), indices.end(), 0);
    const std::vector<float> center(width);
    const Residuals residuals{shape, points.data(), indices, center.data()};
    std::vector<float> scales(count);
    MeasureScales(residuals, limits, scales.data());
    bounds = QuantizeResiduals(residuals, std::ranges::max(scales), offset, 1,
                               {stride, codes.data(), squared_lengths.data(), coordinates.data()});
  }

  int GetCode(size_t point, size_t axis) const {
    return static_cast<int8_t>(codes[axis / kGroupWidth * stride + point] >> (axis % kGroupWidth * 8) ^
                               code_offset);
  }

  size_t width;
  size_t stride;
  uint8_t code_offset;
  std::vector<float> points;
  std::vector<uint32_t> codes;
  std::vector<float> squared_lengths;
  std::vector<float> coordinates;
  CodeBounds bounds;
};

TEST(QuantizeTest, BoundsTheLengthsAndTheErrors) {
  constexpr size_t kCount = 37;
  std::mt19937 generator(1);
  for (const PointShape shape : {PointShape{8, 1}, PointShape{8, 8}, PointShape{128, 8}}) {
    const CodeLimits limits{64, 180};
    const EncodedPoints encoded(shape, kCount, kGroupWidth, Signs::kRandom, limits, 0, generator);
    for (size_t point = 0; point < kCount; ++point) {
      double length = 0;
      double code_length = 0;
      double error = 0;
      for (size_t axis = 0; axis < shape.GetWidth(); ++axis) {
        const double value = encoded.points[point * shape.GetWidth() + axis] / encoded.bounds.scale;
        const int code = encoded.GetCode(point, axis);
        length = std::hypot(length, value);
        code_length = std::hypot(code_length, code);
        error = std::hypot(error, value - code);
        ASSERT_LE(std::abs(code), limits.max_code);
        ASSERT_LE(code_length, limits.max_length);
        ASSERT_LE(length, encoded.bounds.lengths[axis / shape.level_width]);
        ASSERT_LE(error, encoded.bounds.errors[axis / shape.level_width]);
      }
    }
  }
}

// Each probe's threshold is exactly the value of its best row, or one more, or the value of another row.
void CheckCodeTest(const FilterKernel& kernel, const EncodedPoints& probes, size_t probe_count,
                   const EncodedPoints& rows, std::mt19937& generator) {
  std::vector<float> row_tolerances(kBlockRowCount);
  for (float& tolerance : row_tolerances) tolerance = -static_cast<float>(generator() % 1000);
  row_tolerances[0] = 0;
  const std::vector<float> no_lengths(kBlockRowCount);
  std::vector<float> thresholds(probes.stride);
  std::vector<uint64_t> expected_masks(probe_count);
  std::vector<ProbeIndex> expected_list;
  for (size_t probe = 0; probe < probe_count; ++probe) {
    std::vector<float> values = row_tolerances;
    for (size_t index = 0; index < kBlockRowCount * rows.width; ++index)
      values[index / rows.width] +=
          probes.GetCode(probe, index % rows.width) * rows.GetCode(index / rows.width, index % rows.width);
    const size_t choice = generator() % 3;
    thresholds[probe] = choice < 2 ? std::ranges::max(values) + choice : values[probe % kBlockRowCount];
    for (size_t row = 0; row < kBlockRowCount; ++row)
      expected_masks[probe] |= static_cast<uint64_t>(values[row] >= thresholds[probe]) << row;
    if (expected_masks[probe] != 0) expected_list.push_back(probe);
  }
  const CodeTest test{probes.codes.data(),
                      thresholds.data(),
                      probes.stride,
                      rows.codes.data(),
                      row_tolerances.data(),
                      no_lengths.data(),
                      rows.width / kGroupWidth,
                      1,
                      0};
  std::vector<ProbeIndex> list(probe_count + kListPadding);
  std::iota(list.begin(), list.end(), 0);
  std::vector<uint64_t> masks(list.size());
  kernel.find_rows(test, list.data(), probe_count, masks.data());
  masks.resize(probe_count);
  EXPECT_EQ(masks, expected_masks);
  list.resize(kernel.filter_probes(test, list.data(), probe_count));
  EXPECT_EQ(list, expected_list);
}

TEST(FilterTest, ComputesExactSumsForTheLargestCodes) {
  std::mt19937 generator(1);
  for (const FilterKernel& kernel : ListFilterKernels()) {
    for (const size_t width : {8, 64, 1024}) {
      for (const size_t active_width : {1, 2, 4}) {
        for (const Signs signs : {Signs::kRandom, Signs::kPositive, Signs::kNegative}) {
          SCOPED_TRACE(testing::Message() << kernel.name << ", " << active_width << " of " << width);
          const size_t probe_count = 1 + generator() % 40;
          const EncodedPoints probes({width, 1}, probe_count, active_width,
                                     signs == Signs::kRandom ? signs : Signs::kPositive, kernel.probe_limits,
                                     kProbeCodeOffset, generator);
          const EncodedPoints rows({width, 1}, kBlockRowCount, active_width, signs, kernel.row_limits, 0,
                                   generator);
          CheckCodeTest(kernel, probes, probe_count, rows, generator);
        }
      }
    }
  }
}

TEST(FilterTest, SelectsTheProbesNearABox) {
  constexpr size_t kStride = kMaxListSize + kListPadding;
  std::mt19937 generator(1);
  BoundingBox box{};
  std::ranges::fill(box.upper, 2);
  std::vector<float> row_tolerances(kBlockRowCount, -std::numeric_limits<float>::infinity());
  row_tolerances[41] = -3;
  std::vector<float> coordinates(kBoxWidth * kStride);
  std::vector<float> tolerances(kStride, 3);
  for (size_t index = 0; index < coordinates.size(); ++index) {
    coordinates[index] = static_cast<float>(generator() % 9) - 3;
    tolerances[index % kStride] +=
        std::pow(coordinates[index] - std::clamp(coordinates[index], 0.0F, 2.0F), 2);
  }
  for (size_t probe = 0; probe < kStride; probe += 3) --tolerances[probe];
  for (const FilterKernel& kernel : ListFilterKernels()) {
    for (const size_t probe_count : {size_t{1}, size_t{17}, size_t{32}, kMaxListSize}) {
      std::vector<ProbeIndex> expected(probe_count);
      std::iota(expected.begin(), expected.end(), 0);
      std::erase_if(expected, [](ProbeIndex probe) { return probe % 3 == 0; });
      std::vector<ProbeIndex> list(kStride);
      list.resize(
          kernel.select_probes({coordinates.data(), tolerances.data(), kStride, &box, row_tolerances.data()},
                               probe_count, list.data()));
      EXPECT_EQ(list, expected) << kernel.name;
    }
  }
}

}  // namespace
}  // namespace snapknn
