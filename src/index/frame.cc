#include "index/frame.h"

#include <Eigen/Eigenvalues>
#include <array>

#include "base/scheduling.h"

namespace snapknn::index {
namespace {

constexpr size_t kMedianRowCount = 63;
// A rotation pays only in a large index, and costs the square of the dimension per row.
constexpr size_t kMinRotationRowCount = 2048;
constexpr size_t kRotationPanelWidth = 16;
constexpr size_t kRotationRowCount = 3;  // Their sums fit in AVX2's registers.
constexpr size_t kBatchRowCount = 8 * kRotationRowCount;
// A longer point could overflow float32 when it is squared.
constexpr double kMaxSquaredLength = 1e24;

kernel::PointShape ChooseShape(size_t dimension) {
  const size_t level_width =
      RoundUp((dimension + kernel::kMaxLevelCount - 1) / kernel::kMaxLevelCount, kernel::kQuantizerWidth);
  return {level_width, (dimension + level_width - 1) / level_width};
}

double FindMedian(std::vector<double> values) {
  std::ranges::nth_element(values, values.begin() + values.size() / 2);
  return values[values.size() / 2];
}

// Returns the median of get_value(row) over evenly spaced rows.
template <typename Getter>
double EstimateMedian(size_t row_count, Getter get_value) {
  std::vector<double> values(std::min(row_count, kMedianRowCount));
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = get_value(index * row_count / values.size());
  return FindMedian(std::move(values));
}

double ComputeLength(uint32_t dimension, const float* vector) {
  return std::sqrt(-ComputeDistance({dimension, Metric::kInnerProduct}, vector, vector));
}

// Computes (vector * multiplier - origin) * scale, and returns its squared length.
[[gnu::target_clones("avx512f", "avx2", "default")]] double TranslateRow(const float* vector,
                                                                         size_t dimension, double multiplier,
                                                                         const double* origin, double scale,
                                                                         double* __restrict values) {
  for (size_t index = 0; index < dimension; ++index)
    values[index] = (vector[index] * multiplier - origin[index]) * scale;
  double squared_length = 0;
  for (size_t index = 0; index < dimension; ++index) {
#pragma clang fp reassociate(on)
    squared_length += values[index] * values[index];
  }
  return squared_length;
}

// Rounds up to a multiple of kRotationRowCount rows, which `values` must have.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] void RotateRows(
    const double* values, size_t row_count, size_t dimension, const double* rotation, size_t stride,
    double* outputs) {
#pragma clang fp contract(fast)
  using Panel [[gnu::vector_size(kRotationPanelWidth * sizeof(double)), gnu::aligned(8)]] = double;
  for (size_t output = 0; output < dimension; output += kRotationPanelWidth) {
    const auto* weights = reinterpret_cast<const Panel*>(rotation + output * dimension);
    for (size_t first = 0; first < row_count; first += kRotationRowCount) {
      Panel sums[kRotationRowCount] = {};
      for (size_t input = 0; input < dimension; ++input) {
#pragma unroll
        for (size_t row = 0; row < kRotationRowCount; ++row)
          sums[row] += weights[input] * values[(first + row) * stride + input];
      }
#pragma unroll
      for (size_t row = 0; row < kRotationRowCount; ++row)
        *reinterpret_cast<Panel*>(outputs + (first + row) * stride + output) = sums[row];
    }
  }
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void NarrowRow(const double* values, size_t count,
                                                                    float* __restrict point) {
  for (size_t index = 0; index < count; ++index) point[index] = static_cast<float>(values[index]);
}

}  // namespace

double EstimateLength(uint32_t dimension, std::span<const float> vectors) {
  const double length = EstimateMedian(vectors.size() / dimension, [&](size_t row) {
    return ComputeLength(dimension, &vectors[row * dimension]);
  });
  return length > 0 ? length : 1;
}

Frame::Frame(Space space, RowKind kind, std::span<const float> sample, size_t index_size)
    : space_(space),
      shape_(ChooseShape(space.dimension)),
      rounding_bound_(0x1p-24F * (static_cast<float>(space.dimension) / 4 + 32)) {
  const size_t dimension = space.dimension;
  if (space.metric == Metric::kInnerProduct && kind == RowKind::kItem)
    item_length_ = EstimateLength(dimension, sample);
  const size_t sample_size = sample.size() / dimension;
  const bool is_rotated = sample_size >= kMinRotationRowCount && 2 * index_size >= dimension * dimension &&
                          shape_.level_count > 1;
  const size_t row_count = std::min(sample_size, is_rotated ? kMinRotationRowCount : kMedianRowCount);
  std::vector<double> rows;
  for (size_t row = 0; row < row_count; ++row) {
    const float* vector = &sample[row * sample_size / row_count * dimension];
    const double multiplier = GetMultiplier(kind, vector, item_length_);
    for (size_t index = 0; index < dimension; ++index) rows.push_back(vector[index] * multiplier);
  }
  for (size_t index = 0; index < dimension; ++index) {
    origin_.push_back(EstimateMedian(row_count, [&](size_t row) { return rows[row * dimension + index]; }));
  }
  Eigen::Map<Eigen::MatrixXd> columns(rows.data(), dimension, row_count);
  const Eigen::Map<const Eigen::VectorXd> origin(origin_.data(), dimension);
  columns.colwise() -= origin;
  // If most rows are identical, the others are likely to be at a distance like the origin's length.
  const double spread = std::max(
      EstimateMedian(row_count, [&](size_t row) { return columns.col(row).norm(); }), 1e-7 * origin.norm());
  if (spread > 0) scale_ = 1 / spread;
  if (!is_rotated) return;
  // Clipping keeps outliers from deciding the components.
  for (auto column : columns.colwise()) column *= scale_ / std::max(1.0, column.norm() * scale_ / 4);
  FitRotation(rows);
}

void Frame::FitRotation(std::span<const double> rows) {
  const auto dimension = static_cast<Eigen::Index>(space_.dimension);
  const Eigen::Map<const Eigen::MatrixXd> columns(rows.data(), dimension, rows.size() / dimension);
  const Eigen::MatrixXd components =
      Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd>(columns * columns.transpose()).eigenvectors();
  // The proof needs a matrix that lengthens no vector by more than a small part of the rounding bound.
  if (!((components.transpose() * components - Eigen::MatrixXd::Identity(dimension, dimension)).norm() <
        1e-9))
    return;
  rotation_.resize(dimension * RoundUp(dimension, kRotationPanelWidth));
  for (Eigen::Index input = 0; input < dimension; ++input) {
    for (Eigen::Index output = 0; output < dimension; ++output) {
      rotation_[(output / kRotationPanelWidth * dimension + input) * kRotationPanelWidth +
                output % kRotationPanelWidth] = components(input, dimension - 1 - output);
    }
  }
}

double Frame::GetMultiplier(RowKind kind, const float* vector, double item_length) const {
  if (space_.metric == Metric::kL2) return 1;
  if (space_.metric == Metric::kInnerProduct && kind == RowKind::kItem) return 1 / item_length;
  const double length = ComputeLength(space_.dimension, vector);
  return length > 0 ? 1 / length : 1;
}

void Frame::MapRows(RowKind kind, size_t row_count, absl::FunctionRef<const float*(size_t)> get_vector,
                    double item_length, float* points, ToleranceTerms* terms) const {
  const size_t dimension = space_.dimension;
  const size_t width = GetPointWidth();
  const size_t stride = RoundUp(width, kRotationPanelWidth);
  AlignedVector<double> values(kBatchRowCount * stride);
  AlignedVector<double> rotated(rotation_.empty() ? 0 : values.size());
  for (size_t first = 0; first < row_count; first += kBatchRowCount) {
    CountIterationAndYield();
    const size_t count = std::min(kBatchRowCount, row_count - first);
    for (size_t row = 0; row < count; ++row) {
      if (first + row + kBatchRowCount < row_count)
        PrefetchFloats(get_vector(first + row + kBatchRowCount), dimension);
      const float* vector = get_vector(first + row);
      const double multiplier = GetMultiplier(kind, vector, item_length);
      const double squared_length =
          TranslateRow(vector, dimension, multiplier, origin_.data(), scale_, &values[row * stride]);
      if (squared_length > kMaxSquaredLength) std::fill_n(&values[row * stride], dimension, 0);
      terms[first + row] = ComputeTerms(kind, vector, multiplier, squared_length);
    }
    if (!rotation_.empty())
      RotateRows(values.data(), count, dimension, rotation_.data(), stride, rotated.data());
    for (size_t row = 0; row < count; ++row)
      NarrowRow(&(rotation_.empty() ? values : rotated)[row * stride], width, points + (first + row) * width);
  }
}

ToleranceTerms Frame::ComputeTerms(RowKind kind, const float* vector, double multiplier,
                                   double squared_length) const {
  // An outlier passes every filter.
  if (squared_length > kMaxSquaredLength) return {kMaxTolerance, 0};

  const double squared_scale = scale_ * scale_;
  ToleranceTerms terms{rounding_bound_ * squared_length + 1e-20, squared_scale};
  if (space_.metric != Metric::kL2) {
    // |u - x|^2 = |u|^2 + |x|^2 + 2 * distance, for the multiplied vectors.
    const double length =
        space_.metric == Metric::kCosine ? 1 : ComputeLength(space_.dimension, vector) * multiplier;
    const double own_part = length * length * squared_scale;
    const double shared_part = space_.metric == Metric::kInnerProduct ? own_part
                               : kind == RowKind::kUser               ? 2 * own_part
                                                                      : 0;
    terms.constant += shared_part + 2 * kScoreRoundingBound * own_part;
    terms.factor = 2 * squared_scale * (space_.metric == Metric::kCosine ? 1 : multiplier);
  }
  if (kind == RowKind::kItem) terms.factor = 0;
  return terms;
}

}  // namespace snapknn::index
