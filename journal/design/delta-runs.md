# Pack old deltas into runs, and slice the coordinator's work

## Problem

Every round adds a segment per node, and a segment stays until all of its shards have newer checkpoints. A full-size shard waits about 30,000 rounds for one. So the coordinator tracked
475,000 segments on 12 nodes and 1,170,000 on 384, and scanned them on the event loop that renews a lease of 1.8 s. On a synthetic state, a minute's inventories took 2.5 s on 12 nodes and 11 s on 384, and
each `KNN.STATUS` 0.12 and 0.26 s. The manifests of a restart extrapolated to 86 and 270 s, against a timeout of 9 s.

## Options

The bytes are arithmetic for 12 nodes, as multiples of the deltas' bytes. Deltas and checkpoints together wrote 2.0.

| Option | Written | Result |
|---|---|---|
| A checkpoint every 5,500 rounds | 6.4 | Too many bytes. It also bounds nothing without snapshots, or while an export pins one |
| Merge deltas with `DeltaMerger`, as erasure does | 2.9 | A merged delta cannot cross a readable snapshot, and ends at each round that starts items' windows. That is one segment per shard and snapshot, more than before |
| Several levels of runs | 1 more per level | Not needed: one level already gives segments of 8 MiB |
| One level of runs that keep each delta's bytes and round | 2.9 | Chosen |
| The same, with half as many checkpoints | 2.5 | Disk use would return to twice the live data, and a load would read a third more |

A run only concatenates, so it is independent of snapshots, exports and the edit format. A loader skips the deltas outside the rounds that its manifest entry selects.

## Design

- A shard is due once its oldest unpacked delta is 65,536 / max(nodes, 8) rounds old. The limits of the shards differ by up to a quarter, which spreads the work without any stored state.
- A new run includes its predecessor if that is below half a segment. So the number of runs follows their bytes. Above 64 KiB, the predecessor must also be at most 8 times the new deltas.
- No run has deltas on both sides of an erasure pass's last round. Otherwise it would outlive the pass with a deleted user's data.
- The rule that limited the rounds to 2^20 segments by early checkpoints is gone.
- The directory counts segments per set of holders, so the status and the repair scan a few thousand sets. Repair scans the segments only if that count is positive.
- An inventory request has a digest per 128 expected IDs. IDs are ordered by GC generation, so recent writes and deletions touch few ranges. Buckets by hash were rejected on paper, because one trim would touch all of them.
- All sliced work shares one queue, which runs one slice per iteration of the loop. If each task yielded by itself, an iteration would still run one slice of each of 384 inventories.

## Checkpoints across epochs

Every new epoch cancelled the running checkpoints, so a replan of 21 epochs discarded most of them. Now only a failure cancels checkpoints, runs and compactions, because their calls have no timeout.
A primary keeps its readers unless it loses one of their shards. Repair ignores uncommitted segments, so the commit checks that each still has all of its copies.

A review found that readers outlived a step that had failed, for example on a lost row of another shard. They kept deleted users in the scratch file until the node's next checkpoint.
A node now drops its readers when the GC generation advances, which the coordinator does only while it awaits no checkpoint.

## Measurements

[Earlier figures](earlier-figures.md#an-old-cluster) has the results of `coordinator_benchmark`. It found these faults in the first version:

| Finding | Change |
|---|---|
| Destroying a finished term's state took over 100 ms | A storage thread frees it |
| On 384 nodes, batches of 64 runs fell behind back-to-back rounds: 203,000 segments became 284,000 in 1,000 rounds | Every primary packs at once, and a late run takes the later rounds too. After 500 rounds, the count is now 204,000 to 209,000 |
| With 1,170,000 segments, a manifest waited 20 s in the queue, so every retry would have timed out behind it | A call that has waited for 6 s is refused |

Two stalls were the benchmark's own: it did not link jemalloc, and its 384 nodes sent 6,144 requests in one iteration of the loop.

The cost is 2.9 written bytes per byte of deltas on 12 nodes, in place of 2.0, which is 0.8 MB/s more per target node. Disk use falls from 2.0 to 1.6 times the live data, because a shard's deltas no longer wait
for the checkpoints of 31 other shards. By arithmetic, a cluster that deletes users pays far less: its erasure passes come every 4,320 rounds, before most shards are due.

Real processes showed the CPU cost: 3 nodes at scaled 0.0003, 300 verified snapshots, and a threshold lowered to 64 rounds. A snapshot took 0.089 core-seconds against 0.071 without runs, in one run of each.
That is 6 ms per node and round, and includes packing the load's deltas once. The disks ended at 1.09 GiB against 1.35. The first rule for predecessors had no ratio, and rewrote each shard's 3 MB
every time: 9.1 MiB of network bytes per snapshot, against 2.7 with the ratio and 0.75 without runs.

A node lists its directory off the event loop, and reads new headers in batches on two threads. With 60,000 files and a cold page cache, it opened the directory in 0.9 s and gave its first inventory in 3.9 s. A later one
took 0.13 s of CPU time, and held the loop for 1.4 ms. With 120,000 files all of these doubled.
