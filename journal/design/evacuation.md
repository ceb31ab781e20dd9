# A stopping node hands over first

## Problem

Up to release 0.5.1, `SIGTERM` was a crash without the failure timeout: the node left, and snapshots waited while the others loaded its primaries and rebuilt its partitions.
That wait follows the node's size, and a rolling restart pays it once per node.

## Decision

The planned moves of a drain already take shards and partitions off a node beside the rounds. An *evacuation* uses them, and leaves the segments and the membership.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who decides whether to skip it | The coordinator, in each heartbeat reply. It knows the copy rule, the capacity and who else is stopping | The node, from its placement. The first prototype skipped whenever another node was down or stopping, so two stops at once caused two rebuilds |
| The backups | They move too, so a planned restart never leaves a shard with one copy | Leaving them. The others would load the same copies after the exit anyway |
| How the node leaves | An epoch between two rounds removes it | Its leaving heartbeat, which counts as a failure: it aborts the open round and cancels the checkpoints |
| Its read lease | Given up with the first stopping heartbeat. Its default lookups then ask the coordinator | Keeping it. A snapshot after the removal would wait for its end, over 2 s |
| No coordinator answers | The node asks up to 15 members whether they run and are not stopping. With a majority it waits for the election, for 3 failure timeouts | A timeout alone. A short one gives up during an election, which adds a second lost node. A long one delays every stop of all nodes |
| The capacity | Checked once per set of receivers | Checking it in every heartbeat. Moving rows exist twice, so the answer could change midway |
| An immediate stop | `SIGINT`, which `cluster down` sends | Two `SIGTERM`s, which the kernel merges if the first is still pending |
| The repair delay | Still 30 s | Postponing it. A reboot would copy less, but two copies would last longer |

## Measurements

Five nodes of one thread shared 4 cores of a machine that was busy with other work, with `separated` vectors and a snapshot per second. They took 100 items and 500 lookups per second.
A figure is the largest lag from the signal until the restarted node was ready. It starts at a due cutoff, so it omits up to 1 s of a stall. The two settings alternated on one binary.
No lookup failed on a running node, and sampled lists equalled brute force.

| 230,000 users, 1.45M items | Stopped | `--stop-timeout 0` | With the evacuation |
|---|---|---|---|
| Resident | A node | 0.41, 0.61, 1.23 s | 0.17, 0.57, 0.49 s |
| Resident | The coordinator | 1.47, 1.32, 1.69 s | 0.21, 0.34, 0.38 s |
| Spilled, at 78% of the memory capacity | A node | 2.73, 2.79, 3.64 s | 0.80, 1.29, 0.60 s |
| Spilled | The coordinator | 3.91, 2.62, 3.79 s | 0.82, 1.05, 0.91 s |

With 320,000 users and 2M items, seven restarts each had 0.38 to 1.20 s resident, and 0.86 to 1.13 s spilled at 82%. Moving a node's 0.6M index rows away took 1.4 to 3.1 s resident.
The cost is time: the stop lasts as long as the moves, and the return moves everything back. Lookups had a p99 of 7 to 12 ms meanwhile, against 3 to 4 ms before.

On 70 nodes with 15,000 users and 100,000 items, seven nodes including the coordinator handed over at once in 3.8 s, with a largest lag of 0.46 s. `SIGTERM` to the other 63 ended them in 3.9 s, at a failure timeout of 10 s.

## A wrong guess

"Its segments stay" seemed safe, because the remaining nodes must have the copy count. That says only that new segments can be written. In the run on 70 nodes, six of the seven were neighbors,
so they held all three copies of some segments. Snapshots continued from memory, but `verify` failed, and a further crash could have blocked the recovery.
The repair now gives one more copy to each segment whose live holders are all evacuating, and no evacuated node leaves before that. A single stop still copies nothing. The repeated run took 2.7 s, with lags under 0.1 s, and `verify` passed.

## Not solved

- A node that returns needs the hot items, and the rounds wait while it gets them. That took 25 ms with one hot item, and was not measured with many.
- Nothing was measured near the size of a target node. The pages bound the lag there, but the handover may need more than the default 5 minutes.
