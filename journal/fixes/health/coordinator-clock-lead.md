# The coordinator's clock alone expired items early

An independent model tester of the core set only the coordinator's clock 4 s ahead, with `--failure-timeout 600s`. Ten of ten items were removed 1.9 s early, and the status had no problem.

**Cause.** The coordinator preferred its own clock within 50 ms plus 1% of the failure timeout of the majority's time. That margin has to grow, because the majority's time is a lower bound that falls behind by a tenth of the age of the heartbeats.

**Fix.** Beyond a lead of 80 ms, the own clock also needs a majority of the readings to reach it at the full rate. Capping the margin alone would have left cutoffs and windows up to 6 s behind with that timeout.

**Test.** `CoordinatorClockTest.ItsLeadDoesNotGrowWithTheFailureTimeout`.

**Cost.** None with the default timeout on up to 128 nodes, where the margin is 80 ms.
