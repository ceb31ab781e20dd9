# Rolling updates did not wait for lost copies

**Found by** a model tester of the core, from two leads.

**Symptom.** Four nodes were restarted in turn on empty directories, each as soon as the previous one was ready. Segments lost all three copies. Separately, the documented health check passed while
shards had no backup, so the next restart failed lookups.

**Cause.** Readiness covered only the copies in memory, and the health check only those on disk.

**Fix.** A new process whose first inventory is empty, or lacks copies, becomes ready only once a pass of the repair finds no copy to restore. So does one that restarted during a failover,
whose former copies are unknown. The status has `missing_backup_count`, which the health check reads.

Letting every new process wait until no segment is under-replicated was rejected. After a restart of all nodes with one disk missing, no node would be ready until the end of the repair.

A model tester of that fix replaced the coordinator during the repair, and its successor knew of no loss. Heartbeats now carry that state over, as they do a quarantine.

**Tests.** `NodeWithAnEmptyDiskAwaitsTheRepairThroughAFailover`, `SegmentSafetyTest.NodeWithAnEmptyDiskIsReadyOnlyAfterTheRepair`, `FormerCoordinatorWithAnOldDiskIsReadyOnlyAfterTheRepair` and `StatusCountsTheShardsWithoutABackup`.

**Cost.** An added node and a restarted coordinator wait for one more pass of the repair, about a second. Readiness does not wait for a repair that no disk has room for.
