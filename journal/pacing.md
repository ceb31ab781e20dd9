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

## The estimate

A fixed price per pair would be wrong by the pruned share, which depends on the data. So each round yields a time per item and per search.
A sample includes the round's fixed cost, and is therefore an upper bound: any round may lower the estimate, but only a large one raises
it. After a quiet period a bulk write starts slowly, and reaches its rate within a few short rounds.

The estimate is too low for one round if cheap rows, such as unchanged items, are followed by costly ones.

## Measurements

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
