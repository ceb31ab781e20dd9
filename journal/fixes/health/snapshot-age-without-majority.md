# The snapshot age stood still without a majority

**Found by** a model tester of the operator's procedures. The age stayed under 1 s, so the alert on it did not fire.

**Cause.** A coordinator that has heard no majority takes the last cutoff time for the present.

**Fix.** The age then uses the coordinator's own clock. Nothing is stored from it, so a wrong clock can only misstate the age.

**Test.** `TheSnapshotAgeGrowsWithoutAMajority` in tests/scenarios/staleness_test.cc.

**Cost.** None.
