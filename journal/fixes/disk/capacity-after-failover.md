# A new coordinator drained a full cluster

A model tester that followed leads from the code repeated a drain while the coordinator handed over. The drain was accepted, and the disk gauge went from 0.99 to 1.4.

**Cause.** A term first recorded the nodes' usage after half a heartbeat interval, and no usage counted as no shortage. Inserts had the same gap. A node that had not reported yet counted with its limit but with an empty disk.

**Fix.** A decision without usage records it first. If no live node has sent a heartbeat, a drain gets `TRYAGAIN` and an insert `BUSY`. A node without a report counts as being as full as another.

**Tests.** `CapacityTest.NewCoordinatorAdmitsNothingWithoutTheUsage`, `DisksThatHaveNotReportedAreAsFullAsTheOthers`, and `test_new_coordinator_refuses_a_drain_of_a_full_cluster` on real processes.

**Cost.** None was seen.
