# Cones

## Problem and first counts

On trained embeddings the boxes prune little. A k-means cell with the unit axis c offers another bound: x -> (x.c, |x - (x.c) c|) never increases a distance.
A prototype searched `flat` about 2 times faster with it, `overlapping` 0.7 times as fast, and GloVe 0.8 times. So the question was whether embeddings of interactions behave like `flat`.

The data is implicit ALS (64 factors, confidence 21, regularization 1, 5 iterations) on the Amazon-book training split of LightGCN (He et al., 2020; reviews by He and McAuley):
52,643 users and 91,599 items. `bench/index/cone_pass_rate.py` counts, under `cosine`, the pairs in the blocks that a ball reaches.

| Balls as among | 91,599 items | 20M (extrapolated) | 2B (extrapolated) |
|---|---|---|---|
| Median squared radius | 0.625 | 0.266 | 0.128 |
| One k-d tree with boxes on 8 components | 91% | 75% | 51% |
| 64 cones | 57% | 20% | 8.1% |
| 256 cones | 43% | 15% | 5.3% |
| 1,024 cones | 47% | 14% | 3.8% |

Cones leave 2 to 13 times fewer pairs here, so they are worth building. The counts overstate the gain in time: the blocks keep the extent that they have among 91,599 items,
the baseline has no cells, and prefixes already make most scanned pairs cheap. Nothing was timed, and `inner_product` was not counted.

## What was built

[docs/internals/kernel.md](../../docs/internals/kernel.md#cones) has the design and the proofs. Cones are subtrees of the background cell's tree, so a query is still encoded once. A cell per cone would encode it 2,048 times.
The figures are core-seconds of `join_benchmark flat --slice 0.1 --nodes 12 --threads 4`, with 17M items and 7.5M balls: single runs on a busy AMD Zen 5 VM with `avx512_vnni`. All checksums were equal.

| Step | Match | Search at home | Search for other regions | Scanned pairs of the three |
|---|---|---|---|---|
| Before | 33.2 | 12.7 | 22.8 | 97%, 32%, 69% |
| Boxes in the cones' coordinates | 27.4 | 10.3 | 15.0 | 73%, 21%, 34% |
| The tail bound | 22.2 | 6.6 | 9.1 | The same |

The boxes alone gained only 1.3 times, since the pairs that remain need the longest prefixes. The tail bound shortens the match's first filter from 10 words to 8. Much of its slack depends on the query alone, which suggested
classes of queries. The next variants alternated in one process, five times each, on a match of 4,096 items:

| Variant | Minimum; median |
|---|---|
| No cones | 3.45; 3.63 |
| Cones and the tail bound | 2.74; 3.37 |
| Four classes of slack, with first filters of 3 to 9 words | 2.73; 2.83 |
| The same, and sparse lists read the layout [query][word] | 2.54; 2.78 |
| The same with two classes; with three (chosen) | 2.54; 2.62, and 2.65; 2.72 |
| The point m lower on the axis; f times 0.85; f times 1.15 | 2.71; 2.97, and 2.69; 3.06, and 2.87; 3.06 |

A count of cycles had predicted 1.35 times from the classes. They gained about 1.1, because classifying takes 11% of the time, and the class with the most slack has most of the work. The match gains less than the search because
users mix topics: their mean cosine with an axis is 0.69, and that of the items 0.75.

| Change without a gain | Scanned pairs of the match |
|---|---|
| 4,096 cones instead of 2,048 | 71.7% instead of 72.1% |
| Twice the training sample | 70.0% instead of 70.4% |
| The splits' weights for the cone's coordinates times 4; divided by 4 | 70.8%; 71.7%, instead of 70.4% |

## When to use them

With 2,048 cones forced on every index, in single runs on the busy machine:

| Data | Mean cosine of the items | Match, before > after | Search at home |
|---|---|---|---|
| ALS, `cosine` | 0.82 | 28.4 > 21.6 | 25.0 > 13.1 |
| ALS, `inner_product` | 0.89 | 8.0 > 9.6 | 19.3 > 17.9 |
| `overlapping`, slice 0.02 | 0.84 | 1.8 > 3.2 | 1.3 > 1.4 |
| `flat`, slice 0.005 | 0.76 | 2.2 > 2.4 | 1.0 > 1.3 |

The ALS set is the one above, enlarged to 2.2M items and 630,000 users by `bench/index/train_als.py --item-copies 24 --user-copies 12`. The copies are resampled, not independent items.
Hence the conditions on the boxes' share of the variance, on the cosine and on the rows per cone. With them, the ALS items got cones under `cosine` (24.7 > 16.4, run side by side), and neither index did under `inner_product`.
The balls got none at a slope of 0.07 per halving, so it became 0.045; that case was not timed again. Cones add about a third to the build of an index that gets them, and a quarter to an update.

Deciding from the joins' own pass rates was rejected without being built. A node that had rebuilt its index would first be slow, and then refit, just when the cluster has lost capacity.

## Old and new on an idle machine

32 AMD EPYC cores with only `avx2`, `--threads 32`, three alternating runs. Each cell is the sum of the match and the searches, in core-seconds.

| Data, on 12 nodes | Before | After | Gain of the medians |
|---|---|---|---|
| `flat`, slice 0.1 | 267, 259, 280 | 181, 160, 176 | 1.52: match 1.33, home 1.49, other regions 1.94 |
| `flat`, slice 1 on 120 nodes with one region, without the last search | 239, 269, 262 | 184, 161, 190 | 1.43 |
| `flat`, slice 0.004 | 13.2, 12.1, 13.4 | 13.7, 12.5, 13.8 | 0.97 |
| `overlapping`, slice 0.03 | 17.0, 19.6, 17.4 | 19.7, 19.7, 19.5 | 0.88 |
| `isotropic`, slice 0.01 | 38.4, 34.9, 36.1 | 39.2, 40.9, 35.8 | 0.92 |
| `separated`, slice 0.03 | 1.15, 1.08, 1.03 | 1.13, 1.13, 1.16 | 0.96 |

The last four get no cones, and scan the same pairs. Their loss did not repeat side by side on the busy machine, where `overlapping` with `avx2` took 16.5 before and 15.7 after. But a layout that was chosen at run time had
added 23 instructions, 10 of them on the stack, to each tile of the `avx2` loop. Each layout now has its own instance, which removes them.

## Side by side with AVX2

Both variants ran at the same time on the same cores of a busy Zen 4, three times, with AVX-512 hidden from all code. The checksums were equal. For data without cones, the baseline is the commit before cones.
For `flat`, it is the same binary without them, and each phase had 4,096 queries, whose time is scaled to a snapshot.

| Core-seconds, on 12 nodes | Without cones | Now | Gain |
|---|---|---|---|
| `flat`, slice 0.1: match | 94, 103, 96 | 76, 67, 74 | 1.23, 1.55, 1.31 |
| Its searches | 113, 117, 120 | 57, 52, 58 | 1.99, 2.23, 2.06 |
| Both | 207, 220, 216 | 133, 119, 132 | 1.56, 1.85, 1.64 |
| `overlapping`, slice 0.015 | 9.54, 9.62, 8.87 | 9.18, 9.43, 8.52 | 1.02 to 1.04 |
| `isotropic`, slice 0.002 | 8.03, 8.51, 9.55 | 8.09, 8.53, 9.56 | 0.99 to 1.00 |

So the loss on other data is gone. The sum on `flat` misses 1.7 times because of the match, which still scans 73% of its pairs. [Other settings](steady-join-time.md) did not help.

## In the simulation

A third of the seeds give cones to any index with 8 rows. That alone reached the classes of slack in 1 of 60 seeds and the tail bound in none, since the planner never prefers it with at most 13 dimensions.
With two more thresholds in `IndexTuning`, 28 and 37 of 100 seeds reach them. The choice follows an existing draw, so every seed keeps its scenario.

## What remains

- Under `inner_product`, a block's box takes its longest item's tolerance and its nearest corner separately. One linear key per block would be tighter.
- With AMX, only the boxes apply, because a tile product costs the same for any prefix.
