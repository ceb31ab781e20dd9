# A transient peak cost the coordinator's share for 10 minutes

**Found by** an independent tester of the memory fixes, before their release. On 9 nodes of 100 MB, 900 waiting clients and some large requests made the cluster spare its coordinator for 10 s of overhead.
A later load of 0.94 of the capacity was refused at 1,325,000 of 1,420,000 items.

**Cause.** The minimum duration of the sparing, which keeps moves rare, also held when the cluster needed the share.

**Fix.** Above 80% of the capacity, the coordinator gets its share back after two report delays, if that adds at least half a share. The half share keeps a full cluster from alternating on noise.

**Test.** `FullSparedClusterTest.CoordinatorGetsItsShareBackEarlyOnlyIfThatAddsMuchRoom`.

**Cost.** Large peaks that recur on a nearly full cluster move a share of the rows twice each. A gain below half a share still waits for the 10 minutes.
