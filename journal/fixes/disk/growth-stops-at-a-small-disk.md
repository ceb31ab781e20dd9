# A growing cluster stopped at its one small disk

**Found by** a model tester of the operator's procedures, on three nodes with disks of 1 GB and one of 60 MB. Inserts got `BUSY` for good, and the small node was not [quarantined](../memory/one-undersized-node-stops-inserts.md).

**Cause.** The admission counts the new write, and the quarantine counted only accepted ones. So the refusals kept the cluster just below the share that starts a quarantine.

**Fix.** For 30 s, `Capacity::FindUndersizedDisks` also counts the last write that was refused for disk space. Once its retry is accepted, the stored data keeps the quarantine.

**Test.** `UndersizedDiskTest.IsQuarantinedOnceAWriteDoesNotFit` fails without the fix.

**Cost.** If the write is not repeated, the node is quarantined for about that time without need.
