# A rolling restart that raised the disk limit did not reach its last node

**Found by** a model tester of the operator's tools.

**Symptom.** Four nodes had `disk_capacity_used` 1.08. After three had restarted with 270 MB instead of 90 MB, the fourth was quarantined. The documented procedure waited for the health check
before each restart, and only the fourth restart could end the quarantine.

**Cause.** `Capacity::FindUndersizedDisks` takes a limit below half of the median for a fault if it makes the cluster full, and the median changes during the procedure.

**Fix.** The [procedure](../../../docs/manual/operations.md#rolling-restart) restarts such a node at once. The code is unchanged: the coordinator cannot tell that node from one whose small disk would stop all inserts for good.

**Test.** `tests/regression/test_raised_disk_limit.py` runs the procedure through that quarantine. It passes with the code before the change too.

**Cost.** The node's shards move away and back, unless the operator restarts it first.
