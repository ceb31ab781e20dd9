# Memory and disk limits

A node knew neither its memory nor its disk. Data beyond the memory was acknowledged, and every restart then died while
loading it. Full disks stopped all rounds, including those that would have removed data.

All figures are from a shared 32-core VM at a load average of 30 to 100, so they are CPU times and sizes, not wall times.

## Who sets the cache's budget

| Option | Result |
|---|---|
| Each structure accounts for its bytes | Not built. It misses fragmentation, protobuf buffers and every structure added later |
| A thread measures the resident set, and the cache gets the rest | Chosen. Four idle nodes at their limit use 0.8 core-seconds in 6 s, against 0.1 to 0.2 far below it, where checks are 100 ms apart instead of about 4 |

The coordinator needs the memory that cannot be spilled, without the buffers of a round. A node reports its minimum over 2 to 4 s.

## Capacity

The first rule multiplied the fullest node's measured memory by the node count. Three runs showed what is wrong with that:

| Run | Result |
|---|---|
| Four nodes of 500 MB at 97%; 30% of the items removed | Still 98%, and the same items could not be written again. Tables keep their entries, and a leaf is compacted only in later rounds |
| 250 nodes of 115 MB with 4 MB of rows each | Full after 110 snapshots, because the coordinator had grown to 75 MB |
| 300M users before their first search, on 384 nodes (arithmetic) | Refused near 190M, because each counted 19.6 copies of its ball. `separated` needs about 2 |

| Option | Result |
|---|---|
| Only a model of the rows | Not built. Nothing would stop writes when the model is wrong, as it is for 256 dimensions below |
| Subtract the peak of the model from the measurement, as reusable memory | Not built. Users cannot reuse the entries of items, and by arithmetic a node could pass its limit |
| Release the tables' unused entries | Not built. Row IDs are stable, so it needs a compaction of every structure that holds one |
| The model, plus what the fullest node has beyond its share of the model and a tenth of its limit | Chosen. The same removal goes from 89% to 72%, and the items can be written again |

A report lags a load by up to 5 s, so it is compared with the model of 5 s ago. Otherwise a fast load would hide the overhead.

The table has the mean required memory of four nodes, less the 32 MB of an empty one. *First model* is 100 + dimension bytes per item, 300 + 5 per
entry for a user, and 60 + dimension per copy of a ball.

| Dimension, k | Limit | Items, users | First model, MB | After the load | After a turnover |
|---|---|---|---|---|---|
| 64, 50 | 200 MB | 1M, 100,000 | 65 | 79 | 91, and the same after two |
| 64, 50 | 500 MB | 3M, 300,000 | 195 | 201 | Refused on the way, in steps of 10% |
| 8, 10 | 2 GB | 6M, 1M | 289 | 254 | 281 |
| 256, 200 | 2 GB | 600,000, 100,000 | 108 | 235 | 229 |

The guess was that a model that fits a new load would do. But a turnover adds 11% to 18%, so a cluster that was filled to 89% refused writes at a constant size.
The constants are now 11% higher. A new load then fills a cluster about as the first rule did, and ageing takes no further capacity.

In the last row, each node also caches 0.8 GB. The allocator's extra page per chunk, 6%, counts as required and explains about 50 MB of the gap. The rest was not isolated.

In the first row, the scratch files grew from 760 MB to 1,450 MB in the first turnover and then stayed. The disk model has no term for that.

For users without a ball, one copy is optimistic, and sqrt(P) refuses the full load. Searching a sample early would tell, but without a schedule that starts replans in the middle of
a load. So the planner got a limit instead: whatever is admitted at one copy fits with one region.

## Huge pages

jemalloc fixes its `thp` setting before `main`, so the launcher used to choose it from the process count. `PR_SET_THP_DISABLE`
overrides it at any time, so the node now switches by its resident set.

`bench/memory_limit.py --users 100000 --items 1500000` on four nodes of two threads, three alternating runs, each verified.
These runs sent two requests of 63 MiB at once, before requests were limited.

| Limit | Allocator | Largest resident set, MB | Required when idle, MB | Core-seconds of all phases |
|---|---|---|---|---|
| 400 MB | Switched (chosen) | 392, 380, 380 | 124, 124, 125 | 177, 165, 171 |
| 400 MB | Huge pages and 60 s retention stay on | **426**, 383, 396 | 133, 130, 133 | 173, 174, 177 |
| 8 GB | Switched (chosen) | 1,064, 1,001, 993 | 137, 135, 135 | 106, 101, 109 |
| 8 GB | Small pages and 2 s retention throughout | 883, 853, 866 | 132, 130, 130 | 110, 111, 119 |

Huge pages save 4% to 9% with ample memory. At the limit they save nothing, and broke it once.

`cache_oblivious:false` would save the extra page of each 64 KiB chunk, but jemalloc 5.3.0 rejects it in `malloc_conf`.

## Bursts that broke the limit

| Burst | Cause | Fix |
|---|---|---|
| Two requests of 63 MiB took a node of 300 MB to 365 MB; one of 500 MB reached 474 | A request exists in several copies, and the cache had nothing left to spill | A request holds at most an eighth of the limit |
| One request that removed 6 million items killed three of four nodes of 500 MiB, on every attempt | Every node built a sorted array, its sort buffer and a hash set of all removed IDs, about 60 bytes each by calculation | The filter keeps only the sorted IDs, and a round's size counts a removed ID once per node. The same run has no kill |

The guess had been that removals are the cheap direction. A single cutoff that expires a very large number of items is still
unbounded; splitting it needs rounds that expire only some shards.

## Disk

The first rule kept room for a second copy of all live data (2.25 times in all), because a round's deltas were deleted only
once every shard had a later checkpoint. By calculation it would have refused 3 million users and 20 million items on a 70 GB disk that they fit on.
Deleting each primary's deltas separately lowered the factor to 1.25 on 16 nodes.

A test that fills each node's tmpfs from outside then found three faults in turn:

| Symptom | Fix |
|---|---|
| A reserve of a sixteenth could not hold one node's new checkpoints beside a refused write | An eighth |
| A write was admitted into the released reserve, and its round could never store the deltas | Admission counts the reserve as used, and the backlog twice |
| The orphans of an abandoned checkpoint took the last space for two minutes, and those of failed rounds were never collected | On full disks, orphans are collected every failure timeout, also while rounds fail |

The reserve is an unlinked file, so that no tool copies it and a crash cannot leave it behind.
