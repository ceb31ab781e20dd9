# Suspected faults of the metadata and of moved lists

Model testers had listed these without reproducing them. A model developer tried each.

## Metadata

| Lead | Result |
|---|---|
| The quota, its alarm and the defragmentation are untested | Not reproduced. `test_nodes_lose_nothing_when_etcd_reaches_its_quota` fills a quota of 16 MiB beside a node, and then rejoins one member and recovers all. The real 8 GiB were not filled |
| Failed rejoins grow etcd's list of removed members | Reproduced and bounded; see below |
| A leader is lost just after a promotion | Refuted. A script killed the leader of three members while etcd had four voters. The others recovered, and a write and its snapshot followed within 3.6 s in all 8 runs |
| A killed learner is taken for a copy | [Reproduced and fixed](../metadata/killed-learner.md) |
| A witness query has no cluster ID | [Reproduced and fixed](../metadata/foreign-witnesses.md) |
| A host's second address is never tried | [Reproduced and fixed](../placement/second-address.md) |

A member that kept failing added and removed a learner about every 3 s. After a script had done so 3,905 times, three members did not recover within 120 s. The first guess was the size of the list.
But with the same list and at most 80 log entries after the snapshot, a recovery took 1.2 and 1.6 s, a rejoin 6.6 s, and the snapshot had 0.85 MB. So the cost is in replaying many membership changes.
The list cannot be pruned without rewriting etcd's database, so the changes became rarer: after eight failed learners, a member waits 8 to 128 s. The default log covers at most 83 minutes of lease renewals, and so about 80 changes.
A repaired member takes up to 128 s longer to return. `test_member_whose_learners_keep_failing_adds_them_ever_less_often` fails on 0.4.0.

## Wrong lists

Any skipped or outdated row of a move now fails its [checksum](../placement/resumed-partition-move.md), and every test fails on such a mismatch.

| Lead | Result |
|---|---|
| A returning primary resumes from a stale position | [Fixed](../placement/resumed-partition-move.md) |
| Users before items; a snapshot without items or users; a replan; a restart; many duplicate vectors | Not reproduced. Three runs on real processes grew from four to six nodes, with two replans, under rewrites of 80,000 items and 8,000 users. One had a snapshot of users alone, one only 3,000 distinct vectors, and one killed a node and later all nodes. All lists equaled brute force, without a mismatch |
| A lost scratch row, delta runs or relays during a move | Not reproduced. All of 200 simulated seeds passed. Of those with a move in several pages, 2 also had a scratch fault, 10 lost partitions, 59 read delta runs and 31 used relays, though not necessarily at the same moment |

## Assumptions that remain

| Assumption | Why no fix removes it |
|---|---|
| A majority of the members' disks is not lost or rolled back | A commit is on a majority only. Waiting for all members would stop at every failure. Nodes refuse the result |
| A rollback is seen only by a node that has the lost revision | One disk now [has it](../metadata/damaged-revision-file.md) before each reply, and the others within about a second. Missing it takes the loss of most members' disks, that node's absence, and a crash of all others in that second. More synced copies only raise that count |
| An existing etcd is operated correctly | A [diverged member](../metadata/diverged-member.md) lost a write, which is fixed. A client cannot keep a member with an old disk from voting; nodes refuse the rollback that follows |
| A corrupt database is not copied | No longer assumed: it is [verified](../metadata/corrupt-database-spread.md), and its copies do not confirm it |
| A majority of the clocks is right, to within the stated tolerances | Nodes have no other source of time, and a majority that is wrong together looks like time that has passed. A reading is known only to within its message's delay |
| Items stay longer while too few right clocks run | The alternative is to expire them early, which cannot be undone |
| Leases need clocks that run through a pause | Nodes use `CLOCK_BOOTTIME`, which counts a suspension. A hypervisor that freezes it leaves a node no evidence. Only asking a majority for each default lookup would avoid that; `MINSNAPSHOT` lookups assume nothing |
| Numbers rise after a restore only if the original has stopped and the clocks are about right | The two clusters share only the backup and the [time](../backup/restored-numbers.md), so neither can learn what the other has reported since |
