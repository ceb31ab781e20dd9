// Predicts the duration of a round as a fixed cost plus a cost per kind of row, and fits these costs to the
// measured rounds (journal/design/pacing.md).
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/runtime.h"
#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

inline Duration ConvertToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(seconds * 1s);
}

// Less work than this is measured mostly as noise, and is not worth a request of its own.
constexpr double kMinWorkSeconds = 0.4;
// A budget holds this many of the smallest units of work, or of the fixed costs of a round.
constexpr double kBudgetRatio = 4;
constexpr double kMinBudgetSeconds = kBudgetRatio * kMinWorkSeconds;
// The work that may accumulate without a round. It bounds the effect of a wrong estimate, and the lag of a
// requested snapshot.
constexpr double kMaxDeferredSeconds = 5;
// The cost of a row that no round has measured.
constexpr double kUnmeasuredRowSeconds = 1e-3;

// The predicted seconds of round time.
struct RoundCosts {
  double per_round = 0;
  double per_item = 0;  // This includes the removal of one item, and the refills that both changes cause.
  double per_removal = 0;
  double per_search = 0;
};

// What one round did, and how long it took.
struct RoundSample {
  struct Step {
    uint64_t row_count = 0;
    // The rows that caused work. The others had an unchanged vector, or shared the search of another user.
    uint64_t computed_row_count = 0;
    uint64_t joined_row_count = 0;  // The balls that each item met, or the items that each user met.
    Duration duration{};
  };

  Step match;   // Its rows are the written items.
  Step merge;   // Its rows are the insertions and the removals of items.
  Step search;  // Its rows are the searched users.
  uint64_t refill_count = 0;
  // The net number of list entries that replaced items have cost, divided by the reserve of one list.
  double lost_reserve_count = 0;
  int64_t hot_item_growth = 0;  // The net change of the number of hot items.
  Duration duration{};
};

// Returns the costs for the user count and the item count of `head`.
RoundCosts EstimateRoundCosts(const pb::Head& head);

class CostEstimator {
 public:
  // Updates the costs in `head`, where the next coordinator finds them too.
  void RecordRound(const RoundSample& sample, pb::Head& head);

 private:
  void UpdateFixedCost(const RoundSample& sample, pb::Head& head);

  std::optional<RoundSample> previous_sample_;
};

}  // namespace snapknn::coordinator
