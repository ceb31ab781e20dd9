# One filled disk stopped all inserts

**Found by** a model tester of the operator's procedures. Another program filled the file system of one of six nodes, and `disk_capacity_used` rose from 0.17 to over 30. Killing that node cured it.

**Cause.** The node reports its own files as its limit. The smallest disk limits the [spilled rows](../disk/spills-on-a-small-disk.md), and in a small cluster also the segments. A member that restarted with a lower `--memory-limit`
had the same effect, and also loaded more than that limit.

**Fix.** Such a node is quarantined (`HealthMonitor::JudgeLimits`). A disk qualifies if it has under half of the median, the cluster is full with it, and the share is below 1 or a fifth lower without it. That is computed alike for live and for
quarantined nodes, so a node returns only once it fits. A quarantine keeps the node's segments, and ends if the cluster needs them or its vote.

Only leaving the disk out of the capacity was rejected: its node would get rows that it cannot spill. Refusing the heartbeat, as for a new node, would take a member's disk away.

**Tests.** `NodeWhoseDiskWouldFillTheClusterIsQuarantined` and `MemberThatRestartsWithTooLittleMemoryGetsNoShare` in `tests/scenarios/small_disks_test.cc`.

**Cost.** Like a node that is down, the quarantined one uses up the room for a loss. A cluster of three nodes cannot spare one, and still refuses inserts.

## The quarantine hid segments

A model tester of that fix gave three nodes small disks. All three were quarantined, so their common segments had no live copy. Each release by the recovery was undone by the next check, 810 times in 50 s.
No member is now quarantined for its limits if as many members as a segment has copies would be absent, or within 10 minutes after a segment was unavailable. Such a cluster refuses inserts instead.

The same tester found that the heartbeat which confirms a term after a full restart was not judged. The tests are `QuarantineOfSmallDisksLeavesACopyOfEverySegment` and `LastMemberOfAFullRestartGetsNoShareWithTooLittleMemory`.

## Rows that cannot spill

The same tester took such a node to twice its memory limit, by a takedown and by adding it with a small disk. The first fix had left out new nodes, and ended the quarantine once the cluster's memory was short. Both are
fixed (`CapacityTest.DiskWithoutRoomForSpilledRowsStaysOutAlsoIfMemoryIsShort`), and the quarantine waits only for one measurement and one heartbeat.

A round that ran before the quarantine, or on a node that could not be spared, still kept its rows in memory, until a [later fix](unspilled-rows.md). Two fixes were at first rejected on paper:

- Failing the allocation would fail every round of a cluster whose disks are all full, although those rounds are what frees the space.
- Quarantining every node whose spills fail would move its rows to others that cannot spill either.
