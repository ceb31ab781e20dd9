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
rounds at once. These are the waits, of about a second each, in 60 snapshots 5 s apart, on 3, 5 and 12 nodes:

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

One test filled a cluster by rounds without snapshots, and expected `BUSY`. Those writes now all succeed, and the test expects that.
