# A paused node delayed all repairs

**Found by** a model tester of the storage layer. Copies were restored 61 s after a pause, instead of 31 s.

**Cause.** The repair first fetches the inventories of each new GC generation. A call to a node that had just frozen waited for its timeout of 60 s, although the node had left the placement.

**Fix.** A new placement cancels the inventory calls to the processes that it lacks. A copy to such a node already ends before the repair delay does, unless its segment is very large.

**Test.** `SegmentSafetyTest.RepairDoesNotWaitForTheInventoryOfAPausedNode`.

**Cost.** None.
