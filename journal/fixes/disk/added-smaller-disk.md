# A new node with a smaller disk can make the cluster full (open)

**Found by** a model tester of the operator's procedures. Three nodes with disks of 120 MB used 0.80 of their capacity. A fourth with 70 MB raised that to 1.36, and inserts got `BUSY`.

**Cause.** Four nodes keep room for the loss of the largest, after which the new disk would need a whole copy. Only a disk under half of the median is [quarantined](../memory/one-undersized-node-stops-inserts.md).

| Option, rejected by argument | Fault |
|---|---|
| Quarantine every smaller disk that makes the cluster full | A full cluster with slightly different disks would give up a healthy node, and with it the room for a loss |
| Refuse the node | It could not be the first of several smaller nodes that together add capacity, nor replace a lost one |

**Test.** `tests/known_issues/test_added_smaller_disk.py`, which also checks that a drain of the new node ends the refusals.
