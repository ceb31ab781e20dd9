# The coordinator's memory grew with shards times regions

**Found by** a model tester of large clusters. After a restart of 80 nodes with 16,384 shards, the coordinator reached 148 of 100 MB.

**Cause.** A rebuild passes one request and one digest per partition through the coordinator. With 7 regions, those 114,688 partitions take it 37 MB above the median node, or 320 bytes each.

**Fix.** The planner gives the partitions a fifth of the memory limit, and has fewer regions beyond that. The same case now peaks at 86 MB. On 128 nodes of 116 MB, the plan went from 63 to 14 regions, and the peak from 113 to 73 MB.

Resumable transfers then raised that peak to 95 MB, or 400 bytes per partition, above the planner's 320. The coordinator now frees the replies to the configure step and each step's requests early,
builds the list of continued partitions only for the request, and sends each node only its own completed shards. That list had grown with shards times nodes. These are single runs on 80 nodes of 100 MB:

| Shards | Regions | Coordinator's peak | Median peak |
|---|---|---|---|
| 16,384 | 7, before this change | 95 MB | 49 MB |
| 16,384 | 7 | 78 MB | 49 MB |
| 16,384 | 2 | 67 MB | 48 MB |
| 4,000 | 12 | 64 MB | 42 MB |
| 4,000 | 2 | 61 MB | 41 MB |

So a further partition takes about 120 bytes, and the whole excess of the second row is 250 bytes per partition. Extrapolated to 1,000 nodes of 116 MB, with at most 104,000 partitions on top of a measured 86 MB,
those two figures give 99 and 112 MB.

**Test.** `CapacityTest.ManyShardsOnSmallNodesLimitTheRegions`, `PartitionTransferTest.OnlyTheDestinationsGetTheCompletedShards`.

**Cost.** Small nodes get fewer regions on well-separated data, so a new item reaches more of them, up to about 1.25 sqrt(P). Nodes of 4 GiB keep regions of two nodes at the full size.

**Still open.** The planner keeps 0.8 sqrt(P) regions even if they exceed the budget, and an existing plan keeps its regions until the next replan. Removing the growth itself needs digests that bypass the coordinator.
`CapacityTest.FewestRegionsOfManyShardsExceedTheMemoryOfTheCoordinator` is the expected failure.
