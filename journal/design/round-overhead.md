# What a snapshot costs beside the join

## Problem

As the search and the match get cheaper, the rest of a round matters more. Some of it also grew with the node. The figures are from a virtual machine of 8 Zen 5 cores,
where repeats differ by about 10% and the first touch of a page is a fault in the host. The reverse table has [its own entry](removals.md#a-table-that-is-never-rebuilt).

## Early refills

A list with fewer than k plus a tenth of the reserve was searched before it needed to be, for at most one user in 4,096 per round. At full size that allows
73,000 searches in the cutoff's round. The hope had been to take refills out of storms. But a list was only examined in a round that edited it, so a storm still
caused the searches, and sooner. A list's length is a random walk, and many low lists recover or are replaced by their user's next update.

One node, `separated`, 30,000 users and 200,000 items, 1% of both changed per snapshot; one run each:

| Refills per snapshot | With early refills | Without |
|---|---|---|
| Snapshots 151 to 300 | 2.87 | 1.17 |
| A window edge of a further 1% of the items | 5 | 4 |
| The two snapshots after it | 6 | 1.5 |

They more than doubled the refills and saved none in the storm, so they were removed.

## The full recompute

A round that adds over half as many items as exist searches every user again. Few rounds qualify, so it was measured against a build without that rule: 4 nodes of one thread,
150,000 users and 400,000 items, two runs each, side by side.

| Core-seconds | With the full recompute | Without |
|---|---|---|
| The items arrive after a snapshot that has only the users | 27, 25 | 108, 97 |
| Every item gets an unrelated vector | 32, 27 | 22, 23 |

It loses a third where the balls are already tight, and saves three quarters where they are unbounded, so it stays.

## Growing a user table

A shard copied its array of users and rehashed its ID table under the mutex that lookups take on the event loop. It now makes the copies first and locks only to swap them.
While a shard grew to 780,000 users, the slowest lookup of five runs took 30 to 131 ms before, and 0.15 to 1.4 ms after (`ReadWhileShardGrows`).

## One task per shard

The guess was that 35 shards on 32 threads take twice as long as 32. That holds for the list edits, but they are short. One target shard's merge, with its backup's edits, takes
0.9 ms for the 4,000 changes of a cutoff's round, and 12 ms for 100,000 (`MergeAndReplicate`). The long step is a viral burst, and its searches already are nested tasks that idle
threads join. With 800,000 users on 8 threads, in one run each:

| Merge step, ms | 8 shards | 9 shards |
|---|---|---|
| Steady | 26 | 31 |
| Burst | 675 | 739 |
| Takedown | 207 | 228 |

Several writers per shard would need their own undo logs, deltas and row stores. That was not built.

## Where the rest goes

Slice 0.003 of `separated` on 16 nodes, one round per snapshot, took 7.2 core-seconds under `perf`. The indexes had 38% of the samples.

| Outside the indexes | Core-seconds |
|---|---|
| The merge step, with the reverse tables | 1.05 |
| Page faults, two thirds of them in receive buffers | 0.47 |
| The backups' edits | 0.41 |
| Writing files | 0.40 |
| Sending and receiving | 0.42 |
| Resolve and finish | 0.30 |
| etcd | 0.13 |

These follow the changes, so they would be about the same at full size. A round with almost no changes, its write and its publication included, takes 0.45 core-seconds on 16 nodes
and 0.23 on one node of 32 threads. Creating and syncing files and etcd are the largest parts. Waking the 32 threads is under 10%.

Finding an added entry's rank by a vectorized count instead of a binary search, together with a branch-free check in the reverse table's merge, gained nothing that three pairs of runs
could resolve: 140, 137 and 102 ms per round of `MergeAndReplicate` before, and 119, 141 and 100 ms after. Neither was kept.

A 30 s schedule with almost no changes took 12.6 core-seconds on 16 nodes under `perf`, and etcd had 41% of the samples. That is idle time and the benchmark's 300 write batches, as
[performance.md](performance.md) found. Two more settings were tried, in simultaneous runs of four 10 s snapshots on 4 nodes:

| Setting | Core-seconds saved | Why it was not adopted |
|---|---|---|
| The supervisors check etcd every second instead of every 250 ms | 4% to 8% | A stalled member would be found 750 ms later |
| 5 Raft heartbeats per election timeout instead of 10 | 1% to 6% | Coarser ticks make split votes more likely |

Appending small write batches to one file remains untried.
