# Viral topic: hot items instead of omitted ranges

## Problem

50,000 near-identical items arrive inside the balls of 1/15 of the users, and later leave. They all fall into one region, so one
group does the whole match. They also displace every other entry of those lists, so the takedown costs each such user a search.

## Options

| Option | Result |
|---|---|
| Nothing (`--hot-item-limit 0`) | Measured below |
| Omitted ranges: a list records an interval of timestamps whose items it may lack, and rescans that interval | Not built. It needs an index of the items by time and up to 32 ranges per list, it does nothing for the skew of the match, and its rule for recognizing a burst assumes that the burst is under 1/160 of the items; here it is 1/40 |
| **Hot items**: a burst goes to every node, each primary matches it against its own users, and a list keeps one bound for it | Chosen: one mechanism spreads the match and keeps the earlier entries |

## Measurement

`bench/run_scaling.py DIR 'storm-viral*'`: 64 nodes, scaled 0.001, `overlapping`, on a 32-core machine that other work shared. One
run each; only the runs with hot items had huge pages. The samples showed 6.8% of the users holding a viral item.

| | Lag, s | Core-seconds | Busiest node, core-seconds | Skew | Network, MB | Refills |
|---|---|---|---|---|---|---|
| Burst, off | 8.67 | 59.7 | 8.52 | 9.4 | 436 | 0 |
| Burst, hot items | 0.69 | 12.4 | 0.27 | 1.4 | 1,044 | 0 |
| Takedown, off | 1.42 | 16.5 | 0.80 | 3.1 | 725 | 19,915 |
| Takedown, hot items | 0.26 | 4.5 | 0.11 | 1.6 | 50 | 0 |

The same 19,915 users are repaired from their node's hot items instead. Later bursts of the same run took 1.0 to 1.2 s and 19 to 23
core-seconds. Exact duplicates cost the most, with 0.84 s in the merge step against 0.18.

## What it costs

- The burst is a broadcast: 13 MB per node, whatever the node count. On 1,000 nodes that share 100 two-core machines, it moved 13 GB
  and took 6.5 s, 4.1 s of them in the route step.
- Each primary tests all of its balls against the new hot items, also in a round that has only one of them.

## Slice 0.01

Here 200,000 users are fans, and each of their lists gains about 60 entries: roughly 200 MB of deltas, sent to a backup and three disks. On 16
two-core machines, each of three successive builds ran two bursts:

| Build | Lag, s | Merge, s | Finish, s |
|---|---|---|---|
| First | 6.1, 4.0 | 2.1, 1.7 | 1.2, 0.9 |
| With the reverse table, huge pages and a faster join | 5.3, 4.2 | 2.3, 1.7 | 1.1, 1.2 |
| With further work on the join, on other machines | 3.6, 3.0 | 1.2, 1.2 | 0.8, 0.8 |

Only the last met the limit of 5 s both times, and none of the changes was aimed at the burst.

A profile at a quarter of that size (2.1 s on 6 cores) has no dominant function: 17% of the busy time is the first touch of new
pages, and about 15% the heaps of the fans' searches, which start from a ball that contains the whole burst. Taking a bound from the
nearest cell first, as unbounded searches do, was not tried; it would add a cell assignment for the other 14/15 of the users.

## Topics that grow slowly

Candidates used to become hot only once k of them had arrived. The first items of a slow topic were therefore ordinary and shrank the balls, and its takedown
searched every fan. Now every candidate is hot at once. That raised two costs.

**A scan of all users for a single hot item**, whose vectors may now be on the disk. A few hot items therefore also go to their region's group, which matches
them like ordinary ones. The primaries scan only if the count times the region count exceeds 4,096.

**Hubs.** Under `inner_product`, long items are in many lists without being a topic. If they do not count toward the reserve, each search extends the ball by 82
ordinary items, those turn hot as the window turns over, and the balls grow without end. If they do count, a user that joins during a slow topic has too
few other entries. These rules were considered by argument only:

| Rule | Why not |
|---|---|
| Keep at least k ordinary entries | The balls still grow, only more slowly |
| An item is hot if other items are in the same sampled balls | Hubs share their users too, when all users have a common direction |
| **Near-identical hot items count once** | Chosen. A loose topic of fewer than 164 items per user still counts in full |

Past `--hot-item-limit`, a round's candidates were all ordinary. Now only the excess is, and the default limit grows with the item count.

4 nodes, 20,000 users, 100,000 items, `l2`, one run each on a loaded machine. A steady snapshot took 0.25 core-seconds and searched 0.075% of the users.

| Scenario | Core-seconds | Users searched |
|---|---|---|
| `viral-slow`: takedown | 0.29 | 0.10% |
| `viral-slow-burst`: takedown | 0.48 | 0.12% |
| `viral-copies`, 30,000 items: near-identical; exact copies; their oldest 1% | 1.82; 0.70; 0.28 | 0.075% |
| `viral-over-limit`, 30,000: at the limit; one over; twice the limit | 1.83; 1.70; 4.60 | 0.075% |
| The same: their takedowns | 0.31; 0.34; 0.89 | 0.075%; 0.075%; 6.6% |
| `zero-users` and `one-hot`, `inner_product` | 1.06 and 1.74 times a steady snapshot | 5% and 21%, which share a few searches |
