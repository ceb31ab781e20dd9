# A small node gets all hot items (partly open)

**Found** earlier, and recorded among the [open memory faults](../leads/open-memory-faults.md): a node that restarted with 100 MB reached 120 MB with 200,000 hot items.

**Cause.** Every live node holds all hot items, but the check of a new or restarted node compared only an even share of the rows with its limit.

**Fix.** `Capacity::EstimateMemoryShareBytes` adds the hot items' codes beyond the tenth of the limit that costs no capacity. A new node is then refused, and a member is quarantined.
As before, this applies only to a node whose limit is below that of the others.

**Test.** `CapacityTest.ASmallNodeNeedsRoomForAllHotItems` fails without it.

**Cost.** Such a node stays out until its limit is raised or enough hot items are gone.

**Open.** A member whose disk or vote is needed, as in a cluster of three, stays live and still loads the hot items (`tests/known_issues/test_hot_items_on_a_small_node.py`).
A node without shards could omit them, but every node relies on the last live node to include them in `KNN.SEARCH`. Beside nodes of 0.5.0, another rule would give wrong answers, so it was not attempted.
