// Predicts the ball of a user whose vector has changed, so that its search can start with a tight bound.
//
// The primaries of some items of the old list score them against the new vector. The mean change of their
// distances is about the change of the ball. A seed is only a guess: the search is repeated without it if the
// seed holds too few items. journal/design/seeded-bounds.md has the measurements.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/steps/step_context.h"

namespace snapknn::engine {

// This many entries of a list are scored again.
constexpr size_t kSeedSampleSize = 24;

// What a list says about the density of the ordinary items around its user.
struct BallProfile {
  uint64_t user_id;
  double distance;       // This distance holds about ListPolicy::target_length items.
  double doubling_step;  // A ball that is larger by this distance holds about twice as many.
};

struct MovedUser {
  Slot slot;
  std::span<const float> new_vector;
};

// The key is a user's ID.
using BoundSeeds = absl::flat_hash_map<uint64_t, Neighbor>;

// Sends the requests for the scores, and returns the profiles of the users that have any. The users must
// still have their old lists.
std::vector<BallProfile> RequestDistanceChanges(StepContext& context, const UserShard& users,
                                                std::span<const MovedUser> moved_users, HotPredicate is_hot);

// Reads the replies to the requests. A user that has moved too far gets no seed.
BoundSeeds ComputeBoundSeeds(StepContext& context, std::span<const BallProfile> profiles);

}  // namespace snapknn::engine
