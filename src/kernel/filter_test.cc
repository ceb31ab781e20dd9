// Seeded property tests: the quantizer's bounds hold, and every kernel computes the documented tests.
#include "kernel/filter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "kernel/quantize.h"
#include "testing/tile_model.h"

namespace snapknn::kernel::filter_test {
namespace {

enum class Signs : uint8_t { kRandom, kPositive, kNegative };

// Points around the origin, and their codes.
struct EncodedPoints {
  // Only the first `active_width` coordinates of each word but the last are not 0. Without random signs they
  // are equal, which gives the largest sums.
  EncodedPoints(PointShape shape, size_t count, size_t active_width, Signs signs, CodeLimits limits,
                uint8_t offset, std::mt19937& generator)
      : width(shape.GetWidth()),
        code_offset(offset),
        fine_scale(GetFineScale(shape, limits)),
        points(count * width),
        codes(count * shape.GetWordCount()),
        fine_codes(codes.size()) {
    std::normal_distribution<float> normal;
    for (size_t index = 0; index < points.size(); ++index) {
      if (index % kCodesPerWord >= active_width || index % width + kCodesPerWord >= width) continue;
      points[index] = signs == Signs::kRandom ? normal(generator) : signs == Signs::kPositive ? 1 : -1;
    }
    const std::vector<float> center(width);
    for (size_t point = 0; point < count; ++point)
      scale =
          std::max(scale, MeasureResidual({shape, &points[point * width], center.data()}, limits).min_scale);
    for (size_t point = 0; point < count; ++point) {
      const Residual residual{shape, &points[point * width], center.data()};
      const size_t first = point * shape.GetWordCount();
      const int32_t fine_sum = QuantizeQuery(residual, scale, fine_scale, offset, &codes[first],
                                             &fine_codes[first], lengths.emplace_back());
      offset_products.push_back((kCodeOffset - offset) *
                                static_cast<int32_t>(lengths.back().code_sums.back()));
      offset_products.push_back((kCodeOffset - offset) * fine_sum);
    }
  }

  // Returns the codes in the layout [word][point].
  std::vector<uint32_t> TransposeCodes() const {
    std::vector<uint32_t> words;
    for (size_t index = 0; index < codes.size(); ++index)
      words.push_back(codes[index % lengths.size() * width / kCodesPerWord + index / lengths.size()]);
    return words;
  }
  int GetCode(size_t point, size_t axis) const {
    return static_cast<int8_t>(reinterpret_cast<const uint8_t*>(codes.data())[point * width + axis] ^
                               code_offset);
  }
  double GetScaledValue(size_t point, size_t axis) const {
    return double{points[point * width + axis]} / scale;
  }

  size_t width;
  uint8_t code_offset;
  float scale = 0;
  float fine_scale;
  std::vector<float> points;
  std::vector<uint32_t> codes;
  std::vector<uint32_t> fine_codes;
  std::vector<int32_t> offset_products;
  std::vector<CodeLengths> lengths;
};

TEST(QuantizeTest, BoundsTheLengthsAndTheErrors) {
  constexpr size_t kCount = 37;
  std::mt19937 generator(1);
  for (const size_t dimension : {1, 13, 64, 130, 1024}) {
    const PointShape shape = PointShape::FitDimension(dimension);
    const CodeLimits limits{64, 180};
    const EncodedPoints encoded(shape, kCount, kCodesPerWord, Signs::kRandom, limits, 0, generator);
    for (size_t point = 0; point < kCount; ++point) {
      double length = 0;
      int squared_code_length = 0;
      double error = 0;
      for (size_t axis = 0; axis < shape.GetWidth(); ++axis) {
        const int code = encoded.GetCode(point, axis);
        length = std::hypot(length, encoded.GetScaledValue(point, axis));
        squared_code_length += code * code;
        error = std::hypot(error, encoded.GetScaledValue(point, axis) - code);
        ASSERT_LE(std::abs(code), limits.max_code);
        const size_t level = axis / kCodesPerWord / shape.level_word_count;
        if (axis + 1 < shape.GetWordCount(level) * kCodesPerWord) continue;
        const CodeLengths& lengths = encoded.lengths[point];
        ASSERT_LE(std::sqrt(squared_code_length), limits.max_length);
        ASSERT_EQ(lengths.squared_code_lengths[level], squared_code_length);
        ASSERT_NEAR(lengths.squared_residual_lengths[level] / (length * length), 1, 1e-6);
        ASSERT_LE(error, lengths.errors[level]);
      }
    }
  }
}

// Each query's threshold is exactly the value of its best row, or one less, or the value of another row.
void CheckCodeTest(const FilterKernel& kernel, const EncodedPoints& queries, const EncodedPoints& rows,
                   std::mt19937& generator) {
  const size_t query_count = queries.lengths.size();
  std::vector<float> row_tolerances(kBlockRowCount);
  for (float& tolerance : row_tolerances) tolerance = -static_cast<float>(generator() % 1000);
  std::vector<int32_t> thresholds(query_count);
  std::vector<uint32_t> expected_pairs[kStripCount];
  std::vector<double> expected_values;
  for (size_t query = 0; query < query_count; ++query) {
    std::vector<int32_t> sums;
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      expected_values.push_back(rows.lengths[row].squared_code_lengths.back());
      sums.push_back(row_tolerances[row] - expected_values.back());
      for (size_t axis = 0; axis < rows.width; ++axis) {
        sums.back() += queries.GetCode(query, axis) * rows.GetCode(row, axis);
        expected_values.back() -= queries.GetScaledValue(query, axis) * rows.GetCode(row, axis);
      }
    }
    const int choice = generator() % 3;
    thresholds[query] = choice < 2 ? std::ranges::max(sums) - choice : sums[query % kBlockRowCount];
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      if (sums[row] > thresholds[query])
        expected_pairs[row / kStripRowCount].push_back(query * kBlockRowCount + row);
    }
    thresholds[query] += queries.offset_products[2 * query];
  }
  const size_t word_count = rows.width / kCodesPerWord;
  const std::vector<uint32_t> row_codes = rows.TransposeCodes();
  const CodeTest test{queries.codes.data(),
                      word_count,
                      thresholds.data(),
                      row_codes.data(),
                      row_tolerances.data(),
                      word_count,
                      1,
                      0,
                      1,
                      1};
  std::vector<uint32_t> all_queries(query_count + kListPadding);
  std::iota(all_queries.begin(), all_queries.end(), 0);
  std::vector strip_queries(kStripCount, all_queries);
  std::vector<QueryList> strip_lists;
  for (std::vector<uint32_t>& indices : strip_queries) strip_lists.push_back({indices.data(), 0});
  const std::vector<uint32_t> transposed_codes = queries.TransposeCodes();
  CodeTest block_test = test;
  block_test.query_codes = transposed_codes.data();
  block_test.query_stride = query_count;
  kernel.filter_block(block_test, {all_queries.data(), query_count}, strip_lists.data());
  std::vector sparse_queries(kStripCount, all_queries);
  std::vector<QueryList> sparse_lists;
  for (std::vector<uint32_t>& indices : sparse_queries) sparse_lists.push_back({indices.data(), 0});
  CodeTest sparse_test = test;
  sparse_test.block_query_step = word_count;
  sparse_test.query_stride = 1;
  kernel.filter_block(sparse_test, {all_queries.data(), query_count}, sparse_lists.data());
  std::vector tile_queries(kStripCount, all_queries);
  std::vector<QueryList> tile_lists;
  for (std::vector<uint32_t>& indices : tile_queries) tile_lists.push_back({indices.data(), 0});
  if (kernel.filter_block_by_tiles != nullptr) {
    std::vector<uint32_t> padded_codes = queries.codes;
    padded_codes.resize(padded_codes.size() + kTileWordCount);
    CodeTest tile_test = test;
    tile_test.query_codes = padded_codes.data();
    kernel.filter_block_by_tiles(tile_test, {all_queries.data(), query_count}, tile_lists.data());
    kernel.release_tiles();
  }

  for (size_t strip = 0; strip < kStripCount; ++strip) {
    std::vector<uint32_t> expected_queries;
    for (const uint32_t pair : expected_pairs[strip]) expected_queries.push_back(pair / kBlockRowCount);
    expected_queries.erase(std::ranges::unique(expected_queries).begin(), expected_queries.end());
    strip_queries[strip].resize(strip_lists[strip].size);
    EXPECT_EQ(strip_queries[strip], expected_queries);
    sparse_queries[strip].resize(sparse_lists[strip].size);
    EXPECT_EQ(sparse_queries[strip], expected_queries);
    tile_queries[strip].resize(tile_lists[strip].size);
    if (kernel.filter_block_by_tiles != nullptr) EXPECT_EQ(tile_queries[strip], expected_queries);
    std::vector<uint32_t> indices = all_queries;
    QueryList list{indices.data(), query_count};
    kernel.filter_strip(test, strip, list);
    indices.resize(list.size);
    EXPECT_EQ(indices, expected_queries);

    std::vector<uint32_t> pairs(query_count * kStripRowCount + kListPadding);
    std::vector<float> values(pairs.size());
    pairs.resize(kernel.estimate_pairs(
        test, {queries.fine_codes.data(), queries.fine_scale, queries.offset_products.data()}, strip,
        {all_queries.data(), query_count}, {pairs.data(), values.data()}));
    EXPECT_EQ(pairs, expected_pairs[strip]);
    const double fine_error = std::sqrt(rows.width) * queries.fine_scale / 2 + 0.01;
    for (size_t index = 0; index < pairs.size(); ++index) {
      const double row_length =
          std::sqrt(rows.lengths[pairs[index] % kBlockRowCount].squared_code_lengths.back());
      ASSERT_NEAR(values[index], expected_values[pairs[index]], fine_error * row_length);
    }
  }
}

TEST(FilterTest, ComputesExactSumsForTheLargestCodes) {
  std::mt19937 generator(1);
  for (const FilterKernel& kernel : ListTestedKernels()) {
    for (const size_t width : {8, 64, 1024}) {
      for (const size_t active_width : {1, 2, 4}) {
        for (const Signs signs : {Signs::kRandom, Signs::kPositive, Signs::kNegative}) {
          SCOPED_TRACE(testing::Message() << kernel.name << ", " << active_width << " of " << width);
          const PointShape shape = PointShape::FitDimension(width);
          const EncodedPoints queries(shape, 1 + generator() % 40, active_width,
                                      signs == Signs::kRandom ? signs : Signs::kPositive, kernel.query_limits,
                                      kernel.has_unsigned_rows ? 0 : kCodeOffset, generator);
          const EncodedPoints rows(shape, kBlockRowCount, active_width, signs, kernel.row_limits, 0,
                                   generator);
          CheckCodeTest(kernel, queries, rows, generator);
        }
      }
    }
  }
}

// A query with its exact distance as its tolerance passes. With two codes less per axis, it fails.
TEST(FilterTest, SelectsTheQueriesNearABox) {
  std::mt19937 generator(1);
  const PointShape shape = PointShape::FitDimension(2 * kBoxWidth);
  for (const FilterKernel& kernel : ListTestedKernels()) {
    for (const size_t query_count : {size_t{1}, size_t{17}, size_t{32}, size_t{500}, kMaxListSize}) {
      const EncodedPoints queries(shape, query_count, kCodesPerWord, Signs::kRandom, kernel.query_limits,
                                  kCodeOffset, generator);
      BoundingBox box{.max_tolerance = -1.5F};
      for (size_t axis = 0; axis < kBoxWidth; ++axis) {
        box.lower[axis] = axis == 0 ? -1e6F : -0.013F * static_cast<float>(generator() % 50);
        box.upper[axis] = axis == 1 ? 1e6F : 0.013F * static_cast<float>(generator() % 50);
      }
      std::vector<uint32_t> indices(query_count + kListPadding);
      std::iota(indices.begin(), indices.end(), 0);
      std::vector codes(kBoxWordCount, indices);
      std::vector<float> tolerances(indices.size(), 3);
      std::vector<uint32_t> expected;
      for (size_t query = 0; query < query_count; ++query) {
        const bool is_near = query % 3 != 0;
        for (size_t axis = 0; axis < kBoxWidth; ++axis) {
          const float value = queries.points[query * queries.width + axis];
          const float gap = std::abs(value - std::clamp(value, box.lower[axis], box.upper[axis]));
          tolerances[query] += std::pow(is_near ? gap : std::max(gap - 2.1F * queries.scale, 0.0F), 2);
          codes[axis / kCodesPerWord][query] = queries.codes[(query * queries.width + axis) / kCodesPerWord];
        }
        if (is_near) expected.push_back(query);
        if (!is_near) tolerances[query] -= 1e-3F;
      }
      const BoxTest test{indices.data(), tolerances.data(), {codes[0].data(), codes[1].data()},
                         query_count,    queries.scale,     2};
      std::vector<uint32_t> selected(indices.size());
      selected.resize(kernel.filter_by_box(test, box, selected.data()));
      EXPECT_EQ(selected, expected) << kernel.name;
    }
  }
}

// The slacks are whole numbers, so some equal a class's minimum.
TEST(FilterTest, ClassifiesTheQueriesByTheirSlackInACone) {
  constexpr size_t kQueryCount = 501;
  constexpr float kMinSlacks[] = {0, 3, 8};
  std::mt19937 generator(1);
  BoundingBox box{.max_tolerance = 1, .cone_lower = {2, 1}, .cone_upper = {3, 2}};
  std::vector<uint32_t> indices(kQueryCount + kListPadding);
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<uint32_t> codes(indices.size(), kWordOffset);
  std::vector<float> tolerances(indices.size());
  std::vector coordinates(kConeWidth, tolerances);
  std::vector<uint32_t> expected[std::size(kMinSlacks)];
  for (size_t query = 0; query < kQueryCount; ++query) {
    tolerances[query] = query % 50 == 1 ? INFINITY : static_cast<float>(generator() % 12);
    float slack = tolerances[query] + 2 * box.max_tolerance;
    for (size_t axis = 0; axis < kConeWidth; ++axis) {
      const float value = coordinates[axis][query] = static_cast<float>(generator() % 9) - 2;
      slack -= std::pow(value - std::clamp(value, box.cone_lower[axis], box.cone_upper[axis]), 2.0F) / 2;
    }
    // These queries are far from the box in its leading coordinates.
    if (query % 10 == 0) codes[query] += 100;
    const size_t list_count = std::ranges::upper_bound(kMinSlacks, slack) - kMinSlacks;
    if (query % 10 != 0 && list_count > 0) expected[list_count - 1].push_back(query);
  }
  const BoxTest test{indices.data(),
                     tolerances.data(),
                     {codes.data(), codes.data()},
                     kQueryCount,
                     1,
                     2,
                     {coordinates[0].data(), coordinates[1].data()},
                     0.5F};
  for (const FilterKernel& kernel : ListTestedKernels()) {
    std::vector buffers(std::size(kMinSlacks), indices);
    std::vector<QueryList> lists;
    for (std::vector<uint32_t>& buffer : buffers) lists.push_back({buffer.data(), 0});
    kernel.classify_by_box(test, box, kMinSlacks, lists.size(), lists.data());
    for (size_t list = 0; list < lists.size(); ++list)
      EXPECT_EQ(std::vector(lists[list].indices, lists[list].indices + lists[list].size), expected[list])
          << kernel.name;
    EXPECT_EQ(kernel.filter_by_box(test, box, buffers[0].data()),
              expected[0].size() + expected[1].size() + expected[2].size());
  }
}

TEST(FilterTest, FindsTheAxisWithTheLargestProduct) {
  std::mt19937 generator(1);
  for (const FilterKernel& kernel : ListTestedKernels()) {
    for (const auto [width, axis_count] :
         {std::pair<size_t, size_t>{8, kMaxAxisCount}, {64, 192}, {256, 64}}) {
      for (const Signs signs : {Signs::kRandom, Signs::kPositive, Signs::kNegative}) {
        const PointShape shape = PointShape::FitDimension(width);
        const size_t word_count = shape.GetWordCount();
        const EncodedPoints axes(shape, axis_count, kCodesPerWord, signs, {127, kAxisLength}, 0, generator);
        const EncodedPoints rows(shape, 1 + generator() % 20, kCodesPerWord,
                                 signs == Signs::kRandom ? signs : Signs::kPositive, kernel.row_limits, 0,
                                 generator);
        std::vector<uint32_t> axis_codes;
        for (size_t index = 0; index < axes.codes.size(); ++index) {
          const size_t axis = index / kBlockRowCount / word_count * kBlockRowCount + index % kBlockRowCount;
          axis_codes.push_back(axes.codes[axis * word_count + index / kBlockRowCount % word_count]);
        }
        std::vector<uint32_t> nearest(rows.lengths.size());
        kernel.find_nearest_axes({axis_codes.data(), axis_count, word_count}, rows.codes.data(),
                                 nearest.size(), nearest.data());
        for (size_t row = 0; row < nearest.size(); ++row) {
          std::pair<int, uint32_t> best(INT32_MIN, 0);
          for (uint32_t axis = 0; axis < axis_count; ++axis) {
            int product = 0;
            for (size_t index = 0; index < width; ++index)
              product += rows.GetCode(row, index) * axes.GetCode(axis, index);
            best = std::max(best, {product, axis});
          }
          EXPECT_EQ(nearest[row], best.second) << kernel.name << ", width " << width;
        }
      }
    }
  }
}

}  // namespace
}  // namespace snapknn::kernel::filter_test
