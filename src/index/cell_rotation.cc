#include "index/cell_rotation.h"

#include <Eigen/Eigenvalues>
#include <Eigen/QR>

#include "base/scheduling.h"
#include "index/selection.h"
#include "kernel/quantize.h"

namespace snapknn::index {
namespace {

constexpr size_t kCellPanelWidth = 16;
constexpr size_t kMaxComponentCount = 32;

// Writes the product of a column-major matrix and `inputs`. Both counts are multiples of kCellPanelWidth.
[[gnu::always_inline]] inline void MultiplyVector(const double* matrix, size_t output_count,
                                                  size_t input_count, const double* inputs, double* outputs) {
#pragma clang fp contract(fast)
  using Panel [[gnu::vector_size(kCellPanelWidth * sizeof(double)), gnu::aligned(8)]] = double;
  // Independent sums hide the latency of the additions, and this many fit in AVX2's registers.
  constexpr size_t kSumCount = 2;
  for (size_t output = 0; output < output_count; output += kCellPanelWidth) {
    Panel sums[kSumCount] = {};
    for (size_t first = 0; first < input_count; first += kSumCount) {
#pragma unroll
      for (size_t index = 0; index < kSumCount; ++index)
        sums[index] += *reinterpret_cast<const Panel*>(matrix + (first + index) * output_count + output) *
                       inputs[first + index];
    }
    *reinterpret_cast<Panel*>(outputs + output) = sums[0] + sums[1];
  }
}

[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] void ReflectResidual(
    const float* point, const float* center, size_t width, std::span<const double> input_factor,
    const double* output_factor, float* __restrict residual) {
  const size_t padded_width = RoundUp(width, kCellPanelWidth);
  const size_t rank = input_factor.size() / padded_width;
  alignas(64) double values[kernel::kMaxPointWidth];
  alignas(64) double products[kMaxComponentCount];
  alignas(64) double changes[kernel::kMaxPointWidth];
  for (size_t axis = 0; axis < width; ++axis) values[axis] = double{point[axis]} - center[axis];
  std::fill(values + width, values + padded_width, 0);
  MultiplyVector(input_factor.data(), rank, padded_width, values, products);
  MultiplyVector(output_factor, padded_width, rank, products, changes);
  for (size_t axis = 0; axis < width; ++axis)
    residual[axis] = static_cast<float>(values[axis] - changes[axis]);
}

// Returns the deviations of `points` from their mean as columns, in units of the median residual. Clipping
// keeps outliers from deciding the components.
Eigen::MatrixXf ComputeDeviations(std::span<const float> points, std::span<const float> center) {
  constexpr float kMaxMedianRatio = 4;
  Eigen::MatrixXf columns = Eigen::MatrixXf::Map(points.data(), center.size(), points.size() / center.size());
  columns.colwise() -= Eigen::VectorXf::Map(center.data(), center.size());
  std::vector<float> lengths;
  for (const auto column : columns.colwise()) lengths.push_back(column.norm());
  const float median = std::max(FindQuantile(lengths, 0.5), kernel::kMinScale);
  for (auto column : columns.colwise()) column /= std::max(median, column.norm() / kMaxMedianRatio);
  const Eigen::VectorXf mean = columns.rowwise().mean();
  return columns.colwise() - mean;
}

// Returns approximate principal components of `columns` by subspace iteration, in the order of their axes.
Eigen::MatrixXf FindComponents(const Eigen::MatrixXf& columns, Eigen::Index count) {
  constexpr size_t kIterationCount = 4;
  Eigen::MatrixXf basis = Eigen::MatrixXf::Identity(columns.rows(), count);
  for (size_t iteration = 0; iteration < kIterationCount; ++iteration) {
    YieldIfDue();
    const Eigen::MatrixXf coordinates = columns.transpose() * basis;
    basis = Eigen::HouseholderQR<Eigen::MatrixXf>(columns * coordinates).householderQ() *
            Eigen::MatrixXf::Identity(columns.rows(), count);
  }
  const Eigen::MatrixXf coordinates = columns.transpose() * basis;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(coordinates.transpose() * coordinates);
  Eigen::MatrixXf components(columns.rows(), count);
  for (Eigen::Index axis = 0; axis < count; ++axis)
    components.col(axis) = basis * solver.eigenvectors().col(count - 1 - GetComponentRank(axis));
  return components;
}

}  // namespace

std::optional<CellRotation> CellRotation::FitPoints(std::span<const float> points,
                                                    std::span<const float> center) {
  constexpr float kMinVarianceGain = 1.2F;
  const auto width = static_cast<Eigen::Index>(center.size());
  const auto count = static_cast<Eigen::Index>(GetComponentCount(width));
  const Eigen::MatrixXf deviations = ComputeDeviations(points, center);
  // Components exaggerate their variance in the rows that they were fitted to, so other rows measure it.
  const Eigen::MatrixXf held_out = deviations.rightCols(deviations.cols() / 4);
  const Eigen::MatrixXf components =
      FindComponents(deviations.leftCols(deviations.cols() - held_out.cols()), count);
  const Eigen::MatrixXf coordinates = held_out.transpose() * components;
  const float variance = coordinates.leftCols(kernel::kBoxWidth).squaredNorm();
  if (!(variance > kMinVarianceGain * held_out.topRows(kernel::kBoxWidth).squaredNorm())) return std::nullopt;

  CellRotation rotation;
  rotation.width_ = width;
  for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis)
    rotation.box_variances_[axis] = std::max(coordinates.col(axis).squaredNorm() / variance, 1e-6F);
  const size_t rank = RoundUp(count, kCellPanelWidth);
  const size_t padded_width = RoundUp(width, kCellPanelWidth);
  rotation.input_factor_.resize(rank * padded_width, 0);
  rotation.output_factor_.resize(rank * padded_width, 0);
  Eigen::Map<Eigen::MatrixXd> inputs(rotation.input_factor_.data(), rank, padded_width);
  Eigen::Map<Eigen::MatrixXd> outputs(rotation.output_factor_.data(), padded_width, rank);
  // Each reflection moves one component to its axis, and leaves the earlier components on theirs.
  for (Eigen::Index axis = 0; axis < count; ++axis) {
    Eigen::VectorXd normal = Eigen::VectorXd::Zero(padded_width);
    normal.head(width) = components.col(axis).cast<double>();
    normal -= outputs * (inputs * normal).eval();
    normal[axis] += std::copysign(1.0, normal[axis]);
    normal.normalize();
    inputs.row(axis) = (normal - inputs.transpose() * (outputs.transpose() * normal).eval()).eval();
    outputs.col(axis) = 2 * normal;
  }
  // The proof needs a map that changes no length by more than a small part of the rounding bound. This is
  // M^T M - I for the map M, without a product of two square matrices.
  const Eigen::MatrixXd half_error =
      (inputs.transpose() * (outputs.transpose() * outputs) / 2 - outputs) * inputs;
  if (!((half_error + half_error.transpose()).norm() < 1e-9)) return std::nullopt;
  return rotation;
}

void CellRotation::RotateResidual(const float* point, const float* center, float* residual) const {
  ReflectResidual(point, center, width_, input_factor_, output_factor_.data(), residual);
}

}  // namespace snapknn::index
