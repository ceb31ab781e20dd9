// Maps users and items to points of a Euclidean space in which every metric becomes one test:
//   an item is inside a ball only if |user point - item point|^2 <= user tolerance + item tolerance.
// The points are centered, of about unit length, and ordered by principal component.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <span>
#include <vector>

#include "base/parallel.h"
#include "base/space.h"
#include "index/aligned_vector.h"
#include "index/axis_conditioning.h"
#include "kernel/quantize.h"

namespace snapknn::index {

enum class RowKind : uint8_t { kUser, kItem };

// A row's tolerance is constant + factor * (the ball's distance + shift). The factor of an item is 0.
struct ToleranceTerms {
  double constant;
  double factor;
  DistanceShift shift = {};
};

// The queries of a join, as points.
struct QueryPoints {
  // One thread may lower a query's tolerance while others scan for it. A stale value is larger, and so only
  // lets more pairs pass.
  float LoadTolerance(size_t query) const {
    return std::atomic_ref(const_cast<float&>(tolerances[query])).load(std::memory_order_relaxed);
  }
  void LowerTolerance(size_t query, float tolerance) {
    if (tolerance < LoadTolerance(query))
      std::atomic_ref(tolerances[query]).store(tolerance, std::memory_order_relaxed);
  }

  AlignedVector<float> points;
  std::vector<float> tolerances;
  // The rows' tolerances are multiplied by this positive factor.
  float row_tolerance_factor = 1;
};

class CoordinateTransform {
 public:
  // Every tolerance includes this term, which covers underflows.
  static constexpr double kMinTolerance = 1e-20;
  // A scan gives this tolerance to a row or a query that needs no further candidates, and may then skip it.
  // It is below every computed tolerance, because even a ball with the smallest one can contain an outlier.
  static constexpr float kEmptyTolerance = -1.01e30F;
  // Every tolerance also includes this fraction of its point's squared length, for storing it in float32.
  static constexpr float kPointRoundingBound = 0x1p-24F;

  // Fits the transform to a sample, which must not be empty, of an index that has `index_size` rows of
  // `kind`. `bound_distances` has the ball's distance for each sampled user.
  CoordinateTransform(Space space, RowKind kind, AxisConditioning conditioning,
                      std::span<const float* const> sample, std::span<const double> bound_distances,
                      size_t index_size);

  Space GetSpace() const { return space_; }
  RowKind GetRowKind() const { return kind_; }
  const AxisConditioning& GetConditioning() const { return conditioning_; }
  kernel::PointShape GetShape() const { return shape_; }
  size_t GetPointWidth() const { return shape_.GetWidth(); }
  // Returns the queries' expected variance along each axis of a bounding box, in arbitrary units.
  const std::array<float, kernel::kBoxWidth>& GetBoxVariances() const { return box_variances_; }
  // Bounds the relative rounding error of any squared length that is computed from points in float32.
  float GetRoundingBound() const { return rounding_bound_; }

  // Writes GetPointWidth() coordinates and the tolerance of each row of the index.
  void MapIndexRows(std::span<const float* const> vectors, std::span<const double> bound_distances,
                    float* points, float* tolerances) const;
  // Returns the tolerance that MapIndexRows would write for one row.
  float ComputeRowTolerance(const float* vector, double bound_distance) const;

  // Maps the queries for an index of users.
  QueryPoints MapItemQueries(std::span<const float* const> vectors, ParallelRunner& runner) const;
  // Maps the queries for an index of items. Their tolerances follow from the terms and their current bounds.
  void MapUserQueries(std::span<const float* const> vectors, float* points, ToleranceTerms* terms) const {
    MapRows(RowKind::kUser, vectors, item_length_, points, terms);
  }

  // Returns the tolerance for `terms`, rounded up. It may be infinite.
  float ComputeTolerance(ToleranceTerms terms, double bound_distance) const {
    const double ball_term =
        terms.factor * (bound_distance + terms.shift.value + terms.shift.error) / item_length_;
    if (!(terms.constant < kMaxTolerance && ball_term < 1e300)) return std::numeric_limits<float>::infinity();
    const double sum = terms.constant + ball_term + kScoreRoundingBound * std::abs(ball_term);
    const double tolerance = std::max(sum + rounding_bound_ * std::abs(sum), -kMaxFloatTolerance);
    return tolerance < kMaxFloatTolerance ? static_cast<float>(tolerance)
                                          : std::numeric_limits<float>::infinity();
  }
  // Returns a tolerance so small that a row within it is certainly inside the ball. It may be -infinity.
  float ComputeInnerTolerance(ToleranceTerms terms, double bound_distance) const {
    terms.shift.error = -terms.shift.error;
    const float tolerance = ComputeTolerance(terms, bound_distance);
    if (terms.shift.is_limited || std::abs(tolerance) >= kMaxFloatTolerance / 2)
      return -std::numeric_limits<float>::infinity();
    return tolerance - 4 * rounding_bound_ * static_cast<float>(std::abs(tolerance) + terms.constant);
  }
  // An outlier is too far away for float32, or not covered by the conditioning. It is mapped to the origin,
  // and its tolerance is always infinite.
  static bool IsOutlier(ToleranceTerms terms) { return terms.constant >= kMaxTolerance; }

 private:
  friend class IndexImageCodec;

  static constexpr double kMaxTolerance = 1e300;
  static constexpr double kMaxFloatTolerance = 1e30;
  static_assert(kEmptyTolerance < static_cast<float>(-kMaxFloatTolerance));
  // Bounds the relative error of everything that is computed in float64, the canonical score included.
  static constexpr double kScoreRoundingBound = 1e-12;

  struct ConditionedRow {
    double length;  // It is 0 for kL2, which does not need it.
    DistanceShift shift;
    bool is_covered = true;  // See AxisConditioning::ConditionItem.
  };

  CoordinateTransform() = default;

  // Writes the conditioned components of `vector`.
  ConditionedRow ConditionRow(RowKind kind, const float* vector, double* components) const;
  std::vector<double> ComputeItemLengths(std::span<const float* const> items) const;
  double EstimateBestItemLength(std::span<const float* const> items) const;
  // Returns the median length that an item needs to enter a ball, or 0 if no ball says.
  double EstimateEntryLength(std::span<const float* const> users,
                             std::span<const double> bound_distances) const;
  // Writes the components of the row's point before its rotation.
  ToleranceTerms TranslateVector(RowKind kind, const float* vector, double item_length,
                                 double* components) const;
  void MapRows(RowKind kind, std::span<const float* const> vectors, double item_length, float* points,
               ToleranceTerms* terms) const;
  float ComputeRowTolerance(ToleranceTerms terms, double bound_distance) const;
  double GetMultiplier(RowKind kind, double length, double item_length) const;
  ToleranceTerms ComputeTerms(RowKind kind, ConditionedRow row, double multiplier,
                              double squared_length) const;
  void FitRotation(std::span<const double> rows);

  Space space_;
  RowKind kind_;
  AxisConditioning conditioning_;
  kernel::PointShape shape_;
  float rounding_bound_;
  // For kInnerProduct, items are divided by this length. Prefixes prune best if it is the length of the items
  // that lie near the boundaries of the balls.
  double item_length_ = 1;
  // For kInnerProduct, an index of users leaves their constant term, which is about equal for all of them, to
  // the queries. Its tolerances then need only a common factor to suit the item length of each batch.
  double user_constant_ = 0;
  std::vector<double> origin_;
  double scale_ = 1;
  std::array<float, kernel::kBoxWidth> box_variances_;
  // The layout is [panel of outputs][input][output]. An empty matrix stands for the identity.
  AlignedVector<double> rotation_;
};

}  // namespace snapknn::index
