# Loading shards beside the rounds

## Problem

The configure step loaded every missing copy while no round ran, with one thread per shard. A round needs only the primaries, but it also waited for new backups and for the
share of a joining node. Two rules limited the damage: a cap on the new backups of an epoch, and a count of withheld shards per joining node. Neither can go below one shard,
which has 2.7 GB on a target node. One unreadable scratch row dropped the node's whole state and quarantined it.

All figures are from one virtual machine of 8 cores, with `separated` data.

## How a new copy catches up

These were compared on paper.

| Option | Why not, or why |
|---|---|
| The primary streams a checkpoint and then its deltas to the new node | It adds a third receiver to the finish step, a buffer for the deltas that arrive early, and a second way to load |
| Load in one epoch, but in pages between rounds | The rounds would have to skip the half-loaded copy, and the pages would take the state lock |
| Load a private copy from the segments, and repeat with the deltas after its round | Chosen. It is the code of a restart, it takes no lock, and the primary does not know of it |

A load remembers which manifest entries it has applied, so any epoch can finish any load. The report that a copy has caught up is therefore only a hint. If it is wrong or stale, the epoch takes
longer and is still right. A copy counts as caught up when a pass takes at most 500 ms, or is no shorter than the pass before, as in the live migration of a virtual machine.

**The targets are stored.** Recomputing them from the holders in each epoch would let a partial switch choose other nodes, and discard running loads. `AssignShards` now runs to its fixed point from the
previous targets, and `ShardMoves` changes at most one live copy of a shard per epoch.

**A backup that becomes primary by plan loads its users a second time.** The rounds edit its resident users under the state lock, so their reverse table cannot be built beside the rounds. The private copy costs about
twice the reads and, until the switch, a second copy of the users. `ApplyDelta` now keeps a table current instead of discarding it.

**Retention.** Skipping the checkpoints of a moving shard was rejected: a checkpoint from the primary is what heals a lost segment, on which the load would wait forever. References to the manifest's segments would keep
those, but not the deltas that follow. A load therefore holds back the retained round, as an export does, for a time that erasure can afford.

## Effect

Four nodes of 2 threads and 2.1 GB, with 4 shards of 195,000 users and 1.3M items, a snapshot every 2 s and 20,000 lookups per second. One node was killed, and started again after 25 s. Each column is one run, and its last snapshot was verified.
The last column also has the partitions' moves beside the rounds, and the middle one does not.

| Seconds without rounds | 90152e1 | Background loads | And moved partitions |
|---|---|---|---|
| The promoted backup's load | 0.8 | 1.3 | 1.1 |
| The epoch that adds the backups | 2.0 | 0.07 | 0.01 |
| The shards of the returning node | 5.3 | 0.53 | 0.03 |
| Worst lag after the return | 12.3 | 8.6, from the partitions | 0.9 |
| Worst lookup p99 after the return, in ms | 5.3 | 3.8 | 2.5 |

The promotion did not get faster in these runs. With two threads there is nothing to spread, and the machine's first touch of a page varies a lot: `init_pages_in_batches` had about 70% of the samples at the start of one slow restart.

With 2 shards of 585,000 users and 3.9M items, the promotion took 4.0 s and the partitions 9.6 s, so the snapshot was 17 s late. The epoch that then moved a whole primary took about 0.05 s, and the later lags
were at most 0.6 s. The run ended at the disk's capacity before its lists were verified.

## The loads that rounds wait for

The guess was that the limit of 16 shards at a time made a restart slow. It is a small part: of 10.9 s for 0.9M users and 6M items on 8 threads, the shards took 1.7 s and the partitions 8.6 s.

| Seconds to load the shards at a restart | 90152e1 | Now |
|---|---|---|
| 64 shards, 3.0 GB, 2 threads | 3.6 | 3.7, 4.0 |
| The same, 8 threads | 1.7, and 5.3 in the first run | 1.5 to 2.0 |
| One shard of 780,000 users and 5.2M items, 8 threads | 6.2, 15.8 | 3.6, 4.1 |

Many shards gain nothing on 8 threads, where the old limit did not bind. They cost about 2.5 core-seconds per GB, and the times include the wait for the first heartbeats and the inventories. For one shard, the users and the items are now applied
concurrently, several deltas are read and decoded at once, and the items are copied and hashed on all threads. The changes were not measured one by one.

The edits of one user shard are still applied by one thread, and so is the scan that feeds its reverse table. A target node has as many primaries as threads, and a promoted backup loads no users, so that was left.
Its 86 GB are about 7 s of 32 cores, but 43 s of a disk that reads 2 GB/s, so the disk is the limit (arithmetic). A restart of a cluster no longer waits for the backups, which were a third of the bytes.

## A lost row

Each shard has flags that its row stores set when the file fails. The first idea was to infer the owner from the failed job, and to blame the indexes if no shard was flagged. A lookup that flags a shard at the same moment would then hide a half-updated
index. So the stores without a flag of their own share one, which stands for the indexes. The buffers of a round use it too, because the commit reads the new balls from them.

A commit or an abort skips what is flagged and finishes the rest. An index holds all partitions of its region, and a node usually has one region, so all indexes are dropped together.
