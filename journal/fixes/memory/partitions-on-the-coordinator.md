# The coordinator's memory grew with shards times regions

**Found by** a model tester of large clusters. After a restart of 80 nodes with 16,384 shards, the coordinator reached 148 of 100 MB.

**Cause.** A rebuild passes one request and one digest per partition through the coordinator. With 7 regions, those 114,688 partitions take it 37 MB above the median node, or 320 bytes each.

**Fix.** The planner gives the partitions a fifth of the memory limit, and has fewer regions beyond that. The same case now peaks at 86 MB. On 128 nodes of 116 MB, the plan went from 63 to 14 regions, and the peak from 113 to 73 MB.

**Test.** `CapacityTest.ManyShardsOnSmallNodesLimitTheRegions`.

**Cost.** Small nodes get fewer regions on well-separated data, so a new item reaches more of them, up to about 1.25 sqrt(P). Nodes of 4 GiB keep regions of two nodes at the full size.

**Still open.** The planner keeps 0.8 sqrt(P) regions even if they exceed the budget, and an existing plan keeps its regions until the next replan. Removing the growth itself needs digests that bypass the coordinator.
