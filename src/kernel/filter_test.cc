// Seeded property tests: the quantizer's bounds hold, and every kernel computes the documented tests.
#include "kernel/filter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "kernel/quantize.h"

namespace snapknn::kernel {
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
        squared_lengths(stride * shape.level_count) {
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
                               {stride, codes.data(), squared_lengths.data()});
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

// A probe with its exact distance as its tolerance passes. With two codes less per axis, it fails.
TEST(FilterTest, SelectsTheProbesNearABox) {
  std::mt19937 generator(1);
  const std::vector<float> center(2 * kBoxWidth);
  std::vector<float> row_tolerances(kBlockRowCount, -std::numeric_limits<float>::infinity());
  row_tolerances[41] = -3;
  for (const FilterKernel& kernel : ListFilterKernels()) {
    for (const size_t probe_count : {size_t{1}, size_t{17}, size_t{32}, size_t{500}, kMaxListSize}) {
      const EncodedPoints probes({center.size(), 1}, probe_count, kGroupWidth, Signs::kRandom,
                                 kernel.probe_limits, kProbeCodeOffset, generator);
      const float scale = probes.bounds.scale;
      BoundingBox box{};
      for (size_t axis = 0; axis < kBoxWidth; ++axis) {
        box.lower[axis] = axis == 0 ? -1e6F : -0.013F * static_cast<float>(generator() % 50);
        box.upper[axis] = axis == 1 ? 1e6F : 0.013F * static_cast<float>(generator() % 50);
      }
      std::vector<float> tolerances(probes.stride, 3);
      std::vector<ProbeIndex> expected;
      for (size_t probe = 0; probe < probe_count; ++probe) {
        const bool is_near = probe % 3 != 0;
        for (size_t axis = 0; axis < kBoxWidth; ++axis) {
          const float value = probes.points[probe * probes.width + axis];
          const float gap = std::abs(value - std::clamp(value, box.lower[axis], box.upper[axis]));
          tolerances[probe] += std::pow(is_near ? gap : std::max(gap - 2.1F * scale, 0.0F), 2);
        }
        if (is_near) expected.push_back(probe);
        if (!is_near) tolerances[probe] -= 1e-3F;
      }
      std::vector<ProbeIndex> list(probe_count + kListPadding);
      list.resize(kernel.select_probes({probes.codes.data(), tolerances.data(), probes.stride, center.data(),
                                        scale, &box, row_tolerances.data()},
                                       probe_count, list.data()));
      EXPECT_EQ(list, expected) << kernel.name;
    }
  }
}

}  // namespace
}  // namespace snapknn::kernel
