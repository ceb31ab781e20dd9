# `KNN.ITEM` and `KNN.USER` answered from an old shard

**Found by** a model tester who checked clients' histories. A node that was cut off from its peers returned removed rows, and nil for published ones.

**Cause.** `InspectId` ignored the failure of its refresh, so the round that it required of the primary was its own old one.

**Fix.** The node's `RefreshPublication` throws `TRYAGAIN` instead of returning a flag that a caller can drop. The records name the snapshot of that refresh.

**Test.** `ACutOffNodeInspectsNoItem` in tests/scenarios/staleness_test.cc.

**Cost.** Both commands are unavailable without a coordinator.
