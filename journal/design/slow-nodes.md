# Finding a node that is alive but slow

## Problem

A round waits for every node. One with a link of 2 Mbit/s, a delay of 300 ms or little CPU time still sends its heartbeats, so it stayed in the
placement and delayed every snapshot: by 22 to 24 s, 13 to 15 s and 14 s in the runs below, for as long as the fault lasted. A dead node costs 3 s.

## Options

| Option | Result |
|---|---|
| Compare the nodes' step durations, divided by their work | Not built. A step ends when all that a node sent has arrived, so a slow receiver makes every sender look slow. A storm also gives one group most of the work, and no counter covers all kinds of work |
| Compare heartbeat round trips | Used only to choose whom to test. An idle slow link has a normal round trip, and so has an event loop that outranks its starved compute threads |
| Compare each node's CPU time with the wall time of its jobs | Not built. On a shared overloaded machine, the one node with work looks starved, although its idle peers would do no better. It also misses the network |
| A speed test that is the same for all nodes, run only while a round is late | Chosen. It needs no model of the work, and costs about 0.16 core-seconds per 3 s of late rounds at any cluster size |

A peer times the tests, because a coordinator with a slow link would find all other nodes slow. A node that is far busier than the median is not
judged. The node itself carries the verdict in its heartbeats, so it survives a change of coordinator without a stored field.

## Measurements

Seven machines of two cores, snapshots every second, the full-size write rates, and `tests/fault/measure_outages.py`. Every run's sample of 1,000
users equalled brute force. Each figure is the largest lag in seconds; a write's first attempt was visible at most 1.7 s later than that.

| Fault | b9c0f8e | First version | With the fixes below |
|---|---|---|---|
| 2 Mbit/s | 23.8, 24.3, 21.5 | 6.0, 5.9, 11.8 | 6.7, 6.0, 6.3, 3.5, 6.6, 6.6 |
| 300 ms of delay | 14.9, 12.8, 14.2 | 6.2, 5.6, 6.2 | 6.3, 6.2 |
| Runs for 50 ms of every 2 s | 14 on one machine | 6.2 on one machine | 5.9, 5.4, 8.5, 5.8 |
| The coordinator at 2 Mbit/s | Not measured | Not measured | 12.2 and 9.2 with the first; 9.6 and 4.4 with both |

The two figures from one machine are times to visibility. The 6 s consist of 1 s until the round is late, 2 to 3 s of tests, and 2.2 s until the node's read
lease ends.

- **The 11.8 s.** The timeline fits one explanation: the slow node had been chosen to time the tests. Its saturated link held back the heartbeats that would have reported
  its round trip, the call timed out after 4 s, and the next attempt came 3 s later. An overdue heartbeat now counts as a long round trip, and
  an inconclusive set of tests is repeated at once by another node.
- **The 12.2 s.** Each call of a slow coordinator took seconds, and three results were required. Now two suffice if they span 2 s, and a failed call
  counts against the coordinator if most heartbeats are late too.
- **Twice instead of once.** A node that is slow enough to miss the failure timeout is evicted as dead, rejoins when its link has drained, and only
  then takes the tests. The 8.5, 9.6 and 4.4 s runs each had two such delays in a row. A test before each rejoin would remove the second.
- **A fault that was none.** 32 busy processes beside a node, started from another session, did not raise its lag above 0.4 s in either version, so stop and continue signals starve it instead.

A node whose link carries over 8 MB/s while its peers wait is excused as busy, so a link of 100 Mbit/s is not detected. Nor is a slow disk.

# Any node that cannot do its part

This later design replaced the quarantine rules above, and closed the gap for disks.

## Problem

The speed test did not touch the disk, and only a step that failed as unreachable counted against a node. Three faults therefore stopped all snapshots
for as long as they lasted, with every node shown as live:

| Fault | Why nothing caught it |
|---|---|
| `fsync` hangs | Heartbeats and speed tests passed, and a step has no timeout |
| Every read fails | The node lost its scratch rows, reloaded its shards and lost them again. That error was not "unreachable" |
| The name of a new node does not resolve | The call that failed was the inventory, which is no step. A failed speed test counted as inconclusive |

There were also two kinds of quarantine. The one for links ended after 10 timeouts without a test, so a lasting cut delayed snapshots every 30 s.

## Options

| Option | Result |
|---|---|
| A timeout on each step | Not built. A join step may run for minutes, and the step of a healthy node waits for the faulty one too |
| Add a disk write to the speed test | Not built. On a shared disk the noise of `fsync` would raise the median and hide a slow CPU. The test also samples only eight nodes, and a hung disk makes all its readers look like stragglers |
| Wrap every file and scratch operation in a meter | Not built. It would sit on the row cache's hot path, and still miss an idle node's disk. `getrusage` gives the transferred bytes in one call |
| Each node tests its own disk, and reports whether its compute jobs use CPU time | Chosen. It covers every node at no cost to the coordinator, which only compares each report with the median |
| Ping the joiners before each placement | Not built. A hanging name would hold up that placement for 2 s. Admission runs beside the rounds and costs them nothing |

`HealthMonitor` now turns all evidence into one quarantine with a cause, and the only way into the placement is to pass the tests. A new or returning
process starts in a quarantine without probation, which also removes the second delay of a slow node that had been evicted as dead.

- **The test file is the cluster marker.** It has constant contents, so the directory gets no new file, and it can be read when the disk is full.
- **A failed write is no fault.** Other nodes take the copies. Evicting a node with a full disk would only fill the others.
- **Every failed call is charged to its node**, unless a failed node or a missing segment explains it. A node that answers `kBusy` has waited for other disks or for
  the coordinator's manifests, and is charged only if its pings fail too.
- **The limit on quarantines applies only to the speed comparison.** Two hung disks are both evicted.

## What the simulation found

- The speed tests started only after a term's first epoch. A node that restarted unreachable during a failover delayed a snapshot by 11.0 s, through two inventory timeouts.
- A restarted coordinator that nobody could reach won its own succession, and took 13 to 15 s to be replaced. A process that has never had a heartbeat answered now
  waits a third of a timeout longer before it runs. A coordinator whose heartbeats stop arriving while its witnesses answer resigns after a third of a timeout instead of two, and
  asks for its own quarantine.

## Measurements

Five nodes on one loaded 32-core machine, a few thousand to 90,000 rows, the default failure timeout and a snapshot every second. Each figure is the longest time
without a snapshot in seconds; a healthy cluster has 1.1. Before this change, the first three faults stopped the snapshots for good.

| Fault | Another node | The coordinator |
|---|---|---|
| `fsync` hangs | 4.5, 4.2, 3.9 | 4.7, 4.5, 4.2 |
| Every `pread` fails, and rows are spilled | 2.6, 2.2, 3.1 | 3.1, 3.1, 2.8 |
| A new node's name does not resolve (requested snapshots) | 0.7, 0.3, 0.2 | |
| Runs for 50 ms of every 2 s (time to visibility, seven nodes) | 8.3, 8.4, 8.3, 6.2; before 8.2, 8.2, 8.2 | |

Six machines of 8 cores then held 7 GB each (`--scaled 0.015 --workload separated`, a snapshot every 2 s). Each row is one run.

| Fault | Quarantined after, s | Largest lag, s | Afterward |
|---|---|---|---|
| `fsfreeze` on the data directory's file system | 4 | 8.7 | At most 1.6 s during the replan without the node |
| A firewall drops packets to the peer port | 4.4 | 12.6 | At most 7.0 s during the replan and the node's return |
| The same, while the replan for another node's return was running | under 6 | 19.7 | At most 8.6 s |

So an unreachable node misses the 10 s at this size. Loading its shards and rebuilding its partitions takes about 8 s, during which no round runs.

The limits that remain: a disk or a link that moves 8 MB/s is excused as busy; a disk whose small writes take under 1 s is left to the hedged writes; a fault that
passes every test returns after each probation, which doubles; and a process that keeps crashing is a new process each time.

A review found two gaps. Writes that a node had accepted before its disk hung waited for the client's timeout; they now get `BUSY` with the quarantine, and are never
committed. A disk that fails only writes, such as one that the kernel has remounted read-only, delays nothing and so leads to no quarantine. But it takes no copies and erases nothing,
and only a debug message said so. `status` now names it.

## Advice to restore a backup

Writes once got that advice for a second although nothing was lost. Reading the code showed two paths that could give it:

- `ReadHead` may be stale, and any old head was reported as a rollback. The simulation reached this in 32 of 300 seeds. A transaction that cannot apply now confirms the head first.
- Segments counted as unavailable while an inventory was outdated or still being fetched, as after a write by a quarantined node with an old placement. The advice also
  appeared while members that might hold the segments were merely down.

The simulation now fails a seed in which any error gives the advice without a rollback or a wrong directory. Runs of 10,000 seeds then found two more paths:

- A placement and a write shared one transaction, and the placement counted the unavailable segments before the write's copies were registered. This matches the
  original report, which had a quarantine and lasted a second.
- A node had read a missing head before the cluster existed, and took a later stale read of it as proof that it had been missing ever since.

## What 10,000 seeds found in the detection

Four seeds in two runs had delays of 10.2 to 15.2 s, all with a node whose calls hang. The tests chose it only by chance: in three, the recovery awaited its inventory, which
did not make it a straggler. In the fourth, more than two nodes were busy. Awaited inventories now count, and up to 16 busy nodes are tested; with 6, that seed still failed. Below about 80 Mbit/s, so many tests at once saturate the link of the node that times them.

# Shortening the detection

## Problem

Seed 1103 delayed a snapshot by 10.4 s, and real nodes of 7 GB by 12.6 s. An unreachable node was found only by the speed tests, which start when work is 1 s late,
ran every 3 s, and reached the faulty node only if it was among the suspects. One failing seed says little, so the simulation now counts each seed's longest delay:

| Longest delay, s | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 7 | 7 to 8 | 8 to 9 |
|---|---|---|---|---|---|---|
| Before: 154 of 800 seeds ran that phase | 74 | 32 | 27 | 3 | 5 | 13 |
| With the pings and the order of work: 292 of 1,500 | 137 | 95 | 36 | 2 | 8 | 14 |
| With all changes, and others to the recovery: 367 of 2,000 | 199 | 99 | 67 | 0 | 2 | 0 |

I had expected unreachable nodes to form the tail. Of ten seeds above 5.8 s, nine had a blocked compute job. The first test came before the job had been blocked for the
required second, so it passed, and the next came 3 s later. That threshold is gone, since the tests must fail for 2 s anyway, and late work is tested every second.
The tenth seed was a coordinator that restarts unreachable, which is two faults: 2.3 s of election, 3 s of pings and 2 s until its read lease ends.

## Options

| Question | Option | Result |
|---|---|---|
| Finding an unreachable node | Start the speed tests earlier | Not built. They cost CPU time, and a timeout does not tell a busy node from a firewall |
| | The coordinator pings every node, and compares that with its heartbeats | Chosen. Load delays both directions alike, so it needs no excuse for busy nodes, and it works while the cluster idles. It adds one empty call per two heartbeats |
| A late snapshot | Always publish it before planned work | Not built. An overloaded cluster always has a pending snapshot, and would never get its new nodes |
| | Give it as much time as it has lost | Chosen. Planned work takes at most twice as long |
| The evicted node's read lease | Let the node release it in a heartbeat | Not built. It would save 2 s on small nodes, and nothing where the rebuild takes longer. A delayed heartbeat could release a newer lease |
| A crash loop | A probation after every crash | Not built. Each ordinary restart would take 9 s longer, and a node that crashes when it joins would still pass it |
| | A probation from the second crash, which doubles | Chosen. The history is in the coordinator's memory, so a failover forgets it |
| A saturated slow link or disk | Compare the bytes of the last 10 s with the peers' | Not built. A healthy straggler with 30% more data would be evicted at the end of a long transfer |
| | Compare its rate with the peak of the median node | Chosen. If the peers have never been fast, the threshold stays at 8 MB/s |

A speed test now includes three random stragglers, however many there are, so it has about 10 nodes instead of up to 25. Below about 45 Mbit/s those still saturate the link of the
node that times them. All of them then look equally slow, and none is evicted.

## A busy coordinator

On machines of one core, a healthy coordinator was once quarantined as slow. Two rules allowed it. A node counted as busy only at 1.5 times the median CPU
share, which nobody reaches if all nodes are busy, and the event loop and the planner outrank the speed test. And a failed call counted against the coordinator without any excuse. My first fix counted a process as busy
in both cases if it got half of its threads.

That was not enough. On 38 such machines with spilled rows, three healthy coordinators were evicted within 9 minutes, and the first eviction alone stopped the rounds for over a minute. Nodes there wait for their disks and use only 20 to 50% of the core. One coordinator had 40%, while the machine's network processes took 35% and the hypervisor 18%.
The coordinator is in every set of tests, and I had just made those three times as frequent. The logs had no test durations, so the cause now includes them. Two more changes followed:

- A process with a sixth of its threads is busy, since it cannot be 6 times slower than a peer. Slow heartbeats withdraw that excuse, so that a slow link is still found under a load of lookups.
- A test of a busy node ends its series of failures. Before, two dips in its load that were 2 s apart sufficed.

## A coordinator that is mostly paused

Measuring each fault on the coordinator too showed a miss that no test had: with pauses of 1.95 s in every 2 s, snapshots were 21 s late. Each pause was too short for an election, but ended the
coordinator's lease. It was quarantined, yet its handover waited for a heartbeat that it could answer, which needs the lease. Its speed tests also tended to run, and pass, just when it woke.
It now measures how late its own timers fire, and hands over without that heartbeat. The largest lags were then 6.4, 8.4 and 8.8 s.

## Measurements

Five nodes on one machine of 8 cores, beside five other such clusters, with 40,000 users and 10,000 new items per second. Each figure is the time from the fault to the new epoch in seconds.

| Fault | Another node, before | Now | The coordinator, before | Now |
|---|---|---|---|---|
| The peer port drops all packets | 2.2, 2.9, 3.0 | 2.2, 2.2, 2.6 | 2.8, 4.1, 4.1 | 2.0, 2.1, 2.2 |
| `fsync` hangs | 2.5, 3.1, 3.1 | 2.6, 3.3, 3.3 | 3.1, 3.7, 3.9 | 2.5, 2.8, 2.9 |
| Runs for 50 ms of every 2 s | 2.3, 4.3, 6.2 | 2.5, 4.1, 4.3 | None within 24 s, three times | 4.0, 6.0, 6.0 |
