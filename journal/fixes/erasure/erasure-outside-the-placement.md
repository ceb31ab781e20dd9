# Deleted users outlived the erase timeout

**Found by** two model testers, of clients' histories and of the leads in this journal.

**Symptom.** Vectors of deleted users stayed on a quarantined node after a failover, on a disk that refused removals, and everywhere if failovers followed an abandoned export.
`problems` mentioned none of it.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A new coordinator fetched inventories only from live nodes, so it knew no garbage of the others | A node outside the placement lists its segments in its heartbeats, 1,024 at a time, and the reply names those that can never be referenced (`node/garbage_collector.h`). Calling the node would fail for one that is quarantined as unreachable |
| Such a node kept its shards, and so their rows in its scratch file | It [drops them](../placement/quarantined-node-placement.md) |
| A failed removal was ignored, and ended its batch | The other files are removed, and the batch is retried. Heartbeats say how long that has taken, and the status reports it after a quarter of the timeout |
| A new coordinator gave an inherited pin a full lifetime, and stored it for the next one | The head stores when each pin expires, in the cluster's uptime |

A renewal of a pin is not committed, so the stored time is rounded up to 10 s, and a renewal commits only if it passes that time. The head keeps only the pins that outlast all pins of older
rounds, which bounds them to about 60. One expiry time for all was rejected, because a running export would have renewed an abandoned older one at each failover.

**Tests.** `ExcludedNodeTest.ErasesSegmentsAndSpilledRowsUnderANewCoordinator`, `StatusReportsANodeThatCannotErase`, and `SnapshotPinsTest.FailoversDoNotExtendAPin`.

**Cost.** A running export commits once per 10 s, and a failover can extend its pin by up to 10 s, once. `Head` has a new field; a head without it gives its pin one full lifetime.
