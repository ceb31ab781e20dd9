# A round's writes overloaded single nodes

## How it showed

Model testers of the engine, of the clients and under stress took nearly empty nodes past `--memory-limit` with accepted writes. Under a container's limit, each recovery
repeated the round.

| Write | Limit, MB | Peak before | Peak after |
|---|---|---|---|
| 50,000 near-identical items of dimension 384 on 48 nodes | 150 | 221 | 141 |
| One `EXPIRE` of 50 MB on one node | 400 | 460 | 219 |
| One `EXCLUDE` of 37 MB for one user on 4 nodes | 300 | 434 | 170 |
| 12 concurrent requests of 24 MB of items on 12 nodes | 200 | 232 | 191 in the rounds, and 200 to 219 before the acknowledgments |

## Cause

A round took 0.84% of the limit per node, times the node count, on the assumption that rows spread evenly. A topic's items all go to one group, hot ones to every node, and a
user's exclusions to one primary. A round also took at least one whole log record, although one request may have an eighth of the limit.

## Fix

Each kind of row has a *load*: the bytes that it sends to the busiest node under the worst skew. A round stops at a load of a 32nd of the limit, between the entries of a record
or inside one. It then stores the next entry and row in the head. `processed_position` stays at the end of a record, so trimming, repair and the backlog are unchanged, and a
cutoff still follows whole records. The scatter step counts the rows, because old log entries do not list all of theirs.

| Rejected option | Why not |
|---|---|
| Split an entry by the hash of its IDs | It cannot split one user's exclusions |
| Let new items spill | The scratch file would grow with the node count instead |
| Halve the round after a failure | The failure is a killed node |

The first guess was that this sufficed for the burst. It still reached 218 MB, and further limits followed:

| Allocation | Now |
|---|---|
| The codes of 250,000 hot items on every node, whatever the limit and the dimension | The automatic limit admits an eighth of the memory limit |
| Each node demoted up to 4,096 hot items per cutoff, all into one group. A heap profile showed them | All nodes together demote a 64th of the limit |
| The queries of all nodes arrived faster than they could spill: 107 of 100 MB at dimension 1,024 | All nodes together send a sixteenth of the limit |

## Tests

`ScatterStepTest` splits an entry at every row, and `SplitRecordTest` restarts the cluster inside one. The simulation lowers the load limit. Each case of
`tests/regression/test_round_memory.py` fails on 0.3.0.

## Cost

Once users exist, a round holds items for a 32nd of one node's limit, however many nodes there are. From 4 small nodes on, large loads therefore take more rounds. Each part
of an entry reads its whole segment again. A burst beyond the lower hot item limit has a costlier takedown. None of this was timed. The head has a new field.

## What is not bounded

The path before the rounds has [its own entry](large-writes-in-parts.md), and so do the [indexes and threads](../fixes/memory/index-and-thread-memory.md).

| Allocation | Size |
|---|---|
| The open messages of each sender | They follow the node count and the thread count |
| The IDs of a user's ended exclusions or of its search | They follow `--exclusion-limit` |
