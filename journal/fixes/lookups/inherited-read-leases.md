# Two failovers forgot a read lease

**Found by** a model tester who followed up suspected faults. After `failure-timeout` was lowered from 20 s to 3 s and the coordinator changed twice, a default lookup on a cut-off node went backward.

**Cause.** Each election replaced the head's lease duration with its own, so the third coordinator knew only of the short leases of the second.

**Fix.** An election keeps a longer duration in `Head.inherited_lease_ms`. A coordinator clears it once its own term has outlasted those leases.

**Test.** `ALongLeaseOutlastsTwoCoordinators` in tests/scenarios/staleness_test.cc.

**Cost.** Each failover within the old lease duration waits for that duration again.
