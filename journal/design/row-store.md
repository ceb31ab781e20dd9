# Cold rows on disk

## Problem

A user with its 6.7 items and 4 ball copies took 11.6 KB, most of it float32 vectors that a round never reads. The target was 4 KB,
with the page cache included, and a damaged local file may cost time but no answer.

## A file mapping against explicit reads

`compare_file_reads --batches 60` (`bench/alternatives/file_reads`): random 256-byte rows of a 1 GiB file on ext4, in batches of 256.
The entries are microseconds per row in three runs, on a 32-core Zen 5 VM with a load average of 60 to 77.

| Method | Uncached, elapsed | Uncached, CPU | Cached, CPU | A read of a truncated file |
|---|---|---|---|---|
| `pread` | 132, 108, 137 | 41, 37, 45 | 2.1, 1.7, 1.7 | An error |
| **`posix_fadvise`, then `pread`** | 13.1, 13.2, 13.4 | 8.9, 8.2, 9.2 | 2.6, 2.2, 2.8 | An error |
| A mapping | 123, 118, 129 | 47, 41, 48 | 0.18, 0.16, 0.22 | `SIGBUS` |
| `madvise`, then the mapping | 11.7, 11.8, 12.6 | 10.9, 11.3, 12.1 | 1.4, 1.3, 1.4 | `SIGBUS` |
| io_uring | 13.0, 12.2, 16.7 | 9.3, 10.7, 11.2 | 2.1, 2.7, 2.3 | An error |
| io_uring with `O_DIRECT` | 13.9, 14.3, 14.7 | 6.1, 7.4, 7.0 | 6.2, 6.5, 7.1 | An error |

Batching is worth 10 times, and the interface hardly matters. I had expected io_uring to halve the CPU time. It saves a fifth only with
`O_DIRECT`, which then pays for every row that was written a moment ago. A mapping is 10 times cheaper for cached rows, but only without
the hints that cold rows need, and the reader cannot tell which case it has. It also turns a failed read into a signal, cannot verify a
checksum once per load, and leaves the choice between lists and vectors to the kernel. So hot rows live on the heap, and cold ones are
read with `pread`. The comparison is of the reads alone; the engine was not built on a mapping.

With every ball in the file and the file in the page cache (`join_benchmark overlapping --cache-budget 0`), a match took 1.36 s instead
of 0.99 s, in single runs.

## Choices

| Choice | Reason | Rejected |
|---|---|---|
| A chunk is in memory or in the file, never both | Edits need no dirty flag, and erasure has one copy to find | A clean copy on disk saves a write per eviction |
| Checksums in memory, 4 bytes per spilled row | An unsynced write can be lost, and the old row's checksum on disk would still match | Checksums beside the rows, which would also make rows straddle pages |
| One atomic word per chunk for pins, lock and read count | Pins are 10% of `VisitRows`; 83% is its prefetch instruction | A lock per store starves the evictor under 32 readers |
| Spilled rows are read singly | A full-size round edits 0.8% of the lists, so loading chunks would read 32 times as much | Loading on a miss |
| A table of 12 tags and values per cache line | Any size, no tombstones, and no second copy of the IDs | `flat_hash_map` takes 19 to 39 bytes per entry |

## What a real limit showed

The first version passed its tests and failed under a cgroup: 4 nodes, 750,000 users, 5M items and 850 MB per node.

| Observation | Cause | Change |
|---|---|---|
| The snapshot after each storm stalled for 7 to 16 s | Erasures, loads and hole punching held the cache's mutex | No I/O under the mutex; holes only where rows must be erased |
| Storms had 8 to 16 s of lag | New lists went into the free slots of spilled chunks, one random write each | A store may skip such chunks until a third is free, and then loads them whole |
| Lookups had a p99 of 19 ms for minutes after the initial join | The item vectors' read counts were in the thousands, with a half-life of 10 s | At most 16 reads count per second, and the half-life is 3 s |

These three were changed together, so their own gains are not known.

## The cache on a large node

A node of 25M users has about 3.2M chunks, of which 900,000 are resident. `store_benchmark` builds that with chunks of 64 bytes and a file that stores nothing.
The reload uses 2 GiB of real 44 KiB chunks, a real file and a memory cgroup of 2.6 GB. These are three alternating runs on a VM of 8 AMD EPYC cores, whose host was busy.

| | Before | With ranked queues |
|---|---|---|
| An allocation that evicts, on 32 threads: p99.9, ms | 33, 39, 47 | 3.3, 3.7, 1.4 |
| The longest one, ms | 385, 287, 367 | 10, 6.7, 4.4 |
| One `RebalanceChunks`, CPU ms | 207, 162, 182 | 145, 178, 123 |
| Chunks reloaded per second, 1 thread | 904 (one run; the limit was 1,024) | 3,750, 2,990, 3,620 |
| The same on 8 threads | | 7,450, 7,260, 7,240 |

- **The stalls.** The selection of victims scanned all resident chunks under the mutex, and ran again in each second. The aging pass released the mutex after 256 chunks and took it again at once, so a waiter rarely
  got it. Each chunk is now in the queue of its rank, and the pass prefetches its next 128 chunks while the mutex is free. The two were changed together.
- **The reload** runs until its second is over, on one thread per four compute threads. Eight threads read 330 MB/s and write as much, with three cores busy. The 780,000 chunks of a large node's primary lists would
  return in 105 s on this virtual disk instead of 13 minutes (extrapolated), the most-read ones first.
- **Other fixed rates.** Free space beyond a quarter of the file was returned at 16 runs per second, or over the erasure period of up to an hour, and one run could be the whole file. It is now returned at once, in runs of 64 extents.
- **The aging pass remains**, at about 0.15 cores, and a shortcut for idle chunks gained nothing measurable. A flag that readers set would make it follow the reads, but adds a cache miss to lookups without a
  memory limit, so it was not built. Neither was the eviction of the coldest of a few random chunks, which misses rows of low priority when those are rare.

The first reload on 8 threads was killed for lack of memory. The benchmark uses glibc's allocator, and passes with `MALLOC_ARENA_MAX=1`. A node uses jemalloc with two arenas, and purges them near its limit.
