// Decides which node owns each partition of a plan when nodes are lost, drained or added. The regions stay,
// so only about the share of those nodes moves.
#pragma once

#include "rpc/topology.h"

namespace snapknn::coordinator {

// Returns whether `member` is live, and is neither draining, nor evacuating, nor short of memory.
bool IsEligible(const pb::Member& member);
// Returns those nodes, or all live nodes if there are none.
std::vector<rpc::NodeId> ListEligibleNodes(const pb::Placement& placement);
// Returns whether `node` holds or is loading a copy of a shard or a partition.
bool OwnsRows(const pb::Placement& placement, rpc::NodeId node);

// Returns for each region of placement.plan how many further nodes its group may take in place of one member.
std::vector<size_t> CountAllowedGuests(const pb::Placement& placement, uint32_t max_direct_node_count);

// Gives the partitions of the nodes that are down to their standby owners, or else to several others, in both
// plans of `placement`. A process that has restarted since `previous` has lost its partitions too. It keeps
// them only if over a quarter of the live processes are new, because the others could then not hold them.
// Above `max_direct_node_count` nodes, rows travel through relays, which add to the fan-out.
void ReplaceLostOwners(const pb::Placement& previous, pb::Placement& placement,
                       uint32_t max_direct_node_count);

// Sets next_plan to the current plan with owners that leave nothing on ineligible nodes and even out the
// loads, as far as the fan-out bound allows, or clears it if the current owners are good enough. A next_plan
// with new regions stays as it is. The partitions that were moving in `previous` keep their destinations
// where possible, so that their transfer resumes.
void RebalanceOwners(pb::Placement& placement, uint32_t max_direct_node_count,
                     const pb::Placement& previous = pb::Placement::default_instance());

// Returns whether the nodes have changed so much since the plan was made that RebalanceOwners no longer gives
// even loads with a small fan-out.
bool NeedsNewRegions(const pb::Placement& placement, uint32_t max_direct_node_count);

}  // namespace snapknn::coordinator
