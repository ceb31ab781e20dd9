# An equal shortage of CPU time evicts healthy nodes

**Found by** a model tester of the coordinator. With 64 nodes on one core, 5 or 6 coordinators quarantined themselves in 80 s, and the coordinator changed 10 to 14 times.

Earlier fixes had widened the excuse for a busy node. The cause was that four rules timed something through the node's own event loop, and did not ask whether that loop, or those of the peers, ran on time.
Heartbeats now carry the share of the time in which a timer was overdue. The runtime measures it on the timers that exist anyway.

| Rule | Fix |
|---|---|
| The coordinator's pauses included its wait for the CPU, and were compared with nothing | The run-queue time is subtracted, and most peers must have been prompt during the pause |
| A failed speed test beside late heartbeats was blamed on the coordinator's link | Not if its own or the median event loop is late |
| A disk test of over 1 s meant a slow disk. The tester's script did not count these, but the logs had 8 | A late node gets 6 s |
| A node replaced the coordinator after 2 s without a renewal | A late node waits up to 10 times as long, since it would do no better. A later election is always safe |

With the first three, no node was quarantined, but the coordinator still changed 10 times. With the fourth, it changed 0 and 3 times in two runs.

The speed test used one thread. A busy node of t threads gave it 1/t of its CPU time, and an idle peer a whole core; and an idle node with a fraction of its cores passed it. It now runs on as many threads as the node
can run at once. That case comes from reading the code, and has no test.

**Wrong guesses.** Comparing the pauses with the median alone is not enough: the coordinator has more work than its peers at the same share. Random delays of all simulated event loops, up to 1.2 s, caused no election, so
the test adds a pause that stands for that work.

**Cost.** If all nodes are late, a dead coordinator is replaced after up to 20 s, and a hung disk is found after 8 s. While a round is late, about 10 nodes spend 2% of each core on the speed test.

**Tests.** `StallTest.KeepsTheCoordinatorIfAllNodesArePausedAlike` and `WaitsLongerForTheCoordinatorWhileAllEventLoopsAreLate`, which failed before; `SpeedComparisonTest.GivesTheDiskTestMoreTimeIfTheNodeIsShortOfCpuTime`;
the slow `test_equal_shortage_of_cpu_evicts_no_node`.
