# Progress under noisy hosts

## The problem

Release 0.7.1 evicted a node after a stall of 2 s, and each eviction discarded a round, a rebuild or a move of any length. Once stalls came faster than that work ended, nothing ended.

## Measurements

Twelve nodes of one thread shared five cores, on a machine with other load. About every 7 to 8 s, one node other than the coordinator was paused 93% of the time for 5 to 10 s, or its disk stalled twice for 1.3 to 2.8 s.
Slow reads imitated large data in the replan and the standby fill. Each figure is one run, in seconds, with its quarantines in brackets. The sampled lists of every finished run equaled brute force.
An earlier study on four cores gave the figures for 0.7.1 and the quiet ones, apart from the join's.

| Work | Quiet | 0.7.1 | Halving after every failure | Chosen: an eighth after a quarantine |
|---|---|---|---|---|
| Initial join | 77 | No commit in 120 | 190 (18) | 134 (10) |
| The same with 1.5 kills per quiet round instead | 77 | 47% after 194 | 130 (2) | Not repeated |
| Mass expiry | 36 | No commit in 90 | 178 (12), beside a compiler | 75 (4) |
| Replan | 30 | Over 120 | 158 (1) | It has no rounds |
| Standby fill | 14 | Over 90 | 103 (1) | It has no rounds |
| Drain | 3 | Over 80 | 18 (1), of which the script waits 10 | It has no rounds |

The last three ran at the same time. Stalls covered over 80% of their duration, and each page waits for its slowest node.

## When to evict

A node stays until its fault time equals the cost of its eviction, as in the ski rental problem.

| Trap | Rule |
|---|---|
| A blocked round ages as fast as the fault | The fault time is subtracted from its age |
| One passed test ends a series of failures | The fault time decays instead |
| A slow node makes the pages slow, and so its own eviction expensive | The measured speed is not updated while a node is kept |
| A node that the cluster could not spare was evicted at the moment that another was admitted, near the end of a round. `LostStepTest` then took 125 s | That time does not count |
| A write on a kept node's hung disk would get no `BUSY` | The heartbeat reply carries the fault, with a flag so that the next coordinator does not take it for a quarantine |

The cost is that a node with a lasting fault stays longer: for the age of the round plus the time of a rebuild. In the join, a hung disk was evicted after 13 s instead of 3, and a slow node after 20 s instead of 5. Those are single runs on busy cores,
which were stopped before the join had ended. At full size, the rule gives 70 to 190 s in the join and about 8 s with standby copies, by arithmetic only.

## How much smaller

The limits follow what the failed round really had. A fraction of the configured limit would repeat a small round many times at the same size.

The first version halved the round after every failure. That fed back into the eviction rule: short rounds made evictions cheap, and each eviction halved the round again, so the join ran in rounds of about 3 s.
A quarantine already discards no more than the fault has cost, so it now takes only an eighth off. Crashes and failed steps still halve.

A wrong guess: when seed 258 of the simulation delayed a snapshot by 11.8 s after one quarantine, the slow growth of the limits was blamed, and those of an isolated failure were removed after one commit.
The delay stayed at 12.0 s, and that change was dropped. A log of the rounds showed 1,750 items that expired during the fault, in 30 rounds at the scenario's own limit of 4 per shard.
The check already exempted the refills of such an expiry, and now also exempts the least number of rounds that the expiry needs without a fault.

The nodes keep the size of the open round and report it to a new coordinator. A field in the head would need a transaction before each round.

The cost is at least one further round after a failure that interrupts one. A burst's rounds take about as long with half of its items, so halving it may double its work. That was not measured.

## Where the position of a transfer lives

| Option | Result |
|---|---|
| A rebuild in up to 8 batches of shards | In the study, a quiet transfer took 21 s instead of 15. A failure still discards an eighth |
| On the primary, as moves had it | The primary cannot know whether the last page was installed, and a new coordinator knows neither |
| **On the receiver, per partition** | The report of missing partitions carries it, so it needs no metadata and no cluster version. A node of release 0.7 reports none, and its partitions start again |

A lost node adds partitions at position 0 to shards whose other partitions are far ahead. Those wait until the new ones have caught up, and the estimate of the page size then starts again, because the load per position jumps.
Positions on a circle would let all partitions advance at once, but need completion per partition, and so a cluster version.

The positions alone resumed only 4 to 6 of 40 moving partitions in two of three test seeds. Each epoch computed the next owners anew, so a failure changed most destinations. An unfinished move now keeps them.

## Remaining limits

- Each lost or returning node adds up to its share of the partitions to a rebuild or a move, which ends only as a whole. Failures that come faster than one share can be sent still keep it from ending, and the standby fill waits for moves.
- The positions of a shard are lost with its primary.
- A new coordinator starts the fault times anew.
- A pause beyond the failure timeout evicts a node at any cost.
