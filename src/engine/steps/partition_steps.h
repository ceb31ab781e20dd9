// The steps in which primaries supply the groups and the planner with balls and items.
#pragma once

#include "engine/steps/step_context.h"

namespace snapknn::engine {

// Replaces the copies of the balls that the round changed, and keeps the partitions of the incoming and the
// standby owners current. `item_masks` has the region hints of the first inserted items. Reduces
// changes.new_ball_slots to the balls that it has sent, and returns their region masks.
std::vector<uint32_t> SendPartitionChanges(StepContext& context, const Shard& shard, const ItemChanges& items,
                                           std::span<const uint32_t> item_masks, UserShard::Changes& changes);

// Sends the next page of the requested partitions, and describes it in the reply.
void SendPartitionPage(StepContext& context, const pb::StepRequest::TransferPartitions::Send& request);

// Puts a sample of the ordinary items and of the balls into the reply.
void SampleShards(StepContext& context, const pb::StepRequest::Sample& request);

}  // namespace snapknn::engine
