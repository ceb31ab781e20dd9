// A feed under kInnerProduct whose items live for one week, and have their creation time as their last
// component.
#pragma once

#include <ctime>
#include <numeric>
#include <random>

#include "index/ball_index.h"
#include "index/versioned_item_index.h"

namespace snapknn::index {

struct RecencyOptions {
  // These two do not change the ranking, apart from rounding.
  double units_per_week = 1;
  double first_week = 0;
  // The other components have about unit length together.
  double score_per_week = 0.1;
  double weight_spread = 0;
  size_t user_count = 400;
  size_t item_count = 2000;
  size_t steps_per_week = 10;
};

struct RecencyCosts {
  double search_seconds = 0;
  double match_seconds = 0;
  double indexing_seconds = 0;
  uint64_t read_vector_count = 0;
};

class RecencyFeed {
 public:
  static constexpr Space kSpace{65, Metric::kInnerProduct};
  static constexpr uint32_t kLimit = 20;

  // Inserts the items of one week, and searches all users.
  explicit RecencyFeed(const RecencyOptions& options)
      : options_(options), user_ids_(options.user_count), bounds_(options.user_count) {
    std::iota(user_ids_.begin(), user_ids_.end(), 0);
    for (size_t user = 0; user < options.user_count; ++user) {
      const double weight = 1 + options.weight_spread * std::uniform_real_distribution(-1.0, 1.0)(generator_);
      AppendVector(weight * options.score_per_week / options.units_per_week, users_);
    }
    ball_index_.MatchItems(InsertItems(options.item_count), {kLimit, runner_});
    SearchUsers(0, options.user_count);
  }

  RecencyCosts TakeCosts() { return std::exchange(costs_, {}); }

  // Replaces the oldest items, matches the new ones, and searches the next half of the users again.
  void AdvanceTime() {
    const size_t count = options_.item_count / options_.steps_per_week;
    item_index_.RemoveItems(std::span(item_ids_).last(options_.item_count).first(count));
    const ItemSpan items = InsertItems(count);
    MeasureCpuTime(costs_.match_seconds, [&] {
      costs_.read_vector_count += ball_index_.MatchItems(items, {kLimit, runner_}).read_vector_count;
    });
    SearchUsers(step_count_++ % 2 * (options_.user_count / 2), options_.user_count / 2);
  }

 private:
  static void MeasureCpuTime(double& seconds, absl::FunctionRef<void()> run) {
    const std::clock_t start = std::clock();
    run();
    seconds += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  }

  void AppendVector(double last_component, std::vector<float>& vectors) {
    for (size_t axis = 1; axis < kSpace.dimension; ++axis) vectors.push_back(normal_(generator_));
    vectors.push_back(static_cast<float>(last_component));
  }

  ItemSpan InsertItems(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const double week = options_.first_week + static_cast<double>(item_ids_.size()) / options_.item_count;
      AppendVector(week * options_.units_per_week, items_);
      item_ids_.push_back(item_ids_.size());
    }
    const ItemSpan items{std::span(item_ids_).last(count), std::span(items_).last(count * kSpace.dimension)};
    MeasureCpuTime(costs_.indexing_seconds, [&] {
      item_index_.InsertItems(items, runner_);
      item_index_.CommitRound();
      item_index_.PublishItems(runner_);
    });
    return items;
  }

  // Gives each user the ball that ends at its last hit.
  void SearchUsers(size_t first, size_t count) {
    std::fill_n(&bounds_[first], count, kUnbounded);
    const BallSpan balls{std::span(user_ids_).subspan(first, count),
                         std::span(users_).subspan(first * kSpace.dimension, count * kSpace.dimension),
                         std::span(bounds_).subspan(first, count)};
    JoinResult result;
    MeasureCpuTime(costs_.search_seconds,
                   [&] { result = item_index_.SearchBalls(balls, {kLimit, runner_}); });
    costs_.read_vector_count += result.read_vector_count;
    for (const Hit& hit : result.hits) bounds_[hit.user_id] = hit.neighbor;
    MeasureCpuTime(costs_.indexing_seconds, [&] {
      ball_index_.RemoveBalls(balls.ids);
      ball_index_.InsertBalls(balls, runner_);
    });
  }

  const RecencyOptions options_;
  std::mt19937_64 generator_{1};
  std::normal_distribution<float> normal_{0, 0.125F};
  std::vector<uint64_t> user_ids_;
  std::vector<float> users_;
  std::vector<Neighbor> bounds_;
  std::vector<uint64_t> item_ids_;
  std::vector<float> items_;
  size_t step_count_ = 0;
  ParallelRunner runner_;
  VersionedItemIndex item_index_{kSpace};
  BallIndex ball_index_{kSpace};
  RecencyCosts costs_;
};

}  // namespace snapknn::index
