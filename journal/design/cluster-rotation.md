# Principal components per cluster

## Problem

Each topic of `separated` spans its own 12 dimensions, so the index's global components pruned nothing inside a topic. A search compared 80% to 100%
of its topic's codes, and the full-size initial join was extrapolated to 1M to 2M core-seconds.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| 16 or 32 Householder reflections | A dense matrix | Memory and time are linear in the dimension: 16 KB at 64, and 0.5 MB instead of 8 MB at 1,024 |
| Float64, with one rounding per coordinate | Float32 | The error is that of the float32 subtraction that it replaces, so no margin grows |
| Fit when a cluster becomes large, and encode its rows again | Fit with the clusters | The training sample has 16 rows per cluster, and a large index is not refitted for growth. Each cluster pays once, for about 65,536 rows |
| Measure the gain on held-out rows | On the fitted rows | In many dimensions, noise alone would pass the test |
| Rotate a query twice, to choose its scale and to encode it | Keep the rotated queries | It needs no buffer, and is a small part of a scan of 65,536 rows |

## The first version was slower

On one of 4 nodes at slice 0.03, the scanned share of the initial join rose from 1.17% to 3.69%, and the time from 6.5 to 7.0 core-seconds. I had assumed that
a topic is a cluster. In fact, farthest-first traversal stops at nearly twice the number of topics, here 1,564, and spends the excess on the largest topics.
Their fragments overlap, so they failed the test for separate groups, and the largest topic, with a tenth of the rows, went to the background cluster. Rotating that
cluster then lost the boxes that had kept the other topics' queries out.

So the background cluster is never rotated, and the fit merges connected fragments unless the result is much wider than a typical group. That exception keeps
the cells of data with few dimensions. The same node then had 806 clusters and 7 rows in the background, scanned 0.31%, and took 2.9 core-seconds.

## The rotation's own gain

An 8-core Zen 5 VM, whose times scatter by up to 1.5 times between runs. One index holds topics of all these sizes. The entries are the best of three searches of 1,024
users on one thread with a limit of 50, without and with the rotation.

| Rows of the topic | Microseconds per user | Scanned share | Reads per user |
|---|---|---|---|
| 25,000 | 62, 52 | 100%, 73% | 61, 73 |
| 85,000 | 77, 66 | 100%, 53% | 64, 81 |
| 325,000 | 125, 90 | 99%, 38% | 67, 83 |
| 1.3M | 258, 129 | 89%, 21% | 69, 97 |
| 5.1M | 778, 221 | 90%, 10% | 72, 101 |
| 20M | 2,718, 572 | 80%, 6% | 77, 117 |

The variance now lies in 12 coordinates, so the scale is about twice as coarse, and more vectors are read. In another run, topics below 100,000 rows gained nothing.
Hence the threshold of 65,536 rows.

## The initial join

`join_benchmark separated --threads 8 --phases initial --snapshots 3` searches one node's share of 65,536 users. The entries are core-seconds on the same VM, from one
process per version. The new version also has the search by subtree. All checksums were equal.

| Nodes and slice | Items of the node | 023653d | Now |
|---|---|---|---|
| 12, 0.01 | 1.6M | 0.67, 0.66, 0.64 | 0.58, 0.55, 0.54 |
| 12, 0.03 | 5.0M | 1.86, 1.71, 1.70 | 0.76, 0.77, 0.79 |
| 12, 0.1 | 16M | 3.95, 3.63, 3.51 | 1.36, 1.29, 1.35 |
| 384, 1, region 0 | 5.1M | 0.57, 0.50, 0.49 | 0.12, 0.12, 0.12 |
| 384, 1, region 77 | 5.1M | | 0.14, 0.14 |

These extrapolations to the full size cover only the index's searches, with resident vectors:

| Method | Before | Now |
|---|---|---|
| 12 nodes, by the power law through the last two sizes (exponents 0.62 and 0.47) | 840,000 | 220,000 |
| 12 nodes, by the times per topic size above, summed over the 1,000 topics | 620,000 | 180,000 |
| 384 nodes like region 0 or 77, home searches | 880,000 | 210,000 to 250,000 |
| The same with the searches in other regions (`--phases remote`) | | 310,000 to 440,000 |

The benchmark's batches are far smaller than those of a real join, which overstates the last two rows.

On small indexes, three alternating runs on one thread showed no loss beyond the scatter. At slice 0.001, `separated` took a median of 0.62 core-seconds to match instead
of 1.15, and 0.72 to search instead of 1.04. `overlapping`, which gets no rotation, took 1.67 instead of 1.54, and 1.82 instead of 1.92.

## What is left

A scale per coordinate would remove the extra reads, but the kernel's squared lengths assume one scale. The box covers 8 of a topic's 12 dimensions.
