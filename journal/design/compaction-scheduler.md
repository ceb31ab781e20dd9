# One scheduler for the shards' histories

Four classes rewrote histories: for checkpoints, delta runs, erasure, and rounds without disk space. They tested each other's flags, and the round driver listed them to decide when the GC generation could advance.
That list [missed a writer](../fixes/disk/gc-discards-plans.md). Compactions for space started only once a round lacked its room, and the round then waited for the whole batch.

## Design

One loop runs one job at a time, by a fixed priority, and each job holds its GC generation. Checkpoints come from the primaries' memory at a commit, so the driver reserves that job before it awaits the commit step.
What is due is computed without I/O (`erasure_pass.h`, `delta_run_plan.h`, `compaction_plan.h`).

| Option | Verdict |
|---|---|
| One queue of shards by bytes freed per byte written | Not built. A round's segment is freed only with its last shard, which the existing plan handles, and a delta run frees no bytes at all |
| Compact as soon as disk space is low | Not built. A compaction loads the shard from disk, and checkpoints suffice while snapshots are regular |
| Compact beside the rounds once the next round's margin is below one batch plus half of the stored deltas | Chosen. The half is a guess, and was not tuned |

A waiting round now starts as soon as it has room, also in the middle of a batch. On low disk space, a batch is at most one compaction step, for which every round leaves room.

## Results and limits

`tests/scenarios/early_compaction_test.cc` runs 3, 5 and 12 simulated nodes at 97% of their capacity. Each of 120 rounds, 5 s apart, replaces all lists, and none waits. Large shards were not measured.

No design can rule out the wait: disks are finite, and nothing bounds the rate of rounds. With the [list budgets](list-budgets.md), admission leaves room for one round's quota, and a snapshot that searches all users takes many
rounds at once. With the first version of the gate, these were the waits, of about a second each, in 60 snapshots 5 s apart, on 3, 5 and 12 nodes:

| Disk capacity used | Every fourth snapshot searches all users | Every snapshot does |
|---|---|---|
| 0.75 | 0, 0, 0 | 3, 0, 3 |
| 0.9 | 0, 0, 2 | 15, 0, 44 |
| 0.97 | 6, 0, 1 | 77, 1, 99 |

| Later change | Result |
|---|---|
| No early batch while replaced segments await their deletion | Kept. Their space looked missing, so batches followed each other and took the rounds' room. At 0.97, the first column was 12, 0 and 6 |
| No job while the pending searches would just fit without it | Dropped. At 0.9, the first column fell only from 4, 0 and 3 to 3, 0 and 1 |
| An export's pin ends before a round waits | Kept. The pin ends once its obsolete bytes take two fifths to two thirds of the spare room, where it could take all before. Counting the pending checkpoints as obsolete ended exports after four small snapshots |

## The gate counted the compaction's room twice

A trace of each wait showed that most had enough space. The gate required the round's room and a compaction's room to be free by the nodes' reports, less all segments of the last 1.2 s. So it counted three things twice:
the output of a running batch, which is what the compaction's room is for; the segments that the batch had replaced; and recent deltas that the reports already had.

The gate now tests two things apart (`SegmentSpace::HasDiskSpaceForRound`):

1. The round's own room must be free now, beside the unwritten part of a running batch. The free space is the best lower bound from any report of the last failure timeout.
2. The compaction's room must be free once the running batch and the replaced segments are gone. That is the free space of a recent report, plus the segments that were replaced since, less those that were added.

These are the waits in 24 snapshots, 5 s apart, on 3, 5 and 12 nodes. They predate the third and fourth attempts below; after those, only the regression test ran, at 0.94 and 0.97.

| Disk capacity used | Every fourth snapshot searches all users | Every snapshot does | The same, 30 s apart |
|---|---|---|---|
| 0.75 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 0.9 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 0.94 | Not run | 0, 0, 0 | 0, 0, 0 |
| 0.97 | 0, 0, 0 | 23, 0, 13 | 23, 0, 0 |

| Attempt | Result |
|---|---|
| The two tests alone, with the free space of the newest report | No gain: 71, 0 and 99 waits in 60 snapshots at 0.97. The first test then failed, by the recent deltas |
| Early compactions by the same two tests | They started later, and garbage made a half-full cluster refuse writes. They keep the pessimistic estimate |
| The newest report plus all recently replaced segments | Those that were already deleted counted twice. Rounds took the compaction's room, and a snapshot of real nodes waited for 100 s |
| Older reports as plain free space | Rounds failed after a disk limit was lowered. A report now bounds the used space instead |

The remaining waits have two causes. Twelve nodes need six batches for a pass, and each batch waits for the deletions of the last, which 5 s do not allow. On three nodes, which keep no room for a lost one, the space is missing:
the lists of two readable snapshots and of the running one take k + 2 (k + reserve) entries before any compaction, and the budget is smaller. Reserving that would cost up to 1.5 KB per user at k = 50, and was not done.
Eight real nodes at 0.95 with a failure timeout of 20 s, whose snapshots all follow mass expiries at once, still wait in each of them.
A simulated search takes no time, so the rounds of a real snapshot leave the compactions more of it.

## Tests

Rounds without snapshots no longer fill a cluster with garbage, and `small_disks_test.cc` expects all their writes to succeed. Another case adds live items until it gets `BUSY`, and then publishes.

`CapacityTest.ReplacedSegmentsCountAsFreeOnlyOnce` covers the third attempt.

## Why the wait remains

"No snapshot below the capacity waits for a compaction" cannot hold with the present bytes per user. `tests/known_issues/test_compaction_wait.py` is its expected failure.

1. A snapshot that searches all users writes L = k + reserve entries per user, and one small removal suffices for it. Removals are never refused.
2. Deltas are immutable, so only a checkpoint or a compaction shortens a stored list. Without one, the two readable snapshots and the running one take 3L = 246 entries at k = 50, and each further snapshot adds 82.
3. Admission reserves 166 entries and one round's quota. The room for a compaction and for a lost node must stay free.
4. So at the capacity, a compaction of all shards has to finish within each such snapshot. It rewrites the vectors too, which is 3.4 KB per user with its items against the snapshot's 1.3 KB. Nothing bounds how much faster the searches are.

| Option | Verdict |
|---|---|
| Reserve 3L entries | It costs 4.1 KB per user on 32 nodes, and only postpones the wait by one snapshot unless the compactions keep up |
| Slow the rounds down to the compactions' rate | That is the same wait under another name |
| Let a round use the compaction's room | A cluster could then fill up for good, which the [proof](disk-admission.md#proof) excludes |
| Refuse removals while obsolete rows are pending | It breaks a stronger promise |

In that test, on three busy nodes at 0.95 with a failure timeout of 20 s, three snapshots waited for 25 to 46 s in all with release 0.7.0 (five runs), and for 29 to 46 s since (six runs).
The data has about 30 MB, so the time is probably that of the heartbeats, which carry the deletions and report the free space.
