# An upgraded cluster waited for compactions, and its status gave wrong advice

A model tester of rounds upgraded 4 nodes with 20,000 users to disks of 60 MB, which is 8.7 times the [new capacity](full-disks-stop-snapshots.md), and expired half of the items. No snapshot followed, and
`problems` advised requesting snapshots and removing rows.

## Causes

The first guess was that passes or the search limit starved the rounds. But that snapshot does not fit: it takes about 40 MB of segments and 28 MB of scratch file per node. Two other faults showed.

- The status reported the lack of space only after a failed round. The smaller rounds of a cluster above its capacity rarely fail.
- Such a cluster ran needless passes, each of which delays a round and ends old exports. One ran at the start of each term. Others followed dips in the nodes' reported free space, which includes no segment that awaits its deletion.

## Fix

If the rows alone need more than all disks, no pass can make the room of the largest round. The first pass then waits until garbage takes a quarter of the free space. That space now comes from the metadata.
Unless a round has failed, no pass starts while a second version of all shards, and twice a compaction's room, is free.

The status also warns while a snapshot is pending and less is free than the shards take. It then advises only more nodes or a higher limit. The stalled cluster published 5 s after a restart with 120 MB.

| One run each, under varying load | 0.3.0 | Before | After |
|---|---|---|---|
| 60 snapshots of 100 expiries each, disks of 90 MB | 4.7 s | 15.2 s | 2.2 s |
| Half of the items expire, 120 MB | 2.4 s | About 9 s | 5.1 s |
| The same, 90 MB | Every round fails | About 9 s | 9.7 s |
| The same, 60 MB | Every round fails | No snapshot | No snapshot |

## Tests

`tests/scenarios/small_disks_test.cc` has `ClusterAboveItsCapacityRunsNoPassForLittleGarbage` and `PendingSnapshotWithoutDiskSpaceIsReportedBeforeARoundFails`.

## Cost

A mass expiry above the capacity still waits for passes, also where 0.3.0 had just enough space without them. Disks of 75 MB are marginal: the snapshot came within 50 s in two of three runs before the fix, and not in one run after it.

The same tester filled a cluster with the [records of `KNN.CHANGES`](change-records-fill-disks.md).
