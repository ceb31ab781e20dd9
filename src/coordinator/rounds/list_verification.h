// Tracks the one search of each user that repairs the lists that an earlier release may have stored wrong.
// docs/internals/formats.md describes it.
#pragma once

#include "coordinator/state/step_caller.h"

namespace snapknn::coordinator {

// Returns the committed progress of the verification that the next round continues. It is complete if the
// stored state rules wrong lists out, or if a node could still compute one.
pb::ListVerification GetListVerification(const ClusterState& state);

// Returns whether a round that has reached `verification` must not publish a snapshot.
bool BlocksSnapshots(const ClusterState& state, const pb::ListVerification& verification);

// Writes the progress of the round that follows `state` to `head`.
void StoreListVerification(const ClusterState& state, const pb::ListVerification& verification,
                           pb::Head& head);

// Returns the users that await any search, for the status.
uint64_t CountPendingSearches(const ClusterState& state);

// Returns the progress after a merge step that had first_unverified_user_id.
pb::ListVerification AdvanceListVerification(const StepResult& merge);

}  // namespace snapknn::coordinator
