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

## The resolve step

On a restarted node with 790,000 users, it took 0.94 s. The guess was the number of pairs. A profile showed instead that each item was encoded for every cell of the sample that it might reach.
Now up to 32 probes per batch are scanned, and every other item first tries the balls that contained a probe. The counts are the same, and the step takes 0.11 to 0.22 s. One sphere per burst was not built, because
it would miss loose topics.
