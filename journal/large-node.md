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

## Not measured

Slice 0.03, the hour of churn, `uneven`, 16 nodes beside Faiss, and the tenth size on 38 machines. In one run on four nodes, a steady snapshot took 1.84 core-seconds against 1.59, so
small nodes may have become slower.
