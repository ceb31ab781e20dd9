# Stopping nodes skipped their handover during an election

An independent model tester stopped 14 of 45 nodes and killed the coordinator. 12 of them exited with their shards, although 30 nodes kept running.

Without a coordinator, a stopping node asked 15 random members whether they were running, and gave up if that sample had no majority. It repeated the question every 50 ms, so nearly every node drew such a sample.
Now it then asks 45 more, and gives up only if the answers rule a majority out, or if at most a fifth of the 60 are running.

With the same steps, none of the 14 exited early. The test is `ManyNodeFaultTest.AStoppingMinorityHandsOverAlthoughTheCoordinatorFails`. When a large cluster stops, a node calls up to 60 members instead of 15. If over a fifth but under half of a large cluster keeps running,
a stopping node may wait the three failure timeouts for a coordinator.
