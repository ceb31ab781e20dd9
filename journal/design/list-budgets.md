# An entry budget and a delta quota

Admission [reserved](../fixes/disk/full-disks-stop-snapshots.md) three versions of the longest list for every user, and a round that rewrites all lists. The engine can enforce two smaller
bounds instead. Both are means over a shard's users and arrive in `StepRequest`, where 0 means no limit. The coordinator [grants](disk-admission.md) them. All figures are arithmetic, for k = 50.

## Entry budget

A compaction stores the current entries, and those that were among the first k of a readable snapshot and are gone. Each edit bounds the second kind by its added entries plus its removals below rank k, and by k.
That needs no read of the list, so a backup gets the same count. The undo logs hold it, so an abort restores it.

The finish step truncates the longest lists of a shard whose sum exceeds E per user (`engine/steps/entry_budget.cc`). A smaller ball is still exact, so that takes an edit of 49 bytes and no search.
The second kind is at most 2k per user, so lists of E - 2k entries always fit. The smallest budget is 166, which leaves 66. Steady lists have 82.

When a copy's list rows exceed the budget between rounds, the rows that only snapshots need are cut to k entries (`UserShard::TruncateRetiredLists`).

## Delta quota

Once a round has written Q bytes of list edits per user of a shard, each further affected user becomes pending, with an edit of 17 bytes. Searches get the rest of the quota, at the 3,158 bytes of the largest edit
and rounded up. So a round without other edits searches at least one user, and a shard's delta has at most Q + 49 bytes per user, one largest edit, and the written vectors. A burst for one user in 15 needs 65 bytes per user.

A group member sends Q / 16 hits per ball of a region, and then one marker per ball.

## Options that were not built

| Option | Verdict |
|---|---|
| Budget only the current entries | Full disks would always hold lists of 66, even while nothing changes |
| Count every removed entry as stored | A truncation would then free nothing, so all lists would fall to 66 |
| Cut each retired row to k entries at once | A second copy in every large edit, and an abort needs the whole row |
| Charge each edit's row to the quota | A turnover of 1% of the items edits over half of the lists, and would reset them |

## Limits

- The new rows of an open round are not metered. At worst they are another copy of the edited lists, which [a retry avoids](disk-admission.md#proof).
- A deleted user keeps up to 2k entries outside the budget while a readable snapshot contains it.
- Rows round up to their size class, and retired rows stay whole while a checkpoint reads the shard or a copy is loading.
