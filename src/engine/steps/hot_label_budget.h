// Bounds the labels of the hot items. Every node stores them, which admission does not foresee.
#pragma once

#include "engine/steps/resolve_step.h"

namespace snapknn::engine {

// Makes the candidates ordinary whose labels exceed this node's share of what `hot_items` leaves of
// `budget_bytes`.
void LimitHotLabels(StepContext& context, RoundChanges& changes, const index::VersionedItemIndex& hot_items,
                    uint64_t budget_bytes);

}  // namespace snapknn::engine
