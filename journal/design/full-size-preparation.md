# Preparing the full size

## The question for separate machines

Do the load, the join, the storms and a lost machine hold at the target's ratio of data to cores, on real disks and links, with the disk admission of 0.6.0? One machine cannot say: the tenth size needs 160 GB of memory and
500 GB of disk, and the earlier cascade of quarantines came from tunnels and hosts of unequal speed.

The full size then asks what only hundreds of machines show: whether rounds that wait for the slowest of 430 hosts, the relays, and a coordinator on one core hold with 1 TB of live data and 400,000 lookups per second.

[The run itself](full-size-run.md) has the answers. All data here is `separated`, with a fifteenth of the users near one point (the *fans*) and 0.1% sparse users.

## What a rehearsal on 400 local nodes and the arithmetic showed

| Problem at full size | Fix | By itself |
|---|---|---|
| Since [the fix for restores](../fixes/backup/restore-into-few-shards.md), a round took a 32nd of one node's memory in items, whatever the cluster's size: 5,200 rounds for 2B items. The rehearsal's load crawled, which gave it away | The writer records the most items of one shard in the log entry. Without users, a round counts what one node can receive, and what one holder must scatter | 42 rounds for 200M items on 43 machines, where the old rule gives 530 (arithmetic). About 200 at full size |
| A round searched 655,000 users on any cluster above 40 nodes, in case all queries reached one group: 458 rounds of small batches | A node enforces that quota per region, and defers users beyond it. A round is sized by how the previous one spread | About 45 rounds (arithmetic). On one member's index of 4 to 5M items, a home query took 92 and 74 microseconds in batches of about 30,000, against 116 and 98 in batches of 3,000 |
| The fans' cell got 3 to 8 of 420 nodes. Each of them answers 20M queries, 14 times the median, and holds up to 6.7M balls that a burst enters | A region's share of the users counts in its group's size, and those nodes are set aside before the cells are packed | 14 to 18 members. A fan's query costs a member 41 to 56 microseconds in a group of 3, 23 with 8, and 17 to 19 with 16 or 25. Those nodes index almost no items, so the others index about 3% more |
| One client cannot send the lookups: 20,000 per second take 1.2 cores through a tunnel | `bench --lookups-only` | |

The timings are single runs on a busy virtual machine with VNNI. The balls of the planner's experiments were scaled from a sample of 2M items. After these changes, 400 nodes of 100 MB on 6 cores ran the load, the join, the storms and a killed node
at scaled 0.0003, with a failure timeout of 20 s and a burst of 5,000 items. All 13 samples equalled brute force, no node was quarantined, and an item reached 8.5 to 9.1 nodes.

| Rejected | Why |
|---|---|
| Dividing a load's rounds by the node count without evidence | A backup is ordered by shard, and has taken nodes above their limit |
| Keeping all users in a round, and sending their queries in several passes | It bounds the queries, but not the balls that reach one group in the finish step |
| A sample of 512 items per node for the planner | The fullest node had 1.27 to 1.35 times the mean rows, against 1.27 to 1.37. The copies of balls cause that skew, not the sample |

## The tenth size

43 machines of one AMD EPYC core (VNNI) and 4 GiB, three metadata members and two clients ran once, with default settings. They held 30M users and 200M items. All 11 samples equalled brute force. Other tenants took 3 to 23% of a machine's time during the join.

| Measurement | Result | Target |
|---|---|---|
| Item load | 339 s | |
| Writing the users, and the initial join | 897 s | |
| Busy time in the join: the machines; the nodes' processes | 56%; 38% | 75%, missed |
| Core-seconds per steady snapshot, most of them for 40,000 lookups per second: median (range) | 109 (103 to 157) | |
| Steady lag of ten snapshots: median (range) | 1.7 s (1.3 to 1.9) | 1 s, missed |
| Lag of a viral burst with 2M fans; of its takedown | 21.7 s; 5.5 s | 5 s, missed |
| Lag of a window edge | 2.2 s | 5 s |
| Lag after a machine is destroyed; of the next snapshot | 31.6 s; 8.1 s | 5 s, missed |
| Lookups from another machine in a steady snapshot: median; p99 | 4 to 13 ms; 41 to 71 ms | 2 ms, missed |
| The slowest lookup when the machine is destroyed | 2.2 s | |
| Lag with 20,000 further lookups per second of one user | 1.1 and 1.2 s | |
| Nodes per new item; copies per ball | 7.3 to 7.9; 1.24 | 16.2; 8.2 |
| Peak resident memory; peak disk use, on the fullest machine | 3.0 GiB; 12.7 GB | |
| Capacity used: memory; disk | 65%; 84% | |

**The item load** took 339 s, of which 126 were in finish and 82 in match. The nodes' processes were 23% busy. In a sample of 15 s the machines were about 58% busy, with more time in the kernel than outside it.

**The join** took 897 s: 552 in search, 129 in finish, 99 to move the items under the first plan, and 39 in commits. The aim of 75% utilization is missed. The machines were 56% busy (43 to 77%), stolen time included, and the nodes' processes 38% (29 to 51%).

- The hosts decide. Members of one group do the same work, yet one used 0.43 cores and another 0.58 in the same minute, and ordinary nodes ranged from 0.27 to 0.60. With the mean at three quarters of the slowest, no overlap of steps reaches 75%. That needs work that moves to faster nodes, and a partition cannot move without its memory.
- The home search of the fans' group ended about 3 s after all others, in a round of 15 s. Its three nodes had a full share of other topics too, so 12% of the users: the searches before the first plan reach every node, which overstates the scans in the planner's model.
  A region now stops at 1.75 times the mean users, which gives 8.4 to 9.2% and half the items in the planner alone. **That was not run on machines.** Its cost is that the fans' group may have two members instead of three.
  A first version changed nothing, because a region prefers cells without sampled balls and so underestimated its users. A limit of 1.6, and a higher weight of the users in the group sizes, each unbalanced the scans of another data set.
- A search spends 11 to 16% of its time waiting for prefetches of vectors. Misses of the TLB are the likely cause, since a full node uses small pages.

**The steady lag** was 1.3 to 1.9 s, against the aim of 1 s. The cutoff's round has about 6 s of writes. In a typical one, match took 0.44 s, search 0.33 s, and the seven other steps 0.04 to 0.12 s each, on a round trip of 3 ms. An empty round had a lag of 0.1 to 0.2 s.
The pacer allows that round 0.3 s of predicted work, so a lower allowance is the lead; it would cost a further round per snapshot. Later snapshots with three or four rounds had lags of 0.9 to 2.0 s, so that may not suffice.

**The burst** took 21.7 s: 1.7 in match, 14.2 in merge, 3.4 in finish and 1.3 in prepare. The median node ended its merge after 5.5 s, with about 70 microseconds of CPU time per fan, and no node waited much for its disk. The last 5 s waited for up to four machines on busy hosts,
longest for the coordinator. The takedown took 5.5 s, of which 3.9 were in merge.

**A destroyed machine** delayed a snapshot by 31.6 s and the next by 8.1 s: 17.7 s to rebuild the partitions, and 8.7 s to load the shards. No lookup failed after its retries, and the slowest took 2.2 s. No other node was quarantined at any time.

**One user with 20,000 lookups per second**, which is what the most popular user gets at full size, did not delay the rounds. Those lookups had a p99 of 33 to 87 ms, like all others.

**Memory.** No machine vanished and no process exited. Every node's peak was between 3,031 and 3,078 MiB, of a limit of 3,585. The kernel's `MemAvailable` fell to 72 MiB on one machine during the item load, though. On a node that was examined later, 260 MiB of anonymous pages
belonged to no process, probably as parts of huge pages that await a split. That may explain the machines that vanished in earlier runs, but nothing confirms it.

## Admission at full size

This is arithmetic. The tenth size used 0.82 of the disk capacity and 0.65 of the memory capacity, with 24.1 GB of usable disk per node and 1.24 copies of a ball. The planner gives 3.0 to 3.3 copies on 420 to 450 nodes, and its fullest node 1.3 to 1.5 times the mean rows.

| Disk demand on n surviving nodes | GB |
|---|---|
| Ten times the tenth size, without its skew | 8,200 |
| Two more copies of each ball | 245 |
| The skew of the scratch files | 1.7 n |
| Memory beyond that of 420 nodes | -2.4 (n - 420) |

That is 90% of the capacity on 423 machines. **430 machines** are at 88% of the disk capacity and 72% of the memory capacity.

The join should take 35 to 40 minutes there (extrapolated). A node has the same users as at the tenth size, but every node scans its items for each of ten times as many sparse users, and receives 2.6 times the balls.

## A quarantine in the simulation

A node whose load dipped every 2.7 s was quarantined in 2 of 120 seeds, because two consecutive speed tests ended in dips. A test now counts the higher of the CPU shares at its start and at its end, and none of the 120 seeds fails.
A longer average was rejected, since it would delay the detection of every node that becomes slow while it is busy.

## The query quota in the simulation

To reach the deferral of users, seeds with small rounds got a quota for 2 senders instead of 40. With 8 searches per round, that left one query per node, and 4 of about 2,500 seeds missed a deadline of 120 s.
A log of their rounds showed no stall: each round searched one to three of 300 users. All four passed with the former quota. So only seeds with 40 searches per round now get the smaller quota, and the deadlines are unchanged. 3,000 further seeds passed.
