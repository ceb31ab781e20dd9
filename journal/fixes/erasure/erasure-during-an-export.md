# An erasure during a backup filled the disks with small files

**Found by** a model tester of the storage layer. A cluster at 17% of its capacity went from 900 to 9,300 files per node. Removals got `BUSY`, and the export `GONE`.

**Cause.** Every snapshot since a pinned one stays loadable, and a compaction wrote one segment per shard and snapshot. The deltas that it replaced had one per node. Each file takes a block, and an entry in the metadata.

| Option | Verdict |
|---|---|
| Let the pass wait for the export, or end it at the pinned snapshot | A user that no snapshot contains would outlive the erase timeout |
| Keep only the snapshots that are pinned | A new coordinator does not know all leases, and could export a wrong state |
| Count the blocks, and wait for room | Leaves hundreds of thousands of segments on large disks |
| Store the merged deltas in a row of the delta runs | Needs no new format, but a run of unmerged deltas that commits late could overlap it |
| Encode the checkpoint's own segments like a run | Chosen, above three intervals. It needs version 5 of the metadata |

The tester also saw a pass in a cluster that had never deleted a user. A head without `last_deletion_position` counts as that of an old release, so a new cluster now sets it.

**Test.** `ExportRecoveryTest.ErasurePacksTheDeltasOfPinnedSnapshots`, which also compares every pinned snapshot after a restart.

**Cost.** A second pass during the same export reads a packed segment three times per snapshot in it. A model tester measured 101 GB of reads for 80 MB of deltas in the first version. A segment now ends
once it has both eight snapshots and 64 KiB.
