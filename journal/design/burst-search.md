# A flat scan for a burst's fans

No bound prunes near-identical items, so the general index only adds overhead to a fan's search. `BurstIndex` divides a burst into topics, stores exact copies once,
and scans each topic's codes with the existing filters. A prototype with its own AVX-512 loop covered only `l2` and one topic, and needed a fallback.

## Proof

Let c be the topic's mean, r = item - c and q = user - c. Under `cosine`, both have length 1 first, and under `inner_product` the user is scaled to about the length of c.
The key b - 2 q.r is then an increasing linear function of the distance, with b = |r|^2, or b = -2 c.r under `inner_product`. A margin of 4e-12 of the largest term covers all
rounding in double precision. With the codes Q and R and their errors e_q and e_r, |q.r - Q.R| <= |q| e_r + e_q |R|. The thresholds add this bound, and 16 units for float32.

The rows are in random order, so a prefix predicts the last hit's key. The scan drops rows beyond that guess. If the exact hits end beyond it, the query is scanned again without a guess.

## Measurement

`index_benchmark`, µs per fan for 82 hits, `avx512_vnni` on a busy AMD EPYC, one run each. A repeat of the first flat figure gave 32.

| Burst | General index | Flat |
|---|---|---|
| 50,000 items: `l2`, `inner_product`, `cosine` | 45, 47, 49 | 30, 19, 42 |
| 50, 500, 5,000, 250,000 items | 9, 27, 40, 91 | 3, 7, 11, 81 |
| Spread 0.05, 0.3 | 48, 46 | 28, 25 |
| 2, 30, 500 topics | 46, 24, 16 | 22, 14, **31** |
| Copies of 8 vectors | 9 | 1 |

Hundreds of small topics were slower, because they shared one array. A profile gives about a third of the search to the filter, a quarter to the exact scores and a seventh to the estimates.

Three one-thread nodes with 158,000 fans, requested snapshots and verified lists, one run each on the same busy machine:

| Burst | Core-seconds: release 0.5.1, flat | Lag in s: release 0.5.1, flat |
|---|---|---|
| `viral` | 11.8, 7.4 | 4.0, 2.6 |
| `viral-loose` | 14.1, 10.5 | 5.0, 3.6 |
| `viral-two-topics` | 9.8, 6.8 | 3.2, 2.3 |
| `viral-duplicates` | 5.3, 4.1 | 1.9, 1.4 |

## Small topics

| Option | µs per fan with 30, 50, 100, 500 topics |
|---|---|
| The general index | 22, 16, 16 to 22, 15 to 18 |
| Take out up to 64 topics, and give a clustered rest to the general index | 15, not measured, 23, 19 |
| The same with up to 40 | 16, 33, 19, not measured. Each group then mixes two topics |
| **Test the rest before each topic is taken out** | 12, 22, 21, 19 |

The rest is clustered if most of 16 items have some, but under a fortieth, of 2,048 others within a quarter of their median distance. From 50 topics on, the chosen option runs the general
index and scans the same pairs as the first row. The differences are the noise of a busy machine.

## Kernels

50,000 items, 58 hits, one run each on a busy Zen 5. The scan uses AMX tiles from 32 queries on, which only the software model has run.

| Kernel | General index: `l2`, `inner_product`, `cosine` | Flat |
|---|---|---|
| `avx512_vnni` | 32, 41, 34 | 25, 17, 21 |
| `avx_vnni` | 50, 57, 49 | 33, 28, 31 |
| `avx2` | 60, 55, 59 | 45, 36, 46 |

## Scoring during the scan

In a cluster's profile, the filter took 11.7 µs per fan, near the 7.7 to 8.3 that a bare loop of its 50,000 `vpdpbusd` took on the same busy cores. But estimating and selecting candidates took 9.6, and scoring them 6.5.
The prefix guesses admitted about 300 candidates, and the final 90 scores missed the cache.

`index_benchmark`, `l2`, 50,000 items. The load of the machine changed the times by up to half, so the last column is from `perf`: the time of everything else over that of the multiplications.

| Design | µs per fan: `avx512_vnni`; `avx2` | Scores per fan | Ratio with `avx512_vnni` |
|---|---|---|---|
| Release 0.6.0 | 24.4; 44.2 | 91; 120 | 1.4 (in the cluster) |
| A guess from earlier fans, and the kernel's sums as estimates (`bench/alternatives/burst_estimates`, for 0.6.0) | 23.4; 43.1 | 112; 175 | 0.87 |
| **That guess, and every passing pair is scored at once, for 960 fans at a time** | 22.7; 40.9 | 157; 236 | 0.91 |
| With a prefetch of the fifth cache line of an unaligned vector, and rows in shuffled runs of 8 | 21.1; not measured | The same | 0.76 |
| With each row's own length and error in its bias, in place of the topic's maxima | 20.2; 38.1 | 142; 199 | Not measured |

The second and the fourth row are within the noise of each other. The chosen one needs no estimates and no selection, applies exclusions before it guesses, and reads a vector once per 960 fans instead of once per score.
The expectation that a score would take 8 ns was wrong: it takes about 15, and as much again to list and record its pair. The shuffled runs gained nothing measurable.

The guess is the last hit's key in standard deviations of the fan's keys, from the previous batch: twice the 90th percentile less the median. About one fan in 200 exceeds it and is scanned again.
If it is too loose, as for a topic that is not isotropic, the prefix guesses take over.

The cost is more scores for few fans. The first batch has only the prefix guesses, and no estimates select among the pairs that they admit. Release 0.6.0 stayed below 150 scores per fan
for 100 fans, which this design cannot. `ScoresFewItemsDespiteOutliersAndAnotherTopic` therefore bounds both cases for every kernel, 3 to 5% above the counts of the worst metric:

| Fans, with 58 hits among 10,000 items | Scores per fan: `avx2`; the other kernels | Limits |
|---|---|---|
| 100 | 354; 284 | 365; 295 |
| 1,000 | 192; 143 | 200; 150 |

The multiplications now bound the search, at about 8 µs with AVX-512 VNNI and 16 with AVX2 (arithmetic). These would not reduce them, by arithmetic:

| Idea | Why not |
|---|---|
| Stop after 48 of 64 components, and bound the rest by its length | 11% of the pairs pass |
| Use only each fan's 40 largest components | 4% pass, and fans no longer share the loads of a tile |
| Four-bit codes with table lookups | The worst-case error exceeds the gap between a hit and an average item |
| 16-bit sums for AVX2 | It saves 7%, and needs a second layout |

## The match of a loose burst

A loose burst gets no sphere, so its first 4,096 items all passed the filters of every fan before any marker took effect. That cost 5 µs per fan, on the one group that holds all fans.
The match now scans 24 items first, and skips the blocks whose balls all have markers.

## The resolve step

On a restarted node with 790,000 users, it took 0.94 s. The guess was the number of pairs. A profile showed instead that each item was encoded for every cell of the sample that it might reach.
Now up to 32 probes per batch are scanned, and every other item first tries the balls that contained a probe. The counts are the same, and the step takes 0.11 to 0.22 s. One sphere per burst was not built, because
it would miss loose topics.
