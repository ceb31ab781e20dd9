# Background work and due rounds

In the [full-size run](full-size-run.md#snapshots), the coordinator ran 10 to 40 transactions one after the other before it started a due round, for up to 14 s.
The rule is now that background work holds a due round for at most one transaction or page, unless the round needs its space.

## The waits

Each figure is from three seeds of `tests/scenarios/background_work_test.cc`, with only that change undone.

| Wait | Before | Change | The test's bound |
|---|---|---|---|
| The driver repeated the trim until no obsolete row was left | A snapshot waited for all 16 transactions | The driver commits the first one. The others run beside the rounds, as those of compactions already did | 6 |
| Each primary's compaction queued its own transaction, and the queue is served in order. A batch has up to 64 | 18 to 33 passed during one snapshot on 16 nodes | Only one transaction of checkpoints, compactions, delta runs or trims is queued at a time | 6 |
| Pages ran for a quarter of the time since the previous page, even if that was hours ago | After 2 idle minutes, a snapshot waited for all 373 pages of the standby images | They run for a quarter of the previous round's duration, and otherwise one at a time | 20 |

The third was found by reading the driver. The first images after an initial join of 40 minutes could have held the rounds for 10 minutes.

A round without room still waits for a running trim. Otherwise it would start a pass of compactions, which ends the exports, although the trim might have freed enough.

| Option | Verdict |
|---|---|
| One trim transaction between two rounds, and none beside them | Rejected. A round can make more rows obsolete than one transaction deletes, so consecutive rounds would delay the erasure without a bound |
| The first transaction beside the rounds too | Rejected. It advances the GC generation, and two advances during one round would close the generation of its deltas. It also stores the round's cost for the pacing |
| The trim of the change records beside the rounds too | Built, and reverted after a review. A prepared round may use the ID table of a record that expires before the commit, and the new snapshot's changes would be `GONE` |
| A lower priority for background transactions | Rejected. Writes keep the queue busy, so compactions would starve |
| Several compactions in one transaction | Not built. It would shorten a batch, but delay a round as much as one does |

## The waits that remain

| Wait | Bound |
|---|---|
| The planner's sample; a new placement | One step or epoch. Late snapshots may first use as much time as they have lost |
| A checkpoint's encoding or an own image, on a node | 4 MiB under the state lock, once it has waited 0.5 s for the end of the round |
| The trim of the log | One transaction |
| [Compactions](compaction-scheduler.md#why-the-wait-remains), and the budget of the change records | The round needs their space |

The rewrites of the rounds' rows still cost as many transactions as before. The change has not run at the full size, where the cause was inferred from the transactions' sizes.
