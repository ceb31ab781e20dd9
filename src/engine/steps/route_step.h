// The step that sends a round's net changes to the nodes where they have an effect.
#pragma once

#include "engine/steps/resolve_step.h"

namespace snapknn::engine {

// Sends each new item to its region's group, and the hot ones and the removed IDs to all nodes.
void RouteChanges(StepContext& context, RoundChanges& changes, const pb::JoinMode& mode);

// Answers the ScoreRequests and the RescoreRequests for the items that are live and that the match step will
// not see.
void AnswerScoreRequests(StepContext& context, const RoundChanges& changes);

}  // namespace snapknn::engine
