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
The finalization evaluates the same model with those terms, and is refused if the cluster would be full. Index images have no term, since a node deletes them when it needs their space.

One fault of unequal nodes is a matter of placement, which no estimate fixes: a [member that keeps `lacks_memory`](../fixes/memory/member-keeps-lacking-memory.md).
