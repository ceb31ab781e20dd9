// Keeps the stored entries of each primary shard within ListPolicy::entry_budget.
#pragma once

#include "engine/steps/step_context.h"

namespace snapknn::engine {

// Truncates the longest lists of each shard that exceeds the budget, and counts the stored entries. A smaller
// ball is still exact, so this needs no search. It must follow all other edits of the round.
void EnforceEntryBudget(StepContext& context);

}  // namespace snapknn::engine
