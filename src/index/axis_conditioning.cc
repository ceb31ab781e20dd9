#include "index/axis_conditioning.h"

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <numeric>
#include <utility>

#include "index/selection.h"

namespace snapknn::index {
namespace {

// journal/design/axis-conditioning.md has measurements with these two values.
constexpr double kMaxAxisImbalance = 4;
constexpr double kMinRefitGain = 3;
// A conditioned tag and the largest conditioned penalty have these multiples of their vector's length.
constexpr double kTagLength = 0.7;
constexpr double kMaxPenaltyLength = 0.7;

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

double RoundToPowerOfTwo(double factor) {
  // This limit keeps the square of any conditioned component within float64.
  constexpr double kMaxExponent = 64;
  return std::ldexp(1.0,
                    static_cast<int>(std::clamp(std::round(std::log2(factor)), -kMaxExponent, kMaxExponent)));
}

double GetAxisMagnitude(AxisRange range) { return std::abs(range.center) + range.radius; }

// Returns the upper quartile of the magnitudes that are not 0, or 1 if there is none.
double FindTypicalMagnitude(std::vector<double> magnitudes) {
  std::erase(magnitudes, 0);
  std::ranges::sort(magnitudes);
  return magnitudes.empty() ? 1 : magnitudes[(magnitudes.size() - 1) * 3 / 4];
}

// Returns the median length of some row-major `vectors` on `axes`.
double MeasureTypicalLength(std::span<const float> vectors, size_t dimension,
                            std::span<const uint32_t> axes) {
  std::vector<double> squares(std::min(vectors.size() / dimension, AxisStatistics::kSampleSize));
  for (const uint32_t axis : axes) {
    for (size_t row = 0; const double value : SampleAxisValues(vectors, dimension, axis))
      squares[row++] += value * value;
  }
  return std::sqrt(FindQuantile(squares, 0.5));
}

// Fills the last two fields of `statistics`. Neither sample may be empty.
void FindTagAxes(size_t dimension, std::span<const float> users, std::span<const float> items,
                 AxisStatistics& statistics) {
  // Fewer items of a continuous axis might have only two values.
  constexpr size_t kMinItemCount = 16;
  constexpr double kMinUsualFraction = 0.3;
  if (items.size() < kMinItemCount * dimension) return;
  struct Candidate {
    uint32_t index;
    std::vector<float> values;
  };
  std::vector<Candidate> candidates;
  std::vector<uint32_t> continuous_axes;
  std::vector<double> steps;
  for (uint32_t axis = 0; axis < dimension; ++axis) {
    std::vector<float> values = SampleAxisValues(items, dimension, axis);
    std::ranges::sort(values);
    if (values.front() < values.back() && *std::ranges::upper_bound(values, values.front()) < values.back()) {
      continuous_axes.push_back(axis);
      continue;
    }
    if (values.front() < values.back()) steps.push_back(double{values.back()} - values.front());
    candidates.push_back({axis, std::move(values)});
  }
  if (steps.empty()) return;
  statistics.item_length = MeasureTypicalLength(items, dimension, continuous_axes);
  const double min_penalty = MeasureTypicalLength(users, dimension, continuous_axes) * statistics.item_length;
  if (!(min_penalty > 0)) return;
  // The sample may lack a rare tag, which is presumably like the others.
  const double typical_step = FindQuantile(steps, 0.5);
  for (const auto& [axis, values] : candidates) {
    const auto [min_weight, max_weight] = std::ranges::minmax(SampleAxisValues(users, dimension, axis));
    const double size =
        values.front() < values.back() ? double{values.back()} - values.front() : typical_step;
    const bool is_negative = -min_weight > max_weight;
    const float usual_value = is_negative ? values.front() : values.back();
    const double step = is_negative ? size : -size;
    const auto [worst_score, best_score] = std::ranges::minmax({min_weight * step, max_weight * step});
    if (worst_score < -min_penalty && std::abs(best_score) <= min_penalty &&
        std::ranges::count(values, usual_value) >= kMinUsualFraction * values.size())
      statistics.tag_axes.push_back({axis, usual_value, step});
  }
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
    for (const auto [index, offset, factor, is_tag] : axes) {
      const auto [center, radius] = statistics.item_ranges[index];
      users[index] = is_tag ? 0 : users[index] / factor;
      items[index] = GetAxisMagnitude({center - offset, radius}) * std::abs(factor);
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
    if (items.empty()) continue;
    const std::vector<float> values = SampleAxisValues(items, space.dimension, axis);
    item_ranges.push_back(MeasureAxisRange(values));
    item_extremes.push_back(std::ranges::minmax(values));
  }
  if (!user_magnitudes.empty() && !item_ranges.empty()) FindTagAxes(space.dimension, users, items, *this);
}

AxisConditioning::AxisConditioning(const AxisStatistics& statistics) {
  const AxisMagnitudes magnitudes(statistics, {});
  const size_t dimension = magnitudes.users.size();
  const bool has_users = !statistics.user_magnitudes.empty();
  const bool has_items = !statistics.item_ranges.empty();
  // While one side is unknown, a large axis may be balanced. It is presumed so unless it exceeds all others
  // together.
  const double max_imbalance = kMaxAxisImbalance * (has_users && has_items ? 1 : std::sqrt(dimension));
  for (uint32_t index = 0; index < dimension; ++index) {
    if (const auto tag = std::ranges::find(statistics.tag_axes, index, &TagAxis::index);
        tag != statistics.tag_axes.end()) {
      const double factor = RoundToPowerOfTwo(kTagLength * statistics.item_length / std::abs(tag->step));
      axes_.push_back({index, tag->usual_value, std::copysign(factor, tag->step), true});
      continue;
    }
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
    axes_.push_back({index, center, RoundToPowerOfTwo(factor)});
  }
}

bool AxisConditioning::IsOutdated(const AxisStatistics& statistics) const {
  if (statistics.user_magnitudes.empty() || statistics.item_ranges.empty()) return false;
  for (const auto [index, offset, factor, is_tag] : axes_) {
    // Items on the wrong side of a tag axis pass every filter.
    const auto [minimum, maximum] = statistics.item_extremes[index];
    if (is_tag && ((factor > 0 ? minimum : maximum) - offset) * factor < 0) return true;
  }
  const AxisMagnitudes current(statistics, axes_);
  const AxisMagnitudes refitted(statistics, AxisConditioning(statistics).axes_);
  for (size_t axis = 0; axis < current.users.size(); ++axis) {
    if (current.GetLargerMagnitude(axis) > kMinRefitGain * refitted.GetLargerMagnitude(axis)) return true;
  }
  return false;
}

bool AxisConditioning::ConditionItem(double* components) const {
  bool is_covered = true;
  for (const auto [index, offset, factor, is_tag] : axes_) {
    components[index] = (components[index] - offset) * factor;
    is_covered &= !is_tag || components[index] >= 0;
  }
  return is_covered;
}

DistanceShift AxisConditioning::ConditionUser(std::span<double> components) const {
  // This covers the float64 errors of this sum, and of the offsets' part of a canonical score.
  constexpr double kRelativeError = 1e-12;
  DistanceShift shift;
  absl::InlinedVector<std::pair<uint32_t, double>, 16> penalties;
  for (const auto [index, offset, factor, is_tag] : axes_) {
    shift.value += components[index] * offset;
    shift.error += kRelativeError * std::abs(components[index] * offset);
    components[index] /= factor;
    if (is_tag && components[index] < 0) penalties.emplace_back(index, std::exchange(components[index], 0));
  }
  if (penalties.empty()) return shift;
  const double length =
      std::sqrt(std::inner_product(components.begin(), components.end(), components.begin(), 0.0));
  // A smaller penalty only raises scores. A user with nothing but penalties needs them whole.
  const double limit = length > 0 ? -kMaxPenaltyLength * length : -HUGE_VAL;
  for (const auto [index, penalty] : penalties) {
    components[index] = std::max(penalty, limit);
    shift.is_limited |= penalty < limit;
  }
  return shift;
}

}  // namespace snapknn::index
