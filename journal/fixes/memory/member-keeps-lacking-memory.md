# A small member gets no shards after the data has shrunk

**Found by** a model tester of the operator's tools.

**Symptom.** Two of three nodes restarted with 100 MB beside 900,000 items. After all but 1,000 were removed, one node still held all shards without a backup, and `/readyz` stayed 503.

**Cause.** Only a new placement evaluates `lacks_memory`, and removals start no epoch. Also, a new coordinator's records are copies of the placement's members, so `SetLiveMembers` copies the old mark into its placements.

**Failed attempt.** `Recovery::IsPlacementOutdated` started an epoch if fewer members would lack memory even with twice the rows, and `SetLiveMembers` cleared the copied mark. That fixed the reported case.
A second model tester then stopped all inserts with it, on two nodes of 2 GB and one of 100 MB. Release 0.5.0 passes each case.

| Case | Result | Cause |
|---|---|---|
| All but 200 of 1.2M users are deleted | `memory_capacity_used` was 1.18, in 3 of 3 runs | The estimate counts live rows. The member probably keeps table entries for the removed rows of its checkpoints |
| Items are removed from 4,096 shards | The gauge rose from 0.06 to 3.70, and the member reached 105 MB, in 2 of 2 runs | The marks ignore the memory of shards and hot items |
| 900,000 items are removed and loaded again | Data that took 4% of the capacity got `BUSY`, in 1 run | A small member sets the capacity once it holds shards |

That is worse than the bug, so both changes were reverted. A better estimate would not fix the third case.

**Fix.** An epoch starts only if the shards lack backups, because at most one member holds shards, and a marked member has room for twice its share (`CanMarkedMemberHoldBackups`). No placement copies the old mark.

| Case | Now |
|---|---|
| Deleted users | The marks count the table entries of the largest snapshot since the oldest checkpoint, so the member waits for new checkpoints |
| Many shards | The [one prediction](../../design/node-usage.md) has them |
| Removed and loaded again | With two large nodes, no epoch starts. With one, the backups take priority |

A first design asked whether twice the rows would leave fewer marks. For some limits, more rows leave fewer marks, so epochs would have followed each other for ever.

**Cost.** A member that has taken the backups limits the memory capacity, as it would after a restart at that size. Beside two larger nodes, a marked member gets shards only with an epoch that has another cause.

**Tests.** `tests/regression/test_small_member_after_removals.py`, and `PlacementTest.MarkedMemberGetsShardsOnlyForMissingBackupsAndInOneEpoch`.
