# The cost of a round outside the join

[kernel.md](kernel.md) covers the join, and [measurements.md](measurements.md) the whole-cluster runs. All figures here are from
a 32-core AMD EPYC (Zen 5) virtual machine that other work shared: repeats differ by 10% to 30%.

## Problem

A profile of the baseline at slice 0.01 on `separated` data (21.3 core-seconds per snapshot) put 57% in the join. The target
of 100 times below Faiss allows about 14 core-seconds, so the other 9 mattered as much.

| Part | Share | Bound |
|---|---|---|
| The kernel clearing new pages | 10.6% | None: a steady round needs no new memory |
| Applying 2.1M list edits on two copies, and sorting the hits | 8% | Reading 1.6 KB per edit at about 10 GB/s per core: 3% |
| Reading all lists for removed IDs | 4.6% | The 39% of the lists that lose an entry: 1.8% |
| Other kernel time: sockets, files, scheduling | 10.7% | Copying 780 MB twice and writing 700 MB: about 2% |

## Memory and the page cache

This virtual machine returns free pages to its host after 2 s, so a page that is freed and used again costs a host fault.
jemalloc released every block of 8 MB or more at once, and every segment stayed in the page cache.

Three nodes, 375,000 users and 2.5M items, one run per setting:

| jemalloc setting | Item load, core-seconds | Snapshot, core-seconds | Resident GB |
|---|---|---|---|
| Defaults | 39.9 | 3.11 | 4.98 |
| Huge pages | 23.1 | 2.81 | 5.35 |
| One arena, no separate large blocks, 60 s retention | 33.7 | 2.93 | 4.76 |
| Both | 20.6 | 3.13 | 4.93 |

Huge pages with the default retention of 10 s measured 37.9 in a later run, with half of the load's time in clearing pages: they
only pay while they are kept. Four arenas raised 32 small nodes from 1.46 to 2.11 GB, and one arena to 1.48; the node uses two.

Three nodes, 30,000 users, 5M items and 100,000 inserts and expiries per snapshot, two alternating runs:

| Version | Item load, core-seconds | Snapshot, core-seconds | Resident GB |
|---|---|---|---|
| Baseline | 99.8, 100.8 | 4.44, 4.43 | 4.9 |
| Huge pages and retention (the reverse table is unused at this size) | 52.7, 76.9 | 3.76, 3.98 | 5.5 |
| And synced files dropped from the page cache | 47.7, 55.2 | 2.94, 3.44 | 5.4 |

`O_DIRECT` would also save the copy, but needs aligned buffers and a fallback for file systems without it; not tried.
Retention costs too much memory when dozens of nodes share a machine (24 GB instead of 7 for 64), so large local clusters turn it off.

## The reserve

The design gave a list 2k entries. Hits, rescoring, deltas and list memory are all proportional to that length. One node, 30,000
users, 200,000 items, 1% of the items and of the users changed per snapshot, snapshots 151 to 300:

| Reserve at k = 50 | Refills per 100 changed users | Per 100 lists that lost an entry | Core-seconds |
|---|---|---|---|
| 50 | 0.02 | 0.0002 | 0.190 |
| **32** | 0.95 | 0.017 | 0.176 |
| 24 | 3.6 | 0.069 | 0.175 |
| 16 | 12.8 | 0.27 | 0.173 |

These are `separated` data, where a search is cheap. On `isotropic` data searches are half of the work, so a reserve of 32 costs
0.5% there and 16 would cost 6%. The length is about Poisson distributed, so the default is 4.5 sqrt(k), which also makes lists
36% shorter at k = 256. A benchmark of a few snapshots starts with full lists and does not see these refills.

## Work that did not follow the changes

Three passes read every row in every round. They are small at slice 0.01 with one round, but grow with the data and the round count.

| Pass | Bytes per round at full size (arithmetic) | Now |
|---|---|---|
| Lists, for removed IDs | 480 GB | A [reverse table](removals.md) |
| Items, for expire times | 32 GB | A lower bound on the expire time per 64 rows |
| Users, for those that await a search | 26 GB, on one thread per node | A bitmap |

The last two were not timed separately. Likewise, a checkpoint of every shard within 1,024 rounds would rewrite 4 GB per
snapshot at full size, so the age limit now grows with the shard's size.

## Tried without gain

**etcd's idle time.** Three idle members take 0.12 to 0.15 cores here, or 4 core-seconds per 30 s interval, in Go's timers and
wakeups; 16 idle nodes take 0.02. `GOMAXPROCS` of 2 instead of 4 gave 0.115, and 1 gave 0.103. Not adopted: the cost does not grow
with the data, and one thread would let a compaction delay Raft's heartbeats.

**A scan of fingerprints instead of IDs.** Not built: 100,000 removed IDs saturate 16 bits, and 32 bits cost as much memory as the
reverse table and still read every list.

## Other shapes

Four nodes, 60,000 users, 400,000 `overlapping` items, 20,000 inserts and expiries and 3,000 user updates per snapshot, verified,
one run each. No variant costs disproportionately more.

| Variant | Initial join, core-seconds | Snapshot, core-seconds |
|---|---|---|
| 64 components, k = 50, `l2` | 13.6 | 1.51 |
| k = 1; k = 256 | 8.4; 30.7 | 0.95; 2.66 |
| 4; 100; 384; 1,024 components | 5.1; 16.4; 56.1; 193 | 0.65; 1.89; 6.85; 20.7 |
| `cosine`; `inner_product` | 13.0; 11.1 | 1.46; 1.45 |
| Expiry by time | 15.2 | 1.53 |
| Log-normal norms (sigma 0.5): `l2`; `cosine`; `inner_product` | 19.8; 14.5; 18.7 | 2.17; 1.77; 1.53 |
| 100 added to every component: the same metrics | 15.4; 13.5; 13.6 | 1.47; 1.62; 0.97 |
| Components of +1 or -1, so that scores tie | 16.9 | 1.82 |
| Items sorted along one axis, so that the window moves through space | 13.0 | 3.40, with 5,700 refills |

## On separate machines

**A second replan inside the initial join.** At scaled 0.1 the first round searched 622,592 users, and the planner ran on their
balls. When the searched users had grown 16 times, the growth rule ran it again, with the same result: 17 regions, after moving
every item again. The guess that the ball count measures growth was wrong while users await their first search. A plan
made from a full sample now records the user count.

**Each replan epoch moves one shard per node** at that size and ends with a barrier, so it takes 3 to 8 s for 44 MB per node, and the
cores are mostly idle. Overlapping the epochs was not tried.

**Recovery is bound by one receiver.** With separated data a group has two members, so the survivor received all the lost
partitions: 26.5 s. Spreading them over other groups would be faster, but raises the fan-out until the next replan; not tried.

**An unplanned failure.** During the initial join at scaled 0.03, the coordinator's virtual machine disappeared. Its logs went with
it, so the cause is unknown; the other nodes held about 3 GB of their 16. Another node took over, and the run ended exact on 36 nodes.

## Deltas above 1 GiB

A shard's changes in one round were one parcel and one section, so above the peer message limit the round failed at every retry.
Bounding a round's work cannot fix that, because one viral item can edit every list. User and item deltas are now closed at 32 MiB.
The stored format already allowed several segments per shard and round. A backup of version 1 would apply a shard's parcels in
parallel, so the peer protocol became version 2. The simulation lowers the size to 500 bytes.

## The memory of a burst

A hit was copied from the join's result to rows, a parcel, a message, a parsed parcel, concatenated rows and a sorted array, and most
of these lived until the step ended. The sender now emits parcels of 4,096 rows, and the receiver moves each parcel into its shard's
array and frees it. Four nodes, 300,000 users, half of them fans of 5,000 viral items, `--hot-item-limit 0`, one simultaneous pair:

| | Before | After |
|---|---|---|
| Growth of resident memory in the burst | 2.25 GiB | 1.64 GiB |
| Core-seconds of the burst; of the takedown | 51.2; 20.4 | 43.2; 19.2 |

The growth includes the longer lists and the undo records of both copies. The join's result and the messages still coexist.

## List edits

Merging and replicating were about 24% of a `separated` snapshot, at 740 ns per edited list. `engine_benchmark` has one node's share
of slice 0.01 (`MergeAndReplicate`). Milliseconds per round, two runs; the second ran both binaries at once:

| Changes per round | IDs apart from distances, prefetched slots | And the [branchless probe](removals.md), radix sorts |
|---|---|---|
| 3,333 | 23.7, 23.8 | 12.4, 11.5 |
| 25,000 | 73.6, 84.4 | 41.6, 41.9 |
| 100,000 | 189, 137 | 116, 117 |

The first column's own gain was not isolated; its main purpose is that a lookup reads 7 cache lines instead of 13. Both together, on
four nodes with 375,000 users, 2.5M items and an eighth of the changes, one simultaneous pair of 30 snapshots: 1.76 to 1.63
core-seconds, and the merge step from 66 to 44 ms. What remains is mostly the wait for each edited list's 21 cache lines.

| Tried, at that size | Result |
|---|---|
| Prefetching 8 lists ahead instead of 4, or into the second-level cache only | No gain within a noise of 30% |
| `O_DIRECT` for segments | 1.61 to 1.60. The guess that clearing pages (7%) served the page cache was wrong: they are huge pages of the heap, mostly for message and segment buffers |
| jemalloc without decay; with `lg_extent_max_active_fit:64`; that and one arena | Clearing pages took 0.7%, 1.0% and 1.1%, against 1.0% for the defaults beside them. Without decay, memory rose from 4.9 to 7.2 GiB. The share was 6% to 7% in two runs of twice the size, so it depends on the size or on the host |
| One lock per shard, held for a batch of edits | Not built: the mutexes are 2%, and a preempted writer would block all lookups of its shard |

## Scheduled snapshots

A quarter of slice 0.01 on four nodes cost about 3 core-seconds per snapshot in one round, and 17.6 with 30 s snapshots of four rounds
(both under `perf`, which inflates context switches). The guess was a fixed cost per round. But 57% of the samples were etcd, and 19%
the nodes' system calls. A cluster with almost no data shows why: 10 s with 100 writes cost 3.2 core-seconds, of which 1.35 are idle
time. The rest, about 18 ms per write batch, is mostly one etcd transaction and three synced files. Neither grows with the data.

| etcd setting; simultaneous runs of three 10 s snapshots | Idle cores | Core-seconds |
|---|---|---|
| Unchanged | 0.135 | 3.22 |
| Timer slack of 0.3 ms | 0.108 | 2.97 |
| **Timer slack of 1 ms** | 0.106 | 2.70 |
| `--backend-batch-interval=1s` | 0.133 | 3.01 |
| Both, and `GOMAXPROCS=2` | 0.085 | 2.39 |

The slack coalesces the 20 µs sleeps of Go's monitor thread, and left the median write latency at 21.9 ms. The batch interval was not
adopted, because it changes what a member's database holds after a crash. With an eighth of slice 0.01, a 30 s snapshot fell from 12.5
to 10.3 core-seconds in one simultaneous pair; that includes the list edits above and changes to the join. Not tried: fewer health checks
by the supervisors (12 linearizable reads per second), and appending small write batches to one file.

## What remains, at slice 0.01

On `overlapping` data, match and search are about 85% of the time. They cover 2.4e11 pairs at about 5.5 billion per core-second,
where the filter alone does 11 at 32 components and 21 at 16. One node's share takes 2.0 s alone on a core and about 2.8 s with all
cores busy, so memory bandwidth or shared cores were the suspects. [A later profile](measurements.md#slice-001-on-an-idle-machine-commit-b73ddea) points to shared cores.

The guess that the other work on the machine explains the miss did not hold. Two later runs, whose snapshots had the virtual machine to
themselves, took 61.9 and 46.9 core-seconds, against 48.7 to 54.1 under load; Faiss was not timed beside them.

On `separated` data the profile is flat (a quarter of the slice on 4 nodes, before the last index change): match 25%, search 17%,
merge 15%, system calls 13%, index updates 6%, backups 6%.
