#include "index/coordinate_transform.h"

#include <Eigen/Eigenvalues>
#include <array>

#include "base/scheduling.h"
#include "index/cell_rotation.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

constexpr size_t kMedianRowCount = 63;
// A rotation pays only in a large index, and costs the square of the dimension per row.
constexpr size_t kMinRotationRowCount = 2048;
constexpr size_t kRotationPanelWidth = 16;
// The sums of this many rows fit in the registers beside a panel of weights, without and with AVX-512.
constexpr size_t kNarrowRotationRowCount = 2;
constexpr size_t kWideRotationRowCount = 3;
constexpr size_t kBatchRowCount = 4 * kNarrowRotationRowCount * kWideRotationRowCount;
// A longer point could overflow float32 when it is squared.
constexpr double kMaxSquaredLength = 1e24;

// Returns the median of get_value(row) over evenly spaced rows.
template <typename Getter>
double EstimateMedian(size_t row_count, Getter get_value) {
  std::vector<double> values(std::min(row_count, kMedianRowCount));
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = get_value(index * row_count / values.size());
  return FindQuantile(values, 0.5);
}

[[gnu::always_inline]] inline double SumSquares(const double* values, size_t dimension) {
  double sum = 0;
  for (size_t index = 0; index < dimension; ++index) {
#pragma clang fp reassociate(on)
    sum += values[index] * values[index];
  }
  return sum;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] double ComputeLength(const double* values,
                                                                          size_t dimension) {
  return std::sqrt(SumSquares(values, dimension));
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void WidenRow(const float* vector, size_t dimension,
                                                                   double* __restrict values) {
  for (size_t index = 0; index < dimension; ++index) values[index] = vector[index];
}

// Replaces `values` with (values * multiplier - origin) * scale, and returns their squared length.
[[gnu::target_clones("avx512f", "avx2", "default")]] double TranslateRow(size_t dimension, double multiplier,
                                                                         const double* origin, double scale,
                                                                         double* __restrict values) {
  for (size_t index = 0; index < dimension; ++index)
    values[index] = (values[index] * multiplier - origin[index]) * scale;
  return SumSquares(values, dimension);
}

template <size_t kRowCount>
[[gnu::always_inline]] inline void RotateRowGroups(const double* values, size_t row_count, size_t dimension,
                                                   const double* rotation, size_t stride, double* outputs) {
#pragma clang fp contract(fast)
  using Panel [[gnu::vector_size(kRotationPanelWidth * sizeof(double)), gnu::aligned(8)]] = double;
  for (size_t output = 0; output < dimension; output += kRotationPanelWidth) {
    const auto* weights = reinterpret_cast<const Panel*>(rotation + output * dimension);
    for (size_t first = 0; first < row_count; first += kRowCount) {
      Panel sums[kRowCount] = {};
      for (size_t input = 0; input < dimension; ++input) {
#pragma unroll
        for (size_t row = 0; row < kRowCount; ++row)
          sums[row] += weights[input] * values[(first + row) * stride + input];
      }
#pragma unroll
      for (size_t row = 0; row < kRowCount; ++row)
        *reinterpret_cast<Panel*>(outputs + (first + row) * stride + output) = sums[row];
    }
  }
}

// Rounds up to a multiple of kNarrowRotationRowCount or kWideRotationRowCount rows, which `values` must have.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] void RotateRows(
    const double* values, size_t row_count, size_t dimension, const double* rotation, size_t stride,
    double* outputs) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f"))
    return RotateRowGroups<kWideRotationRowCount>(values, row_count, dimension, rotation, stride, outputs);
#endif
  RotateRowGroups<kNarrowRotationRowCount>(values, row_count, dimension, rotation, stride, outputs);
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void NarrowRow(const double* values, size_t count,
                                                                    float* __restrict point) {
  for (size_t index = 0; index < count; ++index) point[index] = static_cast<float>(values[index]);
}

}  // namespace

CoordinateTransform::CoordinateTransform(Space space, RowKind kind, AxisConditioning conditioning,
                                         std::span<const float* const> sample,
                                         std::span<const double> bound_distances, size_t index_size)
    : space_(space),
      kind_(kind),
      conditioning_(std::move(conditioning)),
      shape_(kernel::PointShape::FitDimension(space.dimension)),
      rounding_bound_(0x1p-24F * (static_cast<float>(space.dimension) / 4 + 32)) {
  const size_t dimension = space.dimension;
  box_variances_.fill(1);
  if (space.metric == Metric::kInnerProduct) {
    const double length = kind == RowKind::kItem ? EstimateBestItemLength(sample)
                                                 : EstimateEntryLength(sample, bound_distances);
    if (length > 0) item_length_ = length;
  }
  const size_t sample_size = sample.size();
  const bool is_rotated = sample_size >= kMinRotationRowCount && 2 * index_size >= dimension * dimension &&
                          dimension > kernel::kBoxWidth;
  const size_t row_count = std::min(sample_size, is_rotated ? kMinRotationRowCount : kMedianRowCount);
  std::vector<double> rows(row_count * dimension);
  for (size_t row = 0; row < row_count; ++row) {
    const std::span<double> components(&rows[row * dimension], dimension);
    const double length = ConditionRow(kind, sample[row * sample_size / row_count], components.data()).length;
    const double multiplier = GetMultiplier(kind, length, item_length_);
    for (double& component : components) component *= multiplier;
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
  if (space.metric == Metric::kInnerProduct && kind == RowKind::kUser) {
    // This is an upper bound of ComputeTerms for any user, whose multiplied vector has the length 1 or 0.
    user_constant_ =
        scale_ * scale_ *
            (kPointRoundingBound * std::pow(1 + origin.norm(), 2) + 1 + 4 * kScoreRoundingBound) +
        kMinTolerance;
  }
  if (!is_rotated) return;
  // Clipping keeps outliers from deciding the components.
  for (auto column : columns.colwise()) column *= scale_ / std::max(1.0, column.norm() * scale_ / 4);
  FitRotation(rows);
}

void CoordinateTransform::FitRotation(std::span<const double> rows) {
  const auto dimension = static_cast<Eigen::Index>(space_.dimension);
  const Eigen::Map<const Eigen::MatrixXd> columns(rows.data(), dimension, rows.size() / dimension);
  // A node's rows come from one region, and its queries from all of them. So the queries also vary along the
  // direction of the rows' mean, although the rows do not.
  constexpr double kMeanWeight = 0.3;
  Eigen::VectorXd mean = scale_ * Eigen::VectorXd::Map(origin_.data(), dimension);
  mean /= std::max(1.0, mean.norm());
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(columns * columns.transpose() / columns.cols() +
                                                              kMeanWeight * mean * mean.transpose());
  const Eigen::MatrixXd& components = solver.eigenvectors();
  // The proof needs a matrix that lengthens no vector by more than a small part of the rounding bound.
  if (!((components.transpose() * components - Eigen::MatrixXd::Identity(dimension, dimension)).norm() <
        1e-9))
    return;
  for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis)
    box_variances_[axis] =
        static_cast<float>(std::max(solver.eigenvalues()[dimension - 1 - GetComponentRank(axis)], 1e-6));
  rotation_.resize(dimension * RoundUp(dimension, kRotationPanelWidth), 0);
  for (Eigen::Index input = 0; input < dimension; ++input) {
    for (Eigen::Index output = 0; output < dimension; ++output) {
      rotation_[(output / kRotationPanelWidth * dimension + input) * kRotationPanelWidth +
                output % kRotationPanelWidth] = components(input, dimension - 1 - GetComponentRank(output));
    }
  }
}

CoordinateTransform::ConditionedRow CoordinateTransform::ConditionRow(RowKind kind, const float* vector,
                                                                      double* components) const {
  WidenRow(vector, space_.dimension, components);
  if (space_.metric == Metric::kL2) return {};
  DistanceShift shift;
  bool is_covered = true;
  if (kind == RowKind::kUser) {
    shift = conditioning_.ConditionUser({components, space_.dimension});
  } else {
    is_covered = conditioning_.ConditionItem(components);
  }
  return {ComputeLength(components, space_.dimension), shift, is_covered};
}

std::vector<double> CoordinateTransform::ComputeItemLengths(std::span<const float* const> items) const {
  double components[kernel::kMaxPointWidth];
  std::vector<double> lengths;
  for (const float* item : items) lengths.push_back(ConditionRow(RowKind::kItem, item, components).length);
  return lengths;
}

// The longest items have the best scores, but a few outliers must not decide the length.
double CoordinateTransform::EstimateBestItemLength(std::span<const float* const> items) const {
  constexpr double kMaxMedianRatio = 8;
  std::vector<double> lengths = ComputeItemLengths(items);
  return std::min(FindQuantile(lengths, 0.998), kMaxMedianRatio * FindQuantile(lengths, 0.5));
}

double CoordinateTransform::EstimateEntryLength(std::span<const float* const> users,
                                                std::span<const double> bound_distances) const {
  double components[kernel::kMaxPointWidth];
  std::vector<double> lengths;
  for (size_t row = 0; row < users.size(); ++row) {
    const auto [length, shift, is_covered] = ConditionRow(RowKind::kUser, users[row], components);
    lengths.push_back(std::abs(bound_distances[row] + shift.value) / length);
  }
  std::erase_if(lengths, [](double length) { return !(length > 1e-60 && length < 1e60); });
  return lengths.empty() ? 0 : FindQuantile(lengths, 0.5);
}

ToleranceTerms CoordinateTransform::TranslateVector(RowKind kind, const float* vector, double item_length,
                                                    double* components) const {
  const ConditionedRow row = ConditionRow(kind, vector, components);
  const double multiplier = GetMultiplier(kind, row.length, item_length);
  const double squared_length =
      TranslateRow(space_.dimension, multiplier, origin_.data(), scale_, components);
  if (squared_length <= kMaxSquaredLength && row.is_covered)
    return ComputeTerms(kind, row, multiplier, squared_length);
  // An outlier passes every filter.
  std::fill_n(components, space_.dimension, 0);
  return {kMaxTolerance, 0};
}

double CoordinateTransform::GetMultiplier(RowKind kind, double length, double item_length) const {
  if (space_.metric == Metric::kL2) return 1;
  if (space_.metric == Metric::kInnerProduct && kind == RowKind::kItem) return 1 / item_length;
  return length > 0 ? 1 / length : 1;
}

void CoordinateTransform::MapIndexRows(std::span<const float* const> vectors,
                                       std::span<const double> bound_distances, float* points,
                                       float* tolerances) const {
  std::vector<ToleranceTerms> terms(vectors.size());
  MapRows(kind_, vectors, item_length_, points, terms.data());
  for (size_t row = 0; row < vectors.size(); ++row)
    tolerances[row] = ComputeRowTolerance(terms[row], bound_distances[row]);
}

float CoordinateTransform::ComputeRowTolerance(const float* vector, double bound_distance) const {
  double components[kernel::kMaxPointWidth];
  return ComputeRowTolerance(TranslateVector(kind_, vector, item_length_, components), bound_distance);
}

float CoordinateTransform::ComputeRowTolerance(ToleranceTerms terms, double bound_distance) const {
  if (user_constant_ > 0 && terms.constant < kMaxTolerance) terms.constant = 0;
  return ComputeTolerance(terms, bound_distance);
}

QueryPoints CoordinateTransform::MapItemQueries(std::span<const float* const> vectors,
                                                ParallelRunner& runner) const {
  constexpr size_t kTaskRowCount = 1024;
  // An item at the boundary of a ball is longer than the entry length, because it is not parallel to the
  // user.
  constexpr double kBoundaryLengthRatio = 1.2;
  QueryPoints queries{AlignedVector<float>(vectors.size() * GetPointWidth()),
                      std::vector<float>(vectors.size())};
  if (space_.metric == Metric::kInnerProduct) {
    std::vector<double> lengths = ComputeItemLengths(vectors);
    const double length = std::clamp(kBoundaryLengthRatio * item_length_, FindQuantile(lengths, 0.5),
                                     std::ranges::max(lengths));
    queries.row_tolerance_factor = static_cast<float>(std::clamp(item_length_ / length, 0x1p-20, 0x1p20));
  }
  runner.RunTasks((vectors.size() + kTaskRowCount - 1) / kTaskRowCount, [&](size_t task) {
    const size_t first = task * kTaskRowCount;
    std::vector<ToleranceTerms> terms(std::min(kTaskRowCount, vectors.size() - first));
    MapRows(RowKind::kItem, vectors.subspan(first, terms.size()), item_length_ / queries.row_tolerance_factor,
            &queries.points[first * GetPointWidth()], terms.data());
    for (size_t row = 0; row < terms.size(); ++row)
      queries.tolerances[first + row] = ComputeTolerance({terms[row].constant + user_constant_, 0}, 0);
  });
  return queries;
}

void CoordinateTransform::MapRows(RowKind kind, std::span<const float* const> vectors, double item_length,
                                  float* points, ToleranceTerms* terms) const {
  const size_t row_count = vectors.size();
  const size_t dimension = space_.dimension;
  const size_t width = GetPointWidth();
  const size_t stride = RoundUp(width, kRotationPanelWidth);
  AlignedVector<double> values(kBatchRowCount * stride, 0);
  AlignedVector<double> rotated(rotation_.empty() ? 0 : values.size(), 0);
  for (size_t first = 0; first < row_count; first += kBatchRowCount) {
    CountIterationAndYield();
    const size_t count = std::min(kBatchRowCount, row_count - first);
    for (size_t row = 0; row < count; ++row) {
      if (first + row + kBatchRowCount < row_count)
        PrefetchFloats(vectors[first + row + kBatchRowCount], dimension);
      terms[first + row] = TranslateVector(kind, vectors[first + row], item_length, &values[row * stride]);
    }
    if (!rotation_.empty())
      RotateRows(values.data(), count, dimension, rotation_.data(), stride, rotated.data());
    for (size_t row = 0; row < count; ++row)
      NarrowRow(&(rotation_.empty() ? values : rotated)[row * stride], width, points + (first + row) * width);
  }
}

ToleranceTerms CoordinateTransform::ComputeTerms(RowKind kind, ConditionedRow row, double multiplier,
                                                 double squared_length) const {
  const double squared_scale = scale_ * scale_;
  ToleranceTerms terms{kPointRoundingBound * squared_length + kMinTolerance, squared_scale, row.shift};
  if (space_.metric != Metric::kL2) {
    // |u - x|^2 = |u|^2 + |x|^2 + 2 * distance, for the multiplied vectors.
    const double length = space_.metric == Metric::kCosine ? 1 : row.length * multiplier;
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
