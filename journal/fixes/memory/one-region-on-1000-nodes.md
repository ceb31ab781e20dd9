# The planner chose one region on 1,000 small nodes

**Found by** a model tester of large clusters, with 1,000 local nodes of 116 MB. Every item and search reached all nodes, and `problems` listed about 960 clocks as 5 s behind, on one machine.

**Cause.** The coordinator required 86 MB, and the median node 44. Its excess was charged on every node, so the cluster looked full, and a ball could have one copy.
The clock's offset was the difference of two lower bounds, so it included the delay of a heartbeat and a tenth of its age.

**Fix.** A coordinator whose state costs more than its share [holds no rows](../../design/memory-overhead.md). A heartbeat states the earliest time at which it can have been sent, on the coordinator's clock.
The offset is the smallest one that the bounds of the node's clock and of the majority's allow.

**Tests.** `ThousandNodeTest` in `capacity_test.cc`, `SparedCoordinatorTest`, and `ClusterClockTest.LateAndOldReadingsHaveNoOffsetButWrongClocksDo`.
On 128 real nodes of 116 MB and 4 cores, with 38,400 users and 256,000 items, the coordinator was spared at 49 MB. The plan had 14 regions, the gauge read 0.10, `problems` was empty, and no node exceeded 73 MB.
On 1,000 real nodes of 116 MB that shared 23 cores, 100,000 users and 300,000 items got 25 regions. The join took 32 s, the sampled lists were exact, the gauge read 0.09, `problems` was empty, and no node exceeded 96 MB.
The original 2M items were not loaded to the end: after three minutes the load was at 26%, with two thirds of its time in the `finish` step, and the run was stopped.

**Cost.** A wrong clock is reported only once its error exceeds 5 s and the delay of its heartbeats. For a node of release 0.7, that delay counts as one failure timeout.
