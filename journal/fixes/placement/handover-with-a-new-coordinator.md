# A new coordinator let stopping nodes leave with the last copies of segments

## Problem

An independent test stopped three of nine nodes, and the coordinator 4 s later. Its successor removed all three in its first epoch. Three segments then had no live copy, and shards could not be loaded.
Nothing was lost, but replacing those disks after their "complete" handover would have lost acknowledged writes. It happened in 2 of 11 tries with a failure timeout of 15 s, and in none of 28 with the default.

A term builds its first placement before it fetches the inventories. The test "no segment depends on the evacuating nodes" counted zero segments, because it knew no holder at all.

## Decision

As for drains and removals, only confirmed copies count. A node leaves only once every live node has given its inventory, and a holder counts only while its process responds.
The second rule also covers a holder that has failed, but is still in the previous placement. A handover that meets a change of the coordinator takes one more epoch.

The first two versions of the test passed without the fix, because the simulated repair finished before the shards had moved. With one shard and full disks during the change, 2 of its 12 seeds fail without the fix.

A node that stops while segments are unavailable waits for up to `--stop-timeout`. That was kept: it may hold the only loaded copy of a shard, and the other nodes may be about to return.
