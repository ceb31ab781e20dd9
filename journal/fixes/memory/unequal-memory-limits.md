# A node with a lower memory limit exceeded it

**Found by** model testers of the limits.

| Symptom | Cause | Fix | Peak with the fix |
|---|---|---|---|
| A node of 100 MB among three of 8 GB reached 175 MB in a load | The limits of the coordinator and of the senders sized the rounds, pages, deltas and checkpoints | The placement has each live node's limit, and `LimitTuningForPeer` lowers those sizes to the smallest | 81 MB |
| It reached 143 MB when an outage ended its quarantine | Every live node got an even share | `MarkMembersThatLackMemory` lets such a process vote and store segments, without shards or partitions | 39 MB |
| It reached 116 to 134 MB when its peers accepted two writes of 39 MB | `SegmentClient::WriteCopy` sized its messages by the limit of the sender | It sizes them by the smallest limit | At most 100 MB |

A process is marked only when it enters the placement, and loses the mark in the first epoch in which its share fits. So no rows move back and forth. If the rows fit neither with nor without it, the larger capacity wins.

**Rejected.** Keeping the quarantine, which stops a cluster that needs the node for its majority or its third copy.

**Tests.** Three in `tests/regression/test_memory_capacity.py`, two cases of `GroupMemoryTest`, and `PlacementTest.NewProcessGetsNoShardsIfTheOthersHoldMoreWithoutIt`.

**Cost.** One small live node makes all rounds as small as its own, and large writes then travel in more parts. The other nodes hold a marked node's share, as if it were down, and two absent shares may exceed their capacity. `Member` has two more fields.

**Open.** [Existing hot items](../leads/open-memory-faults.md).
