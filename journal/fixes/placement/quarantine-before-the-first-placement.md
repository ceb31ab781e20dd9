# A node that was unreachable while the cluster waited kept it from ever starting

**Found by** seed 3690 of the simulation.

**Symptom.** A new cluster stayed at "waiting for 6 nodes; 4 respond" after all faults had ended.

**Cause.** The coordinator's pings quarantined the nodes before the first placement. That placement needs all nodes, and the tests that end a quarantine need a placement.

**Fix.** Before the first placement, a fault is reported but quarantines no node. A node that is still unreachable is quarantined once the cluster exists.

**Test.** `ClusterCreationTest`: all six cases stall without the fix. **Cost.** Such a node delays the first epoch once.
