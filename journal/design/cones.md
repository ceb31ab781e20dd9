# Cones: measured, not built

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
