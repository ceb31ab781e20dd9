# A damaged revision file hid a rollback

## How it showed

A model tester of the metadata members rolled back a single member, and flipped a bit in the only node's `revision` file. Snapshot 2 followed snapshot 3.
That a failed write of the file was ignored was found by reading.

## Cause

Every error of the read counted as an empty disk.

## Fix

A node whose file is unreadable does not become the coordinator until it has joined one. It reads the file again at each attempt, since the error may
pass. Refusing to start was rejected: the other nodes can repair the file.

A coordinator whose own write fails asks up to three other nodes to store the revision before it replies. They do so only within a term that they have
joined; otherwise they could overwrite the evidence of a rollback.

The first version still reported a commit if none of those four disks had stored it within 0.4 s, because full disks need commits to free their space. Slow disks were enough for that.
Failing the transaction would deadlock a full cluster, and the next coordinator would report the commit anyway. So the commit takes effect, and what depends on it waits: the reply to a
write, to `KNN.OFFSET` and to `KNN.ADMIN`, and the rounds of a cutoff. Each lease renewal tries again, with the next three nodes.

## Tests

`PublishesNoSnapshotUntilADiskHasTheRevisionOfItsCutoff`, `AcknowledgesNoWriteUntilADiskHasItsRevision`,
`MetadataIntegrityTest.DamagedRevisionFilesDoNotHideARollback` and `UnwritableRevisionFileDoesNotHideARollback`.

## Cost and limits

One new peer call. If no node has an intact file, an operator must delete one. While no node can write to its disk, not even a snapshot without changes is published.
The publication itself does not wait for a disk. A rollback that loses only that transaction keeps the cutoff, so the same snapshot is published again.
