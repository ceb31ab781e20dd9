# A write got `BUSY` between two handovers

**Found by** `EvacuationTest.EvacuatesTwoNodesAtOnce`, once other changes had moved its timing.

**Cause.** A coordinator that resigned before it had its segments refused the waiting writes with `BUSY`, which the writer passes on to its client.
The writer also followed only one handover, although the successor may be stopping too.

**Fix.** A coordinator that has resigned says so, and the writer follows up to four consecutive handovers.

**Test.** That scenario's first seed failed without the fix.

**Cost.** A write waits for the handovers instead of failing.
