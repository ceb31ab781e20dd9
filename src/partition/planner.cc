#include "partition/planner.h"

namespace snapknn {

SampleSizes GetSampleSizes(Space, uint32_t) { return {0, 0}; }

PlannerOutput CreatePlan(const PlannerInput& input, ParallelRunner&) {
  return {RegionMap(input.space), {input.node_count}};
}

}  // namespace snapknn
