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

## A burst on a large node

Each primary read every user's vector to match a burst, although few users are fans. On one-core nodes of 790,000 users with spilled vectors, that merge step took 20 s.
The coordinator also chose between this path and a match in the groups, by two constants.

| Option | Result |
|---|---|
| Filter the users by their region hints | Not built. It does nothing with one region, or with balls that cross every region |
| The groups send all hits | The first measurement above: one group does the work of all fans |
| The groups only name the users, and the primaries always search | Not built. Under `inner_product`, hubs are hot in every snapshot, and each hit would become a spilled read and a search |
| **The groups send up to 16 hits per ball, or else a marker**, and near-identical items form one sphere | Chosen. The choice is per ball, and the resident hot distance of each user and the hot hit limits are gone |

4 nodes, 300,000 users, 20,000 fans and 30,000 items, all in memory; one run each, side by side. The data's topics have a spread of 0.5. The scanned pairs show that
loose topics get no sphere. Their balls still leave the scan at the seventeenth candidate.

| Spread of the burst | 0.003 | 0.05 | 0.1 | 0.2 | 0.35 |
|---|---|---|---|---|---|
| Core-seconds before | 2.2, 2.3 | 2.1 | 2.5 | 2.5 | 2.9 |
| Core-seconds with markers | 2.3, 1.8 | 2.0 | 2.3 | 2.5 | 3.1 |
| Pairs with markers, in billions | 0.64 | 0.64 | 0.73 | 1.7 | 1.6 |

So the guess that the scan of all users mattered in memory was wrong: with one fan in 15, the fans dominate. A fan costs about 40 µs of search, of which the filter's 7 µs are
near the limit of the instructions, and then the reads of its vector and its list, and a delta of 58 entries. Under memory pressure, the burst's own vectors were
spilled while the fans searched them. A node whose fans would read more vectors than the burst has therefore builds a private index of it. With 30,000 fans per node and a warm page cache,
the merge then took 3.4 s instead of 3.8, which is within the noise of those runs.

A backup reads each fan's spilled list to apply the delta. A patch large enough for a burst would only move that read into the takedown, so it was not built.

## The cost of a fan

On the one-core machines, the lookups of hot IDs in `TrimList` had 17% of the samples of a merge. A split burst also paid for every fan twice (journal/design/pacing.md).

3 nodes of one thread, 300,000 users, 60,000 fans, 1M items, `--memory-limit 500MB` and a warm page cache; four bursts per build. The machine was so loaded that one build's bursts took 7.1 to 10.3 core-seconds.
So the table has `perf` samples of the periods in which fans were searched, relative to those of the unchanged filter loops.

| Build | Hot-ID lookups | Adding candidates, and all mutexes | All samples |
|---|---|---|---|
| Before, two runs | 0.48, 0.46 | 0.59, 0.58 | 5.41, 5.27 |
| The search's hits are known to be hot, and the buckets of the other IDs are prefetched | 0.14 | 0.61 | 5.10 |
| Also, a scan with one thread takes no lock per candidate list | 0.12 | 0.29 | 4.67 |

The second build also reads a fan's list twice instead of four or five times, because an edit now reuses its caller's read. The share of `pread` stayed at 5% of all samples, so that gained nothing measurable here.
The third build also skipped the chunk pins of the burst's private index. `VisitRows` was as slow as before, so that was reverted. The largest remaining functions are the filter loops, with 21% of the samples.

## Small topics

A sample of 1,024 balls finds a topic from 0.4% of the users on. At full size, the takedown of a smaller one costs minutes.

| Option | Result |
|---|---|
| Count each item's hits in the match | Not built. The count is exact, but comes after the costly match that it should avoid |
| Test whether an item has many near copies | Not built. It misses a topic that grows slowly |
| **Sample one user in 16 per thread**, and keep the sample between rounds | Chosen. The threshold is a number of searches per thread. A one-thread node spends about 25 bytes per user on it (arithmetic) |

One node of 8 threads, 3M `separated` items, 2,000 fans and 50,000 viral items; three bursts each, with verified lists. `--memory-limit` was 2.5 GB for 1M users and 2 GB per million otherwise,
which is about half of the data. The disk did not admit 2M users in the new build. Before, the topic was not hot, and its burst was matched as ordinary items.

| Build | Users | Burst, core-seconds | The next snapshot | Burst, lag in s | Takedown, core-seconds | Its refills |
|---|---|---|---|---|---|---|
| Before | 1M | 13.1, 8.5, 10.3 | 1.4 (the first) | 6.3, 6.3, 6.9 | 2.3, 2.2, 3.1 | 2,000 |
| Before | 2M | 18.4, 12.8, 10.9 | 2.2, 2.1, 2.0 | 8.2, 8.0, 6.9 | 5.1, 4.7, 5.2 | 2,060 |
| After | 1M | 2.3, 2.2, 2.5 | 1.9, 0.7, 1.1 | 0.5, 0.6, 1.0 | 1.5, 0.9, 1.4 | 0 |
| After | 1.85M | 5.1, 3.4, 2.5 | 3.4, 2.0, 1.4 | 1.0, 0.9, 0.6 | 2.3, 2.1, 1.7 | 0 |

In the median, the burst costs 1.4 and 1.5 core-seconds more than the next snapshot. On 4 nodes with 20,000 users, keeping the sample cut a steady resolve step from 4.1 to 1.2 ms.

Each node decides alone. Near the threshold, some nodes therefore leave their part of a topic ordinary, and that part displaces the reserve. Protection is reliable from about
three times the threshold (arithmetic).

## Items that stop being hot

New vectors for all users make the balls huge. The items' new vectors then enter many balls each, turn hot, and never shrink those balls. They filled the limit for good.

Geometry cannot tell this from a viral topic, so the items still turn hot. But the excess over the limit shrinks the balls, and the hot items then fail the test that they passed. A demotion is
a replacement by the same vector, so it needs no new rule for lists, indexes or stored data. If all items fit the limit, no excess exists. The test therefore compares with an average *ordinary* item, and becomes
stricter as those disappear. Evicting the oldest hot items at the limit was rejected, because it would demote live topics and keep useless ones.

With 700,000 items on 4 nodes, the limit of 250,000 had room again after the first snapshot. The hot set then fell to 1,551 items within 30 snapshots, and stayed there.

## Identical users with exclusions

The sample counts identical users once, because they share a search. Users with exclusions shared none, so a takedown near 30,000 of them searched each. Counting them separately would have made
that one topic hot, but left every other removal as costly. Now the shared query fetches as many more items as a user excludes. The takedown scans 1.6M pairs with or without exclusions.

## Not solved

- At a tenth of the full size, on 38 one-core machines with 53,000 fans each, a burst's round took 15 s to merge, 6 s to finish and 7 s to prepare, against 20, 8 and 12 s before (one run each).
  The changes under "The cost of a fan" came later, and were not measured there. Finish sends about 1 KB per fan to the backup and to each remote copy. Prepare reads one spilled list per fan,
  with at most about 8 reads in flight while the node serves lookups.
- The items beyond `--hot-item-limit` are ordinary, and more of them than the reserve displace it. A gradual cost would need hot items that stay in their region, and remote repairs.
- A burst is still a broadcast. The same design would remove it, but would leave the searches of all fans to one group.
