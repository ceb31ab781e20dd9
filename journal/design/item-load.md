# Load items on all threads

## Problem

One node of 32 threads kept 2 cores busy while it loaded items. Three operations also grew with the node: the first publication, the growth of an ID table or a row array, and a zero user's search.

Unless stated, figures are from a virtual machine of 8 AMD EPYC cores and 32 GiB, with
`snapknn bench --nodes 1 --threads-per-node 32 --users 100 --items N`. Repeats there differ by up to 20%. The report has the load's time in each phase.

With 6M items, the 29 s of the load were: match 10.0, route 7.3, resolve 5.2, finish 3.0, publish and commit 1.9, scatter 1.8. The event loop used 0.05 cores and the generator 0.2, so the
first guesses, the front end and `bench` itself, were wrong. Weighting each sample of `perf` by the inverse of the running threads showed that **54% of the wall time was one thread clearing pages**.
A fresh page of this machine costs a fault of its host, about 4 s per GB. Each round copied all of its vectors into one new buffer five times on one thread. Rows then filled the freed buffer, so the next
copy needed fresh pages again. The serial sections thus faulted in nearly all of the node's memory.

## Roofline

An item costs 7 to 9 µs of CPU time: about 3 for the page faults of its 700 resident bytes, 2.5 for its place in the code tree, 1 for copies, and 1 for the generator. That is 1 µs on 8 cores and 0.25 µs on 32.
Its 272 bytes are written as a log segment, read again, and written as a delta. The read and the second write do not overlap with the round's other steps, and take about 0.4 µs.

## Changes

Each row includes those above it, and is one run.

| Change | Items | Seconds |
|---|---|---|
| Commit 023653d | 10M | 45.0 |
| The steps pass pointers instead of copying a round. Tasks route the items, and hash, copy and register the index's rows | 10M | 31.6 |
| Blocks of 8 MB or more have their own arena, and no arena releases them at once. Four deltas are stored at once | 10M | 24.5 |
| Rounds of 256 MiB instead of 32 (32 MiB per four threads) | 10M | 19.6 |
| The resolve step sorts operations into shards in parallel. No gain was measurable on 8 cores | 16M | 35.0 |
| The batches of an insertion grow with the index, up to 32,768 rows per thread | 16M | 29.8 |
| The same code later, with 4 and with 16 storage threads. The scatter and the finish took 4.4 and 3.8 s | 10M | 16.2, 17.1 |

After the first change, the page faults merely moved to the next serial allocation, the encoding of a segment: the finish step rose from 0.5 to 0.9 µs per item. The separate arena ends that, because rows
can no longer fill its buffers. With the large rounds, retention alone gave 24.3 s, and the arena 19.6.

`oversize_threshold:0` had never applied to jemalloc's first arena, which released a freed block of 32 MB at once. `lg_extent_max_active_fit` of 3 and 1, meant to stop the splitting of large free blocks,
gave 33.6 and 45.1 s against 31.6, and 0.7 and 1.7 GB more memory. Keeping oversize blocks for 60 s added 90 MB to each small node for a minute after a load, so they are kept for 5 s.

## Results

| | Commit 023653d | Now |
|---|---|---|
| 20M items, alternating, seconds | 83.9, 72.2, 78.7 | 37.0, 33.0, 30.3; with the retention of 5 s, 31.2 |
| Their core-seconds | 207, 174, 190 | 180, 164, 148; 156 |
| Resident GB right after the load | 14.1, 14.3, 14.2 | 14.8, 14.7, 14.8; 14.6 |
| 30M items, one run | 153.1 | 47.9 |
| `snapknn import --wait` of 8M items in a .npy file, one run | 44.0 | 13.1; with `--connections 8`, 11.7 |
| 4M items on four nodes of 2 threads, `uneven`, one run | 12.5 | 11.3 |

On 32 cores that also ran other work, 20M items took 21.6 s and 212 core-seconds, so 10 cores were busy. The phases were: match 8.8, finish 4.6, scatter 3.4, publish and commit 2.0, resolve 1.5, route 0.8.
The old code was not timed on that machine. The totals also include the changes to the index of the same period.

## Work that grew with the node

One item index under `inner_product` received 30M `overlapping` items in rounds of 100,000, with 8 threads.

| | Commit 023653d | Now | How |
|---|---|---|---|
| Append and commit, µs per row | 1.87, 1.20 | 0.49, 0.47, 0.54 | Tasks copy 2 MB each, so that two threads rarely fault on one huge page. Each task owns some stripes of the ID table |
| The slowest append, ms | 1,755, 2,074 | 121, 110, 127 | 256 stripes that grow by different factors, and paged arrays |
| The first publication, ms | 6,336, 6,867 | 590 | Each task owns ranges of rows |
| A zero user's search, ms | 763, 913 | 0.59, 0.50, 0.37 | A lower bound of the IDs in each range of 1,024 rows |

The first parallel publication took 1,548 and 2,004 ms. It changed unshared entries with atomic operations, without prefetching, and left the 4% of shared entries to one thread. Now every task reads the whole list and takes its own rows.

Extendible hashing with pages of a fixed size would also bound a rehash. It was not built, because its load of 50% to 100% needs 6 to 13 bytes per entry instead of 6 to 9.

## What remains

- The scatter and the finish wait for the disk, for 8 of the 21.6 s on 32 cores. Reading the next round's segments during the current round would hide about 3 s.
- About 0.1 µs per item of the match is serial: finding copies, listing the new entries, and grouping the rows by leaf.
- A leaf is sorted whenever a sixth of it is new, although no search runs during an item load. Sorting is about 15% of the CPU time.
- An index removes rows on one thread. That work follows the changes.
- At each cutoff, an item shard reads one expire time and one bitmap word per 64 rows, which is 1.3 MB for a shard of a target node.
