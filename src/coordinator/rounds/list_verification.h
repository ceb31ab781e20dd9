// Tracks the one search of each user that repairs the lists that an earlier release may have stored wrong. No
// snapshot is published before it is complete. docs/internals/formats.md describes it.
#pragma once

#include "coordinator/state/step_caller.h"

namespace snapknn::coordinator {

// Returns the committed progress. It is complete if the stored state rules wrong lists out.
pb::ListVerification GetListVerification(const ClusterState& state);

// Returns the users that await any search, for the status.
inline uint64_t CountPendingSearches(const pb::Head& head) {
  return head.pending_search_count() + head.list_verification().remaining_user_count();
}

// Returns the progress after a merge step that had first_unverified_user_id.
pb::ListVerification AdvanceListVerification(const StepResult& merge);

}  // namespace snapknn::coordinator
