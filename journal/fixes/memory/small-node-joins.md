# An added node was too small for its share

A model tester added a node of 100 MB to three loaded nodes of 1 GB. It exceeded its limit, and the cluster became full, since the smallest limit decides.

**Cause.** Shards are spread evenly, and nothing compared a new node's limit with its share.

**Fix.** The coordinator refuses the heartbeat of a new node whose share does not fit, and the node exits with that error. A node with the limit of the others always joins, because that is the remedy for a full cluster.
So does a member that restarts with a lower limit, because its disk may be needed. Shares in proportion to the limits would need another placement and another planner.

**Test.** `CapacityTest.NewNodeNeedsMemoryForItsShareOrTheLimitOfTheOthers`.

**Cost.** Large nodes cannot be replaced by many much smaller ones, unless the first small one can hold an even share.
