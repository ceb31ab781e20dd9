# Where the time goes

## The question for separate machines

At 300M users and 2B items, how much of each phase is computation, transfer, disk and waiting, and why are the last machines last?
[The run of 0.6.0](full-size-run.md) recorded only the coordinator's time per phase, so it could not separate a slow host from more work. One machine cannot answer it: the data needs 1.6 TB of memory
and 10 TB of disk, and 70 local nodes have a lag of 0.3 s, without a tunnel or stolen time.

**The full-size run did not finish its initial join.** It was ended after 105 minutes and 869 core-hours, with 256M of the 300M users searched. So it has no steady snapshot, storm, lookup or verified sample.
Those rows are from a second run at **a tenth of the size**, with the same rows per node. One machine cannot hold its 160 GB of memory and 1 TB of disk either, and 45 machines are the fewest that stay below 90% of the disk capacity.

## The table

The data is `separated`, with fans and 0.1% sparse users. Settings are the defaults, plus [step traces](../../docs/benchmarks.md#step-traces). Every row is from one run.
The full size ran release 0.7.0 on 450 nodes, of which 440 were live at the end. The tenth size, 30M users and 200M items, ran release 0.7.1 on 45 nodes, with a tenth of the writes and lookups, but the whole burst of 50,000 items.
Its rows from the steady snapshot on cover the lag, from the cutoff to the publication. They understate the full size, whose steps wait for ten times as many hosts: 0.6.0 had a steady lag of 8.2 s there.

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
| Tenth: item load, with one quarantine | 462 | 59 | 205; 294; 457 | 26 (11); 33; 0; 11; 31 | 47; 37; 4; 13; 0 |
| Tenth: the users and the whole join, with one quarantine | 922 | 98 | 434; 596; 912 | 50 (6); 16; 0; 7; 27 | 37; 34; 24; 2; 3 |
| **Tenth: a steady snapshot**; mean of five, from 1.4 to 2.5 s | 1.96 | 0.03 | 0.58; 1.01; 1.68 | 27 (8); 21; 1; 7; 43 | 36; 47; 5; 6; 6 |
| Tenth: a viral burst with 2M fans, sent 3 s before the cutoff | 14.3 | 0.9 | 5.6; 9.6; 13.6 | 35 (10); 20; 1; 10; 34 | 24; 73; 1; 2; 1 |
| Tenth: its takedown | 4.3 | 0.3 | 0.8; 1.3; 3.5 | 23 (8); 24; 1; 5; 47 | 27; 56; 12; 6; 0 |
| Tenth: a window edge of 200,000 items | 5.0 | 0.3 | 1.0; 1.5; 4.7 | 29 (8); 25; 2; 7; 37 | 37; 59; 2; 1; 0 |
| Tenth: a machine destroyed at the cutoff | 7.8 | 3 | Not measured: a failed step leaves no trace | | A fault: 3.6 s in the step that lost it, 0.2 s of recovery without a rebuild, and the repeated round |
| Tenth: twice the writes; the first of two snapshots. The other took 3.2 s | 2.4 | 0.04 | 0.5; 1.1; 2.2 | 22 (8); 22; 2; 5; 49 | 59; 30; 5; 3; 2 |
| Tenth: four times the writes; the first of two. The other took 8.1 s, with a quarantine | 4.8 | 0.05 | 1.2; 2.2; 4.4 | 25 (10); 21; 5; 6; 43 | 26; 42; 4; 3; 25 |

| Tenth: requests, ms; the range over the snapshots | Lookups: median; p99; slowest | Writes: median; p99 |
|---|---|---|
| Steady | 2.5 to 6.6; 37 to 99; 562 | 43 to 93; 236 to 361 |
| Burst, takedown and window edge | 1.9 to 3.3; 33 to 52; 443 | 51 to 60; 208 to 361 |
| The destroyed machine | 2.3; 76; 2,275 | 56; 231 |
| Twice and four times the writes | 1.8 to 2.7; 23 to 39; 475 | 36 to 68; 177 to 383 |

Those are the requests of one of three clients, which together sent 40,000 lookups per second.

*Computing* is the node's process. *Sending* is the machine's other CPU time, and the time that a step was idle until its peers acknowledged. That CPU time also has the guest kernel's own memory scanner, which took 8% of a core in one profile.
*Waiting* is for the other nodes, except for up to 5 points of waiting for the step to arrive. The counters cover the whole machine, so they include background work.

### How the limits were counted

The nodes had one AMD EPYC core with VNNI, and 4 GiB. Before the full-size load, all of them ran these tests at once.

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
| The tenth's join; a snapshot | The same parts: 330 billion pairs per node, the users, the plan and the lists. A whole interval's 2 billion pairs, and 11 round trips of 2 ms |
| A burst | 44,000 fans per node times 50,000 items at that roofline, 0.37 s. The items to every node, and two transfers of the edits |
| A takedown; a window edge; a destroyed machine | 44,000 and 55,000 lists per node, at the 5.4 µs of the edit's own benchmark. The failure timeout |

## The snapshots at a tenth of the size

The run took 33 minutes and 32 core-hours. Its benchmark client was changed to run the stages back to back, and not to wait for an idle cluster. The nodes were unchanged, and nobody intervened. Five samples of 1,000 lists equalled brute force:
a steady snapshot, the burst, the takedown, the window edge, and the late snapshot of the destroyed machine.

- **The steady lag misses its target of 1 s, and is 65 times its limit.** The mean node's process used 0.29 s of the 1.96. The rest is ten barriers, each of which waits for a core that lookups, the tunnel and other tenants share. The match step is the longest, with 0.47 s.
- **The standby images were still being built** until after the window edge, 5.5 minutes from the join. So no snapshot here is undisturbed, and the pages of that transfer took up to 0.5 s of a steady lag.
- **One machine decided the storms.** It ended last for 84 to 90% of the tails of the burst, the takedown and the window edge, with the same input as the others. Without the tails they would have taken 10.4, 2.1 and 1.9 s.
- **The burst is also limited by computation.** The mean node used 3.5 s of CPU time, or 78 µs per fan, and read 230 MB of spilled rows. Its deltas took another 1.5 s to send. Both alone exceed twice the limit.
- **The images replaced the rebuild** after the destroyed machine. The lag was 7.8 s, against 31.6 s in [0.6.0's run of this size](full-size-preparation.md#the-tenth-size). It still misses the target of 5 s.
  Three quarantines followed within three minutes, while the lost copies were being replaced. The first made the next snapshot 11.8 s late. After the last two, which were 15 s apart, a read found no reachable copy of its shard, and was retrying when the run ended.
- **Four times the writes** were still published in every interval, beside those repairs. The rate at which the cluster falls behind was not reached.

The join kept the machines 47% busy, plus 7% stolen.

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

Nodes logged 32 reads of missing segment files, 30 of them in the 5 s after the last loss, and the status never had an unavailable segment. The repair had probably moved those copies after the readers got their locations, which is not confirmed.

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
| A snapshot needs ten barriers after its cutoff | At a tenth of the size, half of the nodes would end after 0.58 s, which is 19 times the limit | Fewer steps after the cutoff, and cores that the tunnel and the lookups do not share |
| A fault discards a whole round | 961 s of the join | Shorter rounds after a fault, searches that survive an epoch, and a quarantine that waits for the round's end if the node still works |
| The fans' nodes and all others work in different steps | Home search: half at 7.2 s, last at 31.0 s, and half of that tail has more input. Remote search: 10.7 and 25.4 s | [Overlapping the two](full-size-run.md#the-join), which needs a new cluster version |
| Every node scans all its items for each sparse user | The remote search has 81% of the pairs, at 4.1 billion per second of CPU time | Only pruning. A round's CPU time alone is 18 s, or 2.2 times its limit |
| An item crosses the network 14 times instead of 4 | 16.5 GB sent per node for 1.2 GB of items. The steps sent 9.8 GB of it, and the log's copies 2.3 GB. Relays double most transfers. The rest, which includes repairs and moves, was not divided further | Keeping a load's log segments as its deltas, and sending large batches without a relay |

Larger rounds in the load were not built. They stay at 11M items, but the steps with little work take only about a quarter of the load. The other tails grow with the round, since a host stays slow for minutes.
