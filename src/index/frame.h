// Maps users and items to points of a Euclidean space in which every metric becomes one test:
//   an item is inside a ball only if |user point - item point|^2 <= user tolerance + item tolerance.
// The points are centered, of about unit length, and ordered by principal component.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "base/space.h"
#include "index/aligned_vector.h"
#include "kernel/quantize.h"

namespace snapknn::index {

enum class RowKind : uint8_t { kUser, kItem };

// A row's tolerance is constant + factor * the ball's distance. The factor of an item is 0.
struct ToleranceTerms {
  double constant;
  double factor;
};

// Returns the median length of the rows, or 1 if that is 0.
double EstimateLength(uint32_t dimension, std::span<const float> vectors);

class Frame {
 public:
  // Fits the frame to a sample, which must not be empty, of `index_size` rows of one kind.
  Frame(Space space, RowKind kind, std::span<const float> sample, size_t index_size);

  kernel::PointShape GetShape() const { return shape_; }
  size_t GetPointWidth() const { return shape_.GetWidth(); }
  // Bounds the relative rounding error of any squared length that is computed from points in float32.
  float GetRoundingBound() const { return rounding_bound_; }

  // For kInnerProduct, items are divided by a typical length: this one, if the frame was fitted to items.
  double GetItemLength() const { return item_length_; }

  // Writes GetPointWidth() coordinates and the terms of each row. `item_length` applies to items only.
  void MapRows(RowKind kind, size_t row_count, absl::FunctionRef<const float*(size_t row)> get_vector,
               double item_length, float* points, ToleranceTerms* terms) const;

  // Returns a row's tolerance, rounded up; possibly infinite.
  float ComputeTolerance(ToleranceTerms terms, double ball_distance = 0, double item_length = 1) const {
    const double ball_term = terms.factor * ball_distance / item_length;
    if (!(terms.constant < kMaxTolerance && ball_term < 1e300)) return std::numeric_limits<float>::infinity();
    const double sum = terms.constant + ball_term + kScoreRoundingBound * std::abs(ball_term);
    const double tolerance = std::max(sum + rounding_bound_ * std::abs(sum), -kMaxFloatTolerance);
    return tolerance < kMaxFloatTolerance ? static_cast<float>(tolerance)
                                          : std::numeric_limits<float>::infinity();
  }

 private:
  static constexpr double kMaxTolerance = 1e300;
  static constexpr double kMaxFloatTolerance = 1e30;
  // Bounds the relative error of everything that is computed in float64, the canonical score included.
  static constexpr double kScoreRoundingBound = 1e-12;

  double GetMultiplier(RowKind kind, const float* vector, double item_length) const;
  ToleranceTerms ComputeTerms(RowKind kind, const float* vector, double multiplier,
                              double squared_length) const;
  void FitRotation(std::span<const double> rows);

  Space space_;
  kernel::PointShape shape_;
  float rounding_bound_;
  double item_length_ = 1;
  std::vector<double> origin_;
  double scale_ = 1;
  AlignedVector<double> rotation_;  // [panel of outputs][input][output]. Empty: the identity.
};

}  // namespace snapknn::index
