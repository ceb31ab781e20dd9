# The filter and the join

The first part describes the first design, with a scale per row. [The second](#second-design-blocks-lists-and-common-scales) replaced it.

## Problem

The unpruned pair work is 6e11 per snapshot at slice 0.01, so the filter sets the cost on any data that does not prune. It must never
drop a hit, and must survive outliers, offsets and bursts.

## Codes

Three encodings were worked through before writing one.

| Encoding | Test | Why not |
|---|---|---|
| One global scale, clamped | Integer only, margin sqrt(w) by the triangle inequality | The margin is 8 code units; a ball on separated data is about 30, which gives roughly 17 candidates per hit. A burst falls into one code |
| One scale per cell for both sides | Integer only | A user far from a tight cell is clamped, which loses the cross term that ranks the burst |
| Length and direction of each residual | Convert, multiply, fused multiply-add | Chosen. It costs two more operations on the multiplier ports per 16 pairs, so its ceiling at 64 dimensions is 16/18 of the roofline |

With the last one the error bound is one integer per probe, added to the accumulators for free, and no error term is stored.
All metrics are rewritten as a Euclidean test, so a prefix needs no tail norm.

## Measurements

`kernel_benchmark`, one Zen 5 core on a shared machine, billion pairs per second. The roofline was measured in the same run.

| Version | Roofline | 64 wide | 32 wide | 16 wide |
|---|---|---|---|---|
| One branch per probe, values kept for the masks | 5.7 | 4.08 (72%) | 6.7 | 10.0 |
| One branch per block, terms read from memory, masks recomputed on a pass | 6.0 | 4.95 (82%) | 8.6 | 13.1 |

The first version's inner loop was already clean. The compiler had hoisted the eight vectors of scales and biases across the probes and
then spilled them, which the assembly showed and the source did not. A first run of it read 3.08 while other work shared the core;
only ratios within one run mean anything here.

## A wrong guess

The rotation was going to be in float32. Its worst-case error, d^1.5 * 2^-24, needs a margin of about 1e-3 of the squared length, which
would have disabled the filter inside any burst tighter than 1e-2. It runs in float64 instead.

# Second design: blocks, lists and common scales

## Problem

One node's share of a snapshot at slice 0.01 took 6 s on `overlapping` and 10.5 s on `isotropic`: 100 and 170 core-seconds for 16
nodes, against targets of 50 to 75 and 143 to 214 for the whole system. The old benchmark had only searches, on a random sixteenth of
the items. `bench/index/join_benchmark` now takes its shapes from the planner, and prints a checksum of all hits. That checksum was
equal for the old and the new join on every input below.

Spheres of 1,000 rows left 88% of the pairs, and the one prefix had to be wide enough to leave 1 pair in 3,000.

## What can prune

A NumPy study of one node's data on `overlapping`. The figures are the percentage of (probe, block of 64 rows) that pass. "Any w" is
an exact test of each pair on w coordinates, with the tolerance raised by 4%.

| Rows and order | Box 4 | Box 8 | Box 16 | Sphere 8 | Any 8 | Any 16 | Any 24 | Any 32 |
|---|---|---|---|---|---|---|---|---|
| Balls, k-means cells of 1,000, then k-d | 75 | 70 | 70 | 70 | 35 | 11 | 3.2 | 0.9 |
| Balls, one k-d tree | 68 | 62 | 60 | 67 | 34 | 12 | 3.5 | 1.1 |
| The same, also split by radius | 62 | 55 | 54 | 65 | 30 | 11 | 3.3 | 1.1 |
| Items, cells of 4,000, then k-d | 57 | 25 | 21 | 28 | 10 | 2.6 | 0.8 | 0.3 |

I had expected boxes to leave 20% of the balls; a squared radius is 0.38, not the 0.2 that I assumed. Two things followed anyway. Small
k-means cells are worse than a k-d tree, so cells should be large and serve only separate clusters. And 16 coordinates reject 89% of
the blocks, if the other 11% can be continued one probe at a time, so filters pass lists of probes.

At 16 coordinates, the old epilogue (convert, multiply, add, maximum for each vector) cost as much as the products. With one scale per
block and per chunk of probes, the row terms become the sums' start values and one conversion serves 64 pairs. The objection to common scales
above was their margin. Scaling by the largest coordinate instead of the length, and measuring the error instead of bounding it by
sqrt(w) / 2, made the margin smaller than before. On AVX2, bounding the codes' length lets the sums stay in 16 bits, which saves one
of three instructions.

## Result

Seconds on one core, as the best, median and worst of three alternating runs. Other work shared the machine, and seemingly the physical cores:
the issue rate of `vpdpbusd` moved between 4.2 and 6.4 billion per second.

| Data | Old match | New match | Old search | New search |
|---|---|---|---|---|
| `isotropic` | 5.5, 5.6, 5.6 | 3.2, 3.7, 5.0 | 5.8, 6.7, 7.2 | 3.9, 4.5, 5.2 |
| `overlapping` | 3.8, 4.3, 4.4 | 1.0, 1.5, 1.9 | 2.9, 3.2, 3.4 | 1.0, 2.0, 2.1 |
| `overlapping`, `inner_product` | 3.5, 3.7, 4.5 | 1.0, 1.7, 1.8 | 2.8, 3.3, 3.5 | 1.0, 1.5, 1.8 |
| `overlapping`, `cosine` | 3.2, 3.8, 4.6 | 0.9, 1.1, 1.3 | 3.3, 3.9, 5.0 | 0.9, 1.1, 1.1 |
| `separated` | 0.38, 0.41, 0.65 | 0.06, 0.07, 0.07 | 0.13, 0.14, 0.21 | 0.09, 0.10, 0.11 |
| `separated`, `inner_product` | 1.2, 2.0, 2.0 | 0.11, 0.12, 0.14 | 0.9, 1.0, 1.1 | 0.26, 0.27, 0.37 |
| GloVe | 0.53, 0.54, 0.60 | 0.37, 0.43, 0.60 | 0.76, 0.76, 0.95 | 0.49, 0.54, 0.71 |
| `isotropic`, `avx2` | 18, 22, 25 | 8.4, 10, 15 | 21, 22, 23 | 9.2, 9.2, 17 |
| `overlapping`, `avx2` | 12, 13, 14 | 3.6, 4.1, 5.8 | 9.9, 11, 14 | 2.8, 3.4, 5.2 |

| Unbounded searches of the initial join | Old | New |
|---|---|---|
| `isotropic` | 16.9, 17.9, 20.0 | 9.9, 11.2, 12.8 |
| `overlapping` | 10.8, 13.7, 14.9 | 6.3, 6.6, 7.1 |
| `separated` | 1.03, 1.25, 1.46 | 0.86, 0.98, 0.99 |
| GloVe | 8.3, 8.9, 8.9 | 5.1, 5.1, 6.0 |

Over 40 snapshots with updates, `overlapping` averaged 1.07 s per match and 1.10 s per search, so holes and unsorted rows do not
accumulate. Two runs each at 8, 128 and 768 dimensions and on Fashion-MNIST were 1.0 to 2.2 times as fast as before.

The price is in updates: a mean of 0.078 s per snapshot instead of 0.028 s on `overlapping`, and 0.029 s instead of 0.022 s on `separated`. A
fixed rule, to sort once 1 row in 14 has been replaced, took 0.065 s on `separated`, where few probes reach a cell. Cells now count the work that
their disorder causes.

## Each change's own gain

Alternating runs could not resolve 10%. Running the variants at the same time on one core, and comparing CPU time, gives them the same
noise: an unaffected phase then agrees within 1.3%. The table gives the time without one change, relative to the time with all, on three cores.

| Without | Data and phase | Time |
|---|---|---|
| The k-d order (and so useful boxes) | `overlapping` match; search | 1.21, 1.28, 1.29; 1.58, 1.56, 1.26 |
| Boxes | the same | 1.08, 1.17, 1.13; 1.40, 1.33, 1.19 |
| More than one prefix | the same | 1.08, 1.07, 1.05; 1.04, 1.06, 1.04 |
| Guessed bounds | `overlapping` search; initial join | 1.06, 1.07, 1.06; 1.07, 1.08, 1.08 |
| Guessed bounds | Initial join on `isotropic`; `separated`; GloVe | 1.08, 1.08, 1.10; 1.34, 1.31, 1.27; 1.30, 1.38, 1.29 |

These explain less than half of the gain. The rest is the lists and the integer epilogue, which cannot be switched off separately:

| Filter alone, billion pairs/s | Roofline | 64 wide | 32 wide | 16 wide |
|---|---|---|---|---|
| `avx512_vnni`, old | 6.0 | 4.95 | 8.6 | 13.1 |
| `avx512_vnni`, new | 5.9 | 5.7 | 10.9 | 20.6 |
| `avx2`, old | | 1.18 | 1.9 | 2.9 |
| `avx2`, new | | 2.2 | 4.0 | 6.5 |

Storing each probe's mask and compacting the list in a second pass, instead of appending inside the tile, gave 17% at 16 coordinates
(15.5 to 18.2 in a test loop).

On `separated`, the match gained from farthest-first clusters and the outlier cell. The rule for the cluster count took three
attempts. Stopping at 1.6 times the final covering radius failed when there were more topics than centers, since the radius then never
drops: the `inner_product` match took 0.8 s. Stopping at 1.4 times the final mean distance took 0.3 s, but cut `overlapping` into needless
cells. Stopping where doubling the centers no longer lowers the mean by a quarter takes 0.12 s, and leaves unclustered data whole.

A real cluster then showed what the benchmark had not. It loads in rounds, so its last fit may have seen half of the rows, and with 4 nodes each
holds about 500 topics. The limit of min(N / 256, 1.5 sqrt(N)) clusters was then probably too low: encoding probes topped the profile. With
min(N / 96, 3 sqrt(N), 2,048), `snapknn bench --slice 0.002 --nodes 4 --workload separated --lookup-rate 0` fell from 8.9 to 5.5 core-seconds per
snapshot, and from 5.9e9 to 1.3e9 scanned pairs. Loading the items rose from 61 to 73 core-seconds. Those are single runs; the tables above
are from before this change. Side by side on one core, it moved the benchmark's times by under 5%, except for `separated` with
`inner_product` (match 0.16 to 0.19 s, search 0.38 to 0.33 s). Building both indexes on `overlapping` rose from about 3.3 to 5.2 s.

## What did not pay

"Model" is a count of each filter's calls, probes and survivors, weighted by their cycles. It gave 0.95 s for a match that took 1.0 s.

| Attempt | Result |
|---|---|
| Winograd's inner product, which moves work from Zen 5's 2 multipliers to its 4 adders | 1.5 times the roofline without loads, but 4% in a tile (`bench/alternatives/winograd`), and it needs 7-bit codes |
| The tail's length as one more coordinate | Any 16 falls from 10.7% to 8.4%, about what the coordinate that it displaces gives |
| A sphere around each block's tail | 10.7% stays 10.7%; blocks do not share a topic |
| No quantization margin at all, as a limit for finer codes | Model: 9% of a match, 16% of a search |
| A cascade for each range of the box's pass rate | Model: 2% |
| Scanning the nearest cell first after a guess | Model: 4% of a search; measured: none |
| A sample of 1 item in 16 or 64 | Model: within 1% |
| Cells of 4,096 or 65,536 rows | Model: 11% slower; equal |
| Integer thresholds | 11% at 16 coordinates in a test loop, less about half for converting them per block; not built |
| Chunks of 512 or 256 probes, to fit the L1 cache | 3% and 8% slower |
| Other AVX2 tiles: 4 by 2, 5 by 2, 2 by 4, 1 by 8, 3 by 4 | Within 3%, and the last one 10% slower |

## What is left

On `overlapping`, a match spends 62% of its time in the code filter, which runs at 88% of its roofline, 11% on boxes and 8% on encoding
probes. Only a bound that rejects more than half of the blocks before their codes are read would gain much. On `separated`, the model gives 80%
of a search to scoring about 350 survivors, the sample's included, for 67 results; ranking them by their codes first might halve that.

## Planted bugs

Seven were planted: either half of the margin halved, the radius at 80%, no second search after a guess, row codes of 65 or code lengths
of 200 on AVX2, and a stale center after a removal. The last three passed the join's property tests, so the kernel and the removal got
tests of their own. All seven now fail.

# Third pass: what was left

The join was 85% of a snapshot on `overlapping` data and 40% on `separated`. Variants ran at the same time on one core, on three
cores, with the node's allocator settings. Without huge pages, scoring looked twice as expensive as it is in a node.

## Kept

| Change | Data and phase | Time after / before |
|---|---|---|
| Test a survivor against the decoded row before reading its vector | `overlapping` match; search | 0.99, 0.97, 0.99; 0.96, 0.95, 0.98 |
| | `separated` match; search | 1.00, 1.01, 1.00; 1.03, 1.00, 0.97 |
| Keep the balls' tolerances, and find collectors by row instead of by hash | `separated` match, 4 rounds | 0.79, 0.74, 0.77 |
| | `overlapping` match, 30 rounds | 0.96, 0.96 |
| Test boxes on the probes' codes instead of on floats, which had filled the L1 cache | `overlapping` match; search | 0.94, 0.94, 0.96; 0.97, 0.95, 0.94 |
| | The same with `avx2` | 0.89, 0.98; 0.97, 0.99 |
| Chunks of 2,048 probes instead of 1,024 | `overlapping` match; search | 0.99, 0.99, 0.96; 0.97, 0.97, 0.99 |
| Rotate above 256 dimensions (one run each; 250,000 items, 74,000 balls) | `overlapping` match; search, 384 wide | 0.46; 0.60 |
| | The same, 768 wide | 0.58; 0.62 |
| | `separated` match; search, 768 wide | 0.50; 0.70 |

Counters showed 12 survivors per hit in a search on `overlapping` and 4 in a match, so I expected 10% from the decoded rows and got 4%.

The rotation has a price in updates, because each changed cell encodes its last block again: 0.007 to 0.084 s per snapshot on
`overlapping` and 0.16 to 0.69 s on `separated` at 768 dimensions, which cancels the gain at that size. Hence the threshold of d^2 / 2
rows. Farthest-first traversal was 64% of an index's build at 768 dimensions, bound by memory, so it now reads 64 coordinates. With
both changes a build at 384 dimensions fell from 10.0 to 6.9 s, and one at 768 rose from 14.9 to 22.1 s.

## Winograd's inner product, in full

The earlier 4% was the compiler's tile on a busy machine. Generated assembly reached 8.8 billion pairs/s against 6.5 at the 95th
percentile of 101 samples, but only 1.06 times while another program shared the physical core. So I built it as a first filter on halved
codes, with a wider margin, chosen by the cascade planner (`bench/alternatives/winograd/coarse_filter.patch`). All checksums were equal.

| Measurement, `isotropic` | Direct | Paired |
|---|---|---|
| Filter alone on a quiet core, billion pairs/s | 6.2 | 7.3 |
| The same with the machine busy | 5.1 to 5.9 | 4.8 to 5.7 |
| Match, seconds, on three cores | 4.70, 4.05, 4.82 | 5.50, 4.89, 5.68 |

It needs twice the instructions, so it loses as soon as a sibling thread takes half of the dispatch slots. And the direct cascade starts
at 56 coordinates, so even on a quiet core the gain would be 8%. Not adopted.

## Also without gain

| Attempt | Result |
|---|---|
| Cells of 49,152 rows; sorting 8,192 probes by scale | Within 2% |
| A bounding box per cell, to encode fewer probes | It kept 99% of the probes |
| Guessing a tighter bound (rank 3 or 4 of the sample instead of 6) | Within 2% on `overlapping`, up to 10% slower on `separated`: the repeated searches cost what the others save |
| The exact final bound as the guess, as a limit for any guess | 25% of a search on `overlapping` |

## More regions trade memory for time

On `overlapping` data with 16 nodes, `join_benchmark --region-count G` gave, for three nodes each (one for 16):

| G | Balls per node | Match + search, seconds |
|---|---|---|
| 4, the planner's choice | 0.62M to 0.73M | 2.25, 2.36, 2.47 |
| 8 | 1.13M to 1.39M | 1.88, 1.98, 2.11 |
| 16 | 2.46M | 1.84 |

Blocks get denser, and a search gets its bound from fewer members. But the copies of a ball double, and memory, not CPU time, sets
the machine count at full size. The default stays.

# Third design: codes for life, and a join in stages

## Problem

The vectors had to move to disk. The second design read about 400 of them per search, and 220 per insert, because a cell encoded its rows
again whenever it was sorted. A row also took 147 bytes beside its vector, and a ball 179.

## Design

| Change | Reason |
|---|---|
| One center and scale per cluster, not per cell and block | Codes stay valid when a row moves, so trees are sorted, split and merged without a vector. Unclustered data has one center, so a query is encoded once |
| Squared lengths are computed from the codes, per block and call | They were 32 of a row's bytes |
| A ball's bound lies beside its vector; under `inner_product` one factor per batch replaces its terms | 32 more bytes |
| Margins from the triangle inequality | They grow with the ball's radius instead of the residuals' lengths |
| A query continues with strips of 16 rows | Only 13% of the strips pass 16 coordinates |
| A search lowers its bound by estimates, and proves the result afterward | Proven upper bounds would add 7% to the squared radius |
| Identical rows share one stored row | Bursts of copies, default users and one-hot vectors are scored once |

`join_benchmark overlapping --cache-budget 0` gives 111 resident bytes per item and 112 per ball, with the ID table and the checksums. The
aims were 105 and 110. An insert reads only its own vector, a match 1.6 per hit, and a search 1.8 per hit, or 1.2 on `separated`.

## Each change's own gain

The machine had a load average of 30 to 80 on 32 cores. Times come from variants that shared one core, and still scatter by 5%; counts
are exact. All checksums equaled the second design's. Times are relative to the second design, on `overlapping` unless stated.

| Step | Match | Search | Counts |
|---|---|---|---|
| The first version | 1.10, 1.16 | 0.97, 1.09 | Scanned pairs: 49.7% to 43.3%, and 34.9% to 30.1% |
| Rows in registers, unsigned rows, strips by lane | 1.01 | 1.05 | |
| Transposed queries for blocks, spread prefetches, selection by counting | 1.05, 0.85, 0.92 | 0.84 | |
| An error bound per row, one byte | | | Reads: 233k to 202k, and 513k to 436k |
| The center at the middle of the widest axes | 0.94 | 0.87 | Reads: 191k and 367k |
| Splits weighted by the axis's variance, to the power 0.5; 1; 1.5 | | | Match: 43.0% to 40.3%; 38.2%; 37.2%. Search: 29.8% to 29.2% |
| The region's mean direction among the principal components | | | Search: 29.2% to 27.2% |
| All of these | 0.79 | 0.79 | 37.6% and 26.7% |
| `avx2`: a limit on the sum of two adjacent codes instead of 64 on each, with the new center | 0.77 | 1.22 to 0.87 | Search reads: 1,519k to 453k |
| `uneven`, `inner_product`: clusters only for groups whose spheres are separate | | 1.21 to 0.31 | 1,345 clusters to 1 |
| `separated`: a matrix tile of 6 by 4 panels | 1.18 to 1.08 | 0.87 | |

The last row but one explains the cost of `inner_product` with uneven lengths. Farthest-first traversal found the long items and cut
overlapping topics into a thousand cells, and each query was encoded for most of them: about 70% of the search.

## Result against commit b9c0f8e

One node's join, as the time relative to the second design in three pairs that shared a core:

| Data | Match and search, `avx512_vnni` | The same, `avx2` |
|---|---|---|
| `overlapping` | 0.73 and 0.74 | 0.76 and 0.88 |
| `uneven`, `inner_product` | 0.48 and 0.22 | 0.65 and 0.35 |
| `separated` | 1.29 and 0.88 | 1.09 and 0.76 |
| `isotropic` | 1.00 and 0.97 | 1.00 and 1.00 |

Building both indexes takes about 1.2 times as long, except on `uneven`. Whole clusters of 16 nodes ran alternately on idle AVX2 machines.
Slice 0.01 took too long there on all data but `separated`. The entries are core-seconds per snapshot.

| Data and slice | b9c0f8e | Now | Gain of the medians | Aim at slice 0.01 |
|---|---|---|---|---|
| `overlapping`, 0.005, now with `--region-count 8` | 82.2, 77.6, 79.7 | 56.6, 51.3, 57.7 | 1.41 | 1.4 |
| `overlapping`, 0.002, default plan, on a VNNI machine with files in memory | 20.8, 22.1, 22.8 | 20.5, 19.0, 19.8 | 1.12 | 1.4 |
| `uneven`, `inner_product`, 0.003 | 39.5, 37.1, 32.5 | 21.3, 21.6, 21.9 | 1.72 | 1.5 |
| `separated`, 0.01 | 13.5, 14.2, 14.4 | 14.7, 15.3, 15.1 | 0.94 | 2: missed |
| `isotropic`, 0.001 | 63.8, 64.6, 62.0 | 62.4, 56.4, 61.4 | 1.04 | 1 |

The first row overstates the default. With slice 0.01 on one machine of 125 GiB, the planner found no spare memory and kept 4 regions; that run
was stopped before its snapshots. Eight regions [gain about 8%](partitioning.md#spending-spare-memory-on-regions). In the second row the
indexes are small, and the filters are only a third of the time. So the aim is not shown for the default plan.

`separated` cannot be halved in the join, which was only 42% of its snapshot. A profile of a quarter of the slice is flat: reading vectors,
comparing points with centers, and estimating pairs take 5% each, and the operating system 28%.

## Wrong guesses

I counted instructions and expected 1.85 times from the filters alone. The block filter does reach 96% of the roofline, but a strip reaches
60%, because each product needs its own load, and the rest of a match is cache misses spread over a dozen functions. The first version was
slower than the design that it replaced.

Tuning only on AVX-512 hid that AVX2's rows had half the precision. With one scale per tree, that tripled a search's reads and made the
initial join 1.2 times slower. A run on another machine exposed it.

A model test found that publishing could lose an ID whose two versions shared a row: the new version entered the set before the old one left.

## What did not pay

| Attempt | Result |
|---|---|
| A first prefix of 8 or 12 coordinates, with more strip stages | 1.19 and 1.07 times the match with 16 |
| Chunks of 1,024 or 512 queries instead of 4,096 | 1.20 and 1.43 times the match |
| Lowering a search's bound after 25% more candidates instead of 50% | 1.03 |
| Guesses of 1.8 or 1 standard deviations instead of 2.5 | 0.98 and 0.99 |
| Half the weight of the tolerance in splits | 49.0% of the pairs instead of 43.9% |
| Prefetching by the recent maximum of the words read instead of their median | Within 2% |

## What is left

On `separated`, the global components say little inside a topic, so boxes and prefixes prune nothing there and a search streams all codes. A
rotation per cluster should fix that, and would matter most at full size; it was not built. The pruned share was not measured beyond 1.4M
rows per index. A refit is parallel but not incremental. Its serial insertion had delayed a snapshot by 15 to 20 s at 5M rows, so growth
alone no longer causes one past 400,000 rows; that run was not repeated. Both were built later: see [cluster-rotation.md](cluster-rotation.md)
and [incremental-refit.md](incremental-refit.md).
