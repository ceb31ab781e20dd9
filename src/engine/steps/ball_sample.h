// A random sample of the balls of a node's users, against which the node tests whether its items are hot.
#pragma once

#include <absl/container/btree_set.h>

#include "engine/steps/arrival_baseline.h"
#include "engine/steps/step_context.h"
#include "index/ball_index.h"

namespace snapknn::engine {

// The sample affects only costs, never a list. It follows the primary shards lazily, so an aborted round or a
// new placement needs no call.
class BallSample {
 public:
  explicit BallSample(Space space) : balls_(space) {}

  // The index omits unbounded balls, and usually has one row for all users with the same ball.
  const index::BallIndex& GetBalls() const { return balls_; }
  ArrivalBaseline& GetArrivalBaseline() { return arrival_baseline_; }

  // Notes the users whose balls a round has changed. Calls for different shards may run concurrently.
  void RecordChanges(const Shard& shard, const UserShard::Changes& changes);
  // Reads the balls of those users, and those of any shard of which the node has become the primary.
  void UpdateBalls(StepContext& context);

 private:
  bool IsSampled(uint64_t user_id) const { return MixBits(user_id) % stride_ == 0; }
  // Drops the balls of the shards that must be read again or that the node has lost, and marks all sampled
  // users of the new shards as changed.
  void FollowPrimaries(const StepContext& context);

  index::BallIndex balls_;
  ArrivalBaseline arrival_baseline_;
  size_t stride_ = 1;  // One user in this many is sampled.
  std::map<uint32_t, absl::btree_set<uint64_t>> changed_ids_by_shard_;
};

}  // namespace snapknn::engine
