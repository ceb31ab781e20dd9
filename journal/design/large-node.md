# One node of 32 threads

## Problem

Every benchmark had used 2 to 4 threads and requested snapshots. One node of 32 threads under the default schedule took 172 core-seconds at slice 0.01, and the aim was 50.
The changes have their own entries: [subtree-search](subtree-search.md), [seeded-bounds](seeded-bounds.md), [pacing](pacing.md), [item-load](item-load.md),
[initial-join](initial-join.md), [removals](removals.md) and [incremental-refit](incremental-refit.md). This entry has their sum.

## Result

`bench/large_node.py --slice 0.01 --snapshots 3`, alternating, on otherwise idle virtual machines of 32 EPYC cores. Every run verified 1,000 lists. The two directories were loaded at the
same time, so the load and the join are single runs that disturbed each other.

| AVX2 | 023653d | 2e5b840 |
|---|---|---|
| Core-seconds per snapshot | 184, 171, 191 | 103, 88, 89 |
| Rounds per snapshot | 7 to 12 | 3 to 4 |
| Largest lag, s | 0.87, 0.71, 0.87 | 0.66, 0.39, 0.41 |
| `KNN.SEARCH`, median, ms | 40, 42, 38 | 15, 10, 10 |
| Initial join, s | 464 | 261 |

The host withheld 288 s of CPU time during the run of 103.

| AVX-512 VNNI | 023653d | 291fc87 |
|---|---|---|
| Core-seconds per snapshot | 95.3 | 35.5, 35.3 |
| Rounds per snapshot | 6 to 7 | 2 |
| Largest lag, s | 0.68 | 0.33, 0.30 |
| `KNN.SEARCH`, median, ms | 41 | 8.9, 10.2 |
| Item load, s | 89.7 | 21.3 |
| Initial join, s | 289 | 117 |

The VNNI table has only three runs, in the order new, old, new, and a few small builds ran during the first. On that machine the figure is below 50, but the old
commit took 95 there and not 172, so the gain is 2.7 times where the aim implies 3.4. With AVX2 the gain is 2.1 times and the aim is missed. `KNN.SEARCH` takes about a quarter of its old time, and the aim was an eighth.

## A larger node

Slice 0.015 is the largest of which two data sets fitted the disk of the idle AVX2 machine. The runs alternated, and each verified 1,000 lists.

| | 023653d | 67a24c1 | Gain; aim |
|---|---|---|---|
| Core-seconds per snapshot | 240, 284, 279 | 129, 123, 124 | 2.2; 3.4 |
| Rounds per snapshot | 12 to 20 | 3 or 4, and 17 in the first after a restart | |
| Largest lag, s | 1.09, 1.27, 1.19 | 1.10, 0.41, 0.41 | |
| Item load, s (one run) | 137 | 23 | 5.9; 4 |
| Initial join, s (one run) | 856 | 398 | 2.2; 1.5 |
| `KNN.SEARCH`, median, ms | 54, 54, 56 | 20, 11, 13 | 4.3; 8 |
| Restart with 32 threads; with 2, s | | 22, 16, 17; 99 | 5.8; 8 |

The host withheld 244 s of CPU time during the first new run. A new coordinator knows no rate of writes, so it takes the first interval's items for a burst.

## Small nodes did not gain

Commits 023653d and 2d52386 alternated three times on idle VNNI machines of 8 cores, with 16 nodes of 2 threads and requested snapshots. The aim was 1.3 times fewer core-seconds on `overlapping`, and no slower workload. Both are missed, and
no profile was taken. With one round per snapshot, these nodes already searched in large batches, which is where a large node gained.

| Core-seconds per snapshot | 023653d | 2d52386 |
|---|---|---|
| `overlapping`, slice 0.01, on four machines | 42.6, 41.0, 41.6 | 41.2, 41.4, 41.7 |
| `separated`, 0.003 | 8.6, 9.5, 8.3 | 7.6, 7.4, 8.7 |
| `separated`, 0.004 | 9.7, 10.0, 9.6 | 9.2, 10.4, 9.9 |
| `uneven`, 0.001 | 10.1, 11.8, 9.9 | 11.2, 11.7, 14.2 |
| `uneven`, 0.003 | 14.0, 14.3, 14.5 | 13.6, 10.5, 12.1 |
| `isotropic`, 0.0003 | 13.2, 13.0, 13.4 | 13.8, 14.4, 14.9 |
| `isotropic`, 0.001 | 25.1, 25.5, 24.7 | 24.0, 25.8, 26.4 |
| 100,000 lookups per second, two series | 4.5, 4.3, 4.6; 3.5, 3.9, 3.8 | 3.8, 4.3, 4.5; 4.0, 3.8, 4.1 |

The two slowdowns at the smallest slices repeated on another machine. On `overlapping`, the network's bytes rose from 774 to 972 MiB per snapshot, the item load from 77 to 117 s, and the join from 239 to 273 s, with one failed call
and a second replan in it. Resident memory rose by 3 to 17%.

`uneven` at slice 0.002 took 22.3, 20.8 and 21.2 core-seconds on one node of 32 threads (on 8 cores) under the schedule, against 15.3, 15.6 and 14.7 on the 16 nodes. With 2M items, 1,500 user updates cost 1.41 to 1.51 times as much
with 32 threads as with 2; the old commit had 2.5 to 3.1, and the aim is 1.3.

## An hour of churn

Commit 90152e1 ran 120 snapshots at slice 0.02, the largest that fitted the disk, on the otherwise idle VNNI machine. `SNAPKNN_REFIT_TURNOVER=0.12` forced three refits of the balls and two of the items, the last of which was still running at the end.
The reverse table has no rebuild any more: its stripes are compacted in turn as lists change. The last snapshot's 1,000 lists were verified.

| Figure | Result |
|---|---|
| Core-seconds per snapshot: the first 24; all; the worst | 54; 61; 91 |
| Lag: median; p99; worst, s | 0.61; 1.03; 1.35 |
| The 99 snapshots of two rounds: median and worst lag, s | 0.64; 1.35 |
| The 21 snapshots of three rounds | 0.35; 0.56 |
| Item load; initial join, s | 41; 274 |
| `KNN.SEARCH`, median, ms | 10.4 |

The aim of 1 s was missed by 3%. The cutoff's round held just under the 0.4 s of predicted work from which another round runs, so that threshold is now 0.3 s. A third round costs about a tenth more CPU time. The hour was not repeated.
The later snapshots also cost more because of up to 3,700 refills each.

One minute of that hour, during the refit of the items, had this profile. The filter runs at the issue rate of `vpdpbusd` ([kernel.md](kernel.md)), and nothing else stands out, so a further gain needs fewer scanned pairs.

| Part | Share of the CPU time |
|---|---|
| The code filter, the boxes and the estimates | 42% |
| Walking the trees for them | 7% |
| The refit | 6% |
| The kernel's page clearing, scheduler and copies | 8% |
| Reading vectors | 3% |
| Copies and checksums | 5% |
| Functions below 1% each | the rest |
