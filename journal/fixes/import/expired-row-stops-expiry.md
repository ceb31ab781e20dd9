# One expired row in the first import stops all expiry (open)

**Found by** an independent model tester of the operator's tools, in a random history. A new cluster with `--snapshot-interval 0` got `import --wait` of items with present-day
expire times, one of which had passed a minute before. Any dump of a sliding window has such rows.

The cutoff time stayed 0 through every later `import --wait` and `backup`. A list was [1, 2, 3, 4] instead of [4]: it had the expired row, an item that expired later, and one that a
second import had removed with a past time. `import` gave no warning, `verify` passed, and `problems` was empty. A cluster with the default interval refused the backup as "a replay at time 0".
Without the expired row, the list was [4] and the restore succeeded. No write is lost.

**Cause.** `SnapshotSchedule::RecordExpireTime` sets `may_hold_replay` for any past expire time before the first cutoff, so that the tools do not expire the items of a replay.
`ChooseCutoffTime` then returns 0 for `KEEPTIME`, and repeats it. `PlanImport` takes that cutoff time for the present, so it counts no expired row, and `CheckReplayClock` takes the backup for a replay.

**Options.** None was built.

| Option | Drawback |
|---|---|
| Refuse the ambiguous `KEEPTIME` snapshot, and name both remedies | A replay whose first import has `--wait` needs a snapshot with `TIME` first |
| Report the stopped clock in `import`, `backup` and `problems` | The lists still have the expired items |

**Workaround.** One `KNN.SNAPSHOT` without options starts the clock.

**Test.** `tests/known_issues/test_stopped_expiry.py`.
