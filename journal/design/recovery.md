# Moving partitions: a lost node, a joining node and a replan

[Pages](partition-pages.md) have since replaced the steps and the epochs of this design.

## Problem

No round runs while partitions move, so the longest epoch is the delay of a snapshot. At scaled 0.1 on 38 machines, a lost machine
delayed one by 26.5 s: its group had two members, and the survivor received 1.6 GB in 16 steps and refitted an index of twice its size.
A replan took two minutes with mostly idle cores.

Local figures below are from 4 cores of a shared machine and `separated` data; repeats differ by up to 60%.

## A lost node

| Option | Result |
|---|---|
| A lower bound on the group size | Not built. Groups of 8 would cost 6 more copies of every item and search at all times, and still leave only 7 receivers |
| Spread over all nodes | Not built. On 1,000 nodes each would get a few rows, and the region's items would be broadcast |
| Spread over 16 nodes, with substitutes | Chosen. It costs fan-out only between the failure and the next replan |

On 24 nodes with 1M items, one run each:

| | One survivor | 16 nodes |
|---|---|---|
| Rebuild | 546 ms | 268 ms |
| Core-seconds of the busiest node in that snapshot | 0.47 | 0.18 |
| Afterwards: nodes per item; nodes per search | 6.8; 2.2 | 7.9; 3.6 |
| Afterwards: network bytes; core-seconds | 47 MiB; 1.27 | 53 MiB; 1.23 |

With 5 nodes and 5M items, the rebuild fell from 6.7 s to 2.0 s. Both comparisons include the step and index changes below. Values other
than 16 were not measured.

Owners are derived from the placement, so no stored value changed. A first version had each member announce the count, so that it could run
beside version 0.1.0. It was dropped when another change raised the peer protocol version anyway.

The home search asks each member for its share of the list. Dividing by the size of the enlarged group would have asked the survivor, which
holds half of the region, for a sixteenth; the limit uses the planned size.

## A joining node

The same problem has a mirror image, and a more common one: a process that restarts has nothing in memory, and received all its shards and
partitions in one epoch, through one link. Now `Member.withheld_shard_count` starts at the shard count and falls by one step per epoch. It
serves as a load offset in `AssignShards` and as a bound in `GetOwner`. With 5 nodes and 5M items at 1 s snapshots, one epoch of 3.0 s became
three, and the worst lag was 1.4 s.

## A replan

The guess was that barriers and fixed costs per epoch left the cores idle. The profile showed something else as well: 25% of the CPU time was the
farthest-first traversal of an index fit, which ran on one thread. An index is refitted whenever it doubles, and a cell is sorted again after
growing by 20%.

| Change | Gain by itself |
|---|---|
| The traversal runs in parallel and skips rows by the triangle inequality | From 25% to 14% of a replan's CPU time. No gain in wall time was measurable on saturated cores |
| Rows are indexed after an epoch's last step | A full restart with 4M items: 39 to 28 core-seconds, one run |
| Epochs are sized by the time until the next cutoff, and a bulk load moves in one | Needs a snapshot interval or a bulk load; see below |

4 nodes of one thread, `--snapshot-interval 0`, three alternating runs:

| Items | | Before | After |
|---|---|---|---|
| 400,000 | Full restart | 1.7 to 1.8 s | 1.7 to 2.0 s |
| | Replan | 1.1 to 1.4 s | 1.2 to 1.4 s |
| 4M | Full restart | 9.5 to 15.7 s | 7.2 to 8.2 s |
| | Replan | 10.2 to 15.1 s | 10.4 to 12.1 s |

Without an interval, the next cutoff is unknown, so a replan keeps its small epochs and gains nothing measurable. Its largest remaining cost, 31%, is the
matrix product that finds an item's region at the sender and its cell at the receiver.

Removing the line that indexes the rows of an interrupted rebuild passed 300 simulation seeds, because the next epoch nearly always has an install
step of its own. A unit test now covers it.

## On separate machines

Scaled 0.1, `separated`, 38 machines, one run of each commit on different sets of machines. The last snapshot was verified.

| | 1116136 | db51d5b | b73ddea |
|---|---|---|---|
| Item load | 184 s, 4,318 core-seconds | 319 s, 4,749 core-seconds | 228 s, 4,284 core-seconds |
| Initial join | 636 s, 18,900 core-seconds | 532 s, 15,500 core-seconds | 463 s, 14,800 core-seconds |
| A replan of all items | About 120 s between snapshots | 45 s in one epoch, inside the initial join | 36 s inside the join; 132 to 178 s between snapshots |
| Core-seconds per snapshot | 9.1 | 9.5 | 7.6 |
| Lag, back to back: median, worst | 0.86 s, 1.14 s | 1.37 s, 2.89 s | 1.09 s, 1.54 s |
| Lag after a lost machine | 26.5 s | Not measured | 13.3, 13.3 and 14.2 s |

The join's gain also includes other changes, and the removal of its second replan.

**A lost machine still misses the target of 10 s.** Detection takes 3.1 s, loading the lost shards 3.0 to 3.7 s, the rebuild 5.6 to 6.9 s, and the
repeated round about 1 s. The snapshot costs 6.0 to 7.8 GB of traffic. The next ones had their usual lag, with 7.4 nodes per item instead of 6.9.
A joining node, a full restart and a replan under a snapshot interval are unmeasured at this size.

**The route step waits for a checkpoint.** After the second run, the guess was stalls in the network. Pings from the client to every node, at 10 Hz,
show none: 2 of 372,400 were lost, the median was 3.5 ms and the longest 216 ms. The snapshot records show the cause:

| Median of the route step | db51d5b | b73ddea |
|---|---|---|
| Back to back, 58 MB sent: no checkpoint | 23 ms (17 snapshots) | 19 ms (5) |
| Back to back, 227 MB or more: with a checkpoint | 991 ms (203) | 766 ms (35) |
| The client suspended for 2.5 s before each snapshot | Not measured | 25 ms (20) |

A checkpoint sends about 85 MB to each of two nodes after the commit. `kWriteSegment` and `kDeliverParcels` share the bulk connection, and a plain
TCP transfer of 85 MB between neighbors ran at 65 to 231 MB/s, with a median of 82. The lag of back-to-back snapshots therefore follows the
bandwidth; after a pause it is 0.39 s. Whether the shared connection or the saturated link delays the parcels was not separated, and a
connection of its own for segments was not tried.

**The item load shows no regression.** Loading 20M items on the same 38 machines, alternately, took 33.5 and 33.2 s with a20d780, from before
these changes, and 33.6 and 29.3 s with b73ddea. The full loads differ in wall time by 73%, but in core-seconds by 11%, which points to the
machines. The bandwidth of the first two sets was not measured.

**Memory.** Before the first loss, no machine had less than 4.7 GiB of its 16 available, sampled every 2 s. In the replan after the third loss,
two had 1.6 GiB. The planner's sample is at most 65,536 items and 8,192 balls, or 19 MB, so it cannot explain the coordinator that vanished in an
earlier run. That run had `overlapping` data, which was not repeated.

## A lost machine in under 10 s

The same 38 machines and scaled 0.1, with the engine on the row cache: 8.3 to 8.7 GB resident per machine. Machines were destroyed with their disks, each after
the previous replan had ended. Samples of 1,000 users equalled brute force before the first loss and after the second, third and fourth.

| Seconds | Before | Deferred backups and region hints | And 32 receivers instead of 16 |
|---|---|---|---|
| Detection | 3.0 to 3.1 | 3.1 | 2.8, 2.7, 3.0 |
| Loading shards | 3.0 to 3.7 | 2.2 | 2.1, 2.7, 2.1 |
| Rebuilding partitions | 5.6 to 6.9 | 4.2 | 3.2, 2.3, 3.8 |
| Lag | 13.3 to 14.2 | 10.0, from the failure | 8.9, 8.5, 9.6 |

Each change affects one row. A round needs no backup, so the epoch after a failure loads only the item shards, and backups follow in two later epochs of 2 to 3 s.
A primary that remembers each row's region reads only the rows that the lost member held. Twice the receivers each index half as many rows; they cost more copies of that
region's new items until the replan, which was not measured.

**The replan then became the longest delay.** Most of its 33 epochs took 3 s, but the last ones took 15 s or more, and snapshots were up to 19 s late. A profile
showed a few nodes refitting indexes of about 5 million rows on one or two threads. Growth no longer refits a large index, and rows are inserted in parallel; that change has not been measured at this size.

**Checkpoints no longer delay the route step**, since they have their own connection. Over 148 back-to-back snapshots the lag had a median of 0.48 s and a maximum of
0.71 s, at 9.7 core-seconds each (7.6 before, on other machines). The median snapshot's lookups had a p99 of 11 ms through the tunnel (7.2 ms before).

**The initial join** took 441 s after the last write, and 16,900 core-seconds, which is 25% of the cores. Sampling every node's CPU time four times per second showed
where a round of 622,000 users spends its 7.7 s:

| Seconds | Step | Use of the cores |
|---|---|---|
| 3.7 | Home search | 10 nodes finish in 0.6 s. The others use four cores for 2 s, and one or two for another second |
| 1.3 to 2 | Search of the remote regions | Two to five nodes work |
| 1.3 | Finish and prepare | At most one core per node |
| 1.2 | Publish, commit and merge | Nearly idle |

The planner has balanced regions by both items and work since then; that is also unmeasured at this size.

## Repair beside lookups

Repair ran 32 copies at a time. It now sends one segment at a time to each target, to a quarter of the nodes at once, on the background connection, and waits for
a running round unless a segment is down to one copy. Eight nodes shared each of three 8-core machines, with 100,000 lookups per second:

```sh
snapknn bench --nodes 8 --threads-per-node 1 --slice 0.001 --inserts 25000 --user-updates 3750 --snapshot-interval 30s \
  --warmup-snapshots 0 --lookup-rate 100000 --scenario kill-node
```

| Lookup p99 in the interval with the repair and the replan, in ms | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| b9c0f8e | 7.2 | 8.6 | 9.5 |
| Now | 4.2 | 4.0 | 11.3 |

The third machine had a p99 of 8.6 to 13 ms in the intervals without repair too, with both versions.

## A viral burst on 1,000 nodes

On 100 machines of two cores, a snapshot with all three storms was 6.7, 6.8 and 8.2 s late, and one with the burst alone 8.8 s. All lists were verified. The 50,000 hot items
still go to every node: 13.4 GB in a route step of 3.4 to 5.2 s, and then 2.2 to 2.8 s in the match step, where each node indexes them. All other steps take under 1 s together.
