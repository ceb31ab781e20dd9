# The full-size run

Release 0.6.0 held 300M users and 2B `separated` items on 420 to 431 nodes, and missed every target for time. [performance.md](../../docs/performance.md#full-size-on-separated-data) has the figures and the machines,
and [the preparation](full-size-preparation.md) the question and the predictions. The run took 88 minutes and 713 core-hours, against a predicted 70 and 560. Everything below is from that one run unless stated.

| Prediction | Result |
|---|---|
| 88% of the disk capacity and 72% of the memory capacity on 430 nodes | 90% and 73% on 424 |
| 3.0 to 3.3 copies of a ball, and 14 to 18 nodes for the fans | 2.97, and 16 |
| An item load of 6 to 9 minutes | 16 minutes |
| A join of 35 to 40 minutes | 42 minutes, with four quarantines |

## The item load

**A coordinator on one core is saturated.** Its machine was 95% busy, and the median one 21%. It had the same shards as any other, and 1,500 packets per second arrived at its peer port. Its process took only about 30% of the core:
the tunnel took 45%, and a third of the machine's time was stolen. Every step waited for it, and the load ran at 0.39 GB/s. A second one-core coordinator was the last node of most steps too. On a machine of four cores, the load ran at 0.7 to 0.9 GB/s.

The resigning coordinator nominates the first member by name, so we gave the large machine that name. It lost: all 430 nodes poll the head during a handover, and one of them saw the resignation first.
Cutting the other nodes off from etcd for about 10 s elected it. A preference for nodes with more cores was not built, since it matters only if hundreds of nodes have one core. A coordinator without shards would help there too.

**Rounds stay at about 12M items, whatever the node count.** Each item might replace one, whose ID then reaches every node, and 8 bytes of 14M items fill a round's load. So a round gave each node 8 MB instead of 32, and the processes were 8% busy.
The limit binds above about 120 nodes (arithmetic). Without users, a removed ID need only reach the owners of its shard's partitions. That is not done.

**A returning node stalled the load**, once for 40 s and once for 64 s. With a next plan, the coordinator assumed again that all items reach one node, and rounds fell from 3 GB to about 0.1 GB.
It now adds only the shards of the next owner (`coordinator/log/log_range.cc`). In the unit test, such a round has 6 log entries instead of 2. The fix has not run on machines.

## The join

Of 2,537 s, 1,749 were in search, 210 in finish, 132 in the first plan and its partitions, 120 in the search's routing and 118 in commits. A round searched 6.5M users in 40 s.

| Step | Duration | The fans' 16 nodes | An ordinary node |
|---|---|---|---|
| Home search | 15 s | Busy for 10 s: every member answers each of 430,000 fans | Busy for about 3 s |
| Remote search | 13 s | Idle, since they hold few items | Busy for 9 s, mostly scanning its 4.7M items for 6,500 sparse users |

So the two halves of the work are on different nodes, and a barrier separates them. That, and the spread of the hosts' speeds, leaves the machines 38% busy (21 to 67%), against 56% at the tenth size. There, a round had a tenth of the sparse users.

| Option | Estimate | Status |
|---|---|---|
| Hold back the busiest region's home queries until the remote step, and add a third step for their own remote queries | 8 of the 40 s | Not built. It needs a new cluster version, and gains nothing with the few regions of a cluster of large machines |
| More members for the fans | Nothing: a query costs each member 17 to 19 microseconds from 16 members on | Rejected |
| Send a sparse user to all regions in the first step | It has no bound there, so every node would return a whole list | Rejected |

None of these reaches 75%.

## Snapshots

**Lookups flooded the coordinator.** [That bug](../fixes/lookups/lease-convoy.md) is fixed. Before the patch, two snapshots had lags of 17 and 16 s.

After it, the 11 undisturbed snapshots had a median lag of 8.2 s. An empty one took 0.3 to 0.6 s, so the barriers alone are not the cause.

| Phase | Median part of the lag |
|---|---|
| Search, both steps and their routing | 2.6 s |
| Match | 1.1 s |
| Prepare; finish | 0.7 s each |
| Scatter, resolve, route and merge | 0.2 to 0.5 s each |
| The previous round's commit and trim | 0.2 s, but 2 to 3.6 s in three snapshots |

The median process was under 10% busy. In those minutes the median machine was about 38% busy, and the worst ones 80%, with up to half of their time stolen. A round took 5 to 10 s even with a third of an interval's writes,
so running rounds ahead of the cutoff gains little. Locally, one-core nodes have a lag of 0.2 to 0.6 s. We did not isolate how much of the difference is the slowest host, and how much is a node's eightfold rows.

**Trims delay the next round.** After a publication, the coordinator ran 10 to 40 transactions of about 27 KB, one after the other, before it started a round. That took up to 14 s, which the status reports as waiting for the nodes to apply the commit.
They are probably the rewrites of the rounds' rows that a nearly full disk asks for (`RetentionPolicy::DeleteOldRounds`). Release 0.6.0 does not interrupt them for a due round; they [now run beside it](due-rounds-first.md).

**Hundreds of nodes can overload etcd.** Once, while 55% of the coordinator's machine was stolen, all three members were saturated for 8 s, and their logs show slow reads of the head. A node reads it both to confirm lookups and to prepare an election
when a heartbeat is late. The coordinator's own transaction timed out behind those reads, its lease ended, and all lookups waited up to 8.7 s. It kept its term. This is not fixed: the reads are limited to about 1,700 per second in all, which two cores behind a tunnel apparently cannot serve.

**The burst was paid twice**, because the cutoff fell between its two requests. A typical node was busy for 4 s in each merge step, a third of it in the kernel, and read about 200 MB from its disk without waiting for it.
The slowest were 100% busy for 14 to 17 s, with a fifth of that stolen and half in the kernel. Their processes used over twice the median CPU time, for a reason that we did not find. The first touch of pages that the host has not backed is a suspect. They were not the nodes of the most popular users.
The finish step was kernel work too, not a wait for `fsync`.

## Slow hosts

Eleven nodes were quarantined in 80 minutes, four of them within two minutes of the steady load. Around each quarantine, 54 to 81% of the machine's time was stolen, except for one with 29%, which was fully busy and also served the benchmark's writes.
**That one may have been healthy enough to keep.** All passed their tests 11 to 40 s later, without their load. A quarantine in the steady load cost 45 s of lag, which is probably more than waiting for such a host would have.

No machine vanished, and no node crashed. Peaks were 3,020 to 3,095 MiB, and `MemAvailable` fell to 33 MiB on one machine.

## Lookups on one core

A trace of the four local nodes covered 45 s. Their event loops waited over 2 ms for the core 269 times, which is 0.45% of their time, and at most 8 ms. Storage threads, lookup threads and compute threads each caused about a fifth of that,
and other programs and the kernel the rest. Iterations above 2 ms took another 0.2%. No single cause was worth a change.

## Verifying the samples

A sample compares 1,000 users with 2B regenerated items. All samples of a run now share one pass over the items. A pair is first tested with a quarter of its components and the norms of the others,
which bounds its score for every metric by the Cauchy-Schwarz inequality. A block gives that test up once over half of its tiles pass. It is still a scan of every pair, and shares no code with the index.

| Core-seconds on a busy machine, one run each | Before | After |
|---|---|---|
| One sample of 10M items, whose balls are large | 15.7 | 11.7 |
| Eleven of them | 172 (11 times that) | 98 |
| One sample of 200M items | About 310 (20 times the first row) | 207, of which about half is shared by all samples |
| The 16 samples of 2B items | About 50,000 (extrapolated) | 15,500, in three passes of 2, 6 and 8 samples |

Grouping similar users into panels would let fewer tiles pass, and pivots would skip most pairs. Both would make the check more like the index that it checks.
