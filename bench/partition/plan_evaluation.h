// Creates a plan as the coordinator does, and measures it on all items and on balls that it has not seen.
#pragma once

#include "data_set.h"
#include "partition/planner.h"

namespace snapknn {

struct PlanMetrics {
  double item_copies = 0;  // The mean size of an item's group.
  double ball_copies = 0;  // The mean count of the regions that a ball crosses.
  double search_copies =
      0;  // The mean count of the nodes that a search reaches, with the home region's bound.
  // The busiest node's value divided by the mean.
  double pair_skew = 0;    // A node's pairs are its region's items times its balls, before local pruning.
  double memory_skew = 0;  // Resident items and balls, with 0.15 users per item.
};

// Returns the planner's input, whose samples refer to `balls` and to the output `item_sample`.
partition::PlannerInput CreatePlannerInput(const DataSet& data, index::BallSpan balls, uint32_t node_count,
                                           std::vector<float>& item_sample);

PlanMetrics MeasurePlan(const DataSet& data, index::BallSpan balls, const partition::PlannerOutput& plan,
                        ParallelRunner& runner);

}  // namespace snapknn
