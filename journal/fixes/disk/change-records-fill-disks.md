# The records of KNN.CHANGES took the rounds' room

**Found by** a model tester of rounds, at five snapshots per second near the disk capacity. Inserts got `BUSY`, and each round waited for compactions that could free nothing.

**Cause.** A record takes 8 bytes per changed user for 11 minutes, and passes no admission. Requested snapshots have no bounded rate, so no fixed room suffices.

| Option | Verdict |
|---|---|
| Delete the oldest records early | Delays nothing, but breaks the promise of 10 minutes |
| Compress them | Random IDs do not shrink, and the rate stays unbounded |
| Stop snapshots until records expire | A pause of up to 11 minutes |
| Reserve room, and pace snapshots before it ends | Chosen |

**The bound.** The budget R is the room of 256 records of all users, which admission reserves, plus half of the headroom, plus 1% of the disks and at least 1 MiB for padding. Up to 3R/4, nothing waits. Above that, a record of b bytes delays the next snapshot by
11 minutes times 4b/R (`Capacity::ComputeSnapshotDelay`). Take the last time at which the records were within 3R/4: those added since then, and not yet expired, have at most R/4 plus one record. A record has at most R/256, so no delay exceeds 10.3 s.

Inserts may take the headroom and so lower R. They count the present records as usage, and the excess expires. A failover forgets one delay.

A first version also added the unused reserve to the measured usage. That refused inserts for garbage which a compaction frees anyway.

**Tests.** `SmallDisksChangesTest.ChangeRecordsLeaveRoomForTheLargestRounds` and `tests/regression/test_change_records.py`.

**Cost.** A user takes 6 KB more of the disk capacity. A nearly full cluster whose snapshots each change all users publishes about 256 in 11 minutes.
