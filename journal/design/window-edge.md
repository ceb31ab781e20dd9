# Window edge: a reserve inside a fixed ball

## Problem

When 0.1% of the items expire at once, 5% of the users lose a neighbor. With exactly k entries per list, each of them needs a search.

## Measurement

`bench/run_scaling.py DIR 'storm-edge*'`: 64 nodes, scaled 0.001, `overlapping`, on a 32-core machine that other work shared. One run
each. Every snapshot also has 15 changed users, whose searches are left out.

| | Reserve | Lists shortened | Searches | Lag, s | Core-seconds | Network, MB |
|---|---|---|---|---|---|---|
| Steady | 0 | 774 | 772 | 0.31 | 3.3 | 29 |
| Steady | 50 | 1,537 | 0 | 0.12 | 2.1 | 5 |
| Uniform edge | 0 | 15,556 | 15,512 | 0.86 | 15.2 | 422 |
| Uniform edge | 50 | 30,005 | 0 | 0.13 | 2.2 | 8 |
| Edge in a few topics | 0 | 2,305 | 2,302 | 0.35 | 5.1 | 75 |
| Edge in a few topics | 50 | 4,129 | 88 | 0.15 | 2.7 | 10 |

The reserve doubles the lists that an edge touches, and the memory of the lists. It cannot help a user who loses more than the
reserve, which only the concentrated edge causes. journal/design/removals.md covers how the lists are found.

## Turnover

The `turnover` scenario replaces every item in 10 snapshots; at the target rates that takes 20,000. Means of the steady snapshots:

| Run, 64 nodes | Snapshots | Core-seconds before, after | Network MB before, after | Top-ups before, after |
|---|---|---|---|---|
| `overlapping`, scaled 0.001 | 10 | 2.01, 1.82 | 4.8, 60 | 0, 49 |
| `overlapping`, scaled 0.0005, 6 cores | 70 | 0.88, 0.99 | 2.8, 6.0 | 0, 18 |
| `separated`, scaled 0.0005, 6 cores | 10 | 0.94, 0.84 | 2.6, 18 | 0, 0 |

CPU time returns at once, but the bytes do not, because two paced jobs have a backlog. Checkpoints of at most 64 shards per round
replace the turnover's deltas; in the 70-snapshot run they ended after 9 snapshots. From there it stayed at 3.6 MB, 30% above the
earlier level, because the topics of `overlapping` move and lists that had run low were still being topped up. That run needed 28,000
searches for 150,000 users during the turnover. Spread over 20,000 snapshots, those would add 1.4 to each snapshot's 8 searches.

## Drift

The `drift` scenario moves the topics far within one turnover. It cost 2.2 searches per user on `overlapping` and 2.7 on `separated`,
and the following snapshots took 1.99 core-seconds against 2.01 before, and 1.06 against 0.94.

The fear was that the replan on skewed matching (busiest node above twice the mean) would fire constantly on `separated`, whose plans
have a pair skew near 3 at 500 nodes. It can fire at most once per half turnover, 3.5 days at the target, so it was left alone. On 64
nodes it did not fire in either run. On `separated`, the stale plan raised a ball's copies from 1.5 to 3.3 and a search's nodes from
2.5 to 10, which no trigger notices below 1.25 sqrt(P) copies.
