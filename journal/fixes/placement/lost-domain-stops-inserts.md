# The loss of a failure domain stopped inserts

**Found by** a model tester of the capacity rules. Three of nine nodes stopped, and `disk_capacity_used` rose by almost half.

**Cause.** The capacity kept room for one node, but the guarantees treat a whole domain like one. The memory had the same gap, where a full cluster would have exceeded its limits. The room for a compaction
also grew with each lost node, so even the loss of one of four raised the share by a tenth.

**Fix.** Memory and disk space are counted without the largest domain whose loss leaves a majority, and the compaction's room is that of the remaining nodes. Admitting by the old capacity during the outage was rejected: the rows would not fit.

**Tests.** `CapacityTest.LossOfAMinorityDomainRaisesNeitherShare`, `SmallDisksDomainsTest.WritesAndSnapshotsContinueWithoutOneOfThreeDomains`, and `tests/regression/test_failure_domains.py`.

**Cost.** Three equal domains have two thirds of their nodes' capacity. Four nodes lose a tenth of their disk capacity, and 17 or more nothing. Two domains keep room for one node only, since nothing promises that they survive the loss of one.
