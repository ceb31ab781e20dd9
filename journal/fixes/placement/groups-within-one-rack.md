# One node took all partitions of a lost one

**Found by** a model tester of large clusters, with 66 nodes whose names sorted by rack.

**Cause.** A group was a run of consecutive nodes, so it lay within one rack. None of its members could be a standby owner, and the fan-out limit allowed one guest.

**Fix.** The planner takes the nodes from the failure domains in turn. After the loss, the fullest node has 1.15 times the median of the ball copies.

**Test.** `PlacementTest.RunsOfInterleavedNodesSpanTheFailureDomains`.

**Cost.** A group's traffic crosses failure domains, as it already did if the names alternated. An existing plan keeps its groups until the next replan, and a promotion still checks no load.
