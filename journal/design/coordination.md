# One compare-and-swap key, and leases by observation

## Problem

etcd 3.4.23 has reported bugs in exactly the features that elections usually use: revoked live leases, lost watch events and stale
linearizable reads. Lookups must never go backward, and a write through etcd takes 3 ms, more than the lookup budget.

## Decision

The engine uses one etcd feature: a transaction that compares one value. A candidate takes over after it has seen an unchanged
head for a failure timeout; a stale read only makes its compare-and-swap fail. No head value recurs, so a transaction with an
unknown outcome is sent again unchanged and recognizes its own success. The first idea, stepping down after any timeout, would
have turned each etcd leader change into a coordinator change.

For lookups, two designs were weighed:

| Design | Cost |
|---|---|
| Commit, then tell all nodes to hold lookups, then release them | Two more broadcasts, and a node that fails between them blocks all lookups for a timeout |
| A node that has prepared a snapshot asks the coordinator until it learns the outcome | One shared round trip per lookup, from the prepare step to the commit |

The second is used. The question is an early heartbeat, so the same code covers a node without a lease.

Rollback detection uses a list of coordinator terms rather than a hash chain. A node that was away holds an old link of a chain,
which nobody can check without the whole history; a term and a sequence number can be checked against a few bytes per term.

## Which node to leave out

[A simulation seed](simulation.md#a-quarantine-of-the-wrong-node) showed the coordinator quarantining two healthy nodes in turn, because it
cleared all scores after each choice. Better attribution would have fixed that seed, but one attempt often shows only one link, and nothing tells
its two ends apart. So the fix is fairness instead (`coordinator/state/failure_scores.cc`):

- Until a round commits, only the chosen node's score is cleared, so every suspect is chosen in turn.
- A new choice replaces the earlier ones if too few nodes would remain.
- A choice after which rounds commit keeps 3 of the 4 points. Otherwise the search would repeat whenever its quarantine ends.

Choosing the suspect with the fewest failed quarantines was rejected on paper: with two bad nodes, it would try every healthy caller first.

Seed 655 still draws the same cut, and now quarantines nodes 7, 0 and 8 within 8 s. A unit test has that sequence of links. With every lasting
fault forced to a cut of half of one node's links, seeds 0 to 1,199 pass.

The scores needed two failed attempts of 3 s per node. On seven machines, a cut between two pairs of nodes stopped snapshots for all of its 12 s in two of
three runs. Both ends of the failed call now ping every node (`coordinator/health/link_tester.cc`), which names both sides at once: 6.9 s in all three
runs in which the coordinator was on neither side. The scores remain for links that pass a ping.

## A shorter failover

A failed coordinator cost two timeouts. A candidate watched the head for 3 s, starting only after a heartbeat had failed, which takes up to 1.3 s. The
new coordinator then gave its predecessor another 2.25 s to send a heartbeat, and assumed that it held a fresh read lease.

| Change | Saving, from the timeouts |
|---|---|
| The head is watched as soon as a heartbeat is 150 ms late | 0.85 s if the machine is silent |
| The coordinator's lease is 2/3 of the failure timeout, like a read lease | 1 s |
| The predecessor's own read lease counts from its last commit, and it gets one heartbeat interval (`coordinator/membership/read_leases.h`) | 1.95 s |
| The new coordinator announces itself | Up to 0.3 s |

Capping all read leases by the coordinator's lease would have been simpler. It was rejected because default lookups would then pause during any
etcd election of over 1.5 s.

Seven machines of two cores, snapshots every second, `tests/fault/measure_outages.py`, in seconds:

| | b9c0f8e | Now |
|---|---|---|
| Killed: lag | 5.9, 6.2, 5.9 | 3.3, 2.8, 3.1 |
| Killed: pause of default lookups, median node | 1.6, 1.6, 1.7 | 0.5, 0.5, 0.5 |
| Frozen: lag | 6.8, 7.0, 6.4 | 2.5, 3.1, 3.2 |
| Frozen: pause of default lookups, median node | 2.6, 2.6, 2.6 | 0.7, 0.8, 0.7 |
| `SIGTERM`: lag | 2.8, 3.2, 2.4 | 0.4, 0.9, below 1 |

For a planned stop, the coordinator tells the nodes to hold their calls, resigns, and nominates a successor. It leaves only afterwards, as an ordinary
node, which releases its read lease. In three runs on one machine no write failed, and the longest gap between lookups at 100 per second was 0.06 s.

Skipping the wait for fresh heartbeats after an explained failure removed the epoch loop's only suspension point. With a closed metadata session the
loop then spun forever, which the simulation found twice. A term now counts as stopped when its session closes.

## Many faults in a row

The two sequences with the longest recorded outages were repeated three times each on seven machines. The figure is the time from healing the last fault to the next snapshot.

| Sequence | b9c0f8e | Now |
|---|---|---|
| A partial partition for 12 s, then a three-way one for 8 s | 1.6 to 2.2 s | 1.6 to 2.0 s |
| A power loss on all machines, then 20% packet loss for 15 s | 0.9 to 2.6 s | 2.3 to 3.3 s |

So the earlier 35 s and 66 s were probably mostly the durations of the faults themselves; neither was reproduced after a last fault. Reading the code showed three ways in which one
fault prolongs the next, which `tests/scenarios/failover_test.cc` or the simulation now exercise:

- A quarantine lasted 30 s even if a later failure left too few nodes. It now ends as soon as the node is needed.
- Heartbeats were refused during an etcd outage, so nodes timed out and had to load their shards again. They are now recorded.
- After a partition, the first majority started an epoch without the nodes that were a moment later. It now waits up to half a timeout for them.

A restart of all nodes takes time in proportion to the data: 33 s to load the shards and 59 s to rebuild the partitions, at 8 GB per machine.

## Whose clocks count

The cutoff time was the median of the clocks that a coordinator had heard. After a restart, two clocks that were 8 days ahead outvoted the one right
node that had started, and every item expired. The time is now the latest that a majority of all members has reached (`coordinator/membership/cluster_clock.h`).
That alone lets one clock that is behind stop the time while another node is down, and new items would start their windows early. Waiting for
agreement would stop snapshots instead. So the last cutoff time keeps running on the coordinator's monotonic clock, less the 10% margin for its rate.
That was not enough after an outage, so windows now have [their own start time](window-start.md).
