# Workload generators

## Problem

Every partitioning scheme looks good on well-separated blobs, and the authors of an engine also write its
benchmark data. So the generators were fixed against a measure that is independent of the engine, before the
planner or the indexes were tuned on them. At 2M items, simple cell bounds must leave at least 0.5% of the pairs
on `separated` and at least 50% on `overlapping`.

## Calibration

`build/release/calibrate_workload DATA` takes 4,000 users with balls of 80 items. It applies the best of 8
bisectors and each cell's bounding sphere. Parentheses give the figures of the design study, whose generators
were not available.

| Data | Cells crossed of 500 | Pairs left by 4,096 cells | Pairs left by 32 components |
|---|---|---|---|
| `separated`, seeds 1, 2, 3 | 23.3, 25.3, 23.3 (24) | 0.563%, 0.566%, 0.566% (0.5%) | 0.072%, 0.069%, 0.069% (0.03%) |
| `overlapping`, seeds 1, 2, 3 | 338, 335, 356 (328) | 60.1%, 59.6%, 63.9% (53%) | 0.078%, 0.074%, 0.075% (0.05%) |
| `isotropic` | 500 | 100% | 58% |
| GloVe | 497 (496) | 99.4% (99%) | 14.2% (14%) |
| Fashion-MNIST | 119 (116) | 11.8% (17%) | 0.64% (0.6%) |

The two real sets check the tool and `bench/download_datasets.py`. They agree with the study except for
Fashion-MNIST's cells; at 4,096 cells it has only 15 items per cell, so the bounding spheres are probably
tighter than the study's.

The first constants passed, and are slightly harder than the study's in the two columns of pairs, so none was
changed. One was derived from the study, not guessed. If bounds prune between topics but hardly inside one, the
pairs left are near the sum of the squared topic shares: 2.9% for a Zipf exponent of 1, and 0.7% for 0.75. The
study's 0.5% suggested 0.75. `topic_exponent` keeps 1 available, and journal/design/partitioning.md has a run with it.

## Choices

| Choice | Reason | Rejected |
|---|---|---|
| A vector is a function of seed and row (SplitMix64) | A verifier regenerates 20M items instead of storing 5 GB | A sequential generator |
| Normal values from a table of 65,536 quantiles | Four values per hash | A sum of uniform values is visibly not normal |
| `overlapping` is rotated by Givens stages | Unrotated, an index could truncate coordinates without finding the principal components | A dense rotation costs d² per vector |
| A topic's items circle its users | The distance between them is stationary, so costs before and after a turnover compare | Linear drift widens the balls forever |
| Fans are placed around the viral point | The burst is inside 1/15 of the balls at any scale | Picking a popular topic: its share of the balls shrinks as items grow |
| Storms wrap any source | They also work on real vectors | Options in each generator |

`build/release/workload_benchmark`: a 64-dimensional item takes 412 ns (`separated`), 493 ns (`overlapping`) and
96 ns (`isotropic`).

## Weaknesses

- Fans are 0.1 from the viral point, so they also share most ordinary neighbors. Those items are in far more
  balls than the average even without a burst.
- A sparse user has a uniform direction. On `isotropic` data that is an ordinary user.
- Rows are reproducible with one build on one C library; `cos`, `sin` and `pow` may round differently elsewhere.

## Uneven lengths

`uneven` multiplies the vectors of `overlapping` by log-normal lengths with a deviation of 0.3. The length is a hash of the direction, so
duplicates stay identical. The case to reproduce had scanned 13% of the pairs under `inner_product`. With the first value tried, the second
index scanned 1.8% in a match and 14.3% in a search, and its search took ten times as long as its match, so the value was kept.

## A flat spectrum

`overlapping` has about 65% of its variance in 8 of 64 principal components, and the indexes were tuned on that. Trained recommender embeddings have 17% to 20%,
and GloVe has 29%. `flat` is the model of `overlapping` with two other constants: the exponent of the spectrum, and the radius of a topic. They were
chosen with a NumPy copy of the generator, at GloVe's size of 297,000 items, with 300 users and balls of 80 items.

| Exponent, radius | Variance in 8 components | Median squared radius of a ball | Intrinsic dimension (maximum likelihood) | Pairs left by 16 and 32 components |
|---|---|---|---|---|
| GloVe | 29% | 0.91 | 25.4 | 55%, 12.5% |
| 0.6, 0.8 (`overlapping`) | 65% | 0.51 | 19.0 | 2.5%, 0.3% |
| 0.1, 0.6 | 27% | 0.57 | 25.3 | 28%, 2.4% |
| 0.1, 1.2 | 22% | 1.06 | 31.1 | 83%, 28% |
| 0.05, 0.8 | 23% | 0.79 | 26.1 | 56%, 8.7% |
| **0.05, 0.9 (`flat`)** | 22% | 0.88 | 26.4 | 67%, 14.4% |
| 0.05, 1.0 | 21% | 0.95 | 27.4 | 75%, 21% |

The share in 8 components does not fall much below 22%, because the largest topics are principal components themselves. A larger radius reaches 21%, but
loses GloVe's ball size. The real generator agrees with GloVe in the tools too:

| At equal sizes | GloVe | `flat` | `overlapping` |
|---|---|---|---|
| `calibrate_workload`: cells crossed of 500; pairs left by 4,096 cells; by 32 components | 497; 99.4%; 14.2% | 500; 99.98%; 14.0% | |
| `join_benchmark --nodes 1`, 268,000 items: pairs scanned by a search; by a match | 98.5%; 99.6% | 97.3%; 96.7% | 52%; 65% |

The calibration holds at this size only. No real set of billions of vectors was available, so the cost of `flat` at full size follows from its model: inside a
topic it is isotropic in all dimensions.
