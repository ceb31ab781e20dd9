// Both bounds of a cone hold for the pairs that meet them with equality, at any scale.
#include "index/cone_chunk.h"

#include <gtest/gtest.h>

#include <Eigen/Core>
#include <numbers>
#include <numeric>
#include <random>

namespace snapknn::index::cone_chunk_test {
namespace {

using Eigen::VectorXd;
using kernel::kBlockRowCount;

// A block of one cone, whose rows all have the entry `error_units` in CodeBlock::errors.
class ConeFixture {
 public:
  ConeFixture(size_t width, float scale, uint8_t error_units, uint64_t seed)
      : shape_(kernel::PointShape::FitDimension(width)),
        scale_(scale),
        generator_(seed),
        block_(shape_.GetWordCount()) {
    std::vector<float> axis(width);
    Eigen::VectorXf::Map(axis.data(), width) = DrawDirection().cast<float>();
    ConeSet::NormalizeAxis(axis);
    axis_ = Eigen::VectorXf::Map(axis.data(), width).cast<double>();
    cell_.center.resize(width);
    cell_.cones = std::make_shared<ConeSet>(width, axis);
    block_.errors.fill(error_units);
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      // Some rows lie on the axis, where the radial coordinate has the largest error.
      const VectorXd codes = (80 * axis_ + row % 4 * 15 * DrawDirection()).array().round();
      const Eigen::VectorX<int8_t> bytes = codes.cast<int8_t>();
      std::vector<uint32_t> words(shape_.GetWordCount());
      std::memcpy(words.data(), bytes.data(), width);
      for (size_t word = 0; word < words.size(); ++word)
        block_.codes[word * kBlockRowCount + row] = words[word];
      rows_.emplace_back(codes * scale);
      boxes_.push_back(CreateRowBox(GetRowFeatures(words.data(), 0, cell_.cones.get(), 0), scale,
                                    error_units * GetErrorUnit(shape_), cell_.cones.get()));
    }
  }

  VectorXd DrawDirection() {
    return VectorXd::NullaryExpr(shape_.GetWidth(), [&] { return std::normal_distribution()(generator_); })
        .eval()
        .normalized();
  }
  // The quantizer's errors exceed the true ones by 0.1%.
  double GetRowError() const { return 0.999 * block_.errors[0] * GetErrorUnit(shape_) * scale_; }

  // Rounds `queries` to float32. They are followed by a majority with `typical_length`.
  ConeChunk CreateChunk(std::vector<VectorXd>& queries, double typical_length) const {
    QueryPoints batch;
    for (VectorXd& query : queries) {
      query = query.cast<float>().cast<double>().eval();
      batch.points.insert(batch.points.end(), query.begin(), query.end());
    }
    std::vector<uint32_t> indices(2 * queries.size() + 1);
    std::iota(indices.begin(), indices.end(), 0);
    batch.points.resize(indices.size() * shape_.GetWidth(),
                        static_cast<float>(typical_length / std::sqrt(shape_.GetWidth())));
    ConeChunk chunk(cell_, shape_, batch, indices);
    chunk.SelectCone(0);
    chunk.SelectLeaf(boxes_.back(), scale_, GetErrorUnit(shape_));
    return chunk;
  }

  // Each query lies in the plane of the axis and its row, so their ConePoints are as far apart as they are.
  void CheckBoxes(double distance) {
    std::vector<VectorXd> rows;
    std::vector<VectorXd> queries;
    for (const VectorXd& row : rows_) {
      const double angle = generator_() % 8 * std::numbers::pi / 4;
      const VectorXd unit_axis = axis_.normalized();
      const VectorXd direction =
          std::cos(angle) * unit_axis + std::sin(angle) * (row - row.dot(unit_axis) * unit_axis).normalized();
      rows.emplace_back(row + GetRowError() * direction);
      queries.emplace_back(rows.back() + distance * scale_ * direction);
    }
    const ConeChunk chunk = CreateChunk(queries, scale_);
    double max_ratio = 0;
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      float squared_gap = 0;
      for (size_t axis = 0; axis < kernel::kConeWidth; ++axis) {
        const float value = chunk.GetCoordinates(axis)[row];
        squared_gap += std::pow(
            value - std::clamp(value, boxes_[row].cone_lower[axis], boxes_[row].cone_upper[axis]), 2.0F);
      }
      const double squared_distance = (queries[row] - rows[row]).squaredNorm();
      ASSERT_LE(squared_gap * chunk.GetConeFactor(), squared_distance) << row;
      max_ratio = std::max(max_ratio, squared_gap * chunk.GetConeFactor() / squared_distance);
    }
    if (distance >= 100) EXPECT_GT(max_ratio, 0.98);
  }

  // Each row's error is in the direction that lowers its term most, and its query is (r - m) / f.
  void CheckTailBound(double typical_length, size_t level, bool is_sample) {
    const size_t tail_width = shape_.GetWidth() - shape_.GetWordCount(level) * kernel::kCodesPerWord;
    std::vector<VectorXd> queries;
    const TailBound bound = CreateChunk(queries, typical_length * scale_).GetTailBound();
    const VectorXd offset = bound.axial_position * axis_;
    std::vector<VectorXd> rows = rows_;
    for (VectorXd& row : rows) {
      const VectorXd gradient = row - (row - offset) / bound.length_ratio;
      row.tail(tail_width) -= GetRowError() * gradient.tail(tail_width).normalized();
      queries.emplace_back((row - offset) / bound.length_ratio);
    }
    ConeChunk chunk = CreateChunk(queries, typical_length * scale_);
    ASSERT_EQ(chunk.GetTailBound().length_ratio, bound.length_ratio);
    const std::vector<int32_t> thresholds(2 * kBlockRowCount + 1);
    const std::vector<float> tolerances(kBlockRowCount);
    const kernel::CodeTest input{.query_thresholds = thresholds.data(),
                                 .row_tolerances = tolerances.data(),
                                 .word_count = shape_.GetWordCount(level),
                                 .tolerance_factor = 1,
                                 .product_scale = scale_ * scale_ / 16};
    std::vector<uint32_t> indices(kBlockRowCount);
    std::iota(indices.begin(), indices.end(), 0);
    const kernel::CodeTest test = is_sample
                                      ? chunk.AddTailBound(input, block_, {indices.data(), indices.size()})
                                      : chunk.AddTailBound(input, block_);
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      const double terms =
          double{input.product_scale} * test.query_thresholds[row] - test.row_tolerances[row];
      const double squared_distance = (queries[row] - rows[row]).tail(tail_width).squaredNorm();
      ASSERT_LE(terms, squared_distance) << row;
      ASSERT_GT(terms, squared_distance - 0.05 * (queries[row].squaredNorm() + rows[row].squaredNorm()))
          << row;
    }
  }

 private:
  const kernel::PointShape shape_;
  const float scale_;
  std::mt19937_64 generator_;
  VectorXd axis_;
  Cell cell_ = {};
  CodeBlock block_;
  std::vector<VectorXd> rows_;  // These are decoded.
  std::vector<kernel::BoundingBox> boxes_;
};

void VisitFixtures(const auto& visit) {
  uint64_t seed = 0;
  for (const size_t width : {8, 64, 256}) {
    for (const float scale : {1e-9F, 0.01F, 3e8F}) {
      for (const uint8_t error_units : {0, 1, 250}) {
        SCOPED_TRACE(testing::Message()
                     << width << " coordinates, scale " << scale << ", error " << +error_units);
        ConeFixture fixture(width, scale, error_units, ++seed);
        visit(fixture);
      }
    }
  }
}

TEST(ConeChunkTest, NoQueryIsFartherFromABoxThanFromItsRow) {
  VisitFixtures([](ConeFixture& fixture) {
    for (const double distance : {0.0, 1e-3, 1.0, 100.0, 3000.0}) fixture.CheckBoxes(distance);
  });
}

TEST(ConeChunkTest, TheTailTermsAreAtMostTheSquaredDistanceOfTheTails) {
  VisitFixtures([](ConeFixture& fixture) {
    for (const double typical_length : {3.0, 45.0, 100.0, 3000.0}) {
      for (const bool is_sample : {false, true}) fixture.CheckTailBound(typical_length, 0, is_sample);
    }
  });
}

}  // namespace
}  // namespace snapknn::index::cone_chunk_test
