# Leads on lost copies and on the capacity

| Lead | Result |
|---|---|
| The repair checks no free space, and may alternate between two failing disks | Reproduced and [fixed](../placement/copies-in-one-failure-domain.md) |
| Readiness and rolling updates do not wait for lost copies | Reproduced and [fixed](../health/readiness-before-repair.md) |
| The health check ignores shards without a backup | Reproduced and [fixed](../health/readiness-before-repair.md). `missing_backup_count` now also counts a backup that has yet to move to another failure domain |
| A member that restarts with a lower memory limit is not refused | Reproduced and [fixed](../memory/one-undersized-node-stops-inserts.md) |
| A failover may end an export's lease 10 s early | See [exports](../backup/exports-fail-without-a-fault.md) |
| A partly applied request counts twice toward the capacity | Reproduced and fixed, as below |

## A partly applied request

A log record leaves the backlog with its last round, but the rows of its earlier rounds are in the totals already. Inserts could get a false `BUSY` meanwhile, and a round could end an export for room that it did not need.

The capacity now subtracts the rows that the head's progress shows as applied (`CountAppliedRows` in `coordinator/capacity/capacity.cc`). That is exact for an entry of one kind of rows, and otherwise errs toward `BUSY`.
The test is `CapacityTest.RowsOfAPartlyAppliedRecordCountOnce`.
