# Conditioning the axes of inner products

## Problem

A feed favors fresh items by giving each item its creation time as a component, and each user a weight there. The unit and the epoch do not change the ranking, but in hours or since 1970
a snapshot cost 8 to 17 times more than in weeks. The codes of a tree or a chunk share one scale, so one large axis takes the precision of all others, and the joins read the vectors instead.

## Decision

A fit shifts and rescales such axes, which preserves the ranking; [docs/internals/kernel.md](../../docs/internals/kernel.md) has the rule and the proof. Other axes stay as they are, because users and items
of one topic should remain close. The factor depends on both sides, so an index samples its queries, and each index of a region starts with a sample of the other's rows.
The planner ignores the same axes, since cells that divide the time would send all new items to one region.

## Measurements

`recency_benchmark --users 2000 --items 20000`: core-seconds of search; match over three turnovers. These are single runs on a busy AMD Zen 5 VM with `avx512_vnni`.

| Time component | Before | After | Initial search: before > after |
|---|---|---|---|
| None | 0.99; 0.08 | 1.05; 0.08 | 0.03 > 0.03 |
| Weeks | 1.61; 0.23 | 1.03; 0.12 | 0.04 > 0.04 |
| Hours | 5.69; 3.35 | 1.19; 0.14 | 0.13 > 0.05 |
| Weeks since 1970 | 1.81; 3.43 | 1.18; 0.14 | 0.05 > 0.04 |
| Seconds since 1970 | Stopped after 20 s | 1.23; 0.15 | > 0.04 |
| Days, with uneven weights | 5.41; 1.35 | 1.12; 0.12 | 0.15 > 0.13 |
| Decades, so that only the users are large | Stopped after 20 s | 1.18; 0.14 | > 3.06 |
| Weeks, with 20 times the weight | 1.03; 1.34 | 1.06; 1.39 | 0.05 > 0.04 |
| The same in hours since 1970 | Stopped after 20 s | 1.29; 1.10 | > 0.04 |

A real node with 10,000 users and 100,000 items took at most 1.3 times as long per snapshot in hours or since 1970 as in weeks (one run).

| Change by itself | Effect |
|---|---|
| The balls' first fit has a sample of the items | The match in hours falls from 0.28 to 0.14 |
| A refit migrates faster after many reads | The reads with decades fall from 5.3M to 1.8M |
| An axis with a large offset is conditioned even if the users are large too | With the first change, the match in years since 2021 falls from 0.42 to 0.13 |
| Users get 1.5 or 3 times their typical magnitude, to slow the drift | None, so it was removed |

With `inner_product` on `uneven`, and on the ALS embeddings of [cones.md](cones.md), `join_benchmark` scanned the same share of the pairs and read the same number of vectors as before.
Its times overlapped in alternating runs.

## Limiting the penalties of tags

A user's -1000 on a one-hot axis cannot be balanced: the product of both sides stays 1,000 times a score, and the table at the end shows that nearly every vector was read. But a filter needs only an upper bound of
the score. If no item lies on the wrong side of the usual value, a smaller penalty gives one, and it is exact for the items without the tag, which are the hits. So the filters see a penalty of at most 0.7 of the user's
length, and a tag of 0.7 of a typical item's. Vectors read by 1,000 searches of 8 among 10,000 items, with 16 tags:

| Tag; penalty, as multiples of the lengths | No penalty | -2 | -10, -1000 and -10^9 | -1000, with the values 50,000 and 50,100 |
|---|---|---|---|---|
| Before | | 424,412 | 42,210; 7,589,742; not run | Not run |
| 0.7; 0.7 (chosen) | 11,343 | 15,264 | 15,264 | 20,491 |
| 0.35; 0.7 | 11,343 | 14,894 | 14,894 | 15,227 |
| 0.7; 0.4 | 11,343 | 12,820 | 12,820 | 15,897 |
| 1.4; 0.35 | 11,343 | 424,412, as no refit started | 18,548 | 31,431 |

A match read 4,035 vectors with any penalty, and 3,737 without. The smaller limits read less here, but these tags are independent of the other components. A penalty must also outweigh a user's
preference for the penalized items, so the larger one was kept. The ALS case below was not timed again.

Bonuses are not limited. A user with two of them has hits that lack one, so the bound would be too high by a whole bonus for every hit.

## What remains

- The first search is slow if the items alone do not reveal the axis. Later ones are not.
- The thresholds 4 and 3 were not tuned. An imbalance below them stays: the last row reads 2.2 times as many vectors as the one above it.
- **Before they were limited, filters that are written as penalty components had become slower.** With the ALS vectors plus 16 one-hot tags in the items and -1000 in the users, the hits were equal, but a match took 0.28 core-seconds
  instead of 0.09 to 0.15, and a search 2.2 instead of 0.5 to 0.7, with 4 times the reads (one run). The likely cause is that balancing such an axis leaves the users' codes coarse, and makes the items' coarse too.
  Leaving an axis unchanged if only its users are large, and it would stay 16 times as large as the others on both sides, looked like the remedy. It was rejected, because it lost in the test below.

Vectors read by 1,000 searches of 8 among 10,000 items, after the first refit. The vectors have 64 Gaussian components of unit length together and 16 one-hot tags, of which each user penalizes up to four.

| Penalty | No conditioning | Conditioning | Conditioning that skips such axes |
|---|---|---|---|
| -2 | 424,412 | 424,412 | 424,412 |
| -10 | 7,131,220 | 42,210 | 42,210 |
| -30 | 7,710,345 | 245,027 | 1,619,903 |
| -100 | 7,710,355 | 885,244 | 7,710,355 |
| -1000 | 7,710,355 | 7,589,742 | 7,710,355 |

So conditioning alone helps only moderate penalties. The conclusion that nothing could help larger ones was wrong.
