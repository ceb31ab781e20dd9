# Longer lists for users that consume theirs

A feed server excludes what it has shown, which is the head of the list. With the fixed reserve of 32, every 33 exclusions cost a search. That search carried all of the user's exclusions to every node of its regions,
so one at the limit of 4,096 counted as 65 searches toward a round's limit, and such users multiplied the rounds.

## Design

`engine/steps/consumer_reserves.h` has the policy. It stores nothing, so a new primary or an aborted round needs no handling.

- **The reserve follows the exclusion count**: 8, 32, 128 or 512, from a quarter as many exclusions on.
- **Each shard caps it**, so that the full lists of all its consumers fit into the entry budget and into the grant from the memory headroom. A histogram of the exclusion counts gives the cap. A list above a lowered cap shrinks with its next hit.
- **An extension** searches only beyond the ball. Consumed items lie inside the ball, so it sends no exclusions, and the primary drops the few excluded hits. The user stays ready, so a round may skip an extension at no risk.
- **The delta quota's proof stands.** A long edit starts only if the rest of the quota exceeds its extra entries, so it overshoots by less than an ordinary edit does.

| Option | Verdict |
|---|---|
| One large reserve for all | 4 times the lists' memory and disk space for users that never exclude |
| A measured rate of consumption per user | Not built. It needs stored state. Without it, a user with a static block list gets a long list too, from spare capacity |
| Only longer searches when a list runs out | Not built. Each still carries the exclusions, and delays the snapshot |
| Always fetch 512, and let the entry budget truncate | Not built. A truncated list is due again at once, so a full budget would cause a search per exclusion |
| First come, first served within the budget | If all users consume, 15% get long lists, and the searches fall by about as much (arithmetic) |

## Results

Three nodes of one thread ran on a busy machine. The first two columns alternated. The last one ran later, beside other work, after the thresholds of a cutoff were spread.

`bench --scenario consume` on `flat` had 20,000 users and 500,000 items. A fifth of the users excluded 20 items in each of 60 snapshots.

| | Fixed reserve | Longer lists | Final |
|---|---|---|---|
| Exclusions per search, the first 400 included | 43 | 297 | 284 |
| Core-seconds per snapshot | 2.73, 2.48, 2.28 | 0.44, 0.47, 0.39 | 0.45, 0.44, 0.42 |
| Lag, median and maximum, ms | 813 to 936; 1,645 to 2,016 | 95 to 108; 605 to 993 | 87 to 135; 532 to 1,476 |

In one run each with `--memory-limit 500MB`, 2,000 of 10,000 users were at the exclusion limit, and excluded 20 items in each of 30 snapshots. That took 345 rounds and 30,000 searches before, and takes 30 rounds and 2,000 searches now.

## Wrong guesses

- Spreading the thresholds should have lowered the largest lag, and these runs do not show that.
- Extensions were first chosen only among the users that the same round had edited. Rounds without searches then forgot theirs, and users at the limit still took 13 rounds for one snapshot. A shard now keeps the postponed slots.
- The thresholds of a cutoff first differed by user ID. That split the users of one vector over several snapshots, and 198 of 880 lost their shared query. They now differ by ball.
- The coordinator took the longer lists for obsolete bytes, since it estimates lists at k plus the reserve (`Capacity::EstimateExtraListBytes`).

## Limits

- A round rewrites the whole exclusion set of each user that it adds to: 35 µs for 4,096 IDs, or 8 ns per ID. For one exclusion per user and round, that exceeds all other costs but the searches.
- A consumer's new vector gets no [seed](seeded-bounds.md).
- If all users consume on disks at their capacity, the entry budget leaves a reserve of 96.
