# The coordinator's own state exceeded its limit

**Found by** model testers of the coordinator, of the operator's tools and under stress, on nodes of 100 MB.

| State | How it showed | Cause | Fix |
|---|---|---|---|
| The planner's sample | 110 MB in a replan at dimension 1,024 | Its 21 MB ignored the limit | At most a 20th of the limit |
| The export of offsets | 119 MB in a backup of 100,000 sources | 14 MB were copied four times | The coordinator sends pages, and the serving node charges them and holds them once |
| The records of `KNN.CHANGES` | After 2,060 quick snapshots of 24 nodes, every insert got `BUSY` | One segment per node and snapshot was tracked for 11 minutes | Nodes with up to 32 KiB of changes, instead of 1 KiB, share one segment. Snapshots are delayed so that the records take at most a tenth of the limit |

The first version slowed the tester's scenario to 2 snapshots per second, because the list of 768 changed shards took 3 KB of each record. In memory, a record now lists only the first shard of each run in a segment,
so `KNN.CHANGES` of an unchanged shard may read a segment's header.

Offsets are retained only for the two newest snapshots, and snapshots may follow between two pages. So the first page captures the values, at 8 bytes per source.

| Rejected for the records | Why not |
|---|---|
| Drop the oldest | It breaks the promised 10 minutes |
| Keep old records only in etcd | Repair and garbage collection need every segment in the directory |
| Merge the records of several snapshots | It needs a new stored format, for a rate that only tests of the smallest nodes reach |

**Tests.** The two quick tests of `tests/regression/test_coordinator_memory.py` fail on 0.4.0. `ChangeRecordMemoryTest` checks the delay in simulated time.

**Cost.** By the estimate of 1.2 KB per snapshot, 24 nodes of 100 MB sustain about 6 snapshots per second, and nodes of 4 GB 240. If each of 1,000 such nodes changes over 4,096 lists per snapshot, one snapshot follows every 2 s.
Up to 32 KiB per node now pass through the coordinator in a publishing round. Coordinators below about 400 MB, or 800 at the largest dimension, plan from a smaller sample; the effect on the plans was not measured.
