// The steps in which primaries supply the groups and the planner with balls and items.
#pragma once

#include "engine/step_context.h"

namespace snapknn::engine {

// Replaces the copies of the balls that the round changed. Reduces changes.new_ball_slots to the balls that
// it has sent, and returns their region masks.
std::vector<uint32_t> SendBallChanges(StepContext& context, const Shard& shard, UserShard::Changes& changes);

// Sends the contents of the requested partitions to their owners.
void SendPartitions(StepContext& context, const pb::StepRequest::SendPartitions& request);

// Puts a sample of the ordinary items and of the balls into the reply.
void SampleShards(StepContext& context, const pb::StepRequest::Sample& request);

}  // namespace snapknn::engine
