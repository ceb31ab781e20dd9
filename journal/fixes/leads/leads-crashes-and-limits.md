# Leads on crashes and limits

Model testers suspected these, or saw them once.

| Lead | Result |
|---|---|
| The coordinator's machine vanished twice at a tenth of the full size, and another once after a burst | Not reproduced, since no virtual machines were available. The [coordinator's state](../memory/coordinator-state-memory.md) is too small at that size to explain it. Two of the three vanished during a load or after a burst, which fits the unbounded queue of incoming segments, but nothing confirms that |
| In a cgroup, the limit counts only the resident set | Reproduced without a cgroup, by reading the kernel's queues, and [fixed](../memory/connection-memory.md) for client connections. The buffers between nodes are still left to the margin |
| Incoming segments queue without a bound | Reproduced and [fixed](../../design/large-writes-in-parts.md) |
| A node's replies to reads queue without a bound | Not reproduced. Ten nodes of 100 MB at 45% of their capacity lost two, with each node's replies limited to 100 Mb/s. No peak rose above that of the load, nor with 16 nodes at 73% and 50 Mb/s. A run with 20 nodes timed out on an overloaded machine, for an unknown cause. The code had no bound at the holder, and [now has one](../../design/large-writes-in-parts.md) |
| A full cluster that loses several nodes exceeds its memory | Not reproduced. Eight nodes of 100 MB at 90% of their capacity lost two nodes in one run and three in another, 20 s apart. The gauge reached 1.19, removals and snapshots continued, and the peak was 85 MB |
| One cutoff that expires all items, which [limits.md](../../design/limits.md) calls unbounded | Not reproduced, since it now takes several rounds. The same cluster expired 600,000 items with a peak of 77 MB |
| A burst enlarges the reverse table of a full cluster ([round-memory.md](../../design/round-memory.md#what-is-not-bounded)) | The limit held, with a peak of 93 of 100 MB, but the [gauge passed 1](open-memory-faults.md) |
| The capacity assumes items before users | Partly reproduced, and not changed. Six nodes of 100 MB took 88,000 users of dimension 256, and then 28,000 items. In two runs, the gauge then rose to 1.25 and 1.28, and fell to 1.04 within 30 s in the one that waited. Snapshots continued, and the peak was 91 MB. [Balls without items](../memory/unbounded-balls-fill-memory.md) were fixed earlier |
| The capacity assumes equal memory limits | A [new](../memory/small-node-joins.md) or restarted node that is too small for its share is now kept out, but [not always](open-memory-faults.md). Rounds and parts of segments now follow the [smallest limit](../memory/unequal-memory-limits.md) |
| A failed `HELLO ... AUTH` authenticates, and an inline command before `AUTH` may have 256 KiB | Reproduced and [fixed](../requests/handshake-faults.md) |
| Closed `KNN.INFO POSITION` connections stay counted | Reproduced and [fixed](../requests/closed-connections-kept-waiting.md) |
| A pipeline of 60 MB stalls | Reproduced and [fixed](../clients/stalled-pipelines.md) |
