# Heavy packet loss passed the loss test

**Found by** a sweep of the simulation, after a run of the reproducers had reported that [a lossy coordinator](packet-loss.md) again delayed snapshots twice, by about 6.5 s and 19 s, in 3 of 4 runs.

**Symptom.** With 30% loss on one node, 16 of 600 seeds of `StallTest.QuarantinesANodeThatLosesPackets` failed: the node stayed in the placement for several slow rounds.

**Cause.** A quarantine needed a lossy result from both peers. Under heavy loss, the first lost ping of one peer often lasts until the test's timeout, and a lossy coordinator
can miss a reply. Either counted as a pass, and restarted the series of failed tests.

**Fix.** A link without a result no longer outweighs a link with three losses, provided that at least 100 pings between the peers rule them out.
Then 2 of the 600 seeds fail, with delays that total 10.2 s and 13.4 s in the first 10 s, and none afterwards.

**Failed attempts.** The reported delay of 19 s did not recur, so its cause is unknown. Without the fix, 30 runs of real processes at 30% loss and 16 at 45% had at most one delay each,
of up to 10.3 s. With it, 12 runs at 30% had at most one, of up to 6.0 s. A failover forgets the doubling of a probation, but no run readmitted the node.

**Tests.** `LinkTesterTest`. Its two cases `ReportsLossOnOneLink*` fail without the fix.

**Cost.** One lossy link can now quarantine a node while a second peer times out after a loss or does not answer the coordinator.
