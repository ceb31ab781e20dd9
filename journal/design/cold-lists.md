# Lists with a cold part

## Problem

A list has about 82 entries, but a lookup reads only the best 50. The engine keeps each whole list in one spillable row ([engine-rows.md](engine-rows.md)), so
the reserve takes memory that could serve lookups.

## Designs

`bench/alternatives/cold_lists` has both. With an unlimited budget, either one keeps everything in memory.

| Layout | In a row of high priority | Elsewhere |
|---|---|---|
| Whole (the engine's) | The list | Edits of a spilled list collect in a 128-byte patch |
| Split | The *head*: 50 entries and a margin. With a margin of 2 it has 50 to 54 entries, in 896 bytes | The *tail* is a row of low priority. Three of its edits wait in 56 bytes of memory, which count toward the budget |

A split list reads its tail only when its head falls below k entries, or when a fourth edit of the tail arrives.

## Method

**This is a benchmark of one node's lists, not a patched engine.** Both layouts use the engine's `UserShard` and `RowCache`, with a real file. The page cache is dropped before each round
and each simulated second. Every lookup, and finally every whole list, is compared with a plain copy.

The node has 187,500 primary users, its share of scaled 0.01 on 16 nodes. Each list gets ten edits on average before the measurement. A steady snapshot removes 768 entries and adds as many,
and the window edge removes 15,375. Each snapshot is followed by 7,500 lookups with scores, of uniformly drawn users or by Zipf's law with exponent 1.

```sh
ninja -C build/release compare_cold_lists
for budget in 10000 1300 1000 700; do
  build/release/compare_cold_lists --budget $budget
  build/release/compare_cold_lists --budget $budget --margin 2
done
build/release/compare_cold_lists --budget 1300 --margin 10
```

Budgets and resident bytes are per user, and the other figures are per snapshot. Times are medians of three alternating runs on a 32-core machine with a shared virtual disk, at a load of 60 to 90.
The counts were the same in every run. The 99th percentiles that include disk reads varied by up to 9 times between runs.

## Edits

| Budget | Layout | Resident bytes | Steady: disk reads | Written MB | CPU ms | Edge: disk reads | Written MB | CPU ms |
|---|---|---|---|---|---|---|---|---|
| Unlimited | Whole | 1,593 | 0 | 0 | 2.0 | 0 | 0 | 13 |
| Unlimited | Split, margin 2 | 1,505 | 0 | 0 | 2.6 | 0 | 0 | 19 |
| 1,300 | Whole | 1,299 | 300 | 0.04 | 5.5 | 2,800 | 0.05 | 55 |
| 1,300 | Split, margin 2 | 1,299 | 77 | 0.05 | 4.5 | 720 | 0.43 | 32 |
| 1,300 | Split, margin 10 | 1,299 | 69 | 0.03 | 4.2 | 580 | 0.27 | 33 |
| 1,000 | Whole | 999 | 660 | 0.11 | 11 | 6,400 | 1.0 | 93 |
| 1,000 | Split, margin 2 | 999 | 190 | 0.09 | 6.4 | 1,800 | 0.9 | 48 |
| 700 | Whole | 699 | 1,000 | 0.19 | 14 | 9,800 | 2.0 | 120 |
| 700 | Split, margin 2 | 699 | 1,400 | 0.16 | 14 | 13,000 | 1.7 | 130 |

## Lookups

A lookup is *blocked* if the engine would pass it to a storage thread. The latencies omit that handover and the network. The CPU time includes the cache's rebalancing and the comparison with the copy.

| Budget | Layout | Uniform: disk reads | Blocked, % | CPU ms | p50, µs | p99, µs | Zipf: disk reads | Blocked, % | p99, µs | After the edge: disk reads | p99, µs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Unlimited | Whole | 0 | 0 | 27 | 1.8 | 3.1 | 0 | 0 | 2.9 | 0 | 2.8 |
| Unlimited | Split, margin 2 | 0 | 0 | 19 | 1.3 | 2.3 | 0 | 0 | 2.1 | 0 | 2.2 |
| 1,300 | Whole | 1,400 | 22 | 100 | 2.7 | 180 | 880 | 17 | 190 | 1,400 | 410 |
| 1,300 | Split, margin 2 | 0 | 0 | 26 | 1.6 | 3.0 | 0 | 0 | 2.9 | 0 | 4.3 |
| 1,300 | Split, margin 10 | 0 | 0 | 24 | 1.4 | 2.5 | 0 | 0 | 2.7 | 0 | 22 |
| 1,000 | Whole | 3,100 | 46 | 180 | 4.7 | 390 | 1,900 | 39 | 460 | 3,200 | 820 |
| 1,000 | Split, margin 2 | 0 | 0 | 26 | 1.6 | 3.1 | 0 | 0 | 3.2 | 0 | 2.3 |
| 700 | Whole | 4,600 | 66 | 260 | 76 | 960 | 2,800 | 60 | 860 | 4,800 | 480 |
| 700 | Split, margin 2 | 2,800 | 39 | 180 | 3.2 | 370 | 1,700 | 37 | 270 | 2,800 | 330 |

## Findings

- **The split layout is better whenever the primaries' lists do not fit.** It serves every lookup from 1,000 bytes per user, where whole lists need 1,593. At 1,000 bytes, a steady snapshot
  and its lookups take 190 disk reads instead of 3,700, and a sixth of the CPU time.
- With ample memory, its edits take 1.3 to 1.5 times the CPU time. Once the heads spill, its edits read more than those of whole lists, because they may need two rows.
- A margin of 10 saves only 10% to 20% of the tail reads, so the smallest row that holds k entries is the right head.
- Whole lists stayed within a p99 of 1 ms at every budget, in the median run. What they lose is CPU time and disk reads: at 1,000 bytes, 0.16 core-seconds per node and snapshot.
- The guess had been that skewed lookups would keep the popular users' lists in memory. They saved only 38% of the reads, because the cache moves chunks of 32 unrelated lists.
- More lookups of whole lists were blocked than read the disk, because a list with a patch was blocked even if its row was resident. The engine now applies a resident patch at once.
  At 1,000 bytes, that lowered the blocked share from 46% to 41%, and from 39% to 25% with Zipf's law. The tables precede this change.

## Decision

The engine still uses whole lists. The split layout would free about 600 bytes per user, 15% of a 4 KB budget, so it is the next step toward 2.5 KB. It is not in the engine because the
benchmark omits four things that the engine needs, all of which would add to its cost:

- Tails have no undo records, which an aborted round and a checkpoint need.
- A delta names a removed entry by its index in the list, which is unknown without reading the tail. The stored format would have to name IDs.
- Early refills and the shrinking of balls need a list's exact length. The reverse table has false positives, so a waiting removal may remove nothing.
- A rebuild of the reverse table and a checkpoint would read every tail from the disk. A viral burst, which replaces most of a head, was not measured.
