# Pace writes by the measured time of rounds

## Problem

A snapshot must contain every acknowledged write. With a 1 s interval, 200,000 user writes were acknowledged at once, and a takedown
after them was served for 26 s. The only bound on the backlog was 10^12 user-item pairs per node, and it missed the users that a round had
stored but not yet searched.

## Where a write waits

These were compared on paper.

| Option | Verdict |
|---|---|
| Reply `BUSY` | The client sends its data again, its backoff leaves the cluster idle, and small requests starve large ones |
| Delay the batch's commit | A node commits its batches in order, so a takedown would wait behind the refresh |
| Wait at the node, before the write is stored | Chosen. Only later writes of the same connection wait too |

Each commit's reply carries an allowance, so that 20,000 small writes per second do not become 20,000 calls.

Removals are never paced. Their cost is mostly refills, which are fewer if a mass removal is processed in one round.

## The first estimate

A fixed price per pair would be wrong by the pruned share, which depends on the data. So each round yields a time per item and per search.
A sample includes the round's fixed cost, and is therefore an upper bound: any round may lower the estimate, but only a large one raises
it. After a quiet period a bulk write starts slowly, and reaches its rate within a few short rounds.

The estimate is too low for one round if cheap rows, such as unchanged items, are followed by costly ones.

## Measurements of the first design

`bench/bulk_refresh.py --users 100000`: 3 nodes of one thread and 400,000 isotropic items, on 32 cores shared with other work (load
average 35 to 85). Throughput is the unpaced run's time divided by that of the paced run after it.

| Design | Refresh | Throughput in each run | Rounds | Largest lag |
|---|---|---|---|---|
| Unpaced | Users or items | 100% | 2 or 3 | 8.4 to 13.9 s |
| Budget of 2 s, running round included in full | Users, `inner_product` | 68, 68, 82, 73% | 19 | 3.2 s |
| Budget of 1.6 s, less the running round's elapsed time | Users, `inner_product` | 95, 80, 98% | 11 or 12 | 3.5 s |
| | Users, `l2` | 98, 99, 86% | 10 or 11 | 3.0 s |
| | Users, `cosine` | 108, 101, 96% | 9 to 11 | 2.9 s |
| | Items, `inner_product` | 118, 96, 87% | 9 to 14 | 3.4 s |

The guess was that a paced refresh loses its time in idle gaps. It was idle for less than 1% of the time. The loss was in the syncs and
barriers of each round: the running round and the next one shared the budget, so each had half. Counting elapsed time as finished work
gives each round the whole budget, at about the same lag. The two designs were not run alternately, and the index changed between them.

A first budget of 2.5 s gave a lag of 4.2 s in one run of `snapknn bench --scenario refresh-takedown`, which left too little margin.

Steady load is not affected. At 3,340 inserts and as many expiries per second, with 100,000 users and a 5 s interval, each snapshot took
its two scheduled rounds. With 50,000 viral items on top, the p99 of write acknowledgments was 76 ms (one run).

## One cost model for admission and for the times of rounds

The first design failed at size in four ways.

| Event | Result |
|---|---|
| A fixed cost of 1 s per round | It counted as a cost of the rows, so each round admitted fewer: 76 of 3,333 items per second |
| A steady load on a 30 s schedule | A round started at each second of work and at 50%, 85% and 96% of the interval: up to 12 passes over the index |
| Users that share a vector, or a refresh that causes refills | The estimate was too low, and takedowns waited 10 to 57 s |
| A first load that spans snapshots | Pacing began behind minutes of searches, the loader timed out, and three replans moved everything |

A round now costs F plus a cost per matched item, per merged change and per search. Let W be the predicted work of the backlog, R the
time until the cutoff, and D = min(R / 2 - F, 5 s) the work that a round could finish by then at half speed.

- Writes are admitted while the unfinished work is at most max(1.6 s, D, min(4 F, interval)).
- A round starts when W reaches D times the share of the time that the arriving writes leave idle, if it would shorten the lag by 0.4 s. It also starts for a waiting write.

Five rules start a round instead of eight: a cutoff, this model, the backlog's size, its age, and the drain without a schedule. The pacer, the model
and the round driver have 13 independent constants, those of the initial load included, instead of 16.

### What failed on the way

`pacing_loop_test.cc` runs the real pacer and estimator against rounds that only take time, with 10% noise. It found the first five.

| Attempt | Result |
|---|---|
| Start a round when 2 (F + W) = R | At 70% load the backlog shrinks more slowly than the budget, and steady writes waited 5 s. Hence the idle share |
| Admit 1.6 s plus half of the time until the cutoff, up to 8 s | Rows that became twice as expensive gave a lag of 5.9 s. Counting less of the running round as finished cured that, but small writes then waited 8 to 16 s. Hence the limit of 5 s |
| F as the minimum of recent intercepts | It was half of the true value, and 0 in a bulk write. A weighted mean has no such bias |
| Row costs that follow each round in both directions | Noise alone gave lags above 5 s. They now rise at once and fall halfway |
| A budget of 3 F | A load of 50% was paced at F = 1 s |
| Any round may raise a row's cost | In the simulation, the fixed cost of the search steps was charged to two refills, and admission fell to one request per round in 5 of about 200 seeds. A cost above 1 ms now needs many rows |
| Price an item by its measured refills, with small rounds | Lists exhaust their reserves in waves, and the estimate fell in each trough: 8.1 s of lag. The entries that lists lose to replaced items change smoothly, and gave 1.8 to 2.1 s |
| A minimum price of 20 s for all items, which keeps a refresh's first rounds small | A refresh without refills took 25 rounds and kept as little as 69% of its throughput. At 10 s it keeps 82% to 102%, and the lag with refills is 3.4 s |

Only replaced items are charged for lost entries. With expire times, all removals fall into the cutoff's round and would look like a refresh.

### Measurements

All ran on a virtual machine of 8 cores. The first table has one node of 8 threads at slice 0.003 of `overlapping`, with a 30 s schedule.
It leaves out each run's first snapshot, which takes 7 to 9 rounds in both versions while the costs are unmeasured.

| Version, in the order of the runs | Rounds per snapshot | Core-seconds | Lag |
|---|---|---|---|
| Cost model | 3 | 30.9 to 34.4 | 0.31 to 0.42 s |
| Before | 6 | 31.2 to 31.6 | 0.27 to 0.33 s |
| Cost model | 3 | 29.4 to 30.9 | 0.27 to 0.43 s |
| Before | 6 | 30.4 to 31.8 | 0.26 to 0.32 s |

With 6M items a pass over the index is cheap, so halving the rounds gains no more than the noise. The gain on a node of 167M items is not measured.
With a target node's extrapolated costs (F = 0.25 s, 4.1 s of rows), the closed loop takes 3.0 rounds per snapshot, with a mean lag of 0.57 s and at most 0.8 s in an hour.

| Event | Result |
|---|---|
| 3,333 items per second with F = 1 s, or with F = 2 s and 30% load | All are acknowledged |
| A user refresh after 120,000 users with one vector, 1 s interval | A takedown is visible after 1.6 to 2.0 s |
| 50,000 viral items beside the steady load; 8 nodes at slice 0.002 of `separated` | One snapshot has all 150,000 items. The p99 of acknowledgments is 89 ms, and the largest lag 1.7 s |

### Limits

- F is known only from rounds of different sizes. After a sudden rise, a steady load is paced for some rounds.
- In the closed loop, a bulk write at F = 1 s keeps 73% of its throughput with lags up to 6 s, and F = 20 s on a 30 s schedule still paces a steady load at times.
- A small write of the same kind as a bulk write waits behind it, in the closed loop for up to 12 s when the rows have just become more expensive.
- A paced refresh that lowers all scores refills the lists for every snapshot on its way. It took 37 s, against 8 s with one snapshot at its end.

## What the tenth size showed

Commit 90152e1 ran on 38 one-core machines with the default schedule. Two rules followed from it.

**A wrong fixed cost kept itself.** After the join, a search cost 41 microseconds, because its rounds had 585,000 of them. The 1,500 searches of a steady snapshot took 0.9 s, since each of
them reads spilled vectors. The line through the last round of the join and the first steady one put all of that into F, so no earlier round seemed worthwhile, every round had the same size, and the lag stayed at 2.1 to 2.5 s.
The viral burst happened to correct the model, and the lags fell to 0.6 to 0.9 s. Now the first round of an interval treats F as if it belonged to the rows. If F is real, that costs one round per interval.

**A viral burst was priced like ordinary items**, at about 2 s, and deferred for 13 of the 15 s that remained until its cutoff. Its rounds took 35 s. No model can know that before the items are matched, so item changes beyond the
recent rate, with a tolerance of a quarter of an interval, count as unmeasured rows when the round's time is chosen. Admission still uses the fitted cost, so the burst is acknowledged at once.
A comparison with the previous snapshot's count was rejected: at full size, 50,000 items in the middle of an interval only just reach it.

**Starting at once split the burst.** It arrives in many requests within about a second, so the first round took only a part, and each part paid for every fan. A burst's round now waits until the excess has not grown for
0.5 s and no large admitted write is uncommitted, but at most 3 s. In the closed loop, where each round with hot items costs 15 s, ten requests in 2 s took two rounds and a lag of 17 s before, and now take one round.

**The burst's cost was learned as that of ordinary items**, and the steady writes then waited 20 s, also in the closed loop. A round that is slower than predicted is now ignored if the number of hot items changed by more than a quarter of its item
changes. The net change is used because hubs enter and leave the hot set in every snapshot. At the full steady load, writes still wait up to 2 s during a round of 20 s, because their backlog exceeds the budget.

## The initial load

| Option | Verdict |
|---|---|
| No pacing until lists are served, as before | The first cutoff with users starts a long join. Rounds cannot pass a cutoff, so the backlog fills and the loader gets `BUSY` until it ends |
| Infer a load from large or frequent writes | A steady load of 1 MB per second on an empty cluster would never get a snapshot |
| An admin command that suspends the schedule | A loader has only the write role, and one that crashes leaves the schedule off |
| A flag on each write that pauses the schedule for 10 s | Chosen. It counts only while the newest snapshot has no rows of that kind, so it cannot delay a takedown from lists that are served |

A load without the flag is paced from its first write, so it never waits long.

`IsBulkLoad` changed five decisions whenever the data had doubled. What is left of it is one state: before the first lists are served, the join waits for one plan.
The earlier replans during the item load had no balls to plan for. Now the first round searches only the planner's sample, under a single region.

Two imports of 8M `separated` items and 600,000 users into 8 nodes with a 5 s schedule took 49 s with the items first, and 51 s with the users first. Each had one plan and verified lists.
If fewer than about 120,000 users are published before the items, their lists are maintained during the item load, which then replans as it grows.
