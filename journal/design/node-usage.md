# One prediction of a node's usage

Admission, joins, restarts, cancelled drains and `lacks_memory` each divided the rows by another number of nodes, and only some counted shards and hot items. So one decision could admit a state that another refused.

`PredictNodeUsage` now returns one node's memory and scratch file from the row counts, its limit and the number of holders. `CountSurvivingMembers` gives that number for a placement and a change. Both are pure, and all five decisions use them.

| Fault | Cause | Now |
|---|---|---|
| [A restart of a small member filled the cluster](../fixes/memory/restart-of-a-small-member.md) | `lacks_memory` kept no room for a lost node | It has admission's count, and the shards and hot items |
| [`undrain` refused a share that fits](../fixes/memory/undrained-small-member.md) | It kept room for a second lost node | The same count |
| [Raising memory limits filled the disk capacity](../fixes/memory/raised-memory-limit.md) | Each scratch file was compared with the mean | It is compared with the size for its node's limit |

A restarted member whose share fits only while no node is lost is now quarantined. It used to become live and make the cluster full.

## Not built

The prediction assumes equal shares. A prediction per node from the plan would also replace the corrections for uneven regions and late reports, but the coordinator learns the size of a region only from those reports.
Segments stay a sum over all disks, because a writer takes any disk with room.

From cluster version 8, the shards' backups also hold the items, which adds 40 bytes of required memory and one spillable vector per item. By arithmetic, that raises the disk capacity of a user with its items from 27.8 to 29.8 KB.
The finalization evaluates the same model with those terms, and is refused if the cluster would be full. Index images have [their own gauge](index-images.md#images-near-the-disk-capacity), since a node deletes them when it needs their space.

A [member with `lacks_memory`](../fixes/memory/member-keeps-lacking-memory.md) uses the same prediction, with the table entries of the removed rows that it would load.

## The cost of the backups' items

The targets are 28 KB per user and 12% of required memory. The first is missed by 1.8 KB. These savings are arithmetic, and none was built.

| Option | Saves | Why not |
|---|---|---|
| A backup reads its items' vectors from the segments once it is promoted | 1.7 KB | That load is what standbys remove from a recovery, and a survivor needs the space then. Reading them in place needs local copies of the shard's segments, which conflicts with the balance of the disks |
| A backup drops its items if its disk is short, as it does images | 1.7 KB | The same load returns at the largest admitted size, for which the recovery target is set |
| Count 256 instead of 273 bytes for a spilled item, whose header stays in memory | 0.2 KB | It is the only margin for the gaps of the scratch file, and does not reach the target |
| A compaction step of a 32nd | 0.5 KB from 64 nodes on | A step needs the shards of two nodes, so it gains nothing at 32 |
| Share the room of a compaction with the scratch file's peak | 1.0 KB | Compactions could then no longer run beside the rounds |

A standby item needs its ID, its expire time and a table entry, which the model counts as 40 bytes. That is 11.5% of a user with its items, and 22% of an item alone.
Building the table only at a promotion would save the entry, but a standby needs it to apply each removal.
