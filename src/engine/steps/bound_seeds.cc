#include "engine/steps/bound_seeds.h"

#include <cmath>

namespace snapknn::engine {
namespace {

// Fewer entries say too little about the variance.
constexpr size_t kMinSampleSize = 4;
// A seed exceeds the prediction by this many standard errors of the mean change.
constexpr double kMarginErrorCount = 1;
// After a long move, the old entries are far from the user's new neighbors, and their mean change
// overestimates the ball. Beyond these limits, in doubling steps, the index's own sample gives a better
// bound.
constexpr double kMaxDeviationSteps = 3;
constexpr double kMaxMeanSteps = 4;

}  // namespace

std::vector<BallProfile> RequestDistanceChanges(StepContext& context, const UserShard& users,
                                                std::span<const MovedUser> moved_users, HotPredicate is_hot) {
  if (moved_users.empty()) return {};
  std::vector<Slot> slots;
  for (const MovedUser& user : moved_users) slots.push_back(user.slot);
  std::vector<BallProfile> profiles;
  PrimarySender<RescoreRequests> sender(context);
  users.VisitSlots(slots, [&](size_t index) {
    auto [entries, ball, hot_bound] = users.ReadList(slots[index]).CopyList();
    std::erase_if(entries, [&](const Neighbor& entry) { return is_hot(entry.item_id); });
    if (ball == kUnbounded || entries.size() < kMinSampleSize) return;
    const uint64_t user_id = users.GetUsers()[slots[index]].id;
    const double step = ball.distance - entries[entries.size() / 2].distance;
    const double doubling_count =
        std::log2(static_cast<double>(context.policy.target_length) / entries.size());
    profiles.push_back({user_id, ball.distance + doubling_count * step, step});
    const size_t sample_size = std::min(kSeedSampleSize, entries.size());
    for (size_t sample = 0; sample < sample_size; ++sample) {
      const Neighbor entry = entries[(2 * sample + 1) * entries.size() / (2 * sample_size)];
      sender.GetRows(entry.item_id)
          .AddRow(entry.item_id, moved_users[index].new_vector, {user_id, entry.distance});
    }
  });
  sender.SendRows();
  return profiles;
}

BoundSeeds ComputeBoundSeeds(StepContext& context, std::span<const BallProfile> profiles) {
  struct Moments {
    double count = 0;
    double sum = 0;
    double square_sum = 0;
  };
  absl::flat_hash_map<uint64_t, Moments> moments_by_user(profiles.size());
  for (const RowBatch<double>& batch : context.inbox.TakeBatches<DistanceChanges>()) {
    for (size_t row = 0; row < batch.GetSize(); ++row) {
      CountIterationAndYield();
      Moments& moments = moments_by_user[batch.ids[row]];
      ++moments.count;
      moments.sum += batch.attributes[row];
      moments.square_sum += batch.attributes[row] * batch.attributes[row];
    }
  }
  BoundSeeds seeds(profiles.size());
  for (const BallProfile& profile : profiles) {
    const auto [count, sum, square_sum] = moments_by_user[profile.user_id];
    if (count < kMinSampleSize) continue;
    const double mean = sum / count;
    const double deviation = std::sqrt(std::max(square_sum - sum * mean, 0.0) / (count - 1));
    if (deviation > kMaxDeviationSteps * profile.doubling_step ||
        mean > kMaxMeanSteps * profile.doubling_step)
      continue;
    seeds[profile.user_id] = {profile.distance + mean + kMarginErrorCount * deviation / std::sqrt(count),
                              UINT64_MAX};
  }
  return seeds;
}

}  // namespace snapknn::engine
