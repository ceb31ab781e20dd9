# Partitioning: which node an item and a ball meet on

## Problem

Every new item must meet every ball that may contain it, and sending each item to each node is too costly. The
textbook answer gives each node one Voronoi cell and copies balls to the cells that they cross. In 64
dimensions that is a broadcast of the balls: on GloVe a ball crosses 498 of 500 regions.

## Schemes considered

The papers are known from the design study's summaries and were not reread.

| Scheme | Copies of an item / a ball | Result |
|---|---|---|
| Broadcast the items (G = 1) | P / 1 | Measured below |
| One region per node (G = P), as in PGBJ | 1 / up to P | Measured below; best only on `separated` |
| Route an item to the nodes whose balls' covering spheres contain it | up to P / 1 | Not built: 490 to 500 of 500 nodes on three of four real sets in the design study |
| A random grid, as in 1-Bucket-Theta | sqrt(P) / sqrt(P) | Safe on any data, but prunes nothing; equals the `isotropic` rows for G = sqrt(P) |
| Hashing by LSH or a space-filling curve | | Not exact |
| Regions with a margin, and one more group for the items inside the margins | | Not built: every ball would also be in that one group |
| **Voronoi regions served by groups, with G chosen by cost** | P / G and at most G | Chosen: it contains the first, second and fourth as settings |

## Offline measurements

`build/release/evaluate_plans DATA --baselines`, with 2M synthetic or 297k GloVe items and balls of 100. The
plan is measured on 4,096 users that it has not seen. A search's bound comes from its home region alone, as in
the engine. Each entry is **item copies / ball copies / nodes per search**. A skew is the busiest node over the
mean: **pairs / memory**, where a region's pairs are its items times its balls, before a node prunes locally.

| Data | P | G = 1 | G = sqrt(P) | G = P | Planner | Skew of sqrt(P), P, planner |
|---|---|---|---|---|---|---|
| `separated` | 16 | 16.0 / 1.0 / 16.0 | 4.0 / 1.0 / 4.1 | 1.0 / 1.2 / 1.2 | G = 8: 2.0 / 1.1 / 2.1 | 1.15 / 1.08, 1.30 / 1.10, 1.20 / 1.09 |
| `separated` | 64 | 64.0 / 1.0 / 64.0 | 8.0 / 1.1 / 8.6 | 1.0 / 1.6 / 1.6 | G = 32: 2.0 / 1.3 / 2.6 | 1.26 / 1.12, 2.20 / 1.23, 1.68 / 1.09 |
| `separated` | 500 | 500.0 / 1.0 / 500.0 | 22.7 / 1.2 / 26.4 | 1.0 / 5.8 / 6.2 | G = 215: 2.4 / 2.4 / 6.9 | 1.24 / 1.07, 5.16 / 2.76, 2.98 / 1.59 |
| `separated` | 1000 | 1000.0 / 1.0 / 1000.0 | 31.2 / 1.3 / 40.6 | 1.0 / 9.7 / 12.1 | G = 380: 2.7 / 3.7 / 14.1 | 1.81 / 1.11, 7.67 / 3.75, 3.03 / 1.45 |
| `overlapping` | 16 | 16.0 / 1.0 / 16.0 | 4.0 / 3.7 / 15.0 | 1.0 / 14.4 / 14.6 | G = 4: 4.0 / 3.7 / 15.0 | 1.05 / 1.02, 1.07 / 1.05, 1.05 / 1.02 |
| `overlapping` | 64 | 64.0 / 1.0 / 64.0 | 8.0 / 7.3 / 59.1 | 1.0 / 55.3 / 56.5 | G = 8: 8.0 / 7.3 / 59.1 | 1.07 / 1.03, 1.16 / 1.13, 1.07 / 1.03 |
| `overlapping` | 500 | 500.0 / 1.0 / 500.0 | 22.7 / 19.6 / 451.8 | 1.0 / 396.8 / 416.3 | G = 22: 22.7 / 19.6 / 451.8 | 1.09 / 1.04, 1.41 / 1.16, 1.09 / 1.04 |
| `overlapping` | 1000 | 1000.0 / 1.0 / 1000.0 | 31.2 / 28.3 / 898.1 | 1.0 / 761.5 / 809.6 | G = 32: 31.2 / 28.3 / 898.1 | 1.10 / 1.05, 1.88 / 1.19, 1.10 / 1.05 |
| `isotropic` | 16 | 16.0 / 1.0 / 16.0 | 4.0 / 4.0 / 16.0 | 1.0 / 16.0 / 16.0 | G = 4: 4.0 / 4.0 / 16.0 | 1.01 / 1.01, 1.08 / 1.02, 1.01 / 1.01 |
| `isotropic` | 64 | 64.0 / 1.0 / 64.0 | 8.0 / 8.0 / 64.0 | 1.0 / 64.0 / 64.0 | G = 8: 8.0 / 8.0 / 64.0 | 1.03 / 1.02, 1.20 / 1.02, 1.03 / 1.02 |
| `isotropic` | 500 | 500.0 / 1.0 / 500.0 | 22.7 / 22.0 / 500.0 | 1.0 / 500.0 / 500.0 | G = 22: 22.7 / 22.0 / 500.0 | 1.06 / 1.03, 1.35 / 1.00, 1.06 / 1.03 |
| `isotropic` | 1000 | 1000.0 / 1.0 / 1000.0 | 31.3 / 32.0 / 1000.0 | 1.0 / 1000.0 / 1000.0 | G = 32: 31.3 / 32.0 / 1000.0 | 1.09 / 1.02, 1.55 / 1.00, 1.09 / 1.02 |
| GloVe | 16 | 16.0 / 1.0 / 16.0 | 4.0 / 4.0 / 16.0 | 1.0 / 16.0 / 16.0 | G = 4: 4.0 / 4.0 / 16.0 | 1.02 / 1.01, 1.06 / 1.02, 1.02 / 1.01 |
| GloVe | 64 | 64.0 / 1.0 / 64.0 | 8.0 / 8.0 / 63.9 | 1.0 / 63.9 / 63.9 | G = 8: 8.0 / 8.0 / 63.9 | 1.05 / 1.02, 1.09 / 1.01, 1.05 / 1.02 |
| GloVe | 500 | 500.0 / 1.0 / 500.0 | 22.7 / 22.0 / 499.0 | 1.0 / 498.1 / 498.7 | G = 22: 22.7 / 22.0 / 499.0 | 1.06 / 1.04, 1.36 / 1.01, 1.06 / 1.04 |
| GloVe | 1000 | 1000.0 / 1.0 / 1000.0 | 31.3 / 31.9 / 998.0 | 1.0 / 995.7 / 998.0 | G = 32: 31.3 / 31.9 / 998.0 | 1.05 / 1.02, 1.67 / 1.00, 1.05 / 1.02 |

Harder variants of `separated` on 500 nodes:

| Variant | G | Item copies / ball copies / nodes per search | Skew |
|---|---|---|---|
| 400k items, so that the smallest topics hold little more than one ball | 215 | 2.4 / 6.7 / 20.6 | 2.10 / 1.48 |
| Zipf exponent 1 | 215 | 2.3 / 7.2 / 23.8 | 3.02 / 1.94 |
| 5% sparse users | 250 | 2.0 / 17.1 / 34.7 | 1.85 / 1.62 |
| 10% sparse users | 137 | 3.7 / 17.7 / 65.4 | 1.39 / 1.29 |

No G reduces a search's reach on data that does not prune. The pair skew of 3 on `separated` is partly
deliberate: at this scale an item's pairs cost less than its delivery, and the planner weighs both.

## Attempts

All on 500 nodes.

**Tighter bounds: little gain.** The guess was that the bisector bound is loose, since a ball's true neighbors
lie in few regions. `build/release/compare_joint_bisectors DATA` (bench/alternatives/joint_bisectors) projects
the user onto the intersection of several half-spaces, which approaches the exact distance to the cell. Regions
crossed, of 22, with 352 cells:

| Data | 1 bisector | Best of 8 | 8 jointly | 64 jointly |
|---|---|---|---|---|
| `separated` | 5.7 | 5.7 | 5.7 | 5.7 |
| `overlapping` | 19.6 | 19.1 | 18.9 | 18.4 |
| GloVe | 21.9 | 21.9 | 21.9 | 21.9 |
| Fashion-MNIST | 9.7 | 9.1 | 8.9 | 8.6 |

So the balls really do cross those cells, in parts where no item is. Only a bound that knows where the items are
could use that, and a resident copy must also cover future items. In the engine's own code, 8 pivots cut the
copies by 1% to 10% and took 4 times as long (18 µs against 4 on `separated`). It uses one.

**More cells: all or nothing.** With 352 k-means cells, most of `separated`'s 1,000 topics have no centroid and
are scattered over many cells. At G = 109, the planner's estimate was 17.8 copies and 86 nodes per search,
against 2.7 and 13 with 1,778 covering cells. On `overlapping` and GloVe the covering cells gain nothing (19.7
copies against 19.4) and take 4 times as long to search. So the planner builds both sets and compares their
costs, which also makes routing cheap when nothing prunes.

**Farthest-first against k-means from a random start**, with about 1,770 cells and 400k items: 7.6 against 13.7
copies, and 24.8 against 32.1 nodes per search. A random start spends its centroids on the large topics.

**Sizing groups by pairs alone.** The first version did. The largest topic then got most of the nodes, and each
of its searches reached them all. Counting a fixed cost per item beside its pairs, together with the next
change, lowered the nodes per search from 11.0 to 6.9 at 2M items, from 24.8 to 20.6 at 400k, and from 35.8 to
23.8 with exponent 1. The two were not measured apart. With many users the pairs dominate again.

**Skew as a factor of the cost.** With sparse users, searches are a large cost that G does not change, so 5% of
skew outweighed a whole item copy: with 10% of them the planner chose G = 109 and 4.6 item copies. As an added
term it gives G = 137 and 3.7.

**Stopping the traversal at the true topic count** (1,010 instead of 1,280) gave 16.7 instead of 21.2 nodes per
search at 400k items. The surplus centroids probably split small topics, which leaves a home region with fewer
than 100 near items. That count is knowledge of the benchmark, so it was not adopted
until a cluster showed 29.4 nodes per search with relays, above the limit of 25. The traversal now stops at the
last sharp drop of the covering radius. A drop of 20% in one step missed it on one seed of three, where it took
three steps, and stopped at an early drop instead: 63 nodes per search. With a window of 8 steps, and the first
quarter ignored, three seeds went from 20.8, 21.3 and 19.4 to 16.3, 16.3 and 16.2, and the cluster to 16.7. At 2M
items it changes the copies little, but locates an item in 1.1 µs instead of 1.6 on 16 nodes. The tables above
predate it.

**Half as many cells in large clusters** saved a quarter of the routing time, and changed the search reach by
about one node either way, but raised the memory skew from 1.42 to 1.80 in one of three runs. Not adopted.

**Rounding margins.** The property test fails in 14 of 21 cases without the float32 margin, and in 1 without the
float64 margin.

## On a running cluster

64 node processes, `--scaled 0.0002 --inserts 2000 --user-updates 300 --region-count G`, one run each, shortly before the
[baseline](baseline.md). Each entry is **item fan-out / nodes per search / ball copies / MB per snapshot**. The fan-out counts the log,
the shard and the deltas too, which add five copies at every G.

| Data | G = 1 | G = 8 | G = 64 | Planner's G |
|---|---|---|---|---|
| `isotropic` | 68 / 63 / 1 / 54.4 | 12.9 / 63 / 8 / 27.7 | 6.0 / 63 / 64 / 48.4 | 8 |
| `overlapping` | 68 / 63 / 1 / 54.6 | 12.9 / 59 / 7.5 / 24.6 | 6.0 / 58 / 57.7 / 26.6 | 8 |
| `separated` | 68 / 63 / 1 / 54.4 | 12.9 / 13.4 / 1.7 / 19.1 | 6.0 / 4.4 / 4.1 / 14.7 | 32: 7.0 / 6.1 / 3.0 / 15.2 |
| GloVe | 68 / 63.7 / 1 / 56.5 | 12.9 / 62.8 / 8.0 / 27.5 | 6.0 / 62.8 / 63.9 / 33.4 | 8 |

G = sqrt(P) halves the broadcast's bytes where nothing prunes, with an eighth of the ball copies of G = P.

## Spending spare memory on regions

A ball copy now needs 112 resident bytes, so more regions are affordable. On `overlapping` at slice 0.002 with 16 nodes, one simultaneous pair
of runs gave these figures.

| Regions | Copies per ball | Scanned pairs | Core-seconds per snapshot | Resident GiB |
|---|---|---|---|---|
| 4 | 3.72 | 6.00e10 | 21.9 | 8.36 |
| 8 | 7.27 | 5.75e10 | 20.1 | 9.25 |

That is half of the 15% that [the second index](kernel.md#more-regions-trade-memory-for-time) had shown. In `join_benchmark`, one node with 16
regions was no faster than one with 8. So the planner stops at twice the grid's copies, and its exponent is fitted to this one pair.

The rule was measured again to decide whether it should go: slice 0.001, 16 nodes of one thread on 8 cores, alternating runs with `--region-count`.

| Regions | Core-seconds per snapshot | Scanned pairs | Resident GB |
|---|---|---|---|
| 4 | 17.6, 18.0, 15.9 | 2.97e10 | 6.4, 6.3, 6.5 |
| 8 | 16.5, 16.2, 14.4 | 2.90e10 | 6.8, 6.9, 6.9 |

It saves 6% to 10% of the CPU time for 7% more memory, so it stays. The scanned pairs fall by only 2%, so the saving is not mainly in their count. The 12 target nodes have
no spare memory, so it does not apply to them. A plan may spend the spare memory up to the limit, and one lost node would then have replaced the regions. The copies'
own memory now counts as spare in that test.

## Balancing items and work

On 38 machines, the initial join on `separated` data kept 25% of the cores busy, and some groups finished a step in a fifth of the time
of others. Cells were packed by the larger of their shares of the items and of the work. A popular topic has far more work per item than a
small one, so its regions got twice the mean work, and the others half. A region now has two capacities, and is filled up with light cells.

| 38 nodes, three seeds | By the larger share | By both |
|---|---|---|
| Scanned pairs of the busiest node / the mean, estimated from topic sizes | 1.90, 2.06, 1.91 | 1.42, 1.39, 1.29 |
| Copies per ball | 1.11, 1.09, 1.11 | 1.30, 1.26, 1.34 |

These come from the planner alone; the cluster was not run again. The fixed cost of an item then rose from 50,000 to 400,000 pairs, to match
the 92 µs that a `separated` snapshot takes per new item, so small clusters still pack mostly by items. The remote searches of a split
topic still run on its few groups while the others wait.

[The initial join](initial-join.md#balance) later replaced the fixed cost per item by one per user, and scaled the pairs to the measured pruning.
