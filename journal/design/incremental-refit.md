# Refits and tree maintenance that follow a budget

## Problem

A refit read and encoded every row inside one step. With 16.8M `overlapping` items that step took 43 core-seconds, or 10.2 s on 8 threads, and it
grows with the index. Every update also walked all tree nodes, several times and on one thread, and could sort any number of leaves.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Two generations, each with its own transform and clusters | Replace one cluster at a time under a fixed transform | The origin, the scale and the item length of `inner_product` drift too, and unclustered data has one cluster |
| One row locator for both | One each | A second one is 4 bytes per row, and filling it is work in proportion to the index |
| Rows migrate in scattered runs of 256 row IDs | Leaf by leaf, which frees the old memory at once | A run is one sequential read, and a new tree needs a fair sample first, because its upper splits are never rebalanced |
| The old leaves are sorted as they empty | Leave the holes | Holes could otherwise reach half of the old generation |
| The budget is per thread, plus one row per new row | A fixed budget | The delay is equal on all machines, and a bulk load cannot outrun the migration. A small index still finishes in one step |
| The second generation is searched within the first one's bound | One scan with shared bounds | Tolerances are in the units of a transform |
| Two flags per node lead to stale and to unsorted leaves | A queue of leaves | Rebuilds would have to keep a queue valid. Scans set the second flag when a leaf has wasted enough pairs |

All old leaves lose rows at the same rate, so they all reach the threshold for a sort at about the same time. The budget of 8 sorted rows per
migrated row spreads that wave. The same holds for the leaves that scans have marked.

## Measurements

An 8-core Zen 5 VM, single runs of a small driver around `VersionedItemIndex`: 16.8M `overlapping` items, and rounds that replace 2,000 of them. The
search has 2,048 users and a limit of 50. Its checksums were equal to those without a refit wherever both ran.

| | Longest round | Mean round | Search, core-seconds | Reads per user | Bytes per row |
|---|---|---|---|---|---|
| No refit, walking all nodes | 0.020 s | 0.012 s | 1.7 to 1.9 | 103 | 124 |
| No refit, following the flags | 0.010 to 0.017 s | 0.008 to 0.012 s | 1.6 to 1.9 | 103 | 124 |
| Refit in one step | 10.2 s | | | | |
| Incremental, 128 rounds | 1.18 s | 0.13 s | 1.8 to 2.1 | up to 179 | up to 130 |
| With batched traversal | 1.03 s | 0.13 s | | | |
| With bounded dense clusters | 0.29 s | 0.11 s | 1.7 to 1.9 | up to 179 | up to 130 |

The incremental refit takes about twice the CPU time in total, 82 core-seconds, because it also removes the rows and sorts both generations.
On 8.4M `separated` items its rounds took 0.15 to 0.17 s, and the search 0.30 to 0.36 core-seconds instead of 0.23 to 0.30.

## Two long steps that I had not expected

**The fit itself** took 1.0 s and kept fewer than 3 of the 8 cores busy, because farthest-first traversal synchronized once per center. It now runs the
greedy choice among the 128 farthest points for as long as no other point can be farther, which selects the same centers, and then updates all points
for the whole batch. The fit's round fell from 1.10 to 0.29 or 0.36 s, and from 3.0 to 1.6 core-seconds.

**A dense cluster** moved 990,000 rows in one round of 1.1 s. Some rows of a coarse tree were close enough to pass for a burst, and their sphere
covered 6% of the index. A real burst is noticed when it fills a leaf, so a new cluster may now move only 32,768 rows more than the step has inserted.
Without that accidental cluster, a search reads 111 vectors instead of 104, at the same CPU time.

## Planted bugs

Halving both errors in the threshold, or a row's own error, fails the tests of rotated clusters and of refits. Halving only the tree's error fails the
first. A bound that is too low for the second generation fails the latter. Halving the margin of the rows' boxes failed no test of the join,
old or new, because the queries' margin hides it. `code_index_test.cc` now checks every row against all of its boxes.

## What is left

A refit advances only with the rounds, so an idle cluster keeps both generations. A spilled index reads all of its vectors once per refit.
