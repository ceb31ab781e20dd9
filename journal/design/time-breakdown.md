# Where the time goes

## The question for separate machines

At 300M users and 2B items, how much of each phase is computation, transfer, disk and waiting, and why are the last machines last?
[The run of 0.6.0](full-size-run.md) recorded only the coordinator's time per phase, so it could not separate a slow host from more work. One machine cannot answer it: the data needs 1.6 TB of memory
and 10 TB of disk, and 70 local nodes have a lag of 0.3 s, without a tunnel or stolen time.

**The full-size run did not finish its initial join.** It was ended after 105 minutes and 869 core-hours, with 256M of the 300M users searched. So it has no steady snapshot, storm, lookup or verified sample.
Those rows need a second run at a tenth of the size, with the same rows per node. One machine cannot hold its 160 GB of memory and 1 TB of disk either, and 45 machines are the fewest that stay below 90% of the disk capacity.

## The table

The data is `separated`, with fans and 0.1% sparse users. Settings are the defaults, plus [step traces](../../docs/benchmarks.md#step-traces). Every row is from one run.
The full size ran release 0.7.0 on 450 nodes, of which 440 were live at the end.

Every step waits for all nodes. So *half*, *90%* and *last* are the times until that share of a step's nodes had finished, summed over the steps. The rest of a phase passed between steps, on the coordinator.

| Phase | Took, s | Limit, s | Half; 90%; last, s | Up to the 90%, in %: computing (in the kernel); sending; disk; stolen; waiting | The tail, in %: stolen time; more CPU time for the same input; more input; waiting for a peer; disk |
|---|---|---|---|---|---|
| Full: item load | 1,296 | 59 | 253; 446; 1,232 | 18 (7); 25; 0; 7; 50 | 44; 32; 7; 16; 0 |
| Full: writing the users | 93 | 5 | 21; 35; 79 | 17 (9); 31; 0; 8; 43 | 56; 21; 1; 21; 1 |
| Full: moving the items under the first plan, repeated after a fault | 339 | 25 | 127; 172; 335 | 40 (7); 21; 0; 10; 28 | 41; 22; 0; 22; 16 |
| Full: a round of the join, 6.7M users; mean of all 38 | 77.3 | 8.3 | 22.4; 36.2; 77.1 | 49 (4); 9; 0; 4; 38 | 21; 47; 22; 5; 5 |
| The first three of them | 56.9 | 8.3 | 20.8; 31.0; 56.8 | 52 (4); 10; 0; 4; 33 | 21; 35; 34; 10; 1 |
| The last five | 110.2 | 8.3 | 25.0; 41.3; 110.1 | 46 (4); 8; 0; 4; 41 | 21; 61; 9; 3; 6 |
| Full: rebuilding one lost node's partitions, without images | 65 | 0.1 | 3.6; 6.9; 64.7 | 22 (10); 5; 3; 2; 69 | 7; 10; 0; 2; 81 |
| Full: the whole join, **unfinished** | 4,361 | 350 | | | |

*Computing* is the node's process. *Sending* is the machine's other CPU time, and the time that a step was idle until its peers acknowledged. That CPU time also has the guest kernel's own memory scanner, which took 8% of a core in one profile.
*Waiting* is for the other nodes, except for up to 5 points of waiting for the step to arrive. The counters cover the whole machine, so they include background work.

### How the limits were counted

The nodes had one AMD EPYC core with VNNI, and 4 GiB. Before the load, all of them ran these tests at once.

| Test | Slowest; 10%; median; 90% |
|---|---|
| Sending to one node while receiving from another, which takes the whole core, MB/s | 11; 67; 103; 138 |
| Direct disk writes, MB/s | 833; 2,013; 2,806; 3,835 |
| MD5, MB/s | 341; 582; 648; 705 |

Transfers and computation share the core, so a limit is their sum on the mean node, at the median rates. The disks never bind.

| Phase | Counted |
|---|---|
| Item load | 264 bytes per item to three disks and to one index, 46 s. Indexing at 3 µs per item, 13 s |
| Users; first plan; rebuild | Three transfers of each user; one transfer and the indexing of each item; the same for 6.8M rows, spread over all nodes |
| A round of the join | The 48 billion pairs that a node scanned, at the [kernel's roofline](kernel.md) of 6 billion per second. Three transfers of each list. Better pruning would lower this limit |

## Why the join did not finish

Of its 4,361 s, 2,968 were committed rounds, 432 the users and the first plan, and 961 aborted rounds, rebuilds and moves. No round was committed in the last 6 minutes, because quarantines came faster than a round ended.

**The hosts caused the faults.** There were 22 quarantines, 14 of them in the join, against 4 in the join of 0.6.0. Every node passed its tests again within two minutes. No process exited, and no machine vanished.

| Quarantines | Cause | The machine's counters in those 6 s |
|---|---|---|
| 11 | A slow CPU | 54 to 74% stolen time |
| 10 | A disk write that took 1.3 to 2.8 s | The disk was busy for 2.7 s or more. Nine moved under 50 MB meanwhile. The writes of other nodes on the same host may have contributed |
| 1 | Lost pings of the coordinator | 53% stolen time, just after all machines had packed their traces at once |

**The design made each fault cost one to three minutes**, and made the rounds longer, so that the next fault was more likely to hit one.

- A quarantine discards the open round, which lasted 55 to 125 s. One stall of 2.3 s discarded 151 s of the first plan's transfer.
- Standby images are built only after the first snapshot with users, so each loss took a rebuild of up to 72 s. In the table's example, three nodes waited for their disks, and all others for them.
  Images would not have helped later either: at the end, the disks had no room for those of 92% of the partitions.
- A lost node's partitions go to a few nodes. Draining the quarantined nodes kept that imbalance and filled the disks further, so **our own intervention may have made it worse**. Its effect was not isolated.
- In nine of the last ten search steps, the last node sent 0.5 to 3.3 GB, and the median node 5 to 50 MB. Checkpoints were running then, at about 90% of the disk capacity. A few nodes at a time store them, and their one core then searches at a third of its speed.

Nothing shows that 0.7.0 is slower in the join than 0.6.0, or that it is not: they ran on different days, and 0.6.0's rounds of 40 s have no traces. In the load, 0.7.0 did have a fault of its own.
A node rewrote its own image whenever it had grown by a sixteenth, because the test for a bulk load had a window of 3 s and the rounds took longer. One node wrote 28 images of 11.6 GB in all, for 1 GB of rows. Release 0.7.1 fixes that.

| Intervention | Why |
|---|---|
| 14 quarantined nodes were drained, from minute 17 of the load on | A returning node's partitions took 78 and 116 s to move, at about half of the load's rate. The load no longer stalled, as it had in 0.6.0 |
| A node of 8 cores was added, and the others were cut off from etcd for 8 s to elect it | The first coordinator, of 6 cores, was quarantined. Its successor had one core |

| Prediction | Result |
|---|---|
| 90% of the disk capacity and 75% of the memory capacity on 450 nodes | 84% and 77% on 447 when the join began, and 94% and 79% on 440 at the end |
| A load of 16 minutes, a join of 42, and 750 core-hours in all | 22 minutes, and over 73. Waiting for the join was a mistake: its rounds had been slowing for half an hour |

## What stands in the way of twice the limit

Without stolen time, the machines were busy for 29% of the join and 28% of the load, against an aim of 75% for the join. So coordination and the tail come before computation.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| Each step waits for the slowest of 450 hosts | The tail is 61% of the load and 53% of the join's rounds. The median host had 4 to 8% stolen, and the worst 18 to 46%, over five minutes | Steps without a common barrier, or the work of a slow node repeated on its backup. Fewer, larger machines also shorten the tail |
| A fault discards a whole round | 961 s of the join | Shorter rounds after a fault, searches that survive an epoch, and a quarantine that waits for the round's end if the node still works |
| The fans' nodes and all others work in different steps | Home search: half at 7.2 s, last at 31.0 s, and half of that tail has more input. Remote search: 10.7 and 25.4 s | [Overlapping the two](full-size-run.md#the-join), which needs a new cluster version |
| Every node scans all its items for each sparse user | The remote search has 81% of the pairs, at 4.1 billion per second of CPU time | Only pruning. A round's CPU time alone is 18 s, or 2.2 times its limit |
| An item crosses the network 14 times instead of 4 | 16.5 GB sent per node for 1.2 GB of items. The steps sent 9.8 GB of it, and the log's copies 2.3 GB. Relays double most transfers. The rest, which includes repairs and moves, was not divided further | Keeping a load's log segments as its deltas, and sending large batches without a relay |

Larger rounds in the load were not built. They stay at 11M items, but the steps with little work take only about a quarter of the load. The other tails grow with the round, since a host stays slow for minutes.
