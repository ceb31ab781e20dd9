// The steps that turn a range of the log into net changes, and route those to where they have an effect.
#pragma once

#include "engine/step_context.h"

namespace snapknn::engine {

// Sends the operations of one log segment to the primaries of their IDs.
void ScatterWrites(StepContext& context, const pb::LogEntry& entry, std::string_view write_batch);

// Reduces the operations to net changes in position order. Edits the users and stages the item changes.
void ResolveWrites(StepContext& context, const pb::StepRequest::Resolve& request);

// Marks as hot the staged items that are inside far more of a sample of balls than an average item is.
void FindHotCandidates(StepContext& context, uint64_t item_count, double hot_item_factor);

// Sends each new item to its region's group, or to all nodes if it is hot, and the removed IDs to all nodes.
void RouteChanges(StepContext& context, const pb::StepRequest::Route& request);

}  // namespace snapknn::engine
