#include "index/axis_conditioning.h"

#include <cmath>

#include "index/selection.h"

namespace snapknn::index {
namespace {

// journal/design/axis-conditioning.md has measurements with these two values.
constexpr double kMaxAxisImbalance = 4;
constexpr double kMinRefitGain = 3;

std::vector<float> SampleAxisValues(std::span<const float> vectors, size_t dimension, size_t axis) {
  const size_t row_count = vectors.size() / dimension;
  std::vector<float> values(std::min(row_count, AxisStatistics::kSampleSize));
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = vectors[index * row_count / values.size() * dimension + axis];
  return values;
}

// Ignores outliers, unless all other values are equal, as they are on the axis of a rare tag.
AxisRange MeasureAxisRange(std::vector<float> values) {
  constexpr double kOutlierFraction = 0.03;
  double lower = FindQuantile(values, kOutlierFraction);
  double upper = FindQuantile(values, 1 - kOutlierFraction);
  if (lower < upper) return {(lower + upper) / 2, (upper - lower) / 2};
  const auto [minimum, maximum] = std::ranges::minmax(values);
  return {lower, std::max(lower - minimum, maximum - upper)};
}

double GetAxisMagnitude(AxisRange range) { return std::abs(range.center) + range.radius; }

// Returns the upper quartile of the magnitudes that are not 0, or 1 if there is none.
double FindTypicalMagnitude(std::vector<double> magnitudes) {
  std::erase(magnitudes, 0);
  std::ranges::sort(magnitudes);
  return magnitudes.empty() ? 1 : magnitudes[(magnitudes.size() - 1) * 3 / 4];
}

// The magnitudes of the users and the items on each axis after conditioning `axes`.
struct AxisMagnitudes {
  AxisMagnitudes(const AxisStatistics& statistics, std::span<const AxisConditioning::Axis> axes)
      : users(statistics.user_magnitudes) {
    for (const AxisRange range : statistics.item_ranges) items.push_back(GetAxisMagnitude(range));
    user_unit = FindTypicalMagnitude(users);
    item_unit = FindTypicalMagnitude(items);
    users.resize(std::max(users.size(), items.size()));
    items.resize(users.size());
    for (const auto [index, offset, factor] : axes) {
      const auto [center, radius] = statistics.item_ranges[index];
      users[index] /= factor;
      items[index] = GetAxisMagnitude({center - offset, radius}) * factor;
    }
    for (double& magnitude : users) magnitude /= user_unit;
    for (double& magnitude : items) magnitude /= item_unit;
  }

  double GetLargerMagnitude(size_t axis) const { return std::max({users[axis], items[axis], 1.0}); }
  double GetSmallerMagnitude(size_t axis) const { return std::max(std::min(users[axis], items[axis]), 1.0); }

  // These are multiples of the units.
  std::vector<double> users;
  std::vector<double> items;
  double user_unit;
  double item_unit;
};

}  // namespace

AxisStatistics::AxisStatistics(Space space, std::span<const float> users, std::span<const float> items) {
  for (size_t axis = 0; space.metric == Metric::kInnerProduct && axis < space.dimension; ++axis) {
    if (!users.empty())
      user_magnitudes.push_back(
          GetAxisMagnitude(MeasureAxisRange(SampleAxisValues(users, space.dimension, axis))));
    if (!items.empty())
      item_ranges.push_back(MeasureAxisRange(SampleAxisValues(items, space.dimension, axis)));
  }
}

AxisConditioning::AxisConditioning(const AxisStatistics& statistics) {
  // This limit keeps the square of any conditioned component within float64.
  constexpr double kMaxExponent = 64;
  const AxisMagnitudes magnitudes(statistics, {});
  const size_t dimension = magnitudes.users.size();
  const bool has_users = !statistics.user_magnitudes.empty();
  const bool has_items = !statistics.item_ranges.empty();
  // While one side is unknown, a large axis may be balanced. It is presumed so unless it exceeds all others
  // together.
  const double max_imbalance = kMaxAxisImbalance * (has_users && has_items ? 1 : std::sqrt(dimension));
  for (uint32_t index = 0; index < dimension; ++index) {
    const auto [center, radius] = has_items ? statistics.item_ranges[index] : AxisRange{};
    const double user_magnitude = magnitudes.users[index];
    const double item_radius = radius / magnitudes.item_unit;
    // An axis that matters more to the ranking than the others stays large on both sides.
    const double balanced_magnitude = std::max(std::sqrt(user_magnitude * item_radius), 1.0);
    if (magnitudes.GetLargerMagnitude(index) <=
        max_imbalance * std::min(magnitudes.GetSmallerMagnitude(index), balanced_magnitude))
      continue;
    double factor = 0;
    if (user_magnitude > 0) {
      factor = user_magnitude / balanced_magnitude;
    } else {
      // Unknown users presumably make this axis matter like any other. For known ones it does not matter at
      // all.
      factor = 1 / (!has_users && item_radius > 0 ? item_radius : magnitudes.items[index]);
    }
    axes_.push_back({index, center,
                     std::ldexp(1.0, static_cast<int>(std::clamp(std::round(std::log2(factor)), -kMaxExponent,
                                                                 kMaxExponent)))});
  }
}

bool AxisConditioning::IsOutdated(const AxisStatistics& statistics) const {
  if (statistics.user_magnitudes.empty() || statistics.item_ranges.empty()) return false;
  const AxisMagnitudes current(statistics, axes_);
  const AxisMagnitudes refitted(statistics, AxisConditioning(statistics).axes_);
  for (size_t axis = 0; axis < current.users.size(); ++axis) {
    if (current.GetLargerMagnitude(axis) > kMinRefitGain * refitted.GetLargerMagnitude(axis)) return true;
  }
  return false;
}

void AxisConditioning::ConditionItem(double* components) const {
  for (const auto [index, offset, factor] : axes_) components[index] = (components[index] - offset) * factor;
}

DistanceShift AxisConditioning::ConditionUser(double* components) const {
  // This covers the float64 errors of this sum, and of the offsets' part of a canonical score.
  constexpr double kRelativeError = 1e-12;
  DistanceShift shift;
  for (const auto [index, offset, factor] : axes_) {
    shift.value += components[index] * offset;
    shift.error += kRelativeError * std::abs(components[index] * offset);
    components[index] /= factor;
  }
  return shift;
}

}  // namespace snapknn::index
