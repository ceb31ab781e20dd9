# Deltas grow without snapshots

A review of the docs asked whether a cluster with `--snapshot-interval 0` stays within its limits while rows are replaced at a constant count, and can still take a snapshot afterwards.

**Cause.** The undo records were already merged beyond three per user (`UserShard::MergeUnpublishedUndoLogs`). The deltas ended in `BUSY`, but only when an eighth of the usage was left free. That is less than the refills of the
next snapshot may need, and on fewer than 16 nodes less than a compaction needs.

**Fix.** The measured usage now has to leave the same room as the model, for the [largest round and a compaction](full-disks-stop-snapshots.md).

**Tests.** `SmallDisksTest.PublishesAfterRoundsWithoutSnapshotsHaveFilledTheCluster` and `FreesTheSpaceOfItemsThatWereReplacedWithoutSnapshots`. Only the first fails without the fix. They check the disks, and not the memory.

**Cost.** `BUSY` comes earlier.
