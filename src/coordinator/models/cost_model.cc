#include "coordinator/models/cost_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace snapknn::coordinator {
namespace {

constexpr double kMinRowSeconds = 1e-9;
// Lists that lose entries at the same rate need their refills in waves, whose peak is this many times the
// mean.
constexpr double kRefillPeakRatio = 3;
// A round has a viral burst or its takedown if hot items are more than this share of its item changes.
constexpr double kMinHotChangeFraction = 0.25;

// A row costs at most proportionally more if the other side of the join has grown since the measurement.
// After a large growth, the cost counts as unmeasured.
double EstimateRowSeconds(const pb::RowCost& cost, uint64_t joined_row_count) {
  if (cost.seconds() == 0) return kUnmeasuredRowSeconds;
  const double growth = (joined_row_count + 1.0) / (cost.joined_row_count() + 1.0);
  return std::clamp(cost.seconds() * growth, cost.seconds(), std::max(cost.seconds(), kUnmeasuredRowSeconds));
}

double PredictSeconds(const pb::RowCost& cost, const RoundSample::Step& step) {
  return step.computed_row_count * EstimateRowSeconds(cost, step.joined_row_count);
}

double PredictItemSeconds(const pb::Head& head, const RoundSample& sample) {
  return PredictSeconds(head.item_cost(), sample.match) + PredictSeconds(head.merge_cost(), sample.merge);
}

double PredictRowSeconds(const pb::Head& head, const RoundSample& sample) {
  return PredictItemSeconds(head, sample) + PredictSeconds(head.search_cost(), sample.search);
}

// The rows of `step` took `seconds`. `predicted_seconds` is that of all rows of the same kind of write.
void UpdateRowCost(pb::RowCost& cost, const RoundSample::Step& step, double seconds, double predicted_seconds,
                   double noise_seconds) {
  if (step.computed_row_count == 0) return;
  const double estimate = EstimateRowSeconds(cost, step.joined_row_count);
  // The rows that caused no work took an unknown part of the time, so the sample only bounds the cost.
  const double sample = std::clamp(estimate, seconds / std::max(step.row_count, step.computed_row_count),
                                   seconds / step.computed_row_count);
  // A long round with few rows has stalled or has a large fixed cost. Only many rows can show that a row
  // costs more than an unmeasured one, and up to that cost the estimate can rise by a bounded factor if
  // the rows could explain a significant time.
  double signal_seconds = predicted_seconds;
  if (sample > estimate)
    signal_seconds = std::min(signal_seconds, step.computed_row_count * kUnmeasuredRowSeconds);
  const double signal_ratio = std::min(1.0, signal_seconds / noise_seconds);
  double seconds_per_row = std::lerp(estimate, sample, signal_ratio * signal_ratio);
  if (seconds > noise_seconds && step.computed_row_count * kUnmeasuredRowSeconds > kMinWorkSeconds)
    seconds_per_row =
        std::max(seconds_per_row, std::min({sample, kBudgetRatio * estimate, kUnmeasuredRowSeconds}));
  // An estimate that is too low delays a snapshot, so it falls only halfway to each sample.
  cost.set_seconds(std::max({seconds_per_row, (cost.seconds() + seconds_per_row) / 2, kMinRowSeconds}));
  cost.set_joined_row_count(step.joined_row_count);
}

}  // namespace

RoundCosts EstimateRoundCosts(const pb::Head& head) {
  const uint64_t user_count = head.totals().user_count();
  const double merge_seconds = EstimateRowSeconds(head.merge_cost(), user_count);
  const uint64_t item_count = head.totals().item_count();
  const double search_seconds = EstimateRowSeconds(head.search_cost(), item_count);
  // A refresh of all items may exhaust the reserves of most lists when a third of it is done. Unless those
  // refills are cheap, the smallest budget admits a sixth of the items, and the largest one half.
  const double min_item_seconds =
      search_seconds * user_count > kMinBudgetSeconds ? 2 * kMaxDeferredSeconds / (item_count + 1) : 0;
  return {.per_round = head.fixed_round_seconds(),
          .per_item = std::max(EstimateRowSeconds(head.item_cost(), user_count) + 2 * merge_seconds,
                               std::min(min_item_seconds, kUnmeasuredRowSeconds)),
          .per_removal = merge_seconds,
          .per_search = search_seconds};
}

// The fixed cost is the intercept of the line through two consecutive rounds. The more their sizes differ,
// the less noise it has.
void CostEstimator::UpdateFixedCost(const RoundSample& sample, pb::Head& head) {
  const RoundSample previous = std::exchange(previous_sample_, sample).value_or(sample);
  const auto get_point = [&](const RoundSample& round) {
    return std::pair(PredictRowSeconds(head, round), ConvertToSeconds(round.duration));
  };
  const auto [small, large] = std::minmax({get_point(previous), get_point(sample)});
  const double ratio = small.first / large.first;
  if (ratio == 1) return;
  const double intercept = (small.second - ratio * large.second) / (1 - ratio);
  const double old_seconds = head.fixed_round_seconds();
  const double seconds = std::lerp(old_seconds, intercept, (1 - ratio) * (1 - ratio) / 3);
  // Wrong sizes can give any intercept, so one pair of rounds never leaves the rows without a cost.
  head.set_fixed_round_seconds(
      std::clamp(seconds, 0.0, (old_seconds + std::min(small.second, large.second)) / 2));
}

void CostEstimator::RecordRound(const RoundSample& sample, pb::Head& head) {
  const double row_seconds = PredictRowSeconds(head, sample);
  if (row_seconds == 0) return;
  // A burst costs time per affected user, which predicts nothing about the items that follow it.
  if (std::abs(sample.hot_item_growth) > kMinHotChangeFraction * sample.merge.computed_row_count &&
      ConvertToSeconds(sample.duration) > head.fixed_round_seconds() + row_seconds)
    return;
  UpdateFixedCost(sample, head);
  head.set_fixed_round_seconds(std::min(head.fixed_round_seconds(), ConvertToSeconds(sample.duration)));

  // The time of the other steps is attributed in proportion to these three.
  const auto get_weight = [](const RoundSample::Step& step) {
    return step.computed_row_count == 0 ? 0 : ConvertToSeconds(step.duration + 1ns);
  };
  const double scale = (ConvertToSeconds(sample.duration) - head.fixed_round_seconds()) /
                       (get_weight(sample.match) + get_weight(sample.merge) + get_weight(sample.search));
  const double noise_seconds = head.fixed_round_seconds() + kMinWorkSeconds;
  const double item_seconds = PredictItemSeconds(head, sample);
  const double search_seconds = PredictSeconds(head.search_cost(), sample.search);
  UpdateRowCost(*head.mutable_search_cost(), sample.search, scale * get_weight(sample.search), search_seconds,
                noise_seconds);
  UpdateRowCost(*head.mutable_item_cost(), sample.match, scale * get_weight(sample.match), item_seconds,
                noise_seconds);
  const double refill_seconds =
      std::max<double>(sample.refill_count, kRefillPeakRatio * sample.lost_reserve_count) *
      EstimateRowSeconds(head.search_cost(), sample.search.joined_row_count);
  UpdateRowCost(*head.mutable_merge_cost(), sample.merge, scale * get_weight(sample.merge) + refill_seconds,
                item_seconds, noise_seconds);
}

}  // namespace snapknn::coordinator
