# Seeded bounds for changed users

## Problem

A search without a bound guesses one from a sample of 1 item in 32. A member of a group of four holds a quarter of its region, so its guess encloses about 630
items where 82 are needed. With the final bounds given, home searches took 23% (a group of four) to 34% (one node) less in `join_benchmark`. Most searches are
for users that have moved a little and still have a list.

## Options

A NumPy study on 4M `overlapping` items counted the items inside each bound.

| Bound | Percentiles 5, 50, 95 | Below 60 |
|---|---|---|
| A member's sample | 232, 632, 1,193 | 0% |
| The old ball | 15, 70, 218 | 38% |
| The old ball times 1.08 | 46, 160, 550 | 8% |
| The old list, scored again: its worst entry, which is a proof | 129, 251, 1,188 | 0% |
| The old ball plus the mean change of its 82 distances | 82, 98, 187 | 0% |

The old ball alone fails because the density changes along the move. The mean change measures that gradient, but it needs the old entries' vectors, which
lie on other nodes. The resolve step already asks item primaries for scores, for exclusions that end, and the merge step gets the replies. So seeds need no
new step.

## Design

- 24 entries are scored, and the seed is raised by one standard error of their mean. The list's own growth from half its length to all of it converts
  between distances and counts, so no constant depends on the metric or the scale.
- A seeded query goes to all regions that it crosses in the first search step, with the limit of a home query, so both kinds share one pass over an index.
  Keeping seeded queries in two steps would have needed a third for the failures.
- Any ball with enough entries is valid, so a seed that holds 66 to 81 items is kept. One with fewer is repeated without a bound.
- Seeds cost about 6.7 KB of traffic per user, so they are used only while a search scans at least a million pairs.

My first guard against long moves looked only at the scatter of the changes. Under `cosine` that saturates, and 17 of 200 unrelated vectors got a seed. The mean is now
limited too.

## Gain by itself

`snapknn bench --users 60000 --inserts 100 --user-updates 15000 --lookup-rate 0`, on an idle virtual machine of 8 cores, alternating, with verified lists. Each cell has the
mean core-seconds of four snapshots, for two runs.

| Cluster | Without | With |
|---|---|---|
| 8 nodes in 2 groups, 10M items | 11.1, 11.0 | 8.9, 9.0 |
| One node, 16M items | 12.5, 10.2 | 11.4, 10.4 |

So a group gains 1.24 times, and one small node nothing that two runs can resolve: it has the whole sample, and pays for the scores. Traffic rose from 0.22 to 0.30 GB per snapshot. The scanned pairs fell by only 8%; most of the gain is in shorter prefixes and fewer candidates.

## Not adopted

The mean change includes the square of the move, which overestimates the ball. In the study, subtracting half of it lowered a cost proxy by 4% for a user's first update
and by 6% for a later one, and 48 entries instead of 24 by another 2%. That is 2% to 3% of a snapshot, for a formula per metric or twice the traffic.
