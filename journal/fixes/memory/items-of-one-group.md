# A burst of one topic exceeded the memory limit of its group

**Found by** a model tester of the core.

**Symptom.** 24 nodes of 100 MB held 2M items in 12 regions. Four writers got 1.74M items of one topic acknowledged, and two nodes reached 110 MB.

**Cause.** The admission charged the backlog evenly to all nodes. Skew entered only through the reports of the nodes, which are up to 5 s behind the rounds.

**Fix.** With several regions, `Capacity::HasGroupHeadroom` charges the backlog's items, and those applied in the last 5 s, to the smallest group at the headroom of the
fullest node. A batch with items waits for that room, and its writes of items then get `BUSY`. The batch itself does not count, so a request of any size is admitted
eventually. The headroom ends at 78% of the limit, not at 75%, so that a load does not slow to nothing below the capacity. A round starts at a quarter of that room.
The tester's load then peaked at 83 MB, and replacements that moved items to one topic at 87 MB.

**Rejected.** Counting the items in `GetBacklogShare`, which also refuses removals. Delaying the rounds for a replan, which stops snapshots.

**Tests.** `GroupMemoryTest` fails without the fix. `test_backlog_of_one_topic_stays_within_the_memory_limit` runs the load on real processes. On a loaded machine,
it also passed with the [replan](replan-for-uneven-memory.md) alone, because slow rounds gave that replan enough time.

**Cost.** A burst into a cluster with several regions takes about one group's headroom per 5 s. On the tester's cluster and a loaded machine, 1.8M items of all
topics became visible after 33 s instead of 14 s, in two runs each. A first load has one region, and is not limited.

The balls of new users take their memory in searches, long after the admission, and needed [another fix](balls-of-one-group.md).
