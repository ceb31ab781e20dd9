# Keep request tokens in sorted runs on the nodes' disks

## Problem

At 3,333 single-item writes per second with tokens, 60% of the writes got `BUSY` from minute 25 on. Each round trimmed only one
transaction of log records, about 8,192 tokens, so the log and its segments grew until the limit of 4 million tokens was reached. Fixing
the trimming was not enough: 20,000 writes per second for 11 minutes are 13.2 million tokens.

## Options

The sizes are arithmetic for 13.2 million tokens. Only the last option was built.

| Option | In etcd | Coordinator's memory | Read at a failover |
|---|---|---|---|
| Raise the limit | 422 MB | The rows and a hash table, over 1 GB | 422 MB from etcd, then 13.2 million insertions |
| Records in segments, all held in memory | About 10 MB | 422 MB | 422 MB from the nodes |
| Records in segments, with a blocked Bloom filter of 32 bits per token | About 10 MB | 53 MB | 53 MB. False matches would cause tens of reads per second |
| Records in segments, with a table of 32-bit fingerprints | About 10 MB | 70 MB | 70 MB, used as it is read |

A new token is tested against about 50 filters, whose cache lines are prefetched together. Only a retry reads a disk.

Tokens used to restart their 11 minutes at each failover, which would have doubled their number. They now age by `Head.uptime_ns`, which
every transaction advances by the coordinator's monotonic clock. A wrong wall clock cannot shorten their life.

## Measurement

`bench/token_writes.py` ran for an hour, with the coordinator killed in minutes 20 and 40, on 32 cores shared with other work (load
average 25 to 103). The binary had this write path, but the engine from before the row cache. The table has the peaks of each period.

| Minutes | Node files | Node disk, MB | Largest node's memory, MB | etcd disk, MB | Largest etcd member's memory, MB | Longest write delay, s |
|---|---|---|---|---|---|---|
| 1 to 11 | 12,082 | 2,375 | 285 | 1,497 | 805 | 2.5 |
| 12 to 19 | 5,860 | 2,658 | 302 | 1,881 | 1,278 | 5.0 |
| 20 to 29 | 6,555 | 3,276 | 279 | 1,882 | 1,186 | 7.3 |
| 30 to 39 | 9,679 | 2,552 | 290 | 1,497 | 885 | 1.6 |
| 40 to 49 | 7,586 | 3,209 | 262 | 1,518 | 825 | 6.3 |
| 50 to 60 | 5,424 | 2,573 | 266 | 1,519 | 940 | 3.2 |

All 49,832 writes that were sent again, up to 10 minutes later, returned their original positions.

A run of 16 minutes on the engine with the row cache, with one failover, held the same rate. Its peaks were 11,687 files, 3,134 MB of node
disk and 342 MB in one node. It had no error outside the failover, which delayed writes by at most 5.1 s.

## What went wrong

- Outside the failovers, 5 of the 72 million writes got `BUSY`. The likely cause is a retry whose token moved into a run between the search
  of the runs and the commit. The newest run's tokens now stay in memory a little longer.
- The simulation lost a run. All nodes had started on wrong, empty directories, and the new coordinator moved the tokens from etcd to those
  disks. A run is now written only after an accepted write, and writes are refused while committed segments are missing.

## Small nodes

The limits were constants for a large node. On four nodes of 100 MB, 250,000 tokens or 100,000 sources filled the cluster, although it had no data.

| Structure | Cause | Change |
|---|---|---|
| Recent tokens | A run had 262,144 tokens on any node, at about 180 bytes each until it is written | The run size follows the memory limit, and one byte budget replaces the two count limits |
| Sources | Each was held twice as a parsed message, and its name a third time as a key | One serialized copy, found through an `IdTable`. The stored pages are unchanged |
| The log | Nothing bounded the requests in a backlog of small writes | The request count is a third limit of the backlog |

With 250,000 tokens the coordinator now grows by 7 MB. With 100,000 names of 43 bytes its peak is 49 MB, against 35 MB on the other nodes.

A run used to be written only after an accepted write. With a smaller budget, a new coordinator can inherit more recent tokens than it allows, and would then accept no write
with a token until they expire. Any request with a token now suffices, since the same check of the segments precedes it.
