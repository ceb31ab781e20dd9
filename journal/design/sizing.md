# Estimating a cluster's size

## Problem

The cost of a snapshot depends on the vectors: `overlapping` and `flat` differ several times over. docs/performance.md had one formula, with the scanned share f as
an input that a user could get only by loading a cluster, and that falls with size. A load includes the initial join, which takes hours at a useful size.

## Design

`snapknn bench --estimate` measures slices: a share of the users and items, with all of the changes. It plans the regions, and builds the indexes of one member of each
group (at most four). The radii of the balls are estimated from a sample, so no initial join runs. `join_benchmark` did the same for one node, and now shares the code.

| Choice | Reason |
|---|---|
| One member of every region | The regions' costs differ, so one node does not represent the others |
| One round's batch, times four | A pass over an index has a fixed cost ([subtree-search.md](subtree-search.md)), and the pacer runs about four rounds. A scheduled run had 3.5 |
| Searches with their final bounds, and a second pass with 2% of them unbounded | Changed users have [seeds](seeded-bounds.md), but refills and failed seeds do not. The 2% is an assumption |
| cost = fixed + scan * slice^exponent, for the match, the searches and the initial join separately | A slice has as many hits as the target, so their cost is fixed. A plain power law takes that for pruning: GloVe's joins rise from 0.65 to 2.9 core-seconds over 27 times the rows, an exponent of 0.46, although 99% of the pairs are scanned |
| The fixed cost is measured, on 2,048 items per node | Three parameters cannot be fitted to three noisy points |
| Users and items shrink by one factor | The exponent mixes smaller balls, which follow the items, with tighter blocks, which follow the indexed rows. It holds only along that line |
| Small files are measured on fewer nodes | A twelfth of GloVe is 22,000 items, whose scan is smaller than the fixed cost |
| Memory and disk come from the coordinator's capacity rules | The cluster then admits the load that the estimate promises |

## Costs outside the joins

`snapknn bench --nodes 12 --threads-per-node 2 --workload overlapping --items 2000000` ran on an idle virtual machine of 8 Zen 5 cores (VNNI), once per row. The joins
are the estimator's measurements of the same loads. All figures are core-seconds per snapshot.

| Load | Cluster | Joins | Constant |
|---|---|---|---|
| 300,000 users, 100 inserts, 15 updates | 0.35 | | 30 ms per node and round |
| 30,000 users, 100,000 inserts | 2.95 | 0.87 | 15 µs per insert and expiry |
| 300,000 users, 100,000 inserts | 7.66 | 3.34, and 0.2 for refills | 2 µs per hit |
| 300,000 users, 15,000 updates | 6.45 | 3.49 | 180 µs per update |
| The initial join of 300,000 users | 138 to 147 | 95 | 150 µs per user |
| 30,000 users, 100 inserts, 15 updates, a schedule of 10 s | 4.9 | | 0.04 cores per node |
| The same with 40,000 lookups per second | 15.2 | | 26 µs per lookup. The estimate uses the 11 µs that docs/internals/lookups.md has for the full rate, where fewer lookups wake a thread |

One run was not used for the constants: 300,000 users, 100,000 inserts and 15,000 updates, with a schedule of 30 s. It took 26.1 core-seconds, and the model gives 28.6.

## Full size

`snapknn bench --estimate --nodes 12 --workload W --estimate-slices ...` ran on the same machine, with 8 threads and the indexes of commit f2b870d. Each slice ran once.
The predictions for slice 0.3 were committed before it ran.

`overlapping`: slices 0.011, 0.033 and 0.1 predict 209 core-seconds for the match at slice 0.3, 166 for the searches, 375 in all, and 11.3 ms per user of the initial join.
`flat`: they predict 1,157 for the match, 1,264 for the searches, 2,421 in all, and 92.6 ms per user.

| Measured core-seconds of the joins of 12 nodes | Baseline | 0.0037 | 0.011 | 0.033 | 0.1 | 0.3 | Error of the prediction |
|---|---|---|---|---|---|---|---|
| `overlapping`: match | 0.5 | 8.0 | 15.7 | 36.4 | 87.8 | 193 | +8% |
| Searches | 1.1 | 7.4 | 13.6 | 30.7 | 71.0 | 172 | -3% |
| Both | 1.6 | 15.4 | 29.3 | 67.2 | 159 | 365 | **+3%** |
| Initial join, ms per user | 0.13 | 0.60 | 1.14 | 2.30 | 5.16 | 11.4 | -1% |
| Scanned share of a search | 101% | 32% | 25% | 20% | 15% | 12% | |
| `flat`: match | 0.5 | 21.1 | 55.5 | 147 | 421 | 1,195 | -3% |
| Searches | 1.1 | 23.1 | 60.5 | 157 | 458 | 1,100 | +15% |
| Both | 1.6 | 44.3 | 116 | 305 | 879 | 2,296 | **+5%** |
| Initial join, ms per user | 0.14 | 1.60 | 4.26 | 10.7 | 33.0 | 75.4 | +23% |
| Scanned share of a search | 102% | 98% | 96% | 94% | 93% | 88% | |

At slice 0.3 a node has about 50M items, and a run took 20 GB and 10 minutes. The same formula, applied to the last three slices, extrapolates 3.3 times:

| Full size, extrapolated | `overlapping` | `flat` |
|---|---|---|
| Exponents of the match and of the searches | 0.76, 0.79 | 0.95, 0.89 |
| Core-seconds per snapshot without lookups: fitted; linear | 940; 1,220 | 6,960; 7,660 |
| The same with 400,000 lookups per second | 1,070; 1,350 | 7,090; 7,790 |
| Initial join, core-seconds: fitted; linear | 8.4M; 11M | 66M; 75M |
| Machines of 32 cores and 128 GiB | 8, for memory | 14 to 15, for CPU time |

These are measurements of indexes, with every vector in memory, and with 8 threads on the memory bus. Eight machines would spill about three quarters of their rows,
and the estimate has no cost for reading them back. The costs outside the joins were measured on 2M items, and are assumed not to grow with a node.

## Small files

Files of GloVe's size, 44,000 users and 297,000 items, extrapolate 7,500 times, in about 10 seconds. The generators give a reference for that.

| File | Error for its largest slice | Core-seconds: fitted; linear | Machines | From slice 0.3 |
|---|---|---|---|---|
| `overlapping` | -29% | 3,560; 10,000 | 9; 16 | 1,070, and 8 machines |
| `flat` | -44% | 6,460; 14,500 | 11; 23 | 7,090, and 14 machines |
| GloVe | -35% | 9,200; 16,700 | 15; 26 | |

So such a file gives the machine count roughly, and the core-seconds only within a factor of three. The smaller slices are mostly fixed cost and noise, which the validation
reveals. The two joins err in opposite directions: the searches fall back to an exponent of 1, while the match gets too small a one, 0.46 and 0.76 where the large slices
have 0.76 and 0.95. Shrinking the balls to the target's radius, by the intrinsic dimension, might do better; it was not tried.
