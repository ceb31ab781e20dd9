# A new node with a smaller disk made the cluster full

**Found by** a model tester of the operator's procedures. Three nodes with disks of 120 MB used 0.80 of their capacity. A fourth with 70 MB raised that to 1.36, and inserts got `BUSY`.

**Cause.** Four nodes keep room for the loss of the largest, after which the new disk would need a whole copy. Only a disk under half of the median was [quarantined](../memory/one-undersized-node-stops-inserts.md).

| Option, rejected by argument | Fault |
|---|---|
| Quarantine every smaller disk that makes the cluster full | A full cluster with slightly different disks would give up a healthy node, and with it the room for a loss |
| Refuse the node | It could not be the first of several smaller nodes that together add capacity, nor replace a lost one |

**Fix.** A disk under 95% of the median is quarantined too, but only if the model of the stored rows exceeds the capacity with it. Admission never leads to that state, so a cluster that fills keeps its nodes.
The check includes all quarantined disks, so several smaller nodes become live together. A node that replaces a lost one stays live while the cluster needs its copy.

**Cost.** While the node waits, the cluster has no room for a lost node, as before its arrival.

**Tests.** `tests/regression/test_added_smaller_disk.py` and `CapacityTest.SmallerDiskIsUndersizedOnlyIfTheStoredRowsExceedTheCapacityWithIt`.
