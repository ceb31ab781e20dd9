# Make every round's delta durable, instead of replaying the log

## Problem

A shard's lists cost a join to recompute (minutes at slice 0.01, hours at full size), so they must be stored. The question was how
a shard gets back to the newest round when its memory copies are gone.

## Options

These were compared on paper, before any code.

| Option | Recovery of one shard | Steady cost | Paths to write and test |
|---|---|---|---|
| Periodic checkpoints of all shards at one round, then replay the log | Every shard rolls back and the rounds run again, because replay needs the other shards' old state. No lookups meanwhile | Lowest | Checkpoint, replay, shard transfer between live copies |
| Periodic checkpoints, and search the lost shard's users again | A join of 1/S of the users against all items | Lowest | The same, plus item replay |
| Sync each round's delta on three nodes before the commit | Read a checkpoint and the deltas | One sync per node and round; the delta crosses the network twice more | One: apply deltas |

The third won because one encoding then serves replication, durability, checkpoints and undo, and one function (`LoadShard`)
serves a restart, a promoted backup, a rebalance and an export. It also removed the second memory copy of the items, and lets
the log be deleted right after its round. With many shards, any two simultaneous node failures lose both memory copies of some
shard, so the first option's global rollback would not have been rare.

## Consequences

- Undo records are the edit format again, inverted. Copy-on-write lists were rejected by arithmetic: at slice 0.01, 63% of the
  users change in each snapshot, so two old versions would have doubled the list memory.
- A checkpoint must precede the oldest readable snapshot, or a restart could not serve that snapshot. Compacting from the segments
  would have given that for free, but applies every delta a third time. Checkpoints are instead copied from the live shard
  and become usable two snapshots later.
- Segment locations are not stored. Putting them in etcd would have made every repair a metadata transaction, and a node's
  inventory is needed anyway to notice an old disk.
