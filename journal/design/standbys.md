# Standby shards and standby owners

## Problem

After the loss of a node, the survivors loaded its item shards from the segments, built their reverse tables, and rebuilt its partitions from the shards. All three follow the node's size.
At a tenth of the full size, a lost machine made a snapshot 31.6 s late: 10 s for the shards and 18 s for the partitions.

## Decision

Backups keep the items and the exclusions too. The placement names a standby owner per partition, which keeps an [image](index-images.md) of it. What is left starts inside the failure timeout.

| Question | Choice | Rejected, and why |
|---|---|---|
| How a standby shard follows the rounds | The primary sends it the deltas that it stores. Exclusions apply in the prepare step, with their undo; items apply at the commit | A background load that never ends: a manifest and a segment read per shard and round, and retention held back |
| When the items are decoded | In the prepare step, where a failure only aborts the round | At the commit, which must not fail, although the message may be spilled |
| How a backup becomes a standby | It loads the items in the background, and installs them in a prepare step. One path serves a new backup, a restart of all nodes and the finalization | Loading them with the users, which delays the second copy of the lists. An epoch per batch of loads |
| A planned change of the primary | It still loads a whole copy | A swap with the standby, whose reverse table would be built while the rounds wait |
| Standby vectors in free memory | They stay there, are spilled first, and are not loaded again | Spilling them at once: writes and scratch space for memory that nothing else needs |
| What verifies a promoted partition | The owner's incremental digests, which it sends to the standby owner in each round | Digests from the primaries at the promotion. A promoted primary has no region hints, so it would read all of its vectors |
| Whether images need a log | Yes | Comparing an old image with the shards by ID and checksum. The checksums have 16 bits, so one changed row in 65,536 would be missed |
| Where the standby owners are stored | In the placement | In the plan, whose copy in `next_plan` would be one epoch behind |
| When images are filled | After the first snapshot with users, and while nothing moves | At once: the initial plan and each move would discard the work |
| How operators wait for them | The phase is `replan` until they are ready, so the documented health check covers them | Counting them in `missing_backup_count`, which promises something else |
| Early reverse tables | A step lends the state lock while it waits for the network | Waiting for the lock: a step that sends to a paused node holds it until the epoch ends |

A first assignment chose each owner's guests in one pass, before the loads of later groups were known. On 38 nodes in 6 regions, one node then had 1.43 times the mean standby load, and 1.81 times after a rolling restart.
Three passes (members, present guests, new guests) keep all tested shapes within 1.25 and 1.4. They cost further transfers: after one loss, up to 1.4 partitions change their standby owner per partition that must.

## Measurements

Five nodes of one thread shared 5 cores of a machine whose load average was 60 to 220, with 1.5M users and 10M items of `separated`, a snapshot per second, 100 items and 500 lookups per second.
**The files were in tmpfs, so these runs have no disk time.** Release 0.6.0 loaded the data; this build then ran on the same directories and finalized them, which built all standbys in 22 s and 85 core-seconds.
A lag starts at a due cutoff, so it omits up to 1 s. Each figure is one run, and the releases did not alternate. No lookup failed on a running node, and sampled lists equalled brute force.

| Largest lag, s | 0.6.0, 4 GB | Standbys, 4 GB | 0.6.0, 1.8 GB | Standbys, 1.8 GB |
|---|---|---|---|---|
| Spilled per node, GB | 0 | 0.2 | 1.3 | 2.1 |
| Killed node | 8.4 | 2.9 | 10.6 | 2.3 |
| Paused coordinator | 7.6 | 3.0 | Not run | 3.4 |
| Paused node | Not run | 3.1 | Not run | Not run |
| Return after those | 0.3, 0.8 | 0.4, 0.4, 0.5 | 0.2 | 0.9, 1.1 |
| Planned restart | 0.4 | 1.0 | 1.1 | 1.3 |

| Phase after the kill, 4 GB, s | 0.6.0 | Standbys |
|---|---|---|
| Detection | 2.35 | 2.43, with the reverse tables and the images' bases |
| Shards | 0.94 | 0.06 |
| Partitions | 5.06 | Under 0.05 |
| CPU time until the cluster is healthy, core-s | 39 | 83 |

So the standby shards and the early reverse tables gain 0.9 s here, and the images 5 s. A loss costs twice the CPU time, because two nodes' worth of standbys is replaced.

On the real disk, with a fifth of the data and 430 MB per node (0.3 to 0.5 GB spilled), a kill cost 2.4 s against 5.6 s, and a planned restart 0.5 s against 0.4 s. The plan of that 0.6.0 cluster had 1.7 copies per ball instead of 1.0.

The costs are of one binary at cluster versions 7 and 8, alternately, with 240,000 users and 1.6M items. A snapshot every 2 s had 1,200 inserts, as many expiries and 180 user updates, which is 225 times the rate of that size.

| Sum of five nodes, three runs | Version 7 | Version 8 |
|---|---|---|
| Required memory, MB | 909, 907, 941 | 980, 998, 998 |
| Resident memory with room to spare, MB | 2,695, 2,686, 2,764 | 3,193, 3,194, 3,204 |
| Core-seconds per steady snapshot | 0.48, 0.58, 0.58 | 0.51, 0.52, 0.50 |
| Core-seconds of the item load | 25, 21, 21 | 27, 25, 27 |
| The same with the users, the join and the first images | 61, 61, 57 | 73, 74, 72 |

Required memory grows by 8%, and the steady cost is within the noise. A load costs 21% more. With 10M items, required memory grew by 9% at the finalization under the limit of 4 GB, and by 13% between two starts under that of 1.8 GB.

## What still follows the size

A shard of the full size has 780,000 users, and its reverse table takes 1.6 to 2.4 s on five threads (`engine_benchmark --benchmark_filter=^BuildReverseTable`). The suspicion hides about 1.5 s of that.
Reading its lists on all threads gained too little to keep (`bench/alternatives/parallel_list_scan`): 2.0 to 2.2 s instead of 2.1 to 2.4 s if they are spilled to the page cache, and 1.8 to 2.0 s instead of 1.6 to 1.9 s in memory.
It may pay with a cold disk, which was not measured.

Only separate machines can answer whether the lag stays below 5 s at the largest admitted load, when a destroyed machine closes no connection and the images come from cold disks. Two runs answered it: 3.2 s at 75% of the disk capacity and 3.4 s at 91%, of which the recovery phase took 29 and 63 ms and no rebuild ran
([figures](earlier-figures.md#faulty-nodes)). The second load was extrapolated from the first to 97% on 12 nodes, but filled them at 98% of its users, so a 13th node was added before the join.
The machines had 8 GiB each and had written the images minutes earlier, so some of them may have come from the page cache.

Without standbys, on builds up to release 0.3.0:

Six machines of 8 cores hold 8.6 GB each (`--scaled 0.018 --workload separated`), with a snapshot every 2 s. Their network carries roughly 100 MB/s per machine. Each row is one run.

| Fault of one node | Largest lag, s | Of that, roughly: loading its shards; rebuilding its partitions |
|---|---|---|
| Its disk hangs | 12.8 | 7; 5 |
| Its peer port drops all packets | 11.9 | 5; 5 |
| The same for another node | 16.1 | 5; 9 |

The moves after the node's loss and return kept the lag below 1.7 s.

## Loading shards

These times are from one virtual machine of 8 cores with `separated` data, whose files may have been in the page cache. They cover the [shards](../../docs/internals/recovery.md#loading-shards); the partitions are rebuilt afterwards, and take several times as long.

```sh
bench/large_node.py --directory DIR --slice 0.003 --workload separated --threads 8
bench/large_node.py --directory DIR --restart-threads 2 8
```

| Restart of one node | Threads | Seconds | GB/s |
|---|---|---|---|
| 64 shards, 3.0 GB | 2 | 3.7 to 4.0 | 0.8 |
| | 8 | 1.5 to 2.0 | 1.5 to 2.0 |
| One shard of 780,000 users and 5.2M items (`--slice 0.0026 --shard-count 1`) | 8 | 3.6 to 4.1 | 0.7 |

By extrapolation, 32 threads load faster than a local SSD reads: the 86 GB of a full-size node take 43 s at 2 GB/s, and up to twice as long just before their checkpoints are due.

On four nodes of 2 threads and 2.1 GB under a steady load, the epochs that switched in new backups and a returning node's shards took at most 0.03 s. That node's return left the lag below 1 s and the lookup p99 at most 2.5 ms (one run).

## Storms

Each storm arrives 1 s before a scheduled cutoff, on three one-thread nodes with 53,000 fans each. Core-seconds are those beyond steady snapshots, and include the two snapshots after a burst.
The runs had five cores of an overloaded AMD EPYC with AVX-512 VNNI and their files in memory. Each figure is from one run with verified lists. Two further runs on a disk gave 2.3 and 2.5 s
for the burst, and 2.5 and 2.9 s for the loose one, with about the same core-seconds.

```
python3 bench/storms.py three=viral,viral-loose,viral-sustained --snapshot-interval 7s
```

| Storm | Lag, s | Core-seconds | Write p99, ms | The same for 0.5.1 |
|---|---|---|---|---|
| Burst | 1.8 | 7.0 | 48 | 2.0; 27.7; 7,538 |
| Its takedown | 0.1 | 1.5 | 10 | 0.9; 5.1; 53 |
| A loose burst | 2.1 | 7.6 | 49 | 2.0; 28.4; 8,136 |
| A burst over three snapshots | 1.3 | 14.9 | 33 | 1.5; 29.9; 1,022 |

Release 0.5.1 made the writes wait, and so spread a burst over several snapshots. Without VNNI, the search of a fan takes about twice as long.

A window edge costs time per list that loses an entry. On one core with the full size's 780,000 users in memory, the list edits for 2.1M expired items take 0.36 s, or 5.4 µs per list
(`engine_benchmark --benchmark_filter=MergeAndReplicate/shards:10/`).
